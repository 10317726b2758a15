# The herd on separate machines, with the rebuilt data path

## The question

On one machine, a herd of eight shares one kernel, one disk and a proxy, and its stolen CPU time is emulated. That cannot show:

1. Does the long tail shrink when each returning mirror has its own three virtual cores, a tunnelled 1 Gbit/s link and a busy host?
2. Does the wire encoding's 12% reach the median, or does the cost of decoding take it back there?
3. Are we ahead of libtorrent on the same machines?

The smallest cluster that answers them has `scenarios/scale/herd-200.toml`: 100 returning mirrors, since a tail needs enough machines to include slow ones,
and the full load and backlog, since the time limit and the memory budgets depend on them. That is 192 machines with 576 cores.

## Method

Two machines of 8 cores for the clients, 40 of 4 for the authorities, 50 of 2 with two survivors each, and 100 of 3 for the herd: shared AMD EPYC virtual machines,
whose network tunnel runs on their own cores. Every link was capped at 1 Gbit/s, or 2 for a machine with two survivors. The three zones were 50 ms and 10 Gbit/s apart.
Memos were random, and the harness checked every answer. During the outage, the herd's machines ran `iperf3` in a ring for 8 s, and then libtorrent 2.1.1 twice:
5 seeds and 95 downloaders in one zone, 6.1 GB, no live load, TLS, execution or attack. Speeds vary between runs, and between these machines by more than a factor of 2.

**The limit** is 6,150 MB / (125 - 10.2 MB/s) = 53.6 s in whole updates. With 88% of those bytes on the link it is 46.7 s.

## First run, at ca7a801

The scenario was cut after the first return. No promise was violated. Three expectations were missed: the slowest mirror's time (69 s), its ratio to the floor (1.25),
and the worst survivor's share (99%). `iperf3` gave a median of 833 Mbit/s, a tenth below 503, and 182 at worst.

| seconds after the restart | half | 90% | last | long tail |
|---|---|---|---|---|
| first update received | 1.9 | 2.1 | 3.4 | 1.4 |
| 99% of the bytes | 54.1 | 55.1 | 76.1 | 21.0 |
| **`current`** | **55.5** | **56.2** | **78.3** | 22.1 |
| libtorrent, first and second run | 66.7, 66.2 | 82.2, 84.7 | 111.3, 107.5 | 29.1, 22.8 |

| the mean mirror, up to the 90% | |
|---|---|
| link | receiving 85% of the time at full rate, sending 82%; 89.0% of the updates' bytes crossed it |
| computing | 0.63 cores, or 2.72 us per update; 2.07 of 3 cores with the tunnel and the harness; the host stole 0.20 |
| disk | 14% busy; a thread waited for it 12% of the time |
| waiting | some task waited for a core 56% of the time; all threads slept 15% of the time |

The hosts stole half as much as in the [full-size run of c8a83d6](where-the-time-goes.md), which also had three times the mirrors, so the two runs do not give a ratio.
During libtorrent's runs they stole 0.13 and 0.16 cores.

**The median's 8.8 s above the limit.**

| where | seconds | evidence |
|---|---|---|
| start | 3.3 | The median rate of updates in the first eight seconds was 0, 118, 492, 646, 737, 830, 959 and 1,016 Mbit/s. On the median mirror, the genesis keys were loaded after 4.6 s, and chunks arrived plain until then. |
| plateau | about 4 | 925 Mbit/s received, while the median uplink was full at 958. Slow mirrors upload little, so the herd's uplinks were the limit. |
| end | about 1.3 | The link carried 514 and 148 Mbit/s in the last two seconds. Half of the herd became current within 0.3 s, so they waited for something in common. |

**Why the last were last: slower machines.** Three mirrors took over 60 s.

| `current`, s | cores stolen | `iperf3`, Mbit/s | libtorrent on that machine, s | Mbit/s received, sent |
|---|---|---|---|---|
| 60.1 | 0.61 | 209 | 62, 65 | 798, 96 |
| 65.1 | 0.84 | 969 | 57, 54, with only 0.1 cores stolen | 742, 330 |
| 78.3 | 1.25 | 184 | 111, 108 | 629, 2 |

None of them stalled, as the stragglers of c8a83d6 did, and all used under 0.7 cores. The last one's status named `link` 80% of the time. Its tunnel lacked CPU time, which
the mirror sees as a slow link. `iperf3` is no usable limit for such a machine: it ran in both directions at once, ten minutes earlier, and the mirror beat it threefold.

**Survivors** answered 99.98% of `current` reads during the return and the worst 98.7%, with a visibility p99 of 0.95 s. Each used 0.24 cores, or 12 us per update.
Authorities sent 0.17% of the herd's bytes, and 3.7% crossed zones. The largest mirror had 1,082 MiB resident. Mirrors relapsed 8 times in the whole run.

## Second run, at 45eb157f

**The question.** Since the first run, chunks are verified on all cores, a relay encodes plain chunks again, imports are faster at the start, the lookahead adapts, and the last
commit is immediate. Only the simulator and one machine have seen those changes, and they disagree: the simulator shows more bytes across zones and a slower herd under adaptive attackers.
Do they recover the start's and the end's 4.6 s on real machines? And does the herd hold when a fifth of the survivors drip and flood? The same machines as before answer that, with the whole scenario.
