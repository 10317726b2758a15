# Where the time goes

One entry for each full-size run of the main job, failed ones too. The job is `scenarios/scale/herd-600.toml`: one zone's
300 mirrors miss 600 s of a ledger at 20,000 updates/s and return together, on links of 1 Gbit/s, while 13 of 40
authorities attack. [docs/scenarios.md](../docs/scenarios.md#where-the-time-goes) defines the tables that a report prints.

**The limit.** A mirror lacks 6,144 MB, and the live load takes 10.24 of its link's 125 MB/s, so whole updates need
6,144 / 114.76 = **53.5 s**. If the 12.6% of each update that a receiver can reconstruct stays off the link, it is **46.3 s**.

## Commit c8a83d6, 2027-01-10

One run on 492 shared AMD EPYC virtual machines, three cores for each returning mirror, with another seed than the file's.
The network is a tunnel that runs on each machine's own cores. It often fell short of the cap: in 8 s of `iperf3` the median
machine reached 881 Mbit/s, a tenth of them under 509, and the worst 134. Every answer was right. These figures predate the
report's tables, and came from samplers beside the harness.

| seconds until | half | 90% | last | long tail |
|---|---|---|---|---|
| the first 100 MB, to within 1 s | 3 | 4 | 6 | 2 |
| current | **70** | **96** | **over 122** | over 26 |
| current, over the limit of 53.5 s | 1.3 | 1.8 | over 2.3 | |
| libtorrent had the same bytes, in two runs | 58, 60 | 70, 71 | 98, 92 | 28, 21 |
| the same over its own limit of 49.2 s | 1.2 | 1.4 | 1.9 | |
| current at ab818bb, on other machines with only the herd's links capped | 64 | 68 | 85 | 17 |

Five mirrors had not finished when the run restarted all mirrors, 122 s after the return. libtorrent ran on 290 of the
herd's machines during the outage, from ten seeds, and had no live load, TLS, execution or attackers. It was ahead at every quantile.

| the median mirror, until it was current | share of the time | detail |
|---|---|---|
| receiving | 80% | 910 Mbit/s between 3 and 10 s, then about 810 |
| sending | 86% | |
| computing | 0.9 of 3 cores | 4.6 us per update. With the tunnel and the harness, 2.1 cores were in use; 0.4 were stolen |
| on disk | 29% | |
| waiting for a core | 62% | some task on the machine |
| waiting for the disk | 10% | the same |
| waiting for peers | not measured | 455 of about 26,000 requests became overdue |

**Why the last were last.** Their machines lost the most CPU to the hypervisor, and a mirror loses much more time than it is denied.

| stolen cores | machines | median time to current | libtorrent's median there |
|---|---|---|---|
| below 0.6 | 227 | 69 to 70 s | 59 to 60 s |
| 0.6 to 1 | 42 | 78 s | 59 s |
| above 1 | 31 | 106 s | 66 s |

The groups come from the steal during our run only. libtorrent ran minutes earlier and may have met less of it, which favours its column.
The slowest mirrors used just 0.6 cores, and their downloads all but stopped for seconds on end. Their status blamed the disk, which was 35% busy.

**The others.** Survivors answered 97.2% of `current` reads during the return, and the worst one 30%; visibility had a p99 of 3.4 s.
In the nine minutes before, partly disturbed by libtorrent, it was 98.7% and 2.1 s. Failures went with the machine and not with the feed
parent: two survivors shared two cores, and each needed 0.3 of a core, or 15 us per update. Of the herd's bytes, 0.13% came from
authorities and 7.6% from other zones.

**A mirror's CPU time**, profiled on one machine, in us per update:

| | in a herd, at 188,000 updates/s | live, at 20,000 |
|---|---|---|
| sockets, TLS and framing | 1.17 | 1.97 |
| the runtime and its wake-ups | 0.95 | 1.00 |
| the sync machine | 0.69 | 0.74 |
| serving and signing | 0.50 | 0.11 |
| the store: writes, execution, index, scrub and snapshots | 0.66 | 1.74 |
| verification | 0.17 | 1.47 |
| the state root | 0.14 | 3.75 |
| total | **4.3** | **10.8** |
| estimate of the least possible | 1.3 | 3 to 4 |

So the machines were busy and the tail was long. Both call for less work per update, fewer hand-offs that each wait for a
core, and a download that continues while the store pauses. On one machine, a mirror that loses 80% of its cores in bursts took 1.6 to 1.7
times the median, in three runs.

## One machine: 2b3d1dc against c8a83d6

`scripts/measure_mirror_cpu.py` with `scenarios/cpu/herd.toml` and `live.toml`, on a quiet 32-core AMD EPYC virtual machine, with the
data in tmpfs. The builds alternated, and c8a83d6 had the later harness's samplers. Each figure is the median mirror of one run, and every answer was right.

| us of CPU per update | c8a83d6 | 2b3d1dc | ratio of the medians | target |
|---|---|---|---|---|
| in a herd of 8, on 1 Gbit/s links | 6.03, 3.87, 3.76 | 5.03, 2.19, 2.29 | 0.59 | 0.5, **missed** |
| live, at 20,000 updates/s | 10.43, 10.37, 10.64 | 6.11, 6.16, 6.07 | 0.59 | 0.4, **missed** |

The first herd of each build had 3.7 to 4.0 us of system time, against 0.6 to 1.3 later, probably from the machine's first use of
its memory. In the later runs, user time fell from about 2.6 to 1.5 us in the herd, and from about 9 to 4.6 live.

| | c8a83d6 | 2b3d1dc |
|---|---|---|
| bytes on the link over update bytes: herd; live | 101.3%; 101.5 to 101.8% | 88.8 to 89.0%; 89.2 to 89.5% |
| largest mirror's peak memory in MiB: herd; live | 303 to 343; 280 | 921 to 937; 605 |

`scenarios/herd/straggler.toml` ran once, with 2b3d1dc only, and **missed** its target of 1.1: the straggler took 30.1 s, or 1.97 times
the median. The other seven took at most 15.3 s against a floor of 15.8 s in whole updates, and the highest peak memory was 964 MiB. The straggler's status
named the CPU 98% of the time. It got 0.38 of the 0.6 cores that the scenario leaves it, and needed 2.9 us per update; even all 0.6 would
have given it 19 s. This run also touched most of its memory for the first time, the others needed 5.7 us per update, and the hypervisor
took 0.7 cores from the machine, so it needs repeating on warm memory and beside c8a83d6. The straggler's `disk_wait_share` was 62% without any disk:
that gauge counts every uninterruptible sleep.
