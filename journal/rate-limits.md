# Rate limits and overload

## Problem

Thirteen authorities may send valid, signed data as fast as they like. Every honest authority must
verify it (25 to 57 µs per signature), fsync it and hold it until it is ordered. Honest clients can
overload a committee too, when `stream_rate` is more than its network carries.

## Why three layers

| layer | what it bounds | what gets past it |
|---|---|---|
| token buckets at ingress | bytes and digests per sender | bursts, which would queue ahead of honest data |
| deficit round robin, and a cap on unordered data | CPU order, memory, disk | a faulty leader's proposal, whose commitments must be pulled |
| allowances in the cut | what any leader can order per stream | |

Messages over the rate are delayed, not dropped, because an honest sender exceeds it whenever its
receiver was paused, and a drop would cost a resend.

## What the cap gains

One machine, scaled down: 4 authorities, of which one attacks, and one mirror; 200 honest updates/s for
15 s; `stream_rate` 100; a development build. The machine was shared, and held each authority to about
0.16 cores, so timings are rough. "No cap" is a build whose three layers allow 1,000 times the rate.
Each row is one run.

| attacker | honest updates/s after 4 s | visible p99 | peak unordered | updates in the ledger |
|---|---|---|---|---|
| silent | 199 | 1.5 s | 0.05 MiB | 2,999 |
| replay at the fair rate | 198 | 1.7 s | 0.14 MiB | 2,999 |
| replay at 10× | 192 | 2.7 s | 0.46 MiB | 2,999 |
| replay at 10×, no cap | 152 | 5.3 s | 2.6 MiB | 2,999 |
| new updates at 10× | 204 | 1.8 s | 0.54 MiB | 4,620 |
| new updates at 10×, no cap | 189 | 3.9 s | 2.4 MiB | 16,572 |

An earlier set of the same six runs, with half to three quarters of that CPU, gave 187, 174, 146, 160,
209 and 66 updates/s. So the throughput column does not settle the replay case. The other results
repeated: every honest update was saved, unordered data peaked at 0.6 MiB with the cap against 5.7 and
7.3 MiB without, and the capped attacker added about its rate to the ledger.

With no attacker and clients offering 800 updates/s to streams that allow 400, the ledger gained 413
updates/s between seconds 6 and 22.

## The commitment-replay scenario

Its 6 Mbit/s links were below an honest authority's egress; the file has the arithmetic. It now has
14 Mbit/s and outages of 36 s. All runs were on a shared eight-core machine, and none is a valid pass:

| build | load average | catch-up: silent, fair rate, 10× | result |
|---|---|---|---|
| before servers paced their replies | 38 to 56 | about 15, 18, 18 s | A false pass. The reference was not stable for 10 s before the next outage, so it counted as 134 s. It now has a bound. |
| with pacing | 10 to 25 | 9.6, 10.9, 9.6 s | 1.13 misses 1.05. Every update was saved, throughput was within 1%, and memory was flat. |
| with `planted-bugs/no-per-sender-cap.patch` | 48 | over 12, over 11, 13.8 s | P7 violated. Unordered data grew 2.9 times between the halves of the 10× phase, against 1.03. |
| `97cbe0b`, two runs | 77, 80 | never current | CPU starvation is likely, but a regression is not excluded. |

The attackers' own links limit them to about twice the fair rate, so this scenario understates the cap's gain.

The scenario later missed its 5% in two of three runs at `d1e59b5`, and we suspected a regression. Two builds then ran side
by side on a busy machine. The figures are catch-up times over that of the silent phase, which took 9.9 to 10.4 s.

| build | fair rate | 10× |
|---|---|---|
| `c65446b` | 1.03, 1.00, 0.97 | **1.18**, 0.94, 1.03 |
| `d1e59b5` | 0.95, 1.00, 1.01 | **1.06**, 1.04, 1.04 |

Our next guess was that the herd waits for attackers whose uplinks are full. Each phase then ran as a scenario of its own,
with the herd's status sampled twice a second: 10.0, 10.2 and 9.3 s at 10×, against 9.8, 9.9 and 9.5 s. In the two pairs that
we read, no byte of the backlog came from an authority, and downlinks were near their caps throughout. So the attack's mean cost is a
few percent at most. The limit is 0.5 s, or two checkpoints, and runs without any attack differ by as much.

## Congestion collapse

On separate machines (40 eight-core authorities in three zones, `stream_rate` 5,000), a rising load
reached 66,000 to 68,000 updates/s and then fell to one checkpoint every 5 to 10 s. The wrong assumption
was that traffic within `stream_rate` is harmless. That rate summed to 200,000 updates/s, so no limit
applied. Reading the code showed four mechanisms that add traffic exactly when delivery is slow:

| mechanism | change |
|---|---|
| An owner resent every commitment whose `Have` was 1.5 s late, at up to 115% of `stream_rate`, though the original was still queued. | It resends all only after a reconnect or a gap in acknowledgements, and otherwise just one. |
| A slow voter pulled everything that it lacked, from up to four peers per retry, even what was in its own check queue. | Pulls have a 2 MiB window and skip queued commitments. Copies are dropped before their check. |
| Intake stopped only at four seconds of `stream_rate`. | It also stops while a commitment has waited 0.7 s for a quorum. |
| Clients resend after 1 s, and an available update suppressed its copies for only 1 s. | Suppression stretches with the time between cuts. |

These causes were inferred, not reproduced one by one, so their separate gains are unknown.

Later, intake also stopped while more than two finalized cuts awaited the store, ordered updates were no
longer committed again, and clients backed off after four refusals. With those, compaction off the voting
path, load from every host and only 3 mirrors, the committee sustained 100,000 updates/s. Goodput still fell
to 87,000 when 130,000 were offered.

Three further limits were tried and dropped: no intake while an available commitment is 1 s old, no burst
saved up while refusing, and no pulls while lagging. Seven authorities on 10 Mbit/s links were offered 550
updates/s of 4 KiB. They saved about 180, 230 and 260 per second without the limits, and 152, 168 and 227
with them. A prototype of the first two gave 286 once. The shared machine's noise exceeded any effect. In
each run that we inspected, an authority with a full downlink fell behind for good and sent 850 to 2,200
pulls. Bounding unanswered pulls per peer is untried.

## Beyond the peak

On 41 machines goodput fell from 87,600 to 78,000 updates/s when 130,000 were offered. The counters and the
code showed three costs that grow with the overload:

| cost | change |
|---|---|
| The median authority refused 35,000 updates/s, so clients uploaded about ten times the load. Back-off per request does not bound a growing backlog. | A client's submissions share a retry budget. |
| A full stream also refused requests for receipts, so clients sent accepted updates elsewhere. | A resend of a pending update skips the queue and the signature check. |
| From 64,000 updates/s a checkpoint exceeded the 8 MiB chunk cache, and each request for receipts read it from disk. | An authority caches one cut of the largest size. |

We did not refuse before parsing: parsing was about 1% of a profile, and a client uploads the body anyway.

Scaled down: 10 authorities and 6 mirrors on one 32-core machine, in three alternating runs. The changes were
timed only together. Rates are in thousands of updates/s.

| set-up | build | saved near the peak | saved in overload |
|---|---|---|---|
| clients share the cores; 70, then 130 offered | before | 53.9, 54.2, 54.3 | 42.2, 46.8, 43.4 |
| | after | 53.4, 57.9, 56.4 | 44.8, 48.5, 47.0 |
| nodes alone on 10 cores; 20, then 50 offered | before | 20.6, 21.0, 20.6 | 14.7, 15.2, 17.0 |
| | after | 19.5, 21.0, 21.1 | 17.6, 21.1, 15.0 |
| | after, and intake stops 350 ms sooner | 20.6, 20.8, 20.7 | 16.4, 22.2, 13.5 |

Refused uploads fell by about 40%, but goodput is still not flat, and the ranges overlap. Stopping intake
sooner gained nothing and was not kept. The first set-up was a poor test, since signing the load took the
nodes' cores. In the second, the cause of the fall is not isolated.

The peak itself is CPU, and mostly signature checks. At 40,000 updates/s an authority's `busy_ms` per second were
1,310 for those (33 µs per update), 330 for log writes, 170 for builds and 80 for the state machine. In
overload the machine had 3 idle cores of 32, and no serial stage passed 580. So 100,000 updates/s take 3.3
such cores for signatures alone, on every authority.

## The peak on separate machines

With those changes, 41 eight-core machines saved 79,500 updates/s at 100,000 offered and 62,300 at 130,000,
against 87,600 and 78,000 before. Each is one run on other machines, and the allocator changed too, so it is not
known whether the code became slower. The changes certainly did not flatten goodput.

From 80,000 to 130,000 offered, the median machine's user time stayed near 3.5 cores while its system time rose
from 1.8 to 2.6. Signature checks were busy for 3,500 ms per second, log writes for 620 and the state machine for
390, including waits for a core. The median mirror fetched 36 checkpoints as chunks instead of from its feed,
most of them in overload, and so probably received many bytes twice.

## What took the lost fifth

A profile of four overloaded authorities on two cores, and that run's counters, showed four causes.

| cause | evidence | change |
|---|---|---|
| A request that waited for receipts looked up each update, at every checkpoint, in the index of the last minute. Each index run costs an open and a read, and a minute at 80,000 updates/s has about 19. So the cost grew with rate, run time and latency, mostly as system time. | 8.5% of the profile, before any run was on disk | The duplicate filter rules out the past, and each search resumes where the last ended. |
| Intake was on or off, with a burst of one second of every stream. The backlog delayed votes, and clients resent. | Unordered data rose from 16 to 70 MB; 12 epochs in 15 s | A delay-based congestion window per stream |
| Authorities outside the fastest quorum fell behind, and then fetched the same updates again as chunks. | Up to 526 MB on one authority | They skip the signatures that a quorum has checked. |
| At most four checks ran at once. | Busy for 3.5 s per second, with 1.2 cores idle | Eight |

Scaled down: 7 authorities and 2 mirrors on 12 cores, clients on 4 more, two such clusters at once, three alternating
rounds. 35,000 updates/s were offered for 10 s and then 55,000 for 25 s. Thousands saved per second:

| build | 35 offered | 55 offered, seconds 2 to 12 | 55 offered, last 13 s | resent updates per authority |
|---|---|---|---|---|
| before | 34.6, 30.5, 28.8 | 33.4, 36.9, 21.4 | 29.1, 23.3, 20.9 | 92, 98, 95 |
| before, with eight jemalloc arenas | 33.3, 31.9, 29.2 | 32.4, 35.5, 21.3 | 27.9, 24.7, 21.8 | 98, 103, 100 |
| the first change | 33.6, 28.7, 33.0 | 25.6, 25.3, 26.3 | 32.6, 28.8, 28.0 | 106, 117, 117 |
| all four | 34.0, 31.1, 32.5 | 30.6, 26.9, 28.6 | 33.3, 30.6, 29.1 | 43, 70, 62 |

The host was contended: the virtual cores waited 12, 118 and 199 s in the rounds of the first two rows, and 195 to
225 s in those of the others, and the load ran up to 5 s late. So only rows that ran together compare well. The arena
count makes no difference. The last three changes together gain 6 to 8% over the whole overload; they were not timed
apart. Under equal contention, the first gains 29% in the one round that had it. Over the whole overload, goodput with all
four is 5 to 11% below that at 35,000 offered, against 4 to 27% before.

Skipping signatures after f + 1 acknowledgements would be safe too, and with assigned verifiers could halve their cost.
We did not build it: f + 1 colluders could then forge payments, which today takes a quorum.

The window's first version kept the lowest delay for ever, so a path that became 340 ms slower held a stream at 512
updates per round trip.

On 41 machines, one run each, before and after all four changes and those to the late feed:

| offered updates/s | 60,000 | 80,000 | 100,000 | 130,000 |
|---|---|---|---|---|
| saved, before | 60,100 | 79,000 | 79,500 | 62,300 |
| saved, after | 62,400 | 78,900 | 100,500 | 95,800 |
| `current` reads answered, before | 99% | 92% | 66% | 52% |
| the same, after | 94% | 70% | 27% | 4% |

So the committee gained and the mirrors lost. They now have more to sync, and compete with eight checks instead of
four for the same cores. The second run's machines were also worse: one lost up to 2.9 cores to its host. Those causes
were not separated. With 27 authorities left at 60,000 offered, throughput fell to 43,300, where it had not fallen before.
We suspected the window, but replication stayed near its target. Certification, which then needs the slowest machine,
went from a p99 of 0.1 to 0.4 s.

To separate code from machines, both builds then alternated on one 32-core machine, with 10 authorities and 15 mirrors:

| | before | after |
|---|---|---|
| 20,000/s: visible p99, ms | 365, 426, 407 | 397, 376, 381 |
| 20,000/s: `current` p99, ms | 43, 46, 50 | 43, 42, 44 |
| 35,000/s: longest `behind`, ms | 101, 107, 104 | **281, 903, 996** |
| the same after three authorities die | 491, 1,231, 1,137 | 815, 435, 1,322 |
| then saved, thousands per second | 30.0, 25.1, 26.4 | 25.1, 34.9, 21.1 |

The design load shows no regression. At 35,000, checkpoints slowed in every run of both builds, but several seconds
earlier with the new one. We suspected the disk that all 25 nodes share, the window, the eight checks and the
mirrors' fallback to authorities.

## The regression that did not reproduce

We repeated that comparison with the new build first, and with a timeline of the host's counters. Each round had one
run on the disk as before, without the failure, and one on tmpfs with 22 s at 35,000 updates/s before three
authorities died. Steal is the cores, of 32, that the host withheld, in the worst 5 s of the phase.

| | before (`77c88d8`) | steal | after (`c65446b`) | steal |
|---|---|---|---|---|
| disk: longest `behind`, ms | 637, 287, 125 | 14, 10, 0 | 196, 119, 144 | 4, 0, 3 |
| disk: saved, thousands per second | 21.1, 27.7, 35.6 | | 34.9, 35.5, 34.5 | |
| tmpfs: longest `behind`, ms | 174, 95, 82 | 4, 1, 0 | 476, 112, 85 | 10, 6, 0 |
| the same after three die | 199, 106, 95 | 1, 1, 0 | 208, 178, 94 | 16, 4, 0 |
| then saved, thousands per second | 35.4, 34.2, 34.3 | | 21.1, 35.7, 35.7 | |

The three bad runs are the three with a steal of 10 or more, in either build and on either file system. In the two
worst the load generator itself ran 7 and 8 s late. Without steal the builds are equal. No suspect remained: the
disk took up to 980 MB/s at 5 ms per write or less, no mirror fetched a checkpoint as chunks after its first 5 s, and
updates were refused in one run only, 3,000 at the worst authority. So we changed nothing. The first
comparison kept no such timeline, so steal is its likely cause and not a proven one.

The 41 machines' report points the same way for the 43,300. After the zone died, the median machine's idle cores rose
from 2.9 to 4.1, and replication p99 only from 281 to 320 ms. But the p99 for a quorum of probe replies, which pass
no window and no check queue, rose from 116 to 518 ms, and the worst machine's steal from 1.1 to 1.9 cores. With 27
left, any one machine's pause is everybody's. That is an inference from one run. The 2.4 to 3.0 s `behind` were not
general: before the zone died, the median mirror satisfied its probes with a p99 of 0.2 to 0.4 s and the worst with
1.7 to 2.5 s. The report does not name that mirror, so its machine and its feed were not told apart.

The comparison was repeated on that machine's disk after the changes to view deadlines, the fallback and the HTTP server,
alternately, with the load raised at 20 s and three authorities killed at 28 s:

| | `c65446b` | `d1e59b5` |
|---|---|---|
| visibility p99 at 20,000/s, ms | 403, 387, 398 | 386, 464, 483 |
| `current` read p99, ms | 42, 45, 52 | 43, 54, 52 |
| longest `behind` at 35,000/s, ms | 82, 85, 96 | 99, 133, 151 |
| the same after three die | 112, 317, 298 | 1,359, 1,674, 111 |
| then saved, thousands per second | 35.7, 29.5, 29.8 | 35.9, 28.5, 34.4 |

Every target is met, but the new build is worse in most pairs. We tried to reproduce the two long times on eight cores, with 7
authorities of which 2 die, 10 mirrors, and the same byte rate in 4 KiB updates. There the order was reversed: 1,191,
700, 221 and 193 ms before, and 145, 240, 156 and 131 ms after. So both builds have such outliers. Their cause is not
known, and a regression is neither shown nor excluded.

## Signature batches

CPU time per signature with distinct keys, median of three runs on the shared machine:

| batch | 1 | 16 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|---|
| µs | 57.1 | 31.1 | 30.1 | 27.6 | 26.0 | 24.8 | 25.3 |

Commitments share batches of 256, so 100,000 updates/s need 2.6 cores on every authority. One bad
signature makes a whole batch be verified again singly, which let a faulty owner triple the cost of honest
streams within its own rate. A sender that has failed a check once now gets batches of its own.

## Intake quantum

The round robin over clients first had a quantum of 1,024 bytes. With small updates and a slow stream, one
turn of a flooding client then outlasts the 100 ms that another client's update may wait. The quantum is
now the smallest update.

## Two gaps that a review found

The rates are calculated.

- A forged checkpoint vote that conflicts with a recorded one costs two signature checks on the state machine's
  thread. At one token each, 13 senders could demand 26,000 checks a second. A vote now costs 10 tokens. An incident
  with back-off was rejected: recorded votes are unverified, so a faulty signer could get an honest relay blamed.
- Seventeen clients with invalid updates could keep intake's 128 MiB full, since such updates never fill the stream.
  A client's queue is now also limited to an equal share of 64 MiB. Applying the 100 ms timeout at all times was
  rejected, since it would refuse honest batches whenever the processors are briefly busy.
