# A herd's imports at its start, and its stragglers

Times are seconds until `current`. Simulated sizes are arguments of `bench herd`:

| name | arguments | floor |
|---|---|---|
| 10 | `--authorities 4 --mirrors 20 --zone-link-multiple 2 --outage-s 150 --chunk-kib 1280 --reads-per-s 10` | 13.4 s |
| 70 | `--authorities 7 --mirrors 140 --zone-link-multiple 4 --outage-s 150 --chunk-kib 640 --reads-per-s 10` | 13.4 s |
| thin | `--cases all --authorities 4 --mirrors 30 --updates-per-s 640 --link-mbit-s 24 --outage-s 100 --reads-per-s 10` | 12.3 s |

## Imports while the link is idle

[The simplified scheduler](scheduler-ablations.md) gave each member only its share of the imports. Real herds then filled their links slowly, and across 200 ms never did.
A member whose pipeline is under three quarters full may now have half of it, up to 8 MiB, in flight from current mirrors of other zones.

| 100 mirrors on separate machines: half, 90%, last | before | after |
|---|---|---|
| zone outage of 120 s | 20.9, 21.2, 22.1 | 13.9, 15.9, 18.7 |
| outage of 180 s across 200 ms | 28.5, 31.2, 34.8 | 20.5, 21.0, 22.8 |

The second runs had quieter hosts and a later feed, so only a part of the gain is the rule's. The simulator shows none at 50 ms: the herd of 70 took 16.1 s at the median before and 16.2 s after.

## The straggler of the herd of 10

With that rule, one mirror of seed 1 took 17.4 s and the others 15.6 s. The rule was not the cause: without it, seed 5 has a straggler of 17.0 s. The trace showed a chain:

1. The mirror obtained its first chunks a little late, when all downlinks were full. Its lone reply then took longer than the 300 ms by which the upload window is sized, so the window stayed at its least size for 3 s.
2. Each of its peers recorded one or two timeouts against it.
3. One timeout quartered a client's weight for about a minute. Whenever the herd's uplinks were the limit, the whole shortfall went to that mirror, which received as little as 520 Mbit/s.

The last step applies to any mirror on a slow machine.

| herd of 10, seeds 1 to 6 | the slowest mirror of each |
|---|---|
| neither the rule nor a change | 16.2, 15.7, 15.6, 15.5, 17.0, 15.7 |
| the rule alone | 17.4, 17.1, 16.0, 15.5, 15.9, 15.4 |
| wrong guess: the lookahead, which admits a whole reorder window at once when it opens, made gradual | 18.0, 15.6, 15.9, 17.4, 16.4, 15.5 |
| wrong guess: each source's pipeline doubled below the peak rate | 17.6, 16.2, 16.1, 16.4, 16.3, 15.8 |
| an upload window of at least 8 MiB in a herd | 15.6, 15.5, 15.5, 15.5, 15.7, 15.4 |
| **timeouts do not lower the weight** (kept) | 15.5, 15.7, 15.6, 15.5, 15.4, 15.4 |

The herd of 70 went from 17.3 to 16.8 s at worst with the kept change. The larger window added nothing there, and would make a machine that is short of CPU upload more.

An attacker gains nothing, since it could always avoid timeouts by advertising no chunks.

## Manifests limit a herd on thin links

The change of the weights took seed 1 of the thin herd from 22.0 to 25.9 s, beyond the limit of `all_mirrors_catch_up_from_few_authorities`. Half of seeds 1 to 8 had exceeded that limit before.
In the trace, members had hardly any chunk left to request throughout. A window of manifests was limited to an eighth of the pipeline, and covered about as many chunks as arrived while the next one loaded.

| a window's share of the pipeline | the median mirror, mean of seeds 1 to 8 | the slowest |
|---|---|---|
| an eighth, with the old weights | 21.9 | 22.5 |
| an eighth | 22.2 | 22.9 |
| **a quarter** (kept) | 20.6 | 22.1 |
| a quarter while the link is underused | 21.1 | 22.4 |
| half while the link is underused | 20.9 | 22.6 |

## The end of a catch-up under attack

In the zone outage on separate machines, 80 honest mirrors had 99% of their bytes after 12.9 s. But 19 of them then stood still for 2 to 6 s, a few checkpoints from the head, while their feeds ran.
The simulator shows the same in some seeds of `--cases zone-outage --authorities 16 --mirrors 80 --outage-s 100 --chunk-kib 640 --reads-per-s 10`. Its traces had two causes:

- **No chunk was requested.** The mirror waited for a dripping feed parent, and then for refills from dripping peers. A lagging mirror allows each of those 2 s, in case its link is full.
- **A new chunk waited for a dripping peer.** Its timeout still derived from the latencies of the full pipeline, and the early hedge of the last chunks covered only old ones.

Across 200 ms, the last mirror's link had stood still for 3 s in mid-download. It had stored exactly what it had received, so it probably waited for a window of manifests, whose timeout grows with its size.

A fast link that is idle now waits at most 500 ms for the feed, 150 ms for a chunk and 400 ms for a window. It counts as fast if it has carried three times the ledger's rate, so a peak or a thin link is not affected.

| seeds 1 to 6, means | half | 90% | last | the worst seed | relapses in all | duplicates |
|---|---|---|---|---|---|---|
| before | 13.12 | 13.48 | 14.40 | 15.7 | 12 | 0.9% |
| the limit for the feed alone | 13.05 | 13.52 | 14.02 | 15.0 | 4 | 1.0% |
| instead, forgetting the latencies and the retry budget's debt when the link drains (dropped) | 13.00 | 13.47 | 14.25 | 15.8 | 12 | 1.0% |
| all three limits | 12.90 | 13.15 | 13.35 | 13.6 | 4 | 1.3% |
| **the same, once the link has been idle for 150 ms** (kept) | 13.05 | 13.33 | 13.92 | 14.9 | 10 | 1.1% |

Without that last condition, a mirror with a slow disk downloaded 8.9% twice: it requests in bursts, and hedged the end of each.

## Members that start at a low rate

The next trace showed a member at 550 Mbit/s for six seconds, with 30 MB in flight where the others had 55 to 68. Busy uplinks are shared by open requests, and a pipeline is sized by its own rate, so a low rate sustains itself.
The boost corrects that only below an earlier peak, and this member had none. A downlink is rarely slower than its uplink, so the measured depth of the uplink now counts as a peak too.

| means: half, 90%, last | before | after |
|---|---|---|
| 70, `zone`, two seeds | 16.10, 16.40, 16.70 | 16.15, 16.25, 16.35 |
| 70, `busy-hosts` | 16.75, 17.15, 17.90 | 16.70, 16.90, 17.60 |
| 70, `mixed-links` | 15.65, 33.60, 35.70 | 15.60, 33.45, 34.95 |
| the zone outage above, eight seeds, with a later feed | 13.06, 13.26, 13.46 | 12.91, 13.07, 13.20 |

The rule holds only for deep pipelines, so not at the 100 Mbit/s of the run with [2,000 mirrors](two-thousand-mirrors.md). Its slowest members ran at 25 to 60% of their links for several seconds. In a simulated herd of 80 at that scale,
the two slowest first ran short of manifests, which weigh ten times as much there, and then stayed at two thirds of their links with full pipelines. That remains.

## When a herd subscribes

`herd_meets_every_target_while_every_process_waits_for_a_core` failed or passed with each of these changes. One reason is that a simulated mirror counts as current only at its next read. The other is in the product: when the bulk download ended, the stripes had
no parents yet, and the herd imported the newest checkpoints as chunks, in sharded steps, for 1.3 s. A herd now subscribes when 90 checkpoints' worth of chunks is missing, instead of 60.

| | at 60 | at 90 | at 120 |
|---|---|---|---|
| that test's case: seeds of ten that miss the time target | 9 (7 before the previous section) | 3 | |
| 40 mirrors across 200 ms, four seeds: half, last; relapses | 10.80, 11.45; 5 | 10.68, 11.12; 1 | |
| 70, `zone`, two seeds | 16.10, 16.70; 8 | 16.25, 16.80; 4 | 16.20, 16.80; 2 |

So it costs about 0.1 s on idle hosts. Real hosts are busy. Shorter steps between importers at the end gained nothing, and doubled the relapses.

## Machines that lose half of their cores

We suspected the scheduler: that waits for a core look like a slow link, and shrink the pipeline. The evidence is against that.

- The two last machines of the [herd of 300](herd-on-separate-machines.md) ran 0.8 cores in all, under `iperf3` (0.6 to 0.85) as under the mirror (0.8). The mirror's rate followed that CPU time from second to second.
  One of them used 0.47 cores before its mirror started, for the tunnel and the harness.
- Their rates did not rise once the herd was current and their sources were idle, so neither the weights nor busy uplinks were their limit.
- A real process with 12% of three cores, taken away in bursts, kept 66 to 85 MB of pipeline, let no request be overdue at any sampled tick, and had all of its chunks after about 5 s, like the rest of its herd of six.
  It became current after 13.7 s against 5.7, because it then had to execute and commit. No function of the scheduler reached 0.3% of its profile; first touches of memory took 42%, on a tmpfs of an overloaded machine.

So fewer sources or longer requests were not built. Only less CPU time per update, or fewer packets through the tunnel, can shorten that tail.

## 600 simulated mirrors

`bench herd --cases zone` with 300 returning mirrors, one seed each. Large chunks simulate faster and trade worse, and reads at 2/s add up to 2 s to the slowest time.

| arguments | build | half | last | across zones |
|---|---|---|---|---|
| `--outage-s 300 --chunk-kib 512`; floor 26.8 s | only the rule for imports | 30.5 | 32.8 | 4.4% |
| `--outage-s 120 --chunk-kib 1280`; floor 10.7 s | 562d5078, before the simplification | 13.6 | 15.8 | 4.8% |
| the same | all changes of this entry | 13 to 14: 171 were current at 14 s, against 278 | 17 to 18 | the run was stopped before its totals |

**So at this size the simulator shows no gain, and a longer tail:** 11 mirrors were behind at 15 s, against one. Both builds had the same median lag at 13 s, but 14% of the next second's bytes arrived twice, against 6%.
The simplification and the new feed also lie between these builds. The smaller herds above did not show this tail.

A trace of the first 11 s at eeee5dad shows late starters again. The worst one had 5 MB in flight when the others filled their links, met latencies near a second, and took until the ninth second to reach its link's rate; it uploaded too little for that to help.
Another stayed at two thirds of its link with 45 MB in flight. A least pipeline for members that trail their peers is the next thing to try.

## A member with a fifth of three cores

At eeee5dad, in a herd of eight real processes on 1 Gbit/s links, the member under a real-time loop took 16.7 s and the median 14.8 s. That is **1.13**, against a target of 1.1, and 1.11 and 1.25 [before](mirror-cpu.md).
It is one run, on a machine that other work overloaded.
