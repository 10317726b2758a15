# The hard cases on separate machines

All runs used shared AMD EPYC virtual machines, whose network tunnel runs on their own cores and whose speed varies by up to a factor of 2. Each figure is from one run, in which the harness checked every answer.

## A true zone outage

**The question.** So far the herd's own authorities stayed up, and its mirrors were honest. What happens when six authorities return with it, so that the zone has no source and the committee no margin,
while a fifth of all mirrors attack? The simulator predicts 1.46 times the floor. One machine cannot carry 100 links of 1 Gbit/s, and its scaled-down runs do not show what a busy host does to timeouts.
`scenarios/scale/zone-outage-200.toml` is the smallest form with a tail: 192 machines with 576 cores. Profiles of the slowest machines should also show where a mirror that is short of CPU spends its time.

Two machines of 8 cores ran the clients, 40 of 4 the authorities, 50 of 2 two survivors each, and 100 of 3 the herd. Links had 1 Gbit/s, or 2 for two survivors, and the zones were 50 ms and 10 Gbit/s apart.

### At 562d5078: the herd arrives, and nobody stays current

No promise was violated in 657,671 answers. The floor is 53.5 s, and the target 69.6 s.

| seconds after the restart, 80 honest mirrors | half | 90% | last |
|---|---|---|---|
| first update received | 2.0 | 2.5 | 3.5 |
| 99% of the bytes | 64.4 | 64.6 | 65.1 |
| first `current` answer | 66.3 | 67.0 | 72.0 |
| **stays `current`** | 120 | 121 | **never** |

Survivors answered **53%** of their reads, the herd relapsed 1,238 times, and the six authorities signed again after 113 s, against a target of 107.

We expected the bulk transfer to be the problem. It took 1.2 times the floor, less than in the simulator. The live path failed instead:

- About every 8 s, nearly all mirrors fell behind at once, also after the herd had finished. The dripping peers hold a reply for up to 7.5 s.
- The survivors' machines were saturated. The tunnel took about one of their two cores, at a higher priority, and some task waited for a core 80% of the time. The five worst shared a machine with an attacker.
  Mirrors kept up to 12 feed children meanwhile.
- Even before the return, with only the seven dripping authorities, a tenth of the checkpoints needed a sketch, and the median mirror had replaced 28 parents.
- The returning authorities fetched everything from other zones' authorities.

Our first reading blamed the tunnel's load on our packets. But machines whose mirrors were stopped still used 0.5 cores, so most of it is a baseline that grows with the number of machines.

### After the changes to the feed and the scheduler

**The questions.** Do mirrors now stay current under those attackers? The simulator says so, but it did not predict the first run. That failure did not depend on the backlog, so an outage of 120 s answers it at a third of the cost.
And does a herd return within 1.2 times the floor + 2 s across 200 ms, from zones without an authority? `scenarios/scale/distant-herd-200.toml` uses the same 192 machines.

The build had the simplified scheduler, the lighter data path, and the first form of the feed's hedged sketches. No promise was violated.

| seconds after the restart | floor | 99% of the bytes, half | first answer, half | stays `current`: half, 90%, last | target |
|---|---|---|---|---|---|
| zone outage of 120 s, with the attackers | 10.7 | 17.5 | 20.7 | 20.9, 21.2, **22.1** | 13.9 |
| outage of 180 s, across 200 ms | 16.1 | 26.3 | 27.5 | 28.5, 31.2, **34.8** | 21.3 |

**The zone outage.** The joint collapses are gone, and relapses fell from 1,238 in 145 s to 46 in 60 s. Survivors answered 88% of their reads over those 60 s, and 77% until the herd was current, against 47% before. Both miss 99.9%.

| survivors until the herd was current | before | after |
|---|---|---|
| the 60 that share a machine with an honest mirror | 50% | 83% |
| the 20 that share one with an attacker's process | 41% | 61% |

They still upload 140 Mbit/s each from saturated machines while they fall behind, and about five never recovered. The herd's link filled slowly: 148, 378, 590, 631 and 690 Mbit/s in seconds 2, 4, 6, 8 and 10.
It sent 20% more than it received, and needed 3.2 s from the last 1% of the bytes to its first answer. The six authorities signed after 23.2 s, against a target of 21.4.

**Across 200 ms** the survivors answered every read. The herd received its first update after 3.1 s, and used 53% of its link on average; all of its threads slept 40% of the time. It relapsed 120 times.
The last mirror lost 1.4 of its 3 cores to its host.

### Still open

The landed feed makes no futile refills, and a starved mirror that falls behind now declines catch-ups. Only a unit test has seen the latter, since the simulator has no tunnel that competes for the cores.
Whether the survivors now keep up has not been measured.

### With the landed feed, and imports on an idle link

**The questions.** Do starved survivors keep up once they decline catch-ups? And were imports the limit of both herds, so that letting an idle link import more removes the slow start and the plateau?
Both effects appeared only on real machines. The same two scenarios on the same 192 machines answer them.

The build was 93abcc0f with those imports. No promise was violated. The herd's hosts stole almost nothing this time, so some of the gain may be theirs.

| seconds after the restart | floor | 99% of the bytes, half | stays `current`: half, 90%, last | target | relapses | survivors' reads until then |
|---|---|---|---|---|---|---|
| zone outage of 120 s, with the attackers | 10.7 | 12.8 | 13.9, 15.9, **18.7** | 13.9 | 29 | **94.9%** |
| outage of 180 s, across 200 ms | 16.1 | 19.6 | 20.5, 21.0, **22.8** | 21.3 | 1 | 100% |

Imports were the limit: the bulk transfer lost 4.7 and 6.7 s. The six authorities signed after 15.5 s, against a target of 21.4. In the zone outage the tail is now the end, where dripping peers hold the last chunks.

Declining catch-ups did not save the starved survivors. The median one answered every read, but five on hosts that stole 0.3 to 0.4 of their two cores answered 20 to 36%, and two of those still uploaded 270 and 430 Mbit/s.

### The whole outage, at eeee5dad

**The questions.** A mirror now stops waiting for slow peers while its link is idle, and a survivor sheds uploads as soon as its reads are at risk. Does the outage of 600 s, which failed outright at first, meet its targets?
And does the distant herd? The same 192 machines run one after the other.

No promise was violated in 712,337 and 278,476 answers. The herd's hosts stole 0.02 cores.

| seconds after the restart | floor | first update | 99% of the bytes, half | stays `current`: half, 90%, last | target | relapses | survivors' reads until then |
|---|---|---|---|---|---|---|---|
| zone outage of 600 s, with the attackers | 53.5 | 1.4 | 54.9 | 56.0, 56.7, **58.3** | 69.6, met | 30 | **96.4%** |
| outage of 180 s, across 200 ms | 16.1 | 3.0 | 20.0 | 20.7, 21.2, **22.4** | 21.3, missed | 3 | 100% |

**The zone outage.** The six authorities signed after 62.1 s, against a target of 107. The mean mirror received at 86% of its link and sent at 93%, since it also serves the attackers; it used 0.41 cores, and a thread waited for the disk 7% of the time.
Every mirror had answered by 56.5 s; the last ones then relapsed.

The survivors still miss 99.9%: they answered 98.0% from the return to the end of the run. Six answered 31 to 68% during the return, and the other 74 answered 99.94%.
Those six are the ones that share their two cores and their link with a mirror that poses as lagging. They now upload only 7 to 61 Mbit/s, so the shedding works, but their machines lose 0.3 to 0.4 cores and are saturated by the neighbor's downloads.
We expect that a machine for each attacker would pass, and did not run that. No rule limits how much a mirror that claims to lag may download.

**Across 200 ms** every mirror had answered by 21.4 s, and the last one then relapsed. The first update takes 3 s, which is 15 round trips. Dialing the lanes together, or remembering peers across a restart, would save some of them; neither is built.

## A herd at the peak, across a change of the committee

`scenarios/scale/peak-herd-189.toml` ran on the [machines of the peak](peak-on-separate-machines.md) and 84 more, with that entry's paced build. 100 mirrors on four cores return after 180 s.
Five seconds later the load jumps to 100,000/s, and after five more four members are replaced. No promise was violated.

| seconds after the restart; the floor is 21.7 and the target 28.0 | half | 90% | last |
|---|---|---|---|
| 99% of the bytes | 20.5 | 21.1 | 22.9 |
| **`current`** | 23.4 | 24.7 | **26.3** |

The mean mirror received at 90% of its link, and used 0.76 cores. Survivors answered every read, the ledger saved 100,100/s, and the handover took 0.81 s. The scenario's one miss is 7 relapses.
These hosts stole almost nothing, and the last mirrors were only a little slower than the median, so there was no tail.

## A committee of 100

**The question.** Do 100 authorities save 20,000 updates/s, and which cost grows fastest with their number? Each checks every signature and talks to 99 others, which takes more cores than one machine has.
`scenarios/scale/committee-100.toml` runs on the 105 machines of the peak.

At a0013ac7 it passed: 19,900 updates/s with a visibility p99 of 0.68 s, and 20,000 after a zone's 33 authorities had stopped. The four mirrors answered every read.

| the median authority at 20,000 updates/s | 40 members | 100 members |
|---|---|---|
| an update's median time, ms | 386 | 410 |
| cores in the state machine's one thread | 0.105 | **0.205** |
| in signature checks; in log writes | 0.185; 0.088 | 0.199; 0.107 |

The state machine's thread grows fastest, and it is the one part that cannot use more cores. The 100 ran on machines of 4 and 8 cores, and the 40 on 8.

## Commitment replay, and a mirror that is 12 million updates behind

**The question.** What do replayed commitments cost 40 authorities at the full rate, and how long does one distant mirror with two sources need? On one machine both have missed their limits at times, and a lack of CPU could never
be excluded as the cause. `scenarios/scale/replay-and-reconciliation-54.toml` needs 54 machines with 224 cores.

It ran with the paced build of [the peak](peak-on-separate-machines.md), and violated no promise.

| | result | target |
|---|---|---|
| saved/s under replay at 1 and 10 times the fair rate, over the control | 1.001, 1.003 | at least 0.95 |
| the slowest of six returning mirrors then, over the control's 13.3 s | 0.92, 0.96 | at most 1.05 |
| 12 million updates behind, two sources 50 ms away | **54.0 s**, with no byte from an authority | 60 s |
| longest gap in progress while the largest sketches fail; on mirrors that are not attacked | **0.97 s**; 0.30 s | 0.5 s, missed |

So replay costs nothing measurable at this size. A mirror whose only roots all send junk pauses 0.67 s longer than the others; that is not traced.

## Fifteen minutes of attacks on the leaders

**The question.** Does visibility p99 stay within 1.2 s in three zones, at the full rate, under the worst known attack? The simulator has no CPU costs, and one machine cannot run 40 authorities at this rate without adding its own delay.
`scenarios/latency/long-attack-48.toml` needs 48 machines of 4 cores.

It passed with the same build: visibility p99 was **1.17 s** over the 15 minutes, and 1.16 s during the 12 minutes of `evade_complaints`. The slowest update took 3.6 s, and `current` reads 123 ms at p99. The margin is 30 ms, in one run.
