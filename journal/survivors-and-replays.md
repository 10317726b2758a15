# Survivors on saturated hosts, failed sketches, and replays on thin links

This continues [late-stripes.md](late-stripes.md). Figures are **simulated** unless they name machines or processes.

## Why survivors failed reads

In two short [zone outages on separate machines](hard-cases-on-separate-machines.md), a survivors' host never got more than about 1.6 of its two cores: from there on, 0.3 to 0.4 were stolen.

| run | hosts before the return | survivors that failed |
|---|---|---|
| slow hosts, 77% answered | about 1.2 cores | most, since the herd and the attackers took the rest |
| quiet hosts, 94.9% answered | 0.5 to 0.7 cores | six with 19 to 45%, and two with 93 and 99%. The six are exactly those that shared a host with a mirror that posed as lagging. |

One of the six uploaded 1.4 Gbit/s while it was behind. Two faults allowed that:

- The upload window measures the delay to feed children, or else to the first parent. A lagging mirror without children has neither, and so no limit.
- Shedding required late timers as well as lag. It did not engage, presumably because a saturated host still wakes a sleeping thread in time.

A mirror that has been current now also sheds when its lag and three times its polls' delay leave less than one checkpoint of a read's timeout. A simulated mirror with a stalled disk
then leaves a catch-up to others, which is a test. **The gain on saturated hosts is not measured.** No rule keeps a neighbor from filling a shared link.

| attempt | result |
|---|---|
| A model of the tunnel: 100 us for each packet, on survivors with 0.2 to 0.6 cores | From 0.23 cores up no read failed, with either rule, because the window sees a simulated wait for the CPU. At 0.2 the mirrors were overloaded before the herd came: 98.3% with the old rule and 95.4% with a draft of the new, one run each. It does not reproduce the real failure. |
| Shedding at half of the timeout, on the delay of all polls | That delay includes the mirror's own replies, which the window already limits. Dropped. |
| Keeping the minimum rate while shedding; dropping the rule on late timers | Each changed the course of a herd test that passes by chance (see below), and had no measured gain. Both were left out. |

### A survivor's packets

`bench herd --cases zone-outage --mirrors 200 --outage-s 120 --reads-per-s 7`, with a counter added. A packet holds up to 60,000 bytes, and TCP's own are not counted.

| per second, both directions | before the return | during it |
|---|---|---|
| probes and their replies | 724 | 611 |
| frames | 347 | 358 |
| markers, acknowledgements and requests for them | 146 | 410 |
| holdings | 364, still raised by the start | 200 |
| chunks and their requests | 2 | 336 |
| all | 1,645 | 2,051 |

Direct probes are the largest part. A starved mirror could send them through a relay. That was not built, since the herd simulation has no relays and it could not be tried on real machines.

A search for a parent polls each peer once for every stripe that searches in the same step, so up to eight times. [A patch](variants/single-poll.patch) against `571480a2` sends one.
It flipped four simulated tests, which were not traced one by one, so it is not applied.

## Relapses

The harness counts a relapse when a read fails that was sent after an answer. On separate machines, most came within about a second of a mirror's first answer, while it waited for a dripping parent.
[herd-stragglers.md](herd-stragglers.md) covers the end of a catch-up.

The simulator also counts a read that was sent before the first answer and times out after it. With 10 reads a second across 200 ms, 24 mirrors had 24 of those, all while their lag passed through 1 s.
Withholding answers until there is a margin would hide them, but would not help the real kind, so it was not built.

## The pause after a failed sketch

On separate machines it was 0.97 s, of which the correction took 0.70. We traced a smaller case with real processes: 19 authorities, six of them sending junk to three mirrors. It paused for 0.45 s, on a proxy without slow start.

| finding | change |
|---|---|
| A junk sketch raised the estimate of hidden differences, which outlived its parent. For a gap of a few dozen updates the mirror then asked another zone for the largest sketch, 704 KiB, over a new connection. That this took the 0.70 s is inferred. | The estimate ends with a suspect parent. In the test the next parent serves under 64 KiB. |
| Leaving a suspect parent emptied the pool of all stripes, so the next checkpoint needed refills. | Only that parent's stripe is dropped. |
| A mirror with no other peer waited 200 ms for a refill. | It does not wait. |

The fallback itself takes 0.26 to 0.30 s there, mostly in waiting for a parent's offer and for other importers. That is unchanged, and leaves almost no margin to 0.5 s. The pause has not been measured again with processes.

## Replays on thin links

The sweep's seed 283 pauses 40 mirrors for 5 s on links of `1.6 L`. The floor is about 10 s, and the test ends after about 55.

- A full uplink is shared by connection. A mirror with two stripes from one parent got `0.4 L` for `0.5 L` of stripes. It stayed for 40 s, since a parent is not blamed when half of the feed is late.
- A mirror chose a shallow parent with a load of `1.25 L` before a deeper, idle one. Everything below such a parent gains only `0.2 L`.

| eight seeds of that case | mean of the median mirror's time, s | runs that end with a mirror behind |
|---|---|---|
| before | 38.9 | 2 |
| a shared parent is replaced when it trails another by three checkpoints (kept) | 35.7 | 2 |
| with that: a replay prefers a parent below its capacity (kept) | 35.6 | 1 |
| with the first: any parent that trails is replaced | 39.5 | 2 |
| with both: any parent that trails is replaced | 33.6 | 2 |
| with the first: no refills while the end of a replay is gaining | 41.3 | 1 |
| and no late verdicts then either | 42.2 | 2 |

We had expected the last two to help, since duplicates reach 5 to 10% in that phase. The moves that they prevent seem to be what balances the load.

**The gain is within the noise.** Over 24 seeds, four runs end with a mirror behind both before and after. The last mirror of the others takes 45 s before and 41 s after. With seed 14, all 40 now end behind, with 16% duplicates;
the old code passed that seed. Their lag grows from the eleventh second on, while parents keep changing; the trigger is not traced. Seed 283 passes with the kept pair and fails with the first change alone, which weighed in keeping the second.

### Why simulated tests flip

Reads arrive at random, twice a second, from the generator that the whole simulation shares. A mirror counts as current only at its next read. So one further message redraws all reads, and the slowest of
20 mirrors gets up to 2 s of sampling delay. In one run of `herd_meets_every_target_while_every_process_waits_for_a_core` every mirror was at the head after about 7.5 s, and the result was 9.5 s against a limit of 8.35.
Polling would be more exact but more lenient, so the tests are unchanged.

## Removing mechanisms

Each was switched off alone, before the changes to replays. Cells give the seconds until the median and the last mirror are current, as the mean of four seeds. A run that never ends counts as 99 s, and adds a `!`.

| without | 4: burst | 283: pause | 323: slow CPU | 1172: slow CPU | 229: slow link | 140: slow CPU |
|---|---|---|---|---|---|---|
| nothing | 35, 56 | 36, 48 | 53, 70! | 1, 43 | 8, 15 | 0, 6 |
| `burst.rs` | 37, 50 | 36, 58! | 51, 86!! | 1, 28 | 6, 14 | 0, 6 |
| a lagging relay that keeps its children | 36, 51 | 34, 56! | 48, 88!! | 5, 32 | 8, 18 | 0, 6 |
| `late.rs` | 35, 52 | 36, 46 | 29, 48 | 1, 48 | 8, 15 | 0, 6 |
| moves from a timely parent | 45, 65 | 35, 43 | 27, 46 | 3, 29 | 9, 17 | 0, 7 |

**None was deleted.** Without either of the first two, three of 24 runs end behind instead of one, which is weak evidence for them. `late.rs` gains nothing here, but alone completes a checkpoint that no peer serves,
which a fault test requires. Moves gain 10 s after a burst, and free the authorities' uplinks.

## The size of `sync`

| without tests | at `c8a83d6` | at `571480a2` |
|---|---|---|
| settings in `Tuning` | 57 | 28, or 35 with those that became [fixed multiples](scheduler-ablations.md) of others |
| of which times | 22 | 14 |
| other named constants | 35 | 48, some for eras and relayed probes |
| estimators of capacity | 7 | 7: the scheduler's four, a relay's delivery rate, the refill trial, and the feed's pace |
| detectors of delay | 5 | 7: the scheduler's four, a child's late acknowledgements, a parent's score, and the read delay for shedding |
| lines in `live/`, and in the crate apart from `tuning.rs` | 2,485; 11,635 | 4,332; 15,529 |

The aim was half. **Only the nominal count of settings meets it.** The stripes carry 150,000 updates/s where the tree failed at 100,000, but they are not simpler.

## The final code on real processes

One run each, on a shared 32-core machine. `peak-local.toml` answered every read before and after a quarter of the mirrors hung, with a visibility p99 of 531 ms and at most 365 ms behind.
Twelve mirrors, nine with uplinks of `0.8 L`, failed 0 of 2,409 reads.
