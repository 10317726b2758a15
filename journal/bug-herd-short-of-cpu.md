# A herd stayed behind on a machine short of CPU

**Found by** an independent tester (a model): 20 of 40 mirrors returned from an outage and most were still behind after 45 s, where commit
`ab818bb` needed 25 to 28 s. Surviving mirrors failed reads, and honest peers drew incidents.

**Causes**, from traces of `scenarios/overload/herd-short-of-cpu.toml` on three cores:

- Every message waited 100 ms or more for the CPU, and each threshold of delay took that for a full link. Upload windows sat at their
  floor of 32 KiB. A survivor that lacked 60 chunks requested one at a time, because its downloads yielded to its feed.
- Timeouts and pipelines allowed only for the lowest round trip, so pipelines stayed at 1 MiB.
- A sketch failed against a guess that a faulty root had spoiled, and the honest peer or relay drew the incident. By reading, so did an
  authority that refused a height which the mirror had only inferred from a probe reply.

**Fix.** A node estimates the delay that sending less would not remove, and adds it to those thresholds. It takes the lateness of its own
timers, and the delay of polls while it hardly uploads. An incident names only a peer that is responsible for the failure.

**What failed.** The lateness of timers alone was often zero while acknowledgements took 100 to 200 ms, since a peer or the proxy was
the process that waited. The delay of polls read as zero at first too: a new peer's lowest latency is its only one.

**Test.** `herd_catches_up_while_every_process_waits_for_a_core`. Its simulated median is 15 s, and 21 s without the estimate.

**Cost.** If most of a mirror's peers delay their poll replies, they add up to 500 ms to its timeouts and to the delay that its uploads may cause.

**On real processes**, the first runs shared their cores with other work, and none met the scenario's limits. With the timers' lateness
alone, 35 of 40 mirrors were current 29 s after the return, and then relapsed. In one run of the whole fix the ledger itself stalled. In
another, at a load average of up to 100, no mirror stayed current, nor did any with `ab818bb` at the same time.
On two cores of its own, the scenario overloads the authorities too: with this fix and with `c4975ef` alike, the ledger made about one
checkpoint in 2 s, and no sampled moment had a current mirror.

**On four cores** the scenario tells versions apart. Other work ran on the machine's other four, so the runs are noisy.

| version | the herd was current after | cuts per second during the catch-up |
|---|---|---|
| `ab818bb` | 33 s; 21 s | 1.7 to 1.9 |
| `c4975ef` | not within 44 s | 0.6 |
| with this fix | 17 s; not within 45 s (two runs, one of which ended with 36 of 40 mirrors current); not within 36 s | 0.5 to 1.6 |

So the fix helps but does not restore `ab818bb`.

## Mirrors use more CPU than at `ab818bb`

On an otherwise idle machine both versions recovered, in 12.2 s against 9.3 s (one run each). Afterwards the cluster used 3.4 of its four cores, against 2.85:
40 current mirrors took 1.65 cores instead of 1.03. What remains decides whether a herd recovers, and `ab818bb` too stayed behind in two later runs.

**Cause, in part.** Every mirror followed all of its 32 mirror peers, and so sent and received 32 pushes of holdings for each checkpoint. `ab818bb` followed about four.
A lagging mirror also pushed twice as often.

**Fix.** A mirror whose feed has supplied everything for 8 s follows only its parent and four authorities. It follows all again as soon as it lags, lacks a chunk or loses
its parent. A lagging replica adds the jitter to the interval of its pushes.

**Tests.** `mirror_with_a_working_feed_follows_no_other_mirror_than_its_parent` counted 17,400 pushes without the fix, against its limit of 1,200.
`mirrors_trade_the_first_checkpoints_that_their_feed_omits` guards the cost: the holdings of other mirrors arrive one round trip after a feed fails.

**Not enough.** With that fix, 16 current mirrors at 0.4 MB/s, side by side on a busy machine (`perf record`, one run each):

| version | CPU samples |
|---|---|
| `ab818bb` | 6,073 |
| with the fix | 9,228 |
| also without heartbeats and the scrub | 7,518 |

The rest is spread over the feed's markers, TLS records and the sync machine. Rarer heartbeats would break the bound of 10 s on a stall, and a pause of the scrub
is [another bug](bug-scrub-pause-left-damage.md). In one run of the scenario, beside one of `ab818bb` on the other four cores, all 40 mirrors were current 22 s after the
return and then relapsed. Both versions missed its limits.

## Against `c4975ef`, on a machine that ran nothing else

Release builds of `c4975ef` and `7d688e2` ran the scenario alternately, three times each, on a 32-core AMD EPYC virtual machine under `taskset`.
In the third run of `7d688e2` the host withheld 63 s of CPU time, against less than 1 s in the others.

| | `c4975ef` | `7d688e2` |
|---|---|---|
| Four cores: the herd was current after | not within 45 s; 32.5 s; 35.4 s | 20.8 s; 14.2 s; not within 45 s |
| The worst survivor's share of reads | 0%; 39%; 37% | 67%; 84%; 0% |
| Incidents against honest peers | 19; 1; 5 | 0; 0; 0 |
| Eight cores: the herd was current after | 5.2 s; 4.7 s; 4.8 s | 4.8 s; 4.5 s; 6.3 s |
| Eight cores: CPU seconds of the whole run | 389; 373; 379 | 396; 381; 437 |

So all fixes up to that commit together cost about 2% of this cluster's CPU time, and most of the difference from `ab818bb` came before `c4975ef`.
In the same runs, `bench catch-up` of a million updates reached 1.07, 1.12 and 1.06 million updates/s before, and 1.08, 1.00 and 0.70 million after.
Its source needed about a third more CPU time per update: 500 to 530 ns before, and 670, 710 and 1,110 ns after.
