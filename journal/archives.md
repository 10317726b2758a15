# Archives

## Problem

An authority stores 1 TB a day and could remove none of it. History has to move to cheaper storage without weakening the promise that
a saved update survives 13 faulty authorities. A certificate shows that 14 honest authorities held the data, so each of them must keep
a copy of its own: on its disk, or in an archive that it alone owns.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is an object? | A segment of whole checkpoints: windows first, then chunks and outcomes | The local files. They are salted, padded and rewritten by repairs, and a chunk needs a second file to be verified. |
| How is a chunk found? | From certified sizes in the segment's windows | An offset table, which would be one more untrusted structure |
| Where does a segment end? | Where a function of the header changes | Wherever the node happens to be. Equal names in all archives make a repair one `cp`, and a retried write hits the same object. |
| Which certificates are kept? | One per window of up to 256 checkpoints | Each checkpoint's: 1.8 KB and 27 signature checks more per checkpoint, for nothing that a reader needs |
| Large files | Parts of 64 MiB, each one conditional PUT | Multipart uploads, which have no create-only mode in `object_store`, and need permission to abort |
| Repair of an object | Overwrite it, only after it failed verification | A second name per copy. Every reader would have to try each copy. |
| Index in memory | A set of ranges, and listings of 65,536 checkpoints on demand | Every name: 27 million, or 430 MB, after five years |
| API | Blocking, on a private runtime | Asynchronous. All callers are blocking threads, and a hung volume must not take the node's threads. |
| Credentials | A file, and an explicit endpoint | The library's defaults, which fall back to a metadata address. Its HTTP client is not compiled in, and ours follows no proxy or redirect. |

## What guards a deletion

The store has one pruning limit. It is 0 at each start of a node with an archive, and every path that chooses a new base compares with it.
The two other paths that delete are off for such a node: the removal of chunks that were written ahead, and the wipe of a store without a state.

The limit is `archived_through`, or less. A listing shows only names, and the first design trusted them for everything but the newest two segments. That
fails when a process finds damage and dies before the repair, or when an operator moves the archive with a copy that truncates a file. Three remedies were compared:

| Remedy | Cost | Result |
|---|---|---|
| Verify everything after the base at each start | 6 TB of reads for a week's retention | rejected |
| Verify every segment again just before it is pruned | twice the read traffic: 123 MB/s inbound at 80,000 updates/s, more than 1 Gbit/s carries | rejected |
| Do that only for segments of an earlier process | the same traffic, for one retention period after a start | chosen |

A verification by this process can also be a retention period old. At first only the scrub's listing, which cycles through all of history and compares
names, could revoke it. A segment that was truncated meanwhile was pruned, and so was one that a restore from a backup had removed, unless that listing
happened to reach its group first. So the groups with expired checkpoints have a listing of their own, which compares sizes and modification times, and
the limit is 0 after an outage until it has run. Bit rot between verification and pruning is still left to the scrub.

Damage to a range that is already pruned would still be forgotten at a restart, until the scrub returned years later. So the node writes an empty
`damage/` object, and every start verifies the segments that those name. That needs no deletion and no state on the node's disk.

Writes are sequential and overlap only with the read-back of the previous segment. Parallel writes would leave gaps after a crash, which
an audit of a running node could not tell from a loss.

## The watermark does not wait for the listing

A missing object must be found before anything rests on it. What rests on an archive is pruning, and `archived_through` is null and the limit 0
until the listing has ended. A mirror's watermark states that its local store is complete after its base. If the watermark waited, an
outage of one bucket service would stop the reads of every mirror that restarts. I expected reads of old history to need `archived_through`. They do not: each
names the checkpoints that it needs, and fails if one is missing, so none can take a gap for an absence.

## Authorities that prune

Reading the authority's uses of its store found four that assumed all history. Only the last would have shown under a steady load.

| Use | What went wrong | Change |
|---|---|---|
| The duplicate filter is rebuilt from manifests until one has expired | After a halt, all earlier history expires at once, and that manifest is the pruned base. No authority could then restart until new checkpoints existed, which needs a quorum of them. | The scan ends at an expired base. |
| The builder follows the store | During a catch-up the store can be a retention period ahead, and prune what the builder needs next. | The pruning limit is at most `built_through`. |
| A submission looks up expired updates | One stale update failed its whole batch with 410. | It gets the result `pruned` alone. Clients do not count that as an expiry. |
| Peers' requests share eight disk reads | A bucket takes 30 ms or more per read, and a hung one would hold all eight. | Archive reads have 32 slots of their own. |

An authority always advertises all history, and refuses what its archive cannot supply, as it does for a damaged disk. Advertising the archive's gaps would
need a set of ranges in every holdings message, to save one refused request.

## Reads of old history

| Read | Decision |
|---|---|
| Checkpoints, chunks, the stream, absence proofs | The same handlers, over a type that tries the store and then the archive. A read runs first without the archive, so only one that needs it waits for an archive worker. |
| Update status | An ID holds its expiry, which bounds the search to 720 checkpoints. Updates are sorted, so one or two chunks decide each. That is up to 370 MB at full load, in 15 concurrent reads. An index would save that, but be one more untrusted structure, and could not prove an absence. |
| `as_of` balances | The nearest snapshot, moved forward or backward by the certified outcomes. Nothing is executed, moving backward halves the distance, and genesis needs no special case. |
| Account history | A scan of bounded size per page. `balance_after` needs one balance; the node remembers that at each page's end, or two clients would each restore a state for every page. |

One state is shared, since it is as large as the live one. A move can take longer than a client waits, so it proceeds in steps, survives its request,
and is reserved for the retry. Without the reservation, two clients that time out undo each other's progress for ever.

An index of postings in each segment would cut a day of history from 14,000 pages to about 60. It was not built: it adds a tenth to every archive, nothing certifies
it, so a damaged one would hide entries, and a refill has no state from which to compute it.

## Refill

The sync machine fetches only what its store may hold, and its scheduler assumes one contiguous range. A second range would have touched its picker,
its windows and its store queue. The refill is instead a small blocking client of the same requests, and a filter takes its replies before the machine sees them.
It asks only authorities, since only they advertise all history. It writes objects like `cp` would, so the archiver verifies them as it does any copy, and
the guard of deletions did not change.

Its test found a bug in the scrub: a pass restarted only at the newest segment. A ledger at full load grows four times as fast as the default scrub reads, so
the scrub never returned to what preceded its random start. A pass now ends at the checkpoint that was newest when it began.

## A replacement authority

It needs the IDs and commitments of the last `max_ttl_ms`. Two ways were considered:

| Way | Time to vote | Result |
|---|---|---|
| Fetch the three minutes before the snapshot | about 20 s at 1 Gbit/s | Not built. The store cannot hold checkpoints before its base, so the builder would need a second source, and each restart within three minutes the same download. |
| Follow the ledger until the snapshot is that old | `max_ttl_ms` less the snapshot's age | Chosen: one condition before the first replay. It needs a running ledger, as the fence does anyway. |

The first design applied the setting to every empty authority. A new ledger would then never start, since each authority waits for a checkpoint before it builds one. It applies only to a fenced one.

**One rule changed.** `archived_through` used to guard every deletion, so any gap stopped pruning. A replacement needs years to fetch five years of history at
a rate that leaves it able to vote, and its disk would fill in days. With `start_from_snapshot`, the guard is therefore the verified range that follows the
store's base. What the rule protects still holds: nothing leaves the disk unless the node's own archive has it, read back by this process. A gap before the base is
reported, and the authority counts among the f until it is closed. Stopping to prune would not close it.

A replacement advertises all history, and refuses what it lacks. Mirrors then record a `refusal` incident and ask another authority.

## An archive as a source

The scheduler already shards imports from other zones, paces sources and replaces slow ones. So the archive appears to it as a static peer, whose class is between other zones and authorities, through a
wrapper of the node's outbound side. A second downloader beside the scheduler would have competed with it for the link, and known nothing of the zone.

## Measurements

Release build, on a 32-core machine that other work loaded to 35 to 80 runnable threads, so wall times are noisy. All nodes and archives shared one disk.

| Case | Result |
|---|---|
| A backlog of 470 MB, cold cache, three runs | 240, 279 and 263 MB/s, which is 465,000 updates/s of 512 bytes or more. `dd` with fsync wrote 227 MB/s just afterwards, so the disk is the limit. |
| CPU time of a mirror at 20,000 updates/s, with and without an archive in the same run | 9.4 and 8.0, 9.6 and 9.2, 9.0 and 7.6 µs per update |
| Its peak memory | 348 and 192 MiB |
| Its visibility p99 | 1,524 and 1,439, 1,132 and 1,115, 1,076 and 1,151 ms. Three runs without any archive had 1,019 to 1,140 ms. The noise hides an effect of 10%. |
| A live load of 150,000 updates/s | Not reached: one authority and the load generator saved 29,000 a second on that machine. |
| `scenarios/archive.toml`, development build | 400,478 receipts held. Four emptied mirrors fetched 156 MB in 2.9 s. Healthy authorities ended with 85 MB of data, and the two whose archives were damaged with 232 MB. |

| Run, with two zones of eight mirrors on links of 200 Mbit/s | Copies that each zone imports | Last mirror current |
|---|---|---|
| A directory, which the proxy does not limit; 155 MB | 6.2 | 4.3 s |
| A bucket behind each node's link; 155 MB | 2.3 | 6.2 s |
| The same with 310 MB | 1.9 | 13.6 s |
| The same, and the archive is not asked to fill an idle link; two runs | 2.1, 2.1 | 15.5, 14.1 s |

Those figures count all bytes from other zones, and so also what the two zones traded with each other. That is why excluding the archive from the rule that fills an idle
link seemed to gain nothing. `archive_byte_share` counts the archive alone. With 320 MB in updates of 4 KiB, one run each:

| The median mirror's share from the archive, times the mirrors of a zone | As a mirror of another zone | As a class of its own |
|---|---|---|
| Two zones of eight | 1.47 | 0.51 |
| One zone of twelve | 1.00 | 0.90 |

The time to catch up did not change. Authorities supplied 0.4 to 5% of the bytes in these runs. A zone that is larger than a peer set was not tested; its mirrors share ranks, so expect more copies.

A lone mirror received 922 to 954 Mbit/s on a quiet machine, and was current after 8.7 to 9.1 s against a floor of 8.4 s. It got 578 Mbit/s while 130 threads competed for 32 cores.

## A year of segments

A start listed groups one after the other, and examined every file. It now reads only names, on 32 threads. With 5.4 million hard links in 1,925 groups on a warm
cache, four starts found the one missing segment after 3.5, 3.0, 3.6 and 2.1 s, while 100 threads competed for 32 cores. The old code and a bucket were not timed.

## The live peak

docs/archives.md has the figures. A directory cost nothing measurable: the medians of p99 were 2,419 and 2,438 ms, and a mirror used 0.13 cores more. One more pair, on a host that stole 2 to 3 cores,
gave 4,001 against 2,651 ms at 140,000 saved a second, and one at 100,000 a second 1,716 against 1,657 ms. The scenarios' limit of 1,000 ms is missed without archives too.

The bucket first seemed unable to keep up, with a lag of 12 to 20 s. The cause was the server: a new SeaweedFS delays writes for 15 s, even after it has assigned a first file ID. The script now
waits for that. On an overloaded machine that also ran the server, p99 then rose by 11 and 42%. On a quiet one it did not rise, although the second pair had a contended host.

## A skip with 100 million accounts

| Phase in `skip.toml` | Measured, s | Least |
|---|---|---|
| The start, which loads a state that the skip discards | 1.4 | |
| The snapshot of 800 MB | 13.5 | 7 |
| Copying, hashing and writing it, to new pages of a memory file system | 4.1 | about 1 |
| The rest of the log | 7 | 0 |

The four mirrors sent 50 Mbit/s each and shared the uplinks of two survivors. The picker shards imports from seeds only if the herd is more than twice as large as they are many, or has had a deficit.
The simulator's miss has other causes. It charges 53 ns per account for a start and again for storing the snapshot, where this run took 14 and 41, and its link is idle for 5 s of the second because the store's queue is full.
Not built: a start that loads no state before it knows whether it skips, and a queue that grows by the snapshot's size. The copy now uses eight threads; its gain was not measured alone.

### The same skip, measured again

The newer scheduler took 14.4 s before any change, on a busy machine, against a target of 14.0 s. Its phases, for the median mirror:

| Phase | s | Link |
|---|---|---|
| The start | 1.9 | idle |
| The snapshot, verified as it arrives | 6.7 | full |
| Copying, hashing and writing it | 2.0 | idle after 48 MiB, when the store's queue was full |
| The second copy of the state, and the log | 2.8 | mostly full |

Genesis keys cost nothing, since a mirror holds none at this size. I expected storing to be the main loss. But in two of three runs on a quiet machine the snapshot took 9.4 s, with 460 Mbit/s for 5 s.
A snapshot that is less than 80 checkpoints old puts the mirror in the mode `Recovering`, which does not shard imports from seeds until it has a deficit. That rule keeps
gaps out of the oldest chunks, which means nothing for the parts of a snapshot. It is the likely cause of the 26 s too.

| Slowest mirror, s | Before | Queue as large as the snapshot | Also sharded |
|---|---|---|---|
| `skip.toml`, quiet machine | | 16.5, 13.7, 13.5 | not run |
| `skip.toml`, load average 150 to 260 | 14.4 | | 13.2, 11.5, 12.3 |
| Simulated: 8 mirrors beside 2, 10 million accounts, a snapshot 8 s old | 7.1 | | 2.6 |
| Simulated: 12 beside 2, 20 million | 6.5 | | 4.4 |
| Simulated: 8 mirrors, 100 million, sources in other zones | 45.0 | | 40.4 |

The last column also has other changes of the scheduler from the same hour. In the last row the snapshot is old, so only the queue applies. The run of 16.5 s was the first on a new virtual machine,
where storing to a memory file system took 5.7 s instead of 0.5 to 0.8; a disk of 140 MB/s would do the same. Not built: writing each part as it arrives, which would hide any disk
that is as fast as the link, but needs a partial file with its own recovery. The simulator's 53 ns per account were left alone, since every seeded test depends on them.

At two reads a second, the simulated herd of 30 showed a slowest mirror of 6.1 to 9.5 s over five seeds. The trace had every lag at 1 after 6 s: a mirror counts as current only at its next read. At ten reads a second it is 5.7 to 5.8 s.

## An operator's walk through the docs

On a test network of four authorities that prune, at 1,000 updates/s for the first eight minutes, these all ended with every archive verifying to the same digest: a detached, a full, an emptied and a hung archive, altered and
truncated segments, a damaged marker, and a replacement that adopted a mirror's archive with other segment boundaries. Three runs of 330 s with random power losses, wiped and restored disks, and wiped, detached and truncated archives
each ended with an emptied mirror fetching all history from the archives. In one, a pruned segment that was truncated 70 s before the end was still unreported: only the scrub's reads find that.

| Found | Change |
|---|---|
| By reading: a replacement reported its gap only after its first segment, up to 1,024 checkpoints later, and may vote before that. | The gap follows the store's base at each step. |
| `archive.lag_ms` was null while the marker was unreadable, which silences its alert. | The last known timestamp is kept. |
| Nothing said how to recover from a damaged marker, or that a waiting replacement reports checkpoint 0. | The docs do. |

## Wrong data during a refill

`authorities/tests.rs` alters chunks, outcomes, manifests and certificates in seven ways, and found no bug. A refill keeps no evidence against the sender.
