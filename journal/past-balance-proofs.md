# Proving any set of balances at one checkpoint

## Problem

A mirror keeps only the latest state tree, and a request holds 1,000 accounts. 100,000 proven balances so spanned a dozen
checkpoints and did not add up to the supply, and a past balance had no proof at all.

## Options

| Option | Why not |
|---|---|
| One large request at the latest state | Holds the lock that commits need, and proves nothing about the past. |
| Rehash only the leaves that changed since the checkpoint | Cheaper for a few seconds back, but after a minute of load most leaves have changed. |
| Keep old trees | Costs every mirror memory and time at every checkpoint, for a rare read. |
| **Rebuild the whole state on demand, and keep it briefly** | Chosen, and the only one built. |

The index stores each balance before its update, so reverting its postings turns any later state into the earlier one. That also holds
for a copy whose parts are of different checkpoints, so the latest balances are copied 2 MiB at a time and no commit waits for more.
The certified root checks the result. Builds have a fair queue with one worker, which also proves the balances of its request. Later
proofs come from the ordinary queue.

At first a request held its state while it waited in the ordinary queue, and we wrongly took the limit of two states for a bound on memory.
One client that filled that queue and asked for many checkpoints took a mirror with a million accounts and one HTTP thread from 73 to
1,804 MiB in 6 s. A read now looks the state up when it runs. In the regression test, whose replies alone have 140 MB, the peak grew by
633 MiB before (one run) and by 89 to 123 MiB after (four runs).

## Measurement

10 million accounts under a load of 20,000 updates/s, 308 checkpoints, one run on a 32-core machine at a load average of about 50.

| Read | Time |
|---|---|
| First proof 1, 154 and 303 checkpoints back | 352, 411 and 76 ms |
| The next proof at each | 1.4, 1.0 and 1.6 ms |
| `balance 0-99999 --verify` | 0.17 s |
| `balance 0-9999999 --verify`, whose sum was the supply | 12.6 s |
| A balance with `at`; a history page in either order | 2.7 ms; 1.4 to 2.1 ms |

The oldest checkpoint was the fastest. We guess that the first two paid for fresh pages, and the third reused a freed state. The
mirror's memory rose from 590 to 760 MiB, and was back within 50 s of the last read.

## More exports than states

Three clients at different checkpoints evicted each other's states, so that each request could cost a rebuild.

| Option | Why not |
|---|---|
| More states | Each takes as much memory as the latest, and one more client brings the problem back. |
| Keep a state until it is idle | Two clients could lock out all others. |
| **Keep a state that is in use for eight times its build; others wait** | Chosen, and the only one built. Idle means unused for one build's time, so successive single reads never wait. |

A waiting request holds no worker. With 2 million accounts, one export took 0.9 s and six at different checkpoints 1.4 s, in one run of a `dev` build at a load average of 200. The old rule was not timed.

## What remains

A checkpoint that is a whole history interval from its snapshot was
not timed. The client verifies a certificate for each 1,000 balances, on one thread.
