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

These were other machines of the same kinds. `iperf3` gave a median of 888 Mbit/s, a tenth below 617, and 384 at worst. No promise was violated.
Five expectations were missed: the slowest mirror's time and its ratio to the floor in both returns, and the survivors' share in the second.

| seconds until `current` | floor | half | 90% | last | long tail |
|---|---|---|---|---|---|
| **after 600 s** | 53.6 | **53.8** | **59.4** | **86.9** | 27.6 |
| libtorrent, first and second run | 49.2 | 67.7, 63.8 | 85.5, 79.9 | 103.1, 98.5 | 17.6, 18.6 |
| after 727 s, while 20 survivors drip and flood | 64.9 | 63.9 | 68.9 | **about 141**, which was after the load had ended at 130 | about 72 |

| the mean mirror, up to the 90% | first return | second |
|---|---|---|
| receiving; sending, share of the link | 86%; 83% | 88%; 85% |
| cores; us per update | 0.69; 2.89 | 0.63; 2.57 |
| cores that the host stole | 0.26 | 0.22 |
| disk busy; a thread waits for it | 18%; 14% | 16%; 12% |
| some task waits for a core; all threads sleep | 60%; 12% | 59%; 14% |
| bytes on the link over update bytes | 89.1% | 89.1% |

**The median gained 1.7 s, and the 90% lost 3.2 s.** With one run each on different machines, neither can be assigned to a change. The start still costs 2.9 s, and the last 1% of the bytes 1.2 s.
Nine mirrors took over 60 s. Mirrors now run ahead of slow ones, which may have left those more to fetch from fewer peers; that is a guess. Encoding plain chunks again did not lower the link share.

**Why the last were last.** The two last ones lost 1.2 and 1.3 cores to their hosts, and received 640 and 575 Mbit/s. libtorrent had needed only 65 to 71 s on the same two machines, minutes earlier,
but at most 0.1 cores were stolen then. So we are ahead of libtorrent at each percentile, and behind it on those machines. Over all machines, the hosts stole 0.12 to 0.16 cores during libtorrent's runs and 0.26
during ours. Our own load may cause some of that, if the herd's machines share hosts. The next three lost under 0.5 cores, but needed 3.7 to 4.5 us per update.

In the second return, the same last machine reached 960 Mbit/s for its first 12 s. It then fell to 200 to 550, and lost 1.45 cores on average. Its mirror used 0.47 cores, and its status named `link`.
Whether the tunnel or the scheduler held it there is not known: nothing measured that machine's link at that time.

**Survivors** answered 100% of `current` reads in the first return. In the second, the 80 honest ones answered **99.33%**, against a target of 99.9%, and the worst 93.9%. They had little stolen time, so the
likely cause is the feed tree below dripping parents. Authorities sent 0.23% of the first return's bytes, and 3.0% crossed zones, so the simulator's rise did not appear.
The busiest authority sent 308 Mbit/s before the return, against 203 in the first run; that was not traced.

## What stood between these runs and the limit

| cost | size | next step |
|---|---|---|
| machines that lose over a core | up to 33 s for the last mirror | Measure such a machine's link while it is slow. Send it fewer, larger packets and no upload work, and cut the 2.6 to 2.9 us per update. |
| the start | 2.9 s | Request chunks before the state is loaded; load the genesis keys faster. |
| the plateau, at 930 to 950 Mbit/s | about 3 s | Import more from outside the herd while its uplinks are full. |
| the end | 1.2 s | Find what the whole herd waits for. |

A profile of a live mirror at 45eb157f is flat: hashing takes 12%, first touches of memory in the kernel 6%, `memmove` 5%, copies to user space 4%, and no other function over 5%.

## Full size, at 47f3b487

**The question.** Does the result of 100 hold for 300, where the herd must share each import among three times as many mirrors, and 600 mirrors hang on stripes and on relayed freshness proofs?
And are the last mirrors at the limit of their machines? The product's number is defined at this size, so nothing smaller answers it: `scenarios/scale/herd-600.toml` on 492 machines with 1,376 cores.
To find a slow machine's limit, each of the herd's machines also receives from four others with `iperf3`, before and after the return, while its stolen time is sampled.

The method is the one above, with 150 machines of survivors, 300 for the herd, and ten libtorrent seeds for 290 downloaders. No promise was violated in 1,611,731 answers, and the seven authorities that sent wrong bytes were proven faulty.
**The limit** is again 53.6 s in whole updates, and 46.7 s with the encoding. [herd-of-300-at-47f3b487.csv](herd-of-300-at-47f3b487.csv) has every machine's time, and `scripts/plot_herd.py` draws it.

| seconds after the restart | half | 90% | last | long tail |
|---|---|---|---|---|
| first update received | 1.6 | 2.0 | 2.8 | 0.7 |
| 99% of the bytes | 52.0 | 52.5 | 153 | 101 |
| first `current` answer | 53.0 | 53.5 | 156 | 103 |
| **stays `current`** | **53.0** | **53.5** | **over 157**, when the load ended | over 103 |
| libtorrent, first and second run | 67.0, 66.9 | 80.6, 79.2 | 101, 112 | 21, 32 |
| c8a83d6, on other machines | 70 | 96 | over 122 | over 26 |
| target | 53 | 56 | 60 | |

The median was 53.001 s, which the scenario counts as a miss. 285 mirrors were current within 54 s and 293 within 60 s; libtorrent had 90 and 107 of 290 within 60 s. **Our last is far behind libtorrent's last.**

| the mean mirror, up to the 90% | |
|---|---|
| link | receiving 89% of the time at full rate, sending 85%; 89.0% of the updates' bytes crossed it |
| computing | 0.60 cores, or 2.42 us per update; 2.03 of 3 cores with the tunnel and the harness; the host stole 0.22 |
| disk | 16% busy; a thread waited for it 13% of the time |
| waiting | some task waited for a core 57% of the time; all threads slept 25% of the time |

Authorities sent 0.08% of the herd's bytes, and 4.4% crossed zones. The busiest authority sent 1.06 times as much as before. The largest mirror had 1,127 MiB resident. There were 8 relapses.

**Why the last were last.** `iperf3` received for 8 s from four senders, about 80 and 50 s before the return and 170 s after it. A machine's limit here is the floor at the mean of those rates, times 1.15, plus 2 s.

| stays `current`, s | first answer, s | cores stolen | Mbit/s received | `iperf3`, Mbit/s (cores stolen then) | that limit, s | libtorrent there, s (cores stolen then) |
|---|---|---|---|---|---|---|
| 60.9, 61.2, 61.9 | the same | 0.75 to 0.80 | 778 to 790 | 986 to 1,003 (0 to 0.73) | 64 | 54 to 69 (under 0.2) |
| 61.1 | the same | 0.97 | 786 | 954, 457, 901 (0.6 to 1.7) | 84 | 79, 54 (0.1) |
| 82.8 | 53.1 | 0.17 | | 996 to 1,000 | 64, **missed** by a relapse | 58, 68 (0.1) |
| 142 | 91.9 | 1.51 | 381 | 728, 545, 902 (1.3 to 1.5) | 90, **missed** | 81, 105 (0, 0.45) |
| over 157 | 156 | 1.55 | 352 | 374, 636, 886 (1.4 to 1.5) | 105, **missed** | 63, 85 (0.33, 1.0) |

We had guessed that the shaper loses link time in proportion to the stolen time, so that no program could do better. `iperf3` refutes that. Medians over all of the herd's machines:

| cores stolen of 3 | 0 | 0.4 | 0.8 | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 |
|---|---|---|---|---|---|---|---|---|
| `iperf3`, Mbit/s (samples of 8 s) | 999 (703) | 998 (50) | 991 (21) | 926 (6) | 912 (5) | 636 (5) | 886 (3) | |
| a mirror, Mbit/s (samples of 1 s) | 955 (4,629) | 950 (2,745) | 911 (151) | 856 (92) | 717 (77) | 514 (82) | 379 (123) | 292 (26) |
| its cores | 0.48 | 0.68 | 0.57 | 0.52 | 0.49 | 0.42 | 0.37 | 0.36 |

Up to one stolen core a mirror is within a tenth of `iperf3`. Beyond that it gets about half to four fifths. It uploads nothing then, but still takes 0.37 cores at 40% of the rate, from a machine that has about one in all.
Whether that CPU time, its many connections or its request timeouts cost the rest is not known.

**Survivors missed their target:** they answered 98.7% of `current` reads during the return, and the worst 90.5%. Before it they answered 99.86%. At 35 to 38 s after the restart, up to 178 of the 300 were behind at once, and some logged that
peers delivered too slowly. No authority logged anything then, and no gap between checkpoints exceeded 0.63 s. The cause is not traced. A survivor used 0.25 cores, or 12 us per update, and on their machines some task waited for a core 62% of the time.
The herd of 100 on the tree had 100%, so the stripes at this size are a suspect.

### What stands between this and the limit

| cost | size | next step |
|---|---|---|
| two machines that lose half of their cores | 39 and 103 s until their first answer | Reproduce it with a lagging mirror on under one core; cut its fixed CPU time, and try few long requests to few sources. |
| relapses | one read that fails restarts a mirror's time | Trace them, with the survivors' failures. |
| the start | 2.5 s: 4, 316, 590, 711, 824 and 896 Mbit/s in the first six seconds | Find what limits the first imports. |
| the plateau | 2.3 s, at 950 to 955 Mbit/s | The herd's uplinks are as full as its downlinks. |
| the end | 1.4 s: 507 and 122 Mbit/s in the last two seconds | It did not shrink. |

## Full size, at eeee5dad

**The question.** Since that run the scheduler was simplified, the feed rewritten, a mirror's CPU time cut by a quarter, and slow members are no longer starved by their sources. Is the slowest of 300 now within 60 s, and do the survivors keep up?
Herds of 100 have too few slow machines to tell. The machines and the method are those of the run above.

**Every expectation of the scenario held.** No promise was violated in 1,616,228 answers, and the seven authorities that sent wrong bytes were proven faulty. [herd-of-300.csv](herd-of-300.csv) has every machine's time.

| seconds after the restart | half | 90% | last | long tail |
|---|---|---|---|---|
| first update received | 1.0 | 1.5 | 1.6 | 0.2 |
| 99% of the bytes | 49.6 | 49.9 | 50.7 | 0.7 |
| **stays `current`** | **50.6** | **50.7** | **51.1** | 0.3 |
| libtorrent, first and second run | 54.4, 54.1 | 60.6, 60.7 | 83.8, 86.6 | 23, 26 |
| target | 53 | 56 | 60 | |

**These hosts were much quieter than those of the run above.** They stole 0.03 cores on average instead of 0.22, and hardly ever over 0.4 for a second, where the two stragglers had lost 1.5. libtorrent gained 13 s at the median from that alone.
So the run does not show that the tail on such machines is gone, and we expect that it is not: [a starved process](herd-stragglers.md) still finishes late. Nor can the median's 2.4 s be divided between the code and the machines.
What compares within the run is the lead over libtorrent, whose hosts stole 0.02 to 0.03 cores: 3.5 s at the median, 9.9 s at 90% and 33 s for the last.

| the mean mirror, up to the 90% | |
|---|---|
| link | receiving 94% of the time at full rate, sending 89%; 89.2% of the updates' bytes crossed it |
| computing | 0.42 cores, or 1.59 us per update; 1.75 of 3 cores with the tunnel and the harness |
| disk | 11% busy; a thread waited for it 7% of the time |
| waiting | some task waited for a core 41% of the time; all threads slept 47% of the time |

**Why the last was last.** Its machine lost up to 0.3 cores for a few seconds, in which it received 750 Mbit/s. It then all but stopped uploading, and finished 0.5 s after the median.

No mirror relapsed. The survivors answered every read, with a visibility p99 of 0.82 s. Authorities sent 0.12% of the herd's bytes, and 4.4% crossed zones. The largest mirror had 1,014 MiB resident.

### What stands between 51.1 s and the limit

| cost | seconds | evidence |
|---|---|---|
| the limit at 88% of the bytes | 46.7 | |
| the link carried 89.2% | 0.6 | The count includes manifests, announcements and 0.7% of duplicates. |
| the start | 1.4 | 170, 606, 866, 928 and 958 Mbit/s in the first five seconds: a process start, handshakes, and the first imports from other zones. |
| the plateau | 1.2 | 974 Mbit/s, where `iperf3` got 999. The herd's uplinks carried 945. |
| the end | 0.7 | The last second carried 394 Mbit/s: the last commit, the feed, and a probe. |
| the tail | 0.5 | One machine, above. |
