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
until the listing has ended. A mirror's watermark states that its local store is complete after its base, and no read uses the archive. If the watermark waited, an
outage of one bucket service would stop the reads of every mirror that restarts. Once reads of old history use an archive, they must wait for `archived_through`.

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

Not built: a refill from peers. The sync machine repairs only what the store holds, so a gap in a pruned range needs a copy from another archive.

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

## What the format already allows

- A replacement can take `read_snapshot` and the `max_ttl_ms` of segments before it from any archive, and fill its own later: a gap before the base is already reported, and closed by objects that appear.
- A mirror can use `ArchiveReader` as one more source. Windows, chunks and snapshot parts are the values that peers send.
- Eras need one more directory of objects, which today's readers ignore. Windows already verify against the era table.
- A start lists every group, which takes 30,000 requests after five years. Groups are independent, so they can be listed in parallel.
