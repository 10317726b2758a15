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
| with this fix | 17 s; about 43 s; not within 45 s; not within 36 s | 0.5 to 1.6 |

So the fix helps but does not restore `ab818bb`. The ledger itself slows more, with few failed views, and the profiles of both versions
are flat and alike.
