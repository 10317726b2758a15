# The peak on separate machines

All runs used shared AMD EPYC virtual machines with AVX-512, whose network tunnel runs on their own cores: five of 8 cores for the clients, 40 of 8 for the authorities, and one of 4 for each mirror.
Nodes' links were capped at 1 Gbit/s, and the three zones were 50 ms apart. Some machines lost a third of their cores to their hosts. Each figure is from one run, in which the harness checked every answer and found no violation.

## The committee alone, at ba1bccce

**The question.** Can 40 authorities on 1 Gbit/s links save 150,000 updates/s, and if not, what stops them? Each checks every signature, so the committee needs over
130 cores at that rate, and one machine cannot show it. The feed was being replaced, so this run has the load of `scenarios/scale/ramp-105.toml` and one mirror, on 46 machines.

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 20,200 | 59,200 | 102,700 | 116,500 | 149,900 | 169,000 |
| an update's median time on the median authority, ms | 427 | 454 | 548 | 632 | 865 | 965 |
| of which batching, replication | 56, 148 | 53, 150 | 61, 179 | 73, 196 | 74, 251 | 70, 281 |
| proposal, agreement | 105, 57 | 113, 59 | 128, 74 | 140, 86 | 184, 137 | 209, 159 |
| signing, certification, storage | 10, 26, 19 | 19, 28, 19 | 34, 32, 25 | 51, 39, 31 | 86, 55, 53 | 101, 70, 59 |
| cores in signature checks; in the state machine's one thread | 0.17; 0.10 | 0.54; 0.15 | 0.94; 0.21 | 1.3; 0.27 | 1.9; 0.39 | 2.6; 0.49 |
| epoch changes so far | 0 | 1 | 3 | 4 | 11 | 12 |

So the committee saves 150,000 updates/s, with three of eight cores idle, and about 170,000 at most. But **all authorities stalled at once** after the steps to 100,000 and 125,000:
their state machines logged 81 pauses of 0.25 to 1 s. Each such moment failed views, suspended honest leaders and made clients resend.

We expected the signature checks or the uplinks. The likely cause was the table of recent updates, which doubles at the same count everywhere. With entries of 88 bytes, a doubling touched 90 to 180 MB of new
memory, which these machines supply slowly. It is now 256 tables of 8-byte positions, and the digests are kept once, by commitment. The pending log also keeps its write buffer.
The next run had no such pause in the ramp, and four epoch changes by 75 s, where this one had about ten.

## The tree, at bceec654

**The question** was whether stripes keep 60 mirrors current at these rates, and whether the authorities still stall together. By mistake, the build did not contain the stripes yet. So this is the tree's baseline:
`ramp-105.toml` and `peak-105.toml`, one after the other on the same 105 machines.

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 20,200 | 59,300 | 99,200 | 120,900 | 140,200 | 145,400 |
| `current` reads answered | 100% | 99.8% | 93.8% | 58% | 21% | 3% |
| visibility p99, s | 0.77 | 1.04 | 2.8 | | | |

The clients' first machine lost up to 1.5 cores, and the load ran up to 18 s late, so the higher rates were not offered on time.

| `peak-105.toml` | result | target |
|---|---|---|
| after the jump to 100,000/s: `current` reads; visibility p99 | 99.06%; 1.7 s | 99.9%; 1 s |
| survivors after the faults: `current` reads; longest time behind | 78%; 25 s | 99.9%; 1 s |
| 15 mirrors that were down for 10 s: first `current` answer of half of them | 17.9 s | 9.8 s for all |
| saved/s from 5 s after 13 authorities were paused | 88,700 | 99,000 |

The 13 authorities' return did more harm than their absence. While they caught up, the median time of agreement rose from 126 to 256 ms, and the others refused updates.

Half of the authorities ran with jemalloc's `oversize_threshold:0`, which keeps large freed buffers. Their machines used 3.64 cores against 3.61, so it was not adopted.

## Stripes, at 57d786e9

**The question** is the same, now with a build that contains them, and with the same scenarios and kinds of machines.

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 19,700 | 60,400 | 100,600 | 127,800 | 141,400 | 145,900 |
| `current` reads answered | 100% | 100% | **100%** | **100%** | **99.7%** | 100% |
| visibility p99, s | 0.77 | 0.91 | 1.57 | | | |
| an update's time on the median authority, ms: median, p99 | 434, 605 | 465, 676 | 544, 846 | 651, 1,065 | 919, 2,253 | 1,159, 2,259 |

**The feed is no longer the limit; the committee is.** The mean mirror used 5.4 us per update against the tree's 7.0, sent 235 Mbit/s against 302, and received 88.8% of the updates' bytes against 102%.
The highest rate that counts is 125,000, since 150,000 was saved only to 94%. Beyond it, goodput held at 146,000 and mirrors stayed current.

Alone, the committee had saved 150,000 to 169,000. Now its uplinks also carry the stripes' roots, 29% of the mirrors' bytes. Once an update takes about a second, clients send it again: by 95 s
the median authority had committed 217,000 updates and recognized 119,000 duplicates, each after its signature check. Which of these costs the 15% was not measured.

| `peak-105.toml` | tree | stripes | target |
|---|---|---|---|
| after the jump to 100,000/s: `current` reads | 99.06% | **100%** | 99.9% |
| visibility p99 then | 1.67 s | 1.66 s | 1 s |
| survivors after the faults: `current` reads | 78% | 99.27% | 99.9% |
| their longest time behind | 25 s | 4.2 s | 1 s |
| 15 mirrors that were down for 10 s, half and last: 99% of the bytes | 16.9, 38.5 s | 7.0, 9.3 s | |
| their first `current` answer | 17.9 s, never | 8.1, **47.9 s** | 10 s |
| saved/s from 5 s after 13 authorities were paused | 88,700 | 91,200 | 99,000 |

Several returning mirrors stayed behind for 40 s while they received twice the ledger's rate: they took no checkpoint from their feed, and fetched each again as chunks. [striped-feed.md](striped-feed.md) follows that up.

## After the fix for returning mirrors, and a change of the committee, at 9b88239e

**The questions.** Does the fix end the 40 s of relapse in `peak-105.toml`? Its cause was inferred from counters, and the simulator shows only a milder form. And does a handover of 13 of 40 authorities
pause for at most 2 s at 20,000 updates/s? On one overloaded machine that run failed, as did its control without a handover. `scenarios/scale/committee-change-105.toml` uses the same 105 machines.

| `peak-105.toml` | before the fix | after | target |
|---|---|---|---|
| returning mirrors' first `current` answer: half, last | 8.1, 47.9 s | **8.1, 10.0 s** | 9.8 s |
| bytes on their links over update bytes | 118% | 96% | |
| survivors after the faults: `current` reads; longest time behind | 99.27%; 4.2 s | 99.47%; 2.1 s | 99.9%; 1 s |
| after the jump: `current` reads; visibility p99 | 100%; 1.66 s | 100%; 1.69 s | 99.9%; 1 s |
| saved/s before the authorities' pause; from 5 s after it began | 100,100; 91,200 | 97,900; 89,600 | 99,000 |

The relapse is gone. The clients ran up to 18 s late at some time in this run, so its saved rates may understate the committee. The five worst survivors, at 94 to 95%, were all in the zone whose
13 authorities were paused, and so were the returning mirrors that failed reads again later. That zone must then take its stripes from other zones.

`committee-change-105.toml` passed. The ledger paused for 0.29 s when 13 standbys were added, 0.61 s when they replaced 13 members, and 0.41 s when the stream rate rose. The 47 mirrors answered every read, and visibility p99 was 0.78 s.
It had no attackers or faults.

## Resends by observed latency, and returning authorities that download from mirrors

**The questions.** Clients now resend by the latency that they observe, an update's path through the committee is shorter, and a lagging authority downloads from mirrors. Does the committee then save 150,000 updates/s,
and 100,000 while 13 authorities return? And where are the 0.8 s between an authority's p99 and that of visibility? The committee alone needs over 130 cores at these rates, so the same 105 machines run `ramp-105.toml` and `peak-105.toml`.

At a0013ac7:

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 20,000 | 60,000 | 99,100 | 124,100 | **123,700** | 123,600 |
| `current` reads answered | 100% | 100% | 100% | 100% | 100% | 100% |
| visibility p99, s | 0.69 | 0.71 | 1.41 | | | |

Latency fell, and duplicates fell from half of an authority's updates to a tenth. But **the limit fell from 145,000 to 124,000**: authorities answered 429 while three of their cores were idle.

In `peak-105.toml` the committee now saved 100,000/s before the authorities' pause and 101,600 from 5 s after it. Visibility p99 after the jump was 1.55 s. Survivors answered 99.75%, and were behind for up to 1.7 s.
The returning mirrors first answered after 8.1 s at the median and 14.1 s at worst, and some failed reads again later.

## Paced commitments, and fewer children for roots

**The questions.** Each commitment left as one burst of 39 copies, which the machines' queues turned into loss and delay; no simulator has those queues. Does pacing restore the limit, now that roots also have fewer children?
The same machines then gain 84 more for `scenarios/scale/peak-herd-189.toml`: does a herd of 100 return within 1.2 times its floor + 2 s while the load jumps to 100,000/s and the committee changes?

The build had pacing, and the rewritten refills and roots shortly before their last fixes.

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 20,400 | 60,900 | 100,300 | 123,500 | **148,900** | 145,000 |
| `current` reads answered | 100% | 100% | 100% | 100% | **100%** | 100% |
| visibility p99, s | 0.73 | 0.88 | 1.22 | | | |

150,000 counts for the first time, with 99.3% saved. The step at 125,000 misses 99% by 0.2 points; it is measured over 12 s, in which one checkpoint is about 2%. The two changes were not measured apart.
The slowest samples at 100,000 were the same in both runs: the client library sent a large submission's second request only after the receipts of its first.

| `peak-105.toml` | at 9b88239e | a0013ac7 | paced | target |
|---|---|---|---|---|
| after the jump: visibility p99 | 1.69 s | 1.55 s | 1.22 s | 1 s |
| survivors after the faults: `current` reads | 99.47% | 99.75% | **99.91%** | 99.9% |
| their longest time behind | 2.1 s | 1.7 s | 1.4 s | 1 s |
| saved/s from 5 s after the authorities' pause began | 89,600 | 101,600 | **100,400** | 99,000 |
| returning mirrors' first answer: half, last | 8.1, 10.0 s | 8.1, 14.1 s | 8.5, 14.3 s | 10 s |

**The last returning mirrors became slower,** although all have 99% of their bytes after 7.6 s, and some fail reads again later. That is not traced. [The herd at the peak](hard-cases-on-separate-machines.md) has its own entry.

## The landed build

**The question.** The last run had an unfinished feed, and the client's fix came after it. Do the results hold for the code as it is, and is visibility p99 at 100,000/s now within 1 s? The same 105 machines and two scenarios answer that.

At 9971d43c, with no violated promise:

| offered updates/s | 20,000 | 60,000 | 100,000 | 125,000 | 150,000 | 190,000 |
|---|---|---|---|---|---|---|
| saved/s | 19,900 | 59,900 | 99,200 | 127,000 | **151,400** | 140,800 |
| `current` reads answered | 100% | 100% | 100% | 100% | 100% | 100% |
| visibility p99, s | 0.65 | 0.68 | **0.80** | | | |

The ramp's one miss is its goodput at 190,000, which fell 7% below that at 150,000. **`peak-105.toml` passed for the first time.** Visibility p99 after the jump was 0.78 s. Survivors answered every read, and were behind for at most 0.83 s.
The returning mirrors were current after 8.2, 9.0 and 9.6 s at half, 90% and last, against 10 s. The ledger saved 99,800/s before the authorities' pause and 100,600 after it.
These were other machines than in the run before, so part of the gain may be theirs.
