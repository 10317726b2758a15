# 100 million accounts

The targets: no snapshot stalls a commit for more than 100 ms, a mirror restarts within 3 s, and it catches up at 1 million updates/s on four cores.

## First measurement

`bench catch-up --updates 12000000 --no-warm-up` on a quiet 32-core virtual machine, in three alternating rounds. "Second" has the changes of [start.md](start.md) and the shorter
snapshot interval, but commits still waited for snapshots.

| | `ba1bccce` | Second |
|---|---|---|
| 100 million accounts, four cores: restart, s | 7.5, 7.2, 8.6 | **1.6, 1.5, 1.6** |
| The same: catch-up, s | 10.0, 13.0, 10.0 | 17.4, 15.7, 9.4 |
| The same: peak memory, MiB | 1,946 | 1,896 |
| 10 million accounts, one core: catch-up, s | 9.1, 9.9, 11.8 | 10.2, 12.6, 11.5 |
| 10 million accounts, four cores: catch-up, s | 6.8, 8.9, 7.1 | 7.6, 7.6, 7.3 |

## The restart

A snapshot was due after eight times the state's size, so a start replayed up to 6.4 GB.

| Option | Verdict |
|---|---|
| Replay from the index runs | Impossible: a posting has the balance before its update, so the last balance of each account is missing. |
| A file of changed balances beside each run | Not built. It would bound the replay to one run, but needs a new file kind with its own damage, scrub and pruning, and costs every update time. |
| A shorter interval for large states | Chosen: 1 GiB, or twice the state's size. A live node writes 50% more bytes, and a catch-up still skips three snapshots of four. |

The restart above replayed about 1.3 GB of at most 1.7. One after a crash in the middle of a catch-up can replay four intervals.

## Commits during a snapshot

Two waits remained. A commit that started before the flusher wrote the snapshot itself; the node now tells the store that its flusher does. And the commit of the next run waited,
because the snapshot's view needed that run's postings in memory. With a snapshot every 1.6 GB, that is the likely cause of the two slow catch-ups above, whose CPU time had hardly risen.
Runs are sorted by account, so the snapshot now reads the range of each part from the later runs. Keeping their postings in memory would have cost 19 MB a run, and a scan of all of them for each part.

`scripts/measure_snapshot_stall.py scenarios/cpu/large-state.toml` ran once on the second build: four authorities and two mirrors at 60,000 updates/s, on one disk.

| Delay from a checkpoint's timestamp until it is stored, ms | Median | Worst |
|---|---|---|
| The 17 checkpoints around the snapshot | 208 to 254 | 401 to 451 |
| The 191 others | 117 to 145 | 520 to 561 |

The worst checkpoint was not at the snapshot, and was not traced. But the median rose by about 100 ms and the worst of those by 300 ms over the usual median, so **this run does not show the target**.
Six nodes wrote 4.8 GB to one disk at once, and each of the fsyncs that a checkpoint needs queued behind that. A run with a disk for each node is missing.

## What is left

- Pruning, an index rebuild and a skip ahead still wait for a running snapshot.
- A commit far behind hashes and copies all 800 MB, now on all cores.
- A column that outgrows its spare sixteenth is reallocated within a checkpoint.
