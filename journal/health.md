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
| | The highest known checkpoint has not risen for 5 s | Chosen. |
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
probes every 2 s, and so learned late of a last signed checkpoint.

The timing of disk operations takes one lock twice per operation. Its cost was not measured.

## Alerts within 10 s

A scrape and an evaluation every 2 s assumed that every report takes 5 s. That mirror did not, nor did stalled
connections, and the critical alert for a halt waited 15 s more.

| option | verdict |
|---|---|
| A stall timeout below 5 s | Rejected. Thirteen consecutive faulty leaders pause checkpoints for up to 3.7 s. |
| Count only verified checkpoints, or a target more than eight ahead, as progress | Chosen. Faulty authorities could otherwise restart the timer once for each uncertified checkpoint. The 6.6 s did not recur with either code, so only a unit test shows the gain. |
| A shorter handshake timeout | Rejected. It allows for an authority that 600 mirrors dial at once. |
| Report a handshake after 4 s, and let it continue | Chosen. It gains 3 s. |
| Scrape every second, and evaluate the four rules without a range every 500 ms | Chosen. It gains up to 2.5 s, and doubles Prometheus's samples. |
| Remove the delay of `LedgerHalted` | Rejected. It would fire at each start of Prometheus. `LedgerStalled` counts reports instead. |

Four authorities, a mirror and Prometheus 2.42 with `deploy/`; debug builds on eight cores with a load average of 12 to
33. Both versions ran at the same time. The figures are the worst of four runs, in seconds from the fault.

| fault | problem | status, before | after | alert, before | after |
|---|---|---|---|---|---|
| two authorities paused (polled every 1.1 s) | `ledger_stalled` | 5.5 | 5.4 | 8.7 | 6.5 |
| | `authority_unreachable` | 5.4 | 5.4 | 8.6 | 7.5 |
| fsync hangs on two authorities | `ledger_stalled` | 5.1 | 5.1 | 8.7 | 6.4 |
| | `disk_hung` | 5.3 | 5.3 | 9.0 | 6.4 |
| the mirror's disk is full | `disk_full` | 1.2 | 1.3 | 3.4 | 2.2 |
| a proxy resets connections, and stalls the new handshakes | `authority_unreachable` | 8.1 | 5.1 | 10.6 | 6.1 |
| a proxy stalls each connection after its handshake | `authority_unreachable` | 7.9 | 8.1 | 10.8 | 9.4 |
| 100 ms added to every fsync | `disk_slow` | 3.8 | 3.8 | 7.1 | 4.5 |

Neither slow fsyncs nor one paused authority raised an alert for another problem.
