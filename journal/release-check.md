# Checking every promise of version 0.2.0

A model that wrote none of the product ran these checks on one 32-core machine. Its black-box checker has its own client, proof verifier and ledger model.
It records every request and reply while real processes fail, checks the record against the documented promises, and then alters the record to show that each check can fail.

## The release, eeee5dad

The suites ran side by side, mostly at a load average of 60 to 190. None showed a wrong answer or a loss.

| Check | Result |
|---|---|
| `make attacks`, one test at a time for each committee size | 54 of 54 pass |
| `planted-bugs/run` | 15 of 15 caught. `skipped-root-check` was caught in five further runs too |
| Simulator | 8,000 seeds, 2,000 with `--relays` and 16 with 40 authorities pass |
| Scripts that reproduce bugs which were fixed at c8a83d6 | 53 of 53 pass |
| Black-box checker | 12 of 15 runs pass. Three failed by errors of the checker, below |
| `scenarios/soak.toml` | No violation, but **one limit missed**, below |

The 15 runs took 758 faults, saved 570,000 updates and answered 318,000 reads, with seven authorities and 6 to 24 mirrors. Twelve offered 300 updates/s and three 1,500.
They covered crashes, power losses, pauses, partitions, twins, failed relays of stripes, old, empty, full, hung and damaged disks, clock steps, eras, archives, the upgrade from
0.1.0 and a rolling one. Their clients asked for freshness proofs, rotated keys and paid through `submit --signed`. A mock node forged reads, receipts and proof files of closed eras.

| Failed run | Error of the checker |
|---|---|
| upgrade from 0.1.0 | Its self-test altered a read that preceded the first status, which the check does not judge |
| archives under host faults | Its self-test altered a payment whose output it had discarded |
| all faults | It required a member to stay ready across its restart for `--move` |

Each record passes the corrected checker. The first and the last schedule also passed when they ran again.

**The soak.** The authority that never restarts peaked at 193 MiB in the last ten minutes, 1.205 times its first ten, against a limit of 1.2. No authority exceeded 160 MiB in the last
five minutes, so this does not look like a leak, but it is not traced. A mirror reached 253.8 MiB, against a limit of 256. The run was not repeated.

## On the way there

Of 23 black-box runs on four earlier commits, 11 failed:

| Runs | Finding | Outcome |
|---|---|---|
| 1 | A detached archive answered 410. The checker had excused that, and also 503 for intact segments | [Fixed](bug-archive-outage-statuses.md), and both excuses removed |
| 2 | An authority that lacked its era asked each address only once. During a joint restart, `init` and a start failed at once and blamed the key | Fixed: it retries for 5 s |
| 1 | A handover paused for 2.2 s, against a limit of 2, at a load average of over 100 | Not traced. Nearby checkpoints were up to 0.7 s apart. It did not recur |
| 7 | Errors in the checker's new payments and forged receipts | Fixed |

**Attacks at 40 authorities need their CPU.** Three missed `saved_share` at be3e4476, at low priority and a load average of over 200: `combined`, `unsigned_garbage` and `wrong_bytes`. Their
load ran 5.6 to 10.2 s late, and their mirrors waited for a core 62 to 98% of the time. In the passing runs of the release it was at most 1.2 s late. The four attacks that had failed after the
feed's rewrite passed unchanged at 93abcc0f, with a larger share of the CPU. One run of `junk_feed` failed because a clean-up deleted its cluster's directory.

**A reproduction that signals a node 20 ms after its creation** failed once at low priority. At normal priority, 93abcc0f and c8a83d6 both install their handlers after a median of 2 ms.

**Adapted reproductions.** The mock peers were ported to today's messages; their logs show that the faults still occur, and their control runs pass. One script was changed for the
example's new route. It still fails at ab818bb, which has the bug, and passes at c8a83d6.

## Not covered

The black-box checker runs on one machine, far below the full rate, and has no Byzantine peers apart from twins; the attacks and the simulator have those.
It does not forge the state offer of `export balances`, and it excuses a node's 410 replies once its archive has been damaged.
