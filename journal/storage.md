# Storage

## The problem

A mirror must absorb 6 GB in seconds, in any order and from many peers, serve it while it arrives, and
then answer `as_of`, update status and history for all of it. Power loss at any write and damage to any
file may cost time but never a right answer.

## Decisions

The alternatives below were rejected by reasoning; only the chosen designs were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Engine | Own logs, with chunks in wire format | An LSM tree or B-tree rewrites each byte several times, and the disk is the limit with four cores. |
| Chunk placement | At an offset computed from certified cumulative counts | Appending in arrival order needs an offset index that must itself be recovered. With fixed offsets the reorder window lives on disk and a repair is an overwrite. Padding costs one 4 KiB block per chunk. |
| Chunk checksums | The certified digest, and a CRC for serving | The digest alone, from the wrong belief that a CRC collision would frame the server; see [catch-up.md](catch-up.md). |
| Watermark | Not synced, and read only by audits. A start executes what the logs prove | A watermark file is a third fsync per commit, and can disagree with the logs. |
| History index | Immutable sorted runs, never merged | Merging makes catch-up slower as history grows. The price is one block read per later run for the `as_of` of an idle account. |
| Posting | The balance *before* the update | With the balance after, `as_of` searches backward to genesis. Searching forward makes recent queries cheapest, and lets old runs be pruned. |
| Readers' state | A second copy of the balances | One copy would show unsynced balances or lock readers out for a whole batch. It costs 80 MB at 10 million accounts. |
| State root | BLAKE3 of the flat column, cached per 16 KiB | Smaller leaves hash less per change but cannot fill the SIMD lanes, and catch-up dirties every page anyway. |

## Pruning

A run holds balances, so rebuilding a damaged one needs an earlier state. Pruning at an arbitrary
checkpoint would therefore turn one flipped bit into the loss of all earlier retained history. History is
instead pruned through a snapshot, which takes over the role of genesis.

The first plan recorded the boundary in a marker file. It cannot be written on a full disk, which is when
an operator wants to prune, and a flipped bit loses it. The boundary is now the snapshot's file name.

A snapshot could be verified once, when complete. Then one liar wastes the whole download, and with
several sources nobody knows who lied. Balance parts are subtrees of the state root, and key parts are
fetched from the end of their hash chain, so each is verified on arrival.

The first snapshot downloader waited out its doubled timeout before each retry. The simulator showed a
livelock: peers had replaced the chosen snapshot by then. A retry now proceeds once a quorum has answered.

## Skipping ahead, and downloads in progress

A skip could empty the store and then install the snapshot, but a crash in between would lower the stored height.
The new base is written first, and its rename is the commit point. A store that waits for that write never prunes, so
on a full disk it first prunes through its own newest snapshot. Staged chunks and uninstalled runs are dropped too, or
a later flush would create the removed files again.

The first crash test expected every read to be available after the restart. It failed at the first write, before the
skip had changed anything: a power loss can tear unsynced manifests, and a start then publishes checkpoints whose
certificate awaits repair. The test accepts that damage alone until the sync has resumed.

A superseded snapshot is unlinked as before and read through an open descriptor. Deferring the unlink would need
another rule for pruning and for a start. The first such snapshot keeps the single slot, because a newer one that
displaced it would end the slowest downloads, which need the slot most.

## Streams of few accounts

A stream with `accounts=` read and hashed every chunk, so an exchange that resumed after a day would have
scanned 885 GB. It now finds each account's updates in the index, and reads only their chunks. The table has
the mirror's CPU time in ms for 120 checkpoints of 5,000 updates, in three alternating runs of the development
profile on a loaded machine. The outputs were identical.

| accounts | scan | index |
|---|---|---|
| one that is nearly idle | 490, 540, 1,330 | 10, 30, 20 |
| one of rank 500, with proofs | 340, 360, 350 | 130, 100, 120 |
| the busiest | 500, 550, 500 | 690, 670, 630 |
| 300 of ranks 1,001 to 1,300 | 310, 380, 320 | 480, 450, 420 |

The rows ran in order without a warm-up, so the first full scan of each column probably includes reads from
disk. The last row shows what lookups cost when they skip no chunk. The limit therefore went from one
account per 8 KiB of chunks to one per 32 KiB, or 78 accounts at full load; larger sets scan.

## Faults that the tests did not combine

A review traced four defects in the code, and a test reproduced each. The tests had injected power loss
and damage separately, and the simulated disk had never failed a read.

**Power loss, then a damaged header.** The head of a write-ahead log was synced only by pruning. A stale
head made a last segment with a damaged header look as if it had never been synced, so its votes vanished
without a fence. The head is now synced before the first records of a segment are confirmed, which adds two
fsyncs per segment and none per group. That alone leaves two gaps. A process killed between the two syncs
recovers records that no head covers, so a start writes the head too. And a segment with a torn header
stayed in the log for good, where nothing stated its predecessor's length; it is now removed and its number
reused. Syncing the head for every group would close the gap that docs/formats.md states, and was
rejected without measurement because it doubles the fsyncs before each vote.

**Unreadable blocks.** One `EIO` made a whole file read as empty, and the repair of a manifest segment
appended behind the block, so every scan lost the segment again. Reading block by block and filling
with zeros is not enough:

- The kernel reads a block before it writes a part of it. Once the simulated disk did that too, an
  unreadable head or last manifest block stopped the node after every start. Such files are now replaced.
- In a write-ahead log, zeros after the head's length look like a torn tail, so there an unreadable block
  always counts as damage.

**Snapshots.** A part was served unchecked after the first offer. Parts are unsigned, so this could not
produce evidence, but each mirror recorded an incident and backed off from an honest server. Parts now have
a CRC in memory. The scrub reads snapshots part by part within its budget, because it runs on the writer's
thread. A damaged snapshot is only flagged: the schedule counts from the newest unflagged one, so the next
run ends in a replacement. Pruning past a damaged base at once was rejected: on a mirror that started from
a snapshot, one flipped bit would discard nearly all history, though every query still works.

**Read-only media.** Opening the manifest log syncs it, which squashfs refuses. The test uses `/dev/null`,
which refuses an fsync with the same error.

## Auditing a mirror that is catching up

Audits ended at the last manifest, so they called a healthy mirror damaged while its chunks were still
arriving. The logs cannot tell a chunk that was never written from one that was truncated away, and the newest
snapshot or run can be thousands of checkpoints old. Each commit now overwrites one block with its checkpoint
number, after readers see the checkpoint and without an fsync. A start still ignores that file, so it cannot
contradict the logs. The cost of the write was not measured.

## Fuzzing

Each decoder ran for 75 s under libFuzzer, with no failure: frames 3.5 million inputs, sketches 1.2,
chunks 2.0, evidence 1.1, proofs 1.3, and 25,000 edited data directories. The one defect came from writing
the verifier's steps down instead: an inclusion proof could list a chunk twice, and so yield an update
twice. The snapshot messages were added after these runs.
