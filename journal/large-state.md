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

`scripts/measure_snapshot_stall.py scenarios/cpu/large-state.toml` runs four authorities and two mirrors at 60,000 updates/s, on one disk. It ran once on each build. The ranges span the six nodes.

| Delay from a checkpoint's timestamp until it is stored, ms | Around the snapshot: median | Worst | Otherwise: median | Worst |
|---|---|---|---|---|
| Second build | 208 to 254 | 401 to 451 | 117 to 145 | 520 to 561 |
| `57d786e9`, with paced snapshots | 107 to 139 | 192 to 222 | 107 to 138 | 498 to 567 |

In the first run no commit waited for a lock, yet the median rose by 100 ms: six nodes wrote 4.8 GB at once, and the fsyncs of each checkpoint probably queued behind that. Near the head the flusher now sleeps
for four times as long as each part took. The worst checkpoint around a snapshot is then 62 to 114 ms later than the usual median: five nodes meet the target, and **one misses it by 14 ms**.
The worst checkpoint of each run was elsewhere, and was not traced.

## Second measurement

The same catch-up with 100 million accounts, on another such machine.

| | `ba1bccce` | `57d786e9` |
|---|---|---|
| Catch-up, s | 8.9, 9.4, 13.2 | 7.9, 10.6, 11.9 |
| Replica CPU time, us per update | 1.43, 1.30, 1.40 | 1.53, 1.56, 1.66 |
| Restart, s | 7.0, 7.0, 6.8 | 1.4, 1.5, 1.6 |

All three runs reach 1 million updates/s, the last barely. Both builds slowed from round to round, so this shows no change of the rate. The CPU time rose by 11%, probably for the one snapshot that the old build did not reach.

After commits began to [exchange the two copies of the state](mirror-cpu.md), one more run gave 26 to 58 ms on all six nodes. The cause of the gain was not isolated.

## What is left

- Pruning, an index rebuild and a skip ahead still wait for a running snapshot.
- A commit far behind hashes and copies all 800 MB, now on all cores.
- The restart had no live load. With one, the first checkpoint also waits for the second copy of the balances.
- A column that outgrows its spare sixteenth is reallocated within a checkpoint.
