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

## Fifteen minutes of attacks on the leaders

**The question.** Does visibility p99 stay within 1.2 s in three zones, at the full rate, under the worst known attack? The simulator has no CPU costs, and one machine cannot run 40 authorities at this rate without adding its own delay.
`scenarios/latency/long-attack-48.toml` needs 48 machines of 4 cores.
