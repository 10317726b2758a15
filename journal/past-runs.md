# Past runs

Results that [docs/performance.md](../docs/performance.md) has replaced or leaves out. Each describes the commit that it names.
They predate version 0.2.0 unless a heading says otherwise.

## Freshness and throughput

Measured with `quorumsync-harness run --hosts` on [scenarios/latency](../scenarios/latency): 40 authorities
on separate eight-core AMD EPYC virtual machines, which also run the 60 mirrors; 20,000 updates/s from
skewed clients; 10 million accounts. Zones are 50 ms apart. The machines' network is tunnelled and their
speed varies. Each row is one run, in which every answer was right.

| Condition | Zones | Submit to visible, p99 | Maximum | `current` read, p99 | Commit |
|---|---|---|---|---|---|
| No fault | 1 | 0.59 s | 0.61 s | 96 ms | `77c88d8` |
| No fault, on disturbed machines | 1 | 1.03 s, **missed** | 1.04 s | 421 ms, **missed** | `c65446b` |
| No fault, for 5 s | 3 | 0.83 s | | 270 ms | `c65446b` |
| 13 combine seven behaviors, first 30 s | 1 | 1.7 s | 2.2 s | 395 ms | `97cbe0b` |
| The same, next 15 s | 1 | 0.74 s | | 171 ms | `97cbe0b` |
| 13 combine seven behaviors, first 30 s | 3 | 2.0 s | 2.7 s | 948 ms | `c65446b` |
| The same, next 15 s | 3 | 0.75 s | | 188 ms | `97cbe0b` |
| 13 consecutive leaders delay and censor, first 30 s | 1 | 1.6 s | 2.0 s | 286 ms | `97cbe0b` |
| 13 consecutive leaders delay and censor, first 30 s | 3 | 1.9 s | 1.9 s | 249 ms | `77c88d8` |
| 13 consecutive leaders combine the seven behaviors, first 30 s; **scaled down** | 3 | 6.2 s, **missed** | 7.1 s | over 1% `behind`, **missed** | `77c88d8` |

The targets for visibility are 1 s in one zone and 1.5 s in three, and twice that under attack; those for reads
are 150 ms, 400 ms, and 1 s under attack. In the disturbed row, one machine lost 2.8 cores to its host, and the
zones' delay had just been removed from the open connections. The scaled-down row had 5,000 updates/s on two-core
machines, and its clients' machine was overloaded.

The worst attacks known are by the leaders of 13 consecutive views. These figures are **simulated**, for one seed at
500 updates/s with no CPU cost, by `quorumsync-harness bench leaders --zones 3 --mirrors 3 --consecutive
--duration-s 30` with one `--behavior` for each name. [leaders.md](leaders.md) has the profiles.

| Behaviors | Submit to visible, p99 | Maximum | `current` read, p99 |
|---|---|---|---|
| `delay_notarizations` | 3.0 s | 3.4 s | 236 ms |
| `censor_updates`, `delay_proposals`, `withhold_proposals`; `--stagger-ms 1300` | 3.6 s, **missed** | 4.0 s | 103 ms |
| `censor_updates`, `delay_proposals`, `delay_notarizations`; `--stagger-ms 1300` | 3.8 s, **missed** | 4.1 s | 103 ms |

`reads-then-peak.toml` raises the load every 10 s, in one zone. This and the next table are from commit `c65446b`.

| Offered updates/s | 60,000 | 80,000 | 100,000 | 130,000 |
|---|---|---|---|---|
| Saved updates/s | 62,400 | 78,900 | 100,500 | 95,800 |
| `current` reads answered | 94% | 70% | 27% | 4% |

The committee's peak is **100,500 updates/s**. Beyond it clients get 429, and goodput falls by 5%. **The mirrors,
which share these machines, do not stay current at such rates.** The bottleneck is CPU: the median machine, which
also runs part of the load and the tunnel, then has 1.2 idle cores. Signature checks are its largest part, and keep
5.5 of an authority's threads busy or runnable.

`combined-then-failures.toml` kills nodes at 60,000 updates/s in three zones. The longest time that a surviving
mirror was `behind` **misses** the target of 2 s, even before the first failure:

| After the load triples | After a quarter of the mirrors die | After a zone's 13 authorities die, leaders among them |
|---|---|---|
| 2.4 s | 3.0 s | 2.9 s |

The remaining 27 authorities saved 43,300 updates/s. Every quorum then needs the slowest of their machines, and one
machine in that run lost 1.9 cores to its host.

No run on separate machines has the view deadlines of commit `d1e59b5`. **Scaled down** to 10 authorities and 15 mirrors on one
32-core machine, its visibility p99 at 20,000 updates/s was 0.39 to 0.48 s, and that of `current` reads 43 to 54 ms, in
three runs.

All those runs predate the feed's [replay after a change of parent](../docs/sync.md#live-path), which has not run on separate machines.
The table is **simulated**: 40 authorities and 60 mirrors in three zones, at 60,000 updates/s on 1 Gbit/s links, without
consensus, CPU cost or TCP slow start. It gives the longest time from a certificate until an unaffected mirror has stored
its checkpoint, over four seeds. When only authorities without feed children die, that is 0.22 s.

```sh
cargo test --workspace --test failover -- --ignored --nocapture
```

| Nodes | Are killed | Lose power | Have their uplinks cut to 3/4 of the live rate |
|---|---|---|---|
| Every feed root | 0.23 s | 0.73 s | 0.74 s |
| A zone's 13 authorities | 0.36 s | 0.81 s | 0.95 s |
| A quarter of the mirrors | 0.44 s | 0.68 s | 1.22 s |

## Catch-up

`bench catch-up` ran with 10 million accounts, 27-of-40 certificates and a mirror's default settings. The harness answered
the freshness probes. After each run, sampled balances, `as_of` balances and update statuses were compared with an
independent model, and proofs, account history and chunks were checked across the gap. [catch-up.md](catch-up.md) has the
roofline and the profile.

Measured at commit `c65446b` on an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine, over loopback,
in three rounds that alternated with the baseline and libtorrent, with seeds 1731 to 1733 and `--cache-dir`.
Figures are medians, with the ranges of the rates; memory and restart are the worst run's. The four-core runs
use `--source-cpus 0-3 --replica-cpus 4-7`. The host was contended during Quorumsync's second round, and during
the third of the baseline and libtorrent.

| Gap | Cores per mirror | Million updates/s | After start-up | CPU ns per update: replica, source | Peak MiB | Restart |
|---|---|---|---|---|---|---|
| 12 million | 1 | **1.72** (1.64 to 1.89) | 1.76 (1.67 to 1.93) | 573, 408 | 353 | 0.55 s |
| Their warm-up runs | 1 | 1.66 (1.53 to 1.85) | | | | |
| 12 million | 4 | **2.99** (1.83 to 3.05) | 3.05 (1.86 to 3.12) | 658, 538 | 355 | 0.57 s |
| 1.2 million | 1 | 1.20 (0.94 to 1.51) | 1.39 (1.11 to 1.70) | 808, 492 | 249 | 1.34 s |
| 1.2 million, `--history 1200000` | 1 | 0.92 (0.70 to 0.96) | 1.49 (1.13 to 1.57) | 1,050, 475 | 280 | 1.30 s |
| 1.2 million, `--history 12000000` | 1 | 0.70 (0.60 to 0.89) | 1.06 (0.71 to 1.15) | 1,392, 508 | 315 | 0.46 s |

| Property | Measured | Target |
|---|---|---|
| Rate after start-up, as the gap grows from 1.2 to 12 million | 26% higher | within 10%, **missed** |
| The same, as the history grows from 1.2 to 12 million | 29% lower | within 10%, **missed** |
| Peak memory | 355 MiB | under 1 GiB, met |
| Peak memory, as the gap grows from 1.2 to 12 million | 249 to 353 MiB | no growth, **missed** |
| Restart, which replays the log since the last snapshot | 1.34 s | under 2 s, met |
| Disk use without snapshots, over the updates' bytes | 1.11 | 1.2, met |

At commit `d1e59b5` the first row was 1.86 million updates/s (1.69 to 1.96), in three runs without `--cache-dir`.

The small gaps take about a second, and vary widely. Three more runs with `--history 12000000`, alone on such a
machine, reached 1.59 to 1.90 million updates/s after start-up.

The other systems copied 2 million 512-byte records in the same comparison, with one core per side, without
encryption, and after a discarded warm-up run. PostgreSQL and NATS ran in the second round only. The baseline
has no warm-up run; Quorumsync's own warm-up runs reach 2.0 times its rate.

| System | Million records/s | Quorumsync's multiple | Target |
|---|---|---|---|
| libtorrent 2.1.1, best of six runs | 1.11 (worst 1.01) | 1.56 | 2, **missed** |
| PostgreSQL 15 streaming standby, median of three | 0.321 (0.308 to 0.335) | 5.4 | 10, **missed** |
| NATS 2.9 JetStream mirror, median of three | 0.176 (0.175 to 0.179) | 9.8 | 10, **missed** |
| Quorumsync at tag [`baseline`](baseline.md): 12 million updates, median of three | 0.81 (0.78 to 0.85) | 2.1 | |

Before and after each four-core run, `fio` wrote a median of 2.01 GB/s (1.42 to 2.35, in direct 4 MiB writes). One
`iperf3` run carried 2.35 GB/s. With four cores updates arrive at 1.53 GB/s, or 76% of the disk's limit. The target
of 70% is met by the medians, but **missed in two of three rounds**: against the mean of each round's two `fio` runs,
the shares were 69, 50 and 87%.

## Reconciliation

`bench reconcile` drew [this plot](reconcile-c65446b.svg) from the following runs.

A mirror process and one source, on a 1 Gbit/s link with a 2 ms round trip. Updates are lost at random from
the feed of one checkpoint of 20,000. Each figure is the median of seeds 1741 to 1743, at commit `c65446b` on an
otherwise idle 32-core AMD EPYC virtual machine.

| gap | path taken | product | digest list | chunks |
|---|---|---|---|---|
| none | feed | 23 ms, 3 kB | | 93 ms, 10.3 MB |
| 100 lost | IBLT | 48 ms, 69 kB | 46 ms, 698 kB | 93 ms |
| 1,000 lost | IBLT | 47 ms, 641 kB | 53 ms, 1.19 MB | 92 ms |
| 3,000 lost | IBLT | 47 ms, 2.01 MB | 51 ms, 2.29 MB | 95 ms |
| 6,000 lost | IBLT | 77 ms, 4.01 MB | 73 ms, 3.93 MB | 94 ms |
| 10,000 lost | IBLT | 91 ms, 6.21 MB | 86 ms, 6.13 MB | 95 ms |
| 10,300 lost | digest list | 90 ms, 6.29 MB | 88 ms, 6.29 MB | 91 ms |
| 14,000 lost | digest list | 110 ms, 8.32 MB | 93 ms, 8.32 MB | 93 ms |
| 15,500 lost | chunks | 94 ms, 10.3 MB | | 88 ms |
| 10,000 lost, hostile sketch | IBLT, then chunks | 104 ms, 11.0 MB | | 95 ms |
| 500,000 in missing checkpoints | chunks | 2.08 s, 258 MB | | |
| 12 million in missing checkpoints | chunks | 49.7 s, 6.20 GB | | |

Gaps of 100 to 10,000 lost updates cost 1.21 to 1.35 times the missing bytes. A hostile sketch adds 7 to 16 ms to
the time of chunks. At gaps of 10 and 100 it adds about 40 ms, which **misses** the target of one sketch exchange,
about 22 ms. The product is within 1.2 times the fastest method plus two round trips.
At 15,500 and beyond the mirror asks for no summary, so all
three lines of the plot show chunks.

If 8,000 updates are replaced by uncertified ones, the sketch fails and a digest list follows: 5.03 MB and 93 ms, against
94 ms for the list alone and 104 ms for chunks. These are medians of seeds 1761 to 1763 at commit `bf735bd`, with a
development build on a busy eight-core machine. A hostile parent that forges plausible cell counts gets that second
exchange too; this is not measured.

## Reads and commands

A mirror on four cores of the 32-core machine answered **176,000 `bounded` balance reads/s** while it synced 20,000
updates/s. That is the median of three runs at commit `d1e59b5` (173,000 to 180,000), whose p99 was 2.9 to 3.9 ms. The
targets are 100,000 and 5 ms. The mirror of `testnet --accounts 2000000 --load 20000` was restarted under `taskset`,
and `wrk -t4 -c64 -d5s --latency` ran on other cores; it checks only status codes.

Reads from memory are never refused, because a refusal costs as much as the answer. Reads from disk are: at
commit `c65446b`, 4,000 connections that asked for an update's proof got 24,000 answers
and 27,000 replies of 429 per second. The watermark never trailed an authority by more than one checkpoint, in 53 samples.

The tables were measured through `bench catch-up --after` against a four-core mirror with 10 million accounts and no
new updates, at commit `00c09a8`, on an eight-core AMD EPYC virtual machine. Routes are medians of three runs of
`wrk -t1 -c1`, which repeats one request for 1 to 3 s, so the data is cached. The hot account is the busiest one, and the cold
account ranks 200,000th.

| p99 in ms | 120,000 updates | 12 million updates |
|---|---|---|
| `as_of=2` balance: hot, cold | 0.84, 0.99 | 0.56, 0.51 |
| Update status: saved, with proof, absent | 0.84, 1.15, 0.77 | 0.62, 0.79, 0.53 |
| First page of history: hot, cold | 1.24, 1.83 | 1.22, 3.19 (41 in one run) |
| `current` balance; `/readyz` (back to back, so each waits for a paced probe) | 52; 52 | 52; 52 |
| Balance with proof | 0.87 | 0.65 |
| 1,000 balances: latest, `as_of=2`, with proof | 0.74, 2.83, 136 | 0.65, 4.39, 128 |
| Checkpoint; chunk | 0.80; 0.75 | 0.66; 0.61 |
| Slowest of `/v1/status`, `/v1/evidence`, `/metrics`, `/livez` and `/openapi.json` | 0.88 | 1.89 (25 in one run) |

The median request for 1,000 balances with proof takes 19 ms. [http-limits.md](http-limits.md) has what is
known about its tail.

Each command ran once, on all eight cores, and wrote to `/dev/null`.

| Seconds | 120,000 updates | 12 million updates |
|---|---|---|
| Stream of the first 120,000 updates: plain, with proofs | 0.56, 0.83 | 0.53, 0.74 |
| Stream of all checkpoints: the cold account; the hot account with proofs | 0.02; 0.12 | 0.11; 13.1 |
| `balance --verify`, `update --verify`, `status`, `evidence list` | 0.02 to 0.07 | 0.02 to 0.08 |
| `export balances`: latest, `--as-of` the middle checkpoint | 1.9, 0.36 | 1.5, 1.6 |
| `export updates`: CSV, JSON Lines, the last checkpoint | 1.0, 0.79, 0.32 | 5.0, 5.1, 0.27 |
| `verify` | 2.1 | 29 |
| `verify` on 32 cores, at commit `c65446b` | 0.43 | 8.6 |

These commands do not depend on the history. Each ran three times.

| Command | Median | Slowest |
|---|---|---|
| `key generate`; `key public` | 10 ms; 8 ms | 10 ms; 9 ms |
| `genesis` with 10,000; 10 million accounts, whose keys it validates | 22 ms; 28 s | 22 ms; 30 s |
| `init`; `unfence`, with 10 million accounts | 26 ms; 19 ms | 70 ms; 20 ms |
| `certificate issue`; `certificate revoke` | 13 ms; 15 ms | 13 ms; 15 ms |
| `testnet`, until it is ready and has stopped again | 0.68 s | 0.76 s |
| `submit` on that network, through `POST /v1/updates?wait=true` | 254 ms | 255 ms |
| `evidence verify` of two proofs, one run at commit `97cbe0b` | 8 ms | |

## Herds

The phases of `scenarios/restart-herd-full.toml` and `commitment-replay-full.toml` ran as one scenario of 960 s
at commit `97cbe0b`, with all 640 processes on 240 virtual machines and with **rates and links scaled to a
quarter**: 5,000 updates/s, 250 Mbit/s per node and 2.5 Gbit/s between zones. Three mirrors shared each
machine and its cap of 750 Mbit/s. The floor is then that of full size, 53.6 s. While the herd returned,
thirteen authorities replayed commitments at ten times the fair rate, dripped and served wrong bytes, and one
other mirror was down. All 1,365,446 answers were right, every update was saved, and all 13 were proven faulty.

| | Measured | Target |
|---|---|---|
| Slowest of the 300 | 71.8 s, or 1.29 x floor + 2 s | 69 s, **missed** by 5 mirrors |
| Bytes from authorities; from other zones | 0.5%; 4.2% | 5%; 10% |
| Survivors' queries answered as current; the worst survivor's | 100%; 100% | 99.9%; 99% |
| Survivors' visibility p99, against 0.68 s before | 1.25 x | 1.5 x |
| Busiest authority's egress, against 85 Mbit/s before | 1.19 x | 1.5 x |

The herd then caught up twice more from its old disks, so the later gaps were longer:

| The 13 authorities | Slowest mirror | (time - 2 s) / floor | Honest updates/s |
|---|---|---|---|
| replay at ten times the fair rate, drip and serve wrong bytes | see above | 7% above the last row; 5% is **missed** | 5,008 |
| replay at the fair rate | 76.9 s | 1.20 | 4,994 |
| are silent | 88.4 s | 1.20 | 4,998 |

Between two periods of 250 s of the heavier replay, an authority's peak memory rose by 2%, to 1,341 MiB, and
its unordered data stayed under 2.2 MiB. A final flood of valid updates displaced no honest one.

[herd.md](herd.md) reports the failed attempts at 20,000 updates/s. One later run at that rate, at commit `ab818bb`, capped only
the herd's links, and its slowest mirror took 85.3 s; [simulator.md](simulator.md#calibration) compares it with the simulation.

### One returning mirror, and failed sketches

The two phases of `scenarios/reconciliation-blowup-full.toml` ran apart on virtual machines, **scaled down** in rate
or in size. In the first, one mirror returns after 600 s, and only its link is capped. Every checked answer was right.

| Authorities + mirrors, machines | Updates/s, link | Answers | Result | Target |
|---|---|---|---|---|
| 40 + 600, 20 | 1,000, 50 Mbit/s | 455,184 | current after 63.8 s, or 1.15 x floor + 2 s | 1.25 |
| 4 + 3, 5 | 20,000, 1 Gbit/s | 100,835 | 70.4 s, or 1.32; one other, unchecked run took 122 s | 1.25, **missed** |
| 40 + 600, 41 | 10,000 | 81,041 | the largest sketch failed 19 times on three mirrors, whose longest pauses were 1.1 to 1.3 s | 1 s, **missed** |

The first two rows are from commit `77c88d8`, and the third from `c65446b`. In the second, TCP's send buffers limited
the mirror's only two sources, 50 ms away. In the third, the attacked mirrors had no honest peer in their zones.

The second row has **not been rerun** since sources enlarge their buffers and keep a lone client's path full. Between two network
namespaces at 1 Gbit/s and 50 ms, with no live load, a mirror at commit `84be6a1` took 1.04 GB in 10.2 to 10.6 s from two
sources, and in 11.0 to 12.6 s from one (three runs each). The slowest **misses** the target of 12.2 s.
[herd.md](herd.md) has the method.

The fallback has changed since `c65446b`, and the third row has **not been rerun**. At commit `00c09a8`,
`quorumsync-harness run scenarios/reconciliation-blowup.toml` paused for 0.35 s in its sketch phase, in one run on eight cores.
The harness's network has no TCP slow start. With a model of it, the pause was 0.4 to 0.7 s, and 1.01 s in one overloaded
run; [reconciliation.md](reconciliation.md) has all runs.

### Steady cost by number of mirrors

40 authorities in three zones on virtual machines, **scaled down** to 5,000 updates/s (20.5 Mbit/s) and a million
accounts, with four queries per second and mirror. Each column is one run, the last at commit `c65446b` and the others
at `77c88d8`. Cores are means, and memory is the largest node's.

| Mirrors | 60 | 200 | 600 |
|---|---|---|---|
| Mirror: cores; MiB | 0.061; 98 | 0.069; 100 | 0.065; 93 |
| Mirror: mean egress in Mbit/s; of that, overhead | 20.3; 1.1 | 20.4; 1.0 | 20.2; 1.1 |
| Authority: cores; MiB | 0.46; 199 | 0.50; 206 | 0.60; 206 |
| Busiest authority: egress in Mbit/s; of that, overhead | 53; 13 | 54; 14 | 79; 18 |

Overhead is calculated as egress less update bytes. For the authority, that assumes its stream and one feed, or two
feeds with 600 mirrors.

### Simulated variations

These runs used an earlier `bench herd`, without models of TCP or CPU; [simulator.md](simulator.md) describes its
replacement. It **simulated** mirrors that return together, as follows. Every node runs the product's
sync machine, and attackers run the harness's behaviors. Chunks hold a few real updates and are charged
at a nominal size. Consensus, the store and the answers to probes are models, and CPU time, packet loss
and process start-up are left out. Time is virtual, so the figures do not depend on the hardware.

The table is at full size: 40 authorities and 600 mirrors, of which one zone of 300 returns from 600 s of
outage, at 20,000 updates/s on 1 Gbit/s links (floor 53.5 s). **Chunks are five times their real size.**
Thirteen authorities drip and serve wrong bytes. A run takes several CPU-minutes.

    quorumsync-harness bench herd --chunk-kib 1280 --cases CASE --seeds 71

| case | slowest | (time - 2 s) / floor: worst mirror | median | bytes from authorities, other zones | survivors current |
|---|---|---|---|---|---|
| `zone` | 56.1 s | 1.01 | 1.00 | 0.0%, 2.7% | 100% |
| `waves`: six, over 30 s | 59.0 s | 1.04 | 0.98 | 0.0%, 3.3% | 100% |
| `sources-die`: a third, midway | 55.9 s | 1.01 | 1.00 | 0.0%, 2.6% | 100% |
| `flood`: a fifth of the mirrors | 61.0 s | 1.10 | 1.04 | 0.0%, 2.8% | 100% |
| `wrong-data`: a fifth of the mirrors | 60.9 s | 1.10 | 1.03 | 0.0%, 3.0% | 100% |
| `mixed-links`: 0.5, 1 and 2 Gbit/s | 130.1 s | 1.24 | 0.99 | 0.0%, 3.5% | 100% |
| `drip`: a fifth of the mirrors | 67.2 s | 1.22 | 1.18 | 0.0%, 3.1% | 100% |
| `all` 600 return | 67.2 s | 1.22 | 1.21 | 0.5%, 3.6% | |

The target is 1.25, and 1.5 for the flood. Each row is one seed at commit `00c09a8`. Seeds have differed by up to 0.1, so
the last three rows may miss with another.

At the default size and with real chunk sizes, a lone mirror takes 12 million updates from 27 honest
authorities in 54.4 s (floor 53.5 s). With 13 more that drip, are silent or lie, it takes 56.2, 55.0 and
56.1 s (`--cases honest-sources,dripping-sources,silent-sources,wrong-data-sources`). Those four figures are from commit `77c88d8` or earlier.

### Variations with real processes

    quorumsync-harness run scenarios/herd/NAME.toml

These are **scaled down**: most have 4 authorities and 24 mirrors on 24 Mbit/s links. They ran at commit `00c09a8`,
three at a time, on eight AMD EPYC cores that other work kept busy. Every answer was right. Bold figures **miss** their target.

| scenario | (time - 2 s) / floor, in each run | target |
|---|---|---|
| `waves` | 1.15 | 1.25 |
| `sources-die` | 1.06 | 1.25 |
| `flood` | 1.11 | 1.5 |
| `mixed-links` | 1.02, 1.19 | 1.25 |
| `thin-links` | 1.18 | 1.25 |
| `drip` | 1.18 | 1.25 |
| `wrong-data` | 1.11 | 1.25 |
| `all` | **1.30**, 1.13, 1.19 | 1.25 |
| `../restart-herd` | 1.18, 1.04 | 1.25 |

In `scenarios/commitment-replay.toml`, catch-up at the worse of the two replay rates took 1.02, **1.054** and 0.95 times as
long as with silent attackers, against a target of 1.05.

In `faulty-sources`, at commit `c65446b` on 12 cores, a lone mirror on 40 Mbit/s has 27 honest sources. With 13 more that drip,
are silent or serve wrong bytes, it takes 0.98 to 1.05 times as long in three runs, against a target of 1.1.

### Larger clusters

    quorumsync-harness bench herd --authorities 100 --mirrors 2000 --outage-s 40 \
        --link-mbit-s 250 --updates-per-s 5000 --cases zone --log info

In this simulation, at a quarter of the rates, 1,000 mirrors were current after 8.9 s (floor 3.6 s), and
survivors answered every read. What grows is the start: the median mirror downloaded 56 Mbit/s in its first
2 s, against about 140 in a herd of 300. The probable cause is that each fetches its first manifests over
the same zone links. The feed trees were also nearly full: nine mirrors had no parent 9 s later.

The simulation leaves out probes and CPU time, so these limits are calculated from the protocol's constants.

| cost | 40 authorities, 600 mirrors | 100 and 2,000 | what would remove it |
|---|---|---|---|
| probes that each authority answers when all mirrors are read | 12,000/s | 40,000/s | relays that combine nonces, and signed replies |
| connections from mirrors to each authority, at most | 1,800 | 6,000 | the same relays |
| TLS handshakes with authorities when half of the mirrors return, at least | 12,000 | 100,000 | the same relays |
| a herd's least demand on the links between zones (1 request in 32), in node links | 9 | 31 | a share that falls with the herd's size |
| feed slots under a quorum of authorities | 1,674 | 4,154 | deeper trees |
| mirrors that the authorities alone can bring back, at most ([fewer are guaranteed](../docs/sync.md#time-to-catch-up)) | 16 | 40 | a larger `sync.serve_mbit_s` |

The first three grow with the product of the two counts, so they are likely to bind first.

## A herd of 300 at a quarter of the rates

`scenarios/restart-herd-full.toml` and `commitment-replay-full.toml` ran as one scenario on 240 virtual machines, with
**rates and links scaled to a quarter**: 5,000 updates/s and 250 Mbit/s per node. 300 of 600 mirrors returned after
10 minutes, with a floor of 53.6 s, while 13 of 40 authorities replayed commitments, dripped and served wrong bytes. All
1,365,446 answers were right, and all 13 were proven faulty. In one run at 20,000 updates/s, with only the
herd's links capped at 1 Gbit/s, the slowest took 85.3 s, which **misses** the target. Both runs used peer protocol
version 1. At commit c8a83d6, the slowest of 300 took [over 122 s](where-the-time-goes.md).

| At a quarter of the rates | Measured | Target |
|---|---|---|
| Slowest of the 300 | 71.8 s, or 1.29 x floor + 2 s | 69 s, **missed** by 5 mirrors |
| Slowdown against silent attackers | 7% | 5%, **missed** |
| Bytes from authorities; from other zones | 0.5%; 4.2% | 5%; 10% |
| Survivors' queries answered as current | 100% | 99.9% |
| Survivors' visibility p99, against 0.68 s before | 1.25 x | 1.5 x |
| Busiest authority's egress, against 85 Mbit/s before | 1.19 x | 1.5 x |

## The peak with mirrors on the authorities' machines

In `reads-then-peak.toml` the committee peaks at **100,500 updates/s**, limited by CPU. Beyond that clients get 429.
**The mirrors, which share its machines, do not stay current at such rates**: they answer 94% of `current` reads at
60,000 updates/s, and 27% at the peak.

`combined-then-failures.toml` triples the load to 60,000 updates/s, then kills a quarter of the mirrors and a zone's 13
authorities. Surviving mirrors were `behind` for up to 3.0 s, which **misses** the target of 2 s.

## Small herds and the sweep, before the present scheduler

Peer protocol version 4, on real processes on one 8-core virtual machine, with debug builds and one or two runs each:

| Scenario | Slowest mirror |
|---|---|
| `restart-herd`; `herd/all` | 1.17; 1.09 and 1.11 x floor + 2 s |
| A herd under dripping peers; under flooding peers | 1.15 and 1.14 x floor + 2 s |
| A herd in waves; on mixed links; on thin links | 0.96, 1.03 and 1.10 x floor + 2 s |
| `herd/faulty-sources` | 3.4 times as long as with honest sources, **missing** 1.1. The figure probably includes the next phase's outage |
| Every mirror paused, on thin links | 1.5 x floor + 3.4 and 4.3 s, **missing** 1.5 x floor + 3 s |
| A burst of load | 1.5 x floor + 13.0 s, **missing** the same target |
| Adaptive attackers | 1.45 x floor + 3.6 and 8.7 s, **missing** 1.45 x floor + 2 s |

In the simulator, 112 of the 400 overloads of `quorumsync-harness sweep --count 200` with `--seed 0` and `--seed 1000` **missed** a target: 85 download
5% or more twice, and 43 recover late. None penalizes an honest peer. Seed 1186 ends with mirrors behind.
A small change to the scheduler moves these counts by a few seeds.
Those counts, and the figures in the next table, predate the present scheduler. These simulated **misses** were expected failures in `make test`:

| Case | Measured | Target |
|---|---|---|
| Slowest mirror after a pause of all, on thin links | 13.3 s; 10.8 to 26.4 s over 16 seeds | 6.5 s |
| The same after an outage | 12.3 s; 7.2 to 12.3 s over 8 seeds | 6.9 s |
| The same for 30 mirrors that share 4 authorities, on links of 24 Mbit/s | 21.2 s | 16.1 s |
| A herd behind thin links between zones, which other mirrors flood | 21.4 s | 17.5 s |
| A start from a snapshot at a round trip of 300 ms | 6.9 s | 3.3 s |

## Version 0.2.0, up to commit 93abcc0f

With 10 million accounts, the first proof at an earlier checkpoint took 0.1 to 0.4 s and later ones under 2 ms.
`balance 0-9999999 --verify` took 11 s, `export balances URL --proof` 1.1 to 2.5 s, and `verify` of that file 0.9 to 1.3 s. The first is one run and the others three, of
`testnet --authorities 1 --accounts 10000000 --load 20000` on the busy 32-core machine.

A mirror kept 256 unfiltered streams live at 20,000 updates/s, and sent 3.8 GB/s on 2 cores in two runs, or with proofs 7.4 GB/s on 4 in one. That is
`scripts/measure_streams.py target/release/quorumsync --seconds 15` over loopback on a 32-core machine.

At the default `limit`, a history page costs a mirror 0.7 to 1.0 ms of CPU time for 100 entries of a busy account, and 3.2 to 4.0 ms for 70 entries that each lie in
another chunk. With proofs it is 1.6 ms, and 4.3 ms for 9 entries. That is two runs of 500 requests at random cursors, on 900,000 cached updates on the busy 32-core machine.

`update --verify` of an expired ID took 0.7 to 1.0 s and 3.6 MB in three runs, after 185 s of `testnet --authorities 1 --load 20000`
that saved 16,000 updates/s, on the 32-core machine under heavy other load.

`taskset -c 4-31 quorumsync-harness bench probes` measures one authority of an idle ledger on four cores. Its mirrors are **stand-ins**, which use the real
transport and messages and probe 20 times a second. Bytes are TCP payload.

| An authority's load | 200 mirrors | 2,000 mirrors | Rise; the target is 0.25 cores and 20 Mbit/s | Answer at 2,000: median, p99 |
|---|---|---|---|---|
| With [relays](../docs/freshness.md#relays), as by default; one run | 0.33 cores, 18 Mbit/s | 0.49 cores, 35 Mbit/s | **0.16 cores, 18 Mbit/s** | 39, 69 ms |
| With direct probes only; medians of three | 0.32 cores, 7 Mbit/s | 1.82 cores, 20 Mbit/s | 1.5 cores, 13 Mbit/s | 0.6, 4 ms |

So where relays are in use, a plain `current` read is about 40 ms slower than with direct probes, which **misses** the aim of no loss. Raise
`sync.max_direct_probes_per_s` to spend the authorities' CPU time instead.

In `bench proved-reads --readers 1600`, a mirror on four cores served **26,300 reads with a nonce per second**, with a p99 of 97 ms (one run; the target is 20,000). The client
library verified each. At 33,000 a second it refused 0.1% of one client's reads.

The **scaled-down** `scenarios/latency/proved-reads.toml`, with 12 mirrors and 4,000 updates/s, repeats the runs that gave these latencies, one each unless a range is given.
They predate the staggering of the authorities' batches, which took 20 ms off a relayed probe.

| `current` read, p99 | One zone | Three zones, 50 ms apart |
|---|---|---|
| With a nonce; the targets are 150 and 300 ms | 126 to 143 ms | 226 ms |
| Without, by direct probes | 76 ms | |
| Without, through relays | 126 ms | |

## Simulator seeds

Before version 0.2.0, 10,000 seeds of `simulate` passed, in four batches of 2,500 on eight-core virtual machines. Each batch took 91 to 115 s with a development build.
