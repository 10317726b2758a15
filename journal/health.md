# Readiness from observed progress

## Problem

Status and `/readyz` derived from the state machines' phases. An authority stayed `active` while the ledger was halted or
its own disk hung. A mirror stayed `current`, because authorities that cannot certify still answer probes. The goal was
to name each such state within 10 s, in alerts too, and never to fail a node that is only slow.

## Options

We weighed these by argument, and built only the chosen ones.

| question | option | verdict |
|---|---|---|
| When is the ledger stalled? | `lag_ms` above a limit | Rejected. It depends on the wall clock, and cannot tell a stalled ledger from a lagging node. |
| | The highest known checkpoint has not risen for 5 s | Chosen. A scrape and an evaluation add up to 4 s. |
| When has an authority stopped working? | `signed_through` has not risen | Our first plan, and wrong. An authority omits the signature of a checkpoint that is already certified, so a slow one may never sign. |
| | `finalized_through` or `built_through` has not risen | Not enough. Both also rise through sync, with consensus dead. |
| | Each stage that has work must advance in 5 s; consensus must produce events | Chosen. |
| When is a disk hung? | A periodic test write | Rejected. It adds fsyncs, and misses a fault in one file. |
| | Any operation takes 5 s | Rejected. A snapshot's fsync can take that long on a busy disk. |
| | The same, if it is on a write-ahead log or no fsync has ended meanwhile | Chosen. Other long operations are `disk_slow`. |
| When is it slow? | The last few fsyncs | Rejected. The slower the disk, the longer they take to collect. |
| | The median of the last 5 s, at least 75 ms | Chosen. 100 ms cuts the checkpoint rate to a third (slow-committees.md). |
| Does a stalled ledger fail a mirror's `/readyz`? | No: its answers are still right | Rejected. Nothing that operators poll would show the halt. |
| | Yes | Chosen. The cost: a load balancer that does not fail open then refuses reads that could be proved. |

Stages are judged at the time of their task's last publication, so a stalled task reports `task_stalled` and nothing false.

## Measurements

Four authorities and a mirror, debug builds, on eight cores with a load average of 20 to 33. Seconds from the fault until
`/v1/status` lists the problem, as the range of three runs:

| fault | problem | authority | mirror |
|---|---|---|---|
| two authorities paused | `authority_unreachable` | 4.2 to 4.7 | 4.3 to 4.9 |
| | `ledger_stalled` | 5.0 | 4.9 to 5.1 |
| fsync hangs on two authorities | `disk_hung` | 5.1 to 5.2 | |
| | `ledger_stalled`, on the other nodes | 4.9 to 5.0 | 4.9 to 6.6 |
| fsync hangs on the mirror | `disk_hung` | | 5.1 to 5.2 |
| 100 ms added to every fsync | `disk_slow` | 3.5 to 3.8 | 3.5 to 4.1 |
| one authority killed | `authority_unreachable` | 1.0 to 1.1 | 1.0 |

With the slow fsyncs, none of 1,555 status replies had another problem. The likely cause of the 6.6 s is that an idle mirror
probes every 2 s, and so learned late of a last signed checkpoint. Its alert can then take 11 s; the authorities' comes first.

The timing of disk operations takes one lock twice per operation. Its cost was not measured.
