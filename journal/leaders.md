# Leader schedule and the latency budget

## Problem

Simplex has no leader reputation. With plain rotation, 13 leaders that withhold, delay or censor do so in
every cycle of 40 views, and each withheld view costs a timeout of up to 1 s.

## The budget without an attack

From `latencies` in the status: 40 eight-core authorities on separate machines, 20,000 updates/s.

| stage | p50 | p99 | what sets it |
|---|---|---|---|
| batching | 69 ms | 100 ms | one commitment per 100 ms |
| replication | 85 ms | 108 ms | a round trip, a check, an fsync, and the owner's wait for batched `Have`s |
| proposal | 135 ms | 263 ms | one cut per 250 ms |
| agreement | 17 ms | 28 ms | three message delays and their fsyncs |
| signing | 23 ms | 37 ms | the build |
| certification | 6 ms | 14 ms | one message delay |
| storage | 23 ms | 80 ms | the store's commit |

Four fifths of it is pacing. Submit-to-visible p99 was 683 ms in one zone and 830 ms in three, within the
targets of 1 and 1.5 s, so we did not shorten the intervals: the messages that they save grow with n².
`Have`s go at once only to the next two leaders, and to the rest every 100 ms instead of every 50. The CPU
that this saves could not be told from noise on the shared machine.

## Options

1. **Plain rotation**, in strides of f, so that adjacent indexes do not lead in a row.
2. **Stable terms**, from the library. A leader keeps its term while its views succeed, so one that delays
   or censors keeps it too.
3. **Epochs of fixed length**, each scheduled from the one before. They react late, and a healthy committee
   pays for every change. Not built.
4. **Epochs that end when the penalties change.** Chosen. Each cut carries the penalties, as it does the
   allowances, so an authority that catches up needs only the newest cut.

The chain shows failed views, but not delay or censorship. Cut timestamps cannot measure delay, because a
faulty leader can use old clock readings and make its honest successor look slow. Nor can an omitted
commitment prove censorship, because its owner may have withheld it from the leader. Hence signed
complaints, each about the complainer's own stream or its own timing. They need a majority: with f + 1, one
honest mistake would let the faulty suspend anyone.

## Measurements

`quorumsync-harness bench leaders --zones 3`: simulated, 40 authorities, 500 updates/s, virtual time with no
CPU cost, one seed. The figures are milliseconds from submission to certificate, as p50 / p99 / maximum.
Before the attack p50 was about 360, and p99 between 534 and 722.

| attack by 13 | schedule | first 30 s | next 30 s |
|---|---|---|---|
| delay and censor | rotation | 522 / 1,100 / 2,100 | 512 / 1,091 / 1,523 |
| delay and censor | epochs, first version | 449 / 1,258 / 2,101 | 400 / 1,662 / 1,940 |
| delay and censor | epochs | 390 / 1,287 / 2,133 | 381 / 1,116 / 1,536 |
| withhold, in 13 consecutive views | epochs | 508 / 13,010 / 13,381 | 407 / 1,284 / 1,460 |

Epochs restore the median. They do not improve p99 in the first minute, since each attacker leads once at
the onset and once after its first suspension. Later suspensions last 2, 8 and 34 minutes, which these runs
are too short to show. Two runs were stopped unfinished for lack of CPU: stable terms of 16 views, and
rotation under the last attack. So stable terms were rejected on the argument above, without a figure.

## What went wrong

**The first version was worse than rotation.** A trace showed that view 2 of every epoch failed under an
honest leader, which ended that epoch too. The library skips a leader that it has not heard from once it has
heard from a quorum. In a new engine that is every leader outside the first 27 voters, so mostly one in a
distant zone. The skip is now off, and complaints remove authorities that are down.

**Overload suspended honest leaders.** Seven authorities on 0.7 cores went through 40 epochs in 109
checkpoints. Failed views that take more than 2 s each now penalize nobody, and while most views are slow
only absence is a ground for complaint.

## Unsolved

The schedule is public. Attackers that hold 13 consecutive positions in it and have no recorded penalty can
stall the ledger for 13 s, as in the last row. Their penalties then keep them apart, for at least four
minutes after a first offence. Preventing that stall needs leaders that cannot be predicted, such as from a
threshold signature.
