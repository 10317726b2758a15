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

## Stripes

**The question** is the same, now with a build that contains them, and with the same scenarios and kinds of machines.
