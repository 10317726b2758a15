# What grows with 2,000 mirrors

**The problem.** 2,000 mirrors need many to a machine, with the load and the links scaled down alike. A run of that size takes about 1,000 cores, so its scale, its machines and the
harness's own limits had to be found beforehand. All figures are single runs, scaled down. Real processes ran on an overloaded 32-core machine, so only their CPU time and their counts are reliable.

## The scale

`bench herd --cases zone --outage-s 300 --accounts 100000` simulates a floor of 26.8 s. The target is 32.8 s. The simulator charges whole updates, of which real links carry 89%.

| updates/s, Mbit/s | mirrors | median, slowest, at 562d5078 | at d7786826 |
|---|---|---|---|
| 1,000, 50 | 128 | 37.3, 40.7 s | 36.3, 40.9 s |
| 1,000, 50 | 250 | 37.0, 42.8 s | |
| 2,000, 100 | 128 | 32.7, 35.0 s | 32.4, 35.8 s |

We had planned a twentieth, as in `peak-local.toml`. It misses the target at any size, so it would say nothing about size. Manifests, announcements and heartbeats do not shrink with the rate, and one
chunk from each of 57 peers is over a second of such a link. Which of these costs most was not measured. At a tenth, 40 real mirrors were current after 9.2 to 9.6 s, with a floor of 8.1 s. The scenario uses a tenth.

## The product, in the simulator

The runs with 2,000 mirrors are of 562d5078. They got a fifth of a core, and were stopped early.

| term | evidence |
|---|---|
| **The authorities' egress at a start grows fastest.** A new process knows only authorities, so each mirror takes its first manifests from them. | When 1,000 returned at a twentieth, the authorities sent 1,135 and 798 Mbit/s in the first two seconds, against 277 and 95 for 125. The median mirror had no update by then, against 25 Mbit/s. Manifests as the cause are inferred from the bytes: about 86 kB for each mirror in a second in which hardly any update arrived. |
| The same, when all return with 10 s missing | 234 of 250 were current after 3 s, and all after 6. Of 2,000, 1,750 were after 6 s, and all after 9. The simulator encrypts nothing. The authorities' uplinks were 65 to 80% busy for the first 3 s. |
| Bytes between zones grow with the herd, and a zone's link does not. | At a twentieth, with ten node links between zones, the median of 1,000 received 20 to 27 of 50 Mbit/s from 4 to 8 s, and that of 125 about 39. At a tenth and without that cap, it received 79 to 86 of 100, with 4 to 6% from other zones. |
| The first gap of the slowest | At a tenth, the slowest of 1,000 had gained 8 checkpoints on the ledger after 10 s, and the median 154. That was not traced. |

An authority's directory is shuffled for each sample, which is quadratic in all, but only about 25 shuffles of 2,000 entries a second. It was left alone.

## One process

| | live, 40 authorities, 1,000 updates/s | in a herd of 40 at a tenth, 7 authorities |
|---|---|---|
| cores of a mirror | 0.08, in a flat profile | 0.19, and 0.06 once live |
| cores of the proxy, for each mirror | | 0.08, and 0.03 once live |
| threads, on 8 cores | 33 | 32 |
| file descriptors | 175, of which 128 are sockets | 208 |
| anonymous memory | 53 MiB | 117 MiB |

A start takes about 0.35 s of CPU time. With 160 mirrors, an authority held about 1.7 connections for each, and the busiest about 2.8. At 2,000, a limit of 20,000 descriptors leaves an authority 5,700 for them.
The scenario's machines follow from these figures, with an estimate for the network: about 0.45 cores for a returning mirror and 0.15 for a survivor, and a quarter of each machine spare.

## The harness

| term | at 2,000 mirrors | change |
|---|---|---|
| Host 0 polls each lagging mirror every 50 ms, and each status twice a second. | 44,000 requests/s | Beyond 600 mirrors the total rate stays constant. |
| Its HTTP pool keeps each mirror's peak number of connections. | an estimated 14,000 of 20,000 descriptors | Idle connections take at most a quarter. |
| The proxy's estimate of its connections left out lanes and listeners. | 400 descriptors for each mirror of a herd were measured with only 7 authorities | It counts both. |
| The page plots 240 points for each mirror. | 480,000 points in a chart | At most 100,000. |

A throwaway patch pointed 2,000 mirror addresses at 40 real processes, through both restarts. Host 0 then used 1.2 cores, 10,058 descriptors and 466 MiB, checked 297,044 answers, and wrote 14 MB of reports.

Capping each machine instead of each mirror would save the proxy. But mirrors on one machine would then trade without any limit, and the floor would mean nothing.

## On separate machines

**The question.** Do 1,000 real mirrors return within 1.15 times the floor + 2 s, and all 2,000 within 10 s of a joint restart, and which term grows fastest? The simulator encrypts nothing and opens no sockets, and
2,000 processes need about 600 cores. `scenarios/scale/herd-2000.toml` packs them on 153 machines with 1,024 cores.

It ran once, at 28379d93, on shared AMD EPYC virtual machines, **scaled down** to 2,000 updates/s and 100 Mbit/s. No promise was violated in 956,787 answers.

| seconds until `current` | floor | half | 90% | last | target |
|---|---|---|---|---|---|
| 1,000 return after 300 s | 26.7 | 28.0 | 29.5 | **33.9** | 32.7, missed by two mirrors |
| all 2,000 restart after 2 s | 0.2 | 2.7 | 5.7 | **8.4** | 10 |

| the mean mirror, up to the 90% | the herd | the joint restart |
|---|---|---|
| link | receiving 87%, sending 82% | 13%, 12% |
| computing | 0.20 cores, with 5.7 of 8 in use on its machine | 0.18, with 5.5 in use |
| some task waits for a core; all threads sleep | 42%; 59% | 49%; 39% |

Survivors answered 99.97% of their reads during the return and the next half minute, and no gap between checkpoints exceeded 0.95 s. The whole run had 60 relapses. The link carried 92% of the updates' bytes, against 89% at the full rate.

The two late mirrors each had several seconds at a third to a half of their link, early in the return. That is not traced. The last of the joint restart ran 31 to a machine that had 7 of its 8 cores in use and lost 0.4 to its host.

**What grows fastest** is again the authorities' work when all mirrors start at once. The median authority's machine, with its proxy and tunnel, used 1.5 of 3 cores under 1,000 mirrors, 1.9 under 2,000, and 2.6 in the first four seconds
of the joint restart. The simulator had predicted a herd that was 4.4 s slower at the median: it charges whole updates, and ran before idle links imported more.
