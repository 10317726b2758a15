# One scheduler

## The problem

The first policy filled a herd's links, but could not tell its own slowness from a peer's fault, and answered slowness with
more work. After a 5 s pause on thin links no mirror was current again. It had 169 constants, six delay estimators and six
request trackers, which shared one mutable context. [herd.md](herd.md) has its history, and commit `bc2ed81` its last code.

It was replaced by one request table, one estimator, one picker, one hedging rule and one upload window. `Tuning` has 52
fields. [docs/sync.md](../docs/sync.md) states the rules.

## Method

Figures are **simulated** unless they say otherwise, and give the median and the slowest time to current in seconds.

| name | `bench herd` arguments | floor |
|---|---|---|
| thin | `--authorities 4 --mirrors 24 --outage-s 72 --link-mbit-s 24 --updates-per-s 1200 --accounts 10000` | 18.5 s |
| slow | `--authorities 4 --mirrors 30 --outage-s 100 --link-mbit-s 24 --updates-per-s 640 --accounts 10000` | 12.5 s |
| small | `--authorities 7 --mirrors 64 --outage-s 100 --chunk-kib 512 --reads-per-s 1` | 8.9 s |
| medium | `--authorities 7 --mirrors 160 --outage-s 240 --chunk-kib 1280 --reads-per-s 1` | 21.4 s |

Each comparison has one or two seeds, on the code of that moment. Any change moves the slowest time by 2 s or so, so smaller
differences mean little. A mirror counts as current at its next random read, so at one read a second the slowest time includes up
to 3 s of waiting for that read.

## What each change gained

| change | without | with |
|---|---|---|
| Repeats mark a flood when they are requested, not when they are served; no 8 s cap on a flooder's pause | thin, flood: 59/63 and 77/81 | 33/34 and 30/36 |
| A window is at most an eighth of the link's limit, by its size on the wire | thin, zone: 26/30 and 26/30 | 24/25 and 24/25 |
| Imports of chunks whose holders are all busy, instead of a credit for other zones | thin, zone: 25/26 and 26/27 | 23/24 and 23/24 |
| Lagging mirrors that are far ahead are a class of their own | medium, waves: 26/40 | 26/35 |
| Chunks far ahead are left to their first importers | medium, zone: 6.2% from other zones | 5.4% |
| Weights that fall with failures | small, drip: 12.8/14.7 | 12.1/13.4 |
| A window and a chunk have separate estimators | a path of 1 s: 61% of TCP | over 80% |
| A relay releases a child that it cannot feed | sweep seeds 1 and 21: never, and 74 | 60 and 45 |
| A paused or busy mirror does not judge its parent | sweep seed 28: 13.8% duplicates | 5.5% |
| The minimum rate is one stream's at least | real processes, `herd/all`: 1.41 x floor + 2 s | 1.08 |

## What lost

| option | result |
|---|---|
| Weights by what a peer has uploaded | thin, zone: 27/29 and 25/31, against 25/26 and 24/29. A straggler has nothing to give. The first policy had found the same. |
| Eight more requests than the link's depth, as in FAST TCP | thin, zone: 30/30 and 24/26, against 24/25 twice |
| At least eight requests in a herd | medium, waves: 26/36 and 26/31, against 25/29 twice |
| A source's queue time at 0.6 of the link's, to leave room for other sources | small, drip: 12.1/15.7, against 11.7/13.3 |
| A longer wait before importing a window while the link has work | small, zone: 11.9/15.1, against 11.3/12.5 |
| Holding chunk requests back while the feed is late | the same sweep seeds fail |
| Judging a parent late whenever the manifest came first from another peer | A mirror whose own downloads delayed its feed left the parent and fetched the queued frames again: 16% duplicates. |
| Leaving a parent whose feed is 1 s late | 23 changes of parent in 10 s among 12 mirrors. It now takes 4 s without gain. |

Wrong guesses: we blamed the first stragglers on the estimator, since a mirror that starts late meets latencies above the queue time
and so never deepens its pipeline. A trace of the slowest one on thin links showed an idle link instead, behind one 2 MB window. Then a
whole herd waited on the only mirror that held its last chunks. Both times the trace took a minute, and the guess a round of tuning.

A review found four defects in the snapshot path before it was used: a false height offered every part, an index could alias
another part, a reconnect lost offers, and a snapshot was not compared with held manifests. Each has a test.


## Stragglers

The scheduler's medians beat the first policy's, but its slowest mirror was up to 9 s later. We printed, for each second of the slowest
mirror, its rates, its limit, and the count and latency of replies by class. That showed five causes.

| trace | cause | change |
|---|---|---|
| In medium, zone, 901 Mbit/s fell to 245 in 11 s, and the limit from 51 to 13 MiB, at a steady latency of 0.5 s. | A pipeline of 400 ms of its own rate shrinks without bound when the sources' queues are longer than that. | The boost: twice the shortfall against the peak depth. |
| Under drip a mirror stayed at 480 Mbit/s and uploaded 950. | It started among busy peers, and so never measured its link. | The uplink's depth counts as a peak too. |
| The link was idle for 2 to 3 s with nothing to request. | A 2 MB window waited eight rounds of fair queueing, and was withdrawn as overdue at one peer after another. | Mirrors weigh windows 8 times. |
| Real waves: every wave got about three quarters of its link. | Mirrors that fetch oldest first hold the same chunks, so late ones have nothing to upload. | The rarest of three random chunks. |
| Under drip the last chunk took 3 s on an idle link. | The timeout was that of a full pipeline, and the retry budget was spent. | One early hedge outside the budget. |

With one mechanism switched off at a time, seeds 1 and 2:

| without | slow, waves | thin, drip |
|---|---|---|
| any of these changes | 18.4/20.9, 18.9/21.3 | 24.5/29.5 |
| nothing | 16.2/17.0, 15.9/16.8 | 23.7/27.1, 23.3/23.6 |
| the boost | 16.9/19.1, 17.4/19.4 | 23.5/25.1, 23.5/24.6 |
| the uplink's peak | 16.2/17.0, 16.2/18.4 | 23.5/24.2, 23.4/25.6 |
| the boost in the budget for seeds | 16.2/17.1, 15.8/16.8 | unchanged: this backlog is too small to have seeds for long |
| rarest first | 17.3/18.0, 17.9/18.9; 19% from other zones, against 13% | 23.9/25.1, 23.0/24.1 |
| the weight of windows | 16.6/17.7, 16.4/18.4 | 23.8/25.7, 23.4/24.9 |
| other work delays a hedge by at most 0.4 s, not 2 s | 16.2/17.0, 15.8/17.3 | 24.0/27.8, 23.9/26.2 |
| the retry budget | unchanged | 23.3/24.1, 23.1/24.0 |
| withdrawals answered with `Busy` | 16.1/17.8, 16.2/18.1 | 24.0/27.6, 23.6/25.1 |

| mechanism | case | without | with |
|---|---|---|---|
| the boost, in a first form that also deepened each source's pipeline | medium, zone | 25.4/33.5 | 25.6/29.8 |
| the last chunks' hedge | slowest of four seeds of small, drip with `--chunk-kib 1280 --reads-per-s 5` | 14.7 to 16.1 | 13.5 to 14.1 |
| the upload window | thin, zone | 23.1/24.9 | 22.7/23.6 |
| | thin, flood | 23.3/24.7, and survivors 91% current | 27.5/29.2, and 100% |
| the retry budget | slow links | current after 13.5 and 11.7; 23 and 24% duplicates | 10.6 and 10.4; 17 and 23% |
| `Busy` | slow links | 10.4 and 11.6; 22 and 23% | the same as above |
| the pause-free clock | pause | 2.0/5.1 and 0.9/5.6 | 0.7/5.7 and 0.9/5.2: no clear gain |

The last three rows are `sweep` seeds 1 and 2, set to 4 authorities, 24 mirrors, 8 Mbit/s of updates and 32 Mbit/s links. For 10 s, 12
mirrors are paused or have links of half the live rate. So the retry budget costs time under drip and gains it in an overload, and the
upload window costs a flooded herd 4 s to keep the survivors current.

Halving the import share of a herd that fills the peer set was not measured alone. With other small changes it took medium, zone from
4.9% to 4.3% of bytes from other zones.

| option that lost | result |
|---|---|
| Asking other zones for offered chunks while below the peak | slow, waves: 16.5/19.4 and 16.2/18.8, against 16.8/19.6 and 16.0/17.4 |
| Half of the boost in the budget for other zones | slow, waves: 16.2/18.4 and 16.4/17.7, with 16% from other zones against 13% |
| A random chunk instead of the rarest of three, without the other changes | slow, waves: 18.6/21.1 and 18.3/21.1, against 17.8/19.7 and 18.2/20.6 |
| An upload queue of 150 ms; four shares of imports | slow, waves: 18.9/21.9; 18.2/20.7, against 18.4/20.9 |
| Hedging at sources whose last reply was on time | small, drip as above: 13.4 to 15.7, against 12.6 to 14.3 |

## Results, and what still misses

[docs/performance.md](../docs/performance.md#herds) has the figures on real processes. Simulated, seeds 1 and 2:

| case | first policy | scheduler at first | with the changes for stragglers |
|---|---|---|---|
| thin, zone | 24.6/25.7, 24.2/25.4 | 23.8/24.7, 23.0/24.1 | 22.7/23.6, 22.9/24.2 |
| thin, flood | about 26/30 | about 31/32 | 27.5/29.2, 27.2/28.3; in the second, survivors were 98.4% current |
| thin, all mirrors return | never | about 27/29 | 27.0/28.1 (seed 2) |
| 80 of 80 mirrors, 13 authorities, floor 13.4 s (seed 1) | | 33.9/34.7 | 35.2/35.6 |
| medium, zone | 26.4/30.6, 27.0/31.1 | 25.4/33.5, 25.3/31.6 | 25.4/27.5, 25.1/28.6 |
| medium, drip | 28.8/32.6, 28.8/31.1 | 26.2/37.2, 25.7/40.4 | 27.9/32.1, 28.3/34.4 |
| medium, waves | 25.8/31.0, 25.6/31.7 | 25.2/29.8, 25.6/29.2 | 25.5/29.6, 25.8/28.8 |
| 300 of 600 mirrors (one seed, before the last changes) | 59.3/61.7 | 61.1/69.0 | |

The scheduler recovers from overloads that the first policy did not. Its slowest mirror is still later in one seed of drip, and medium,
zone takes 4.3% of its bytes from other zones, against 2.8%.

- A mirror that uploads more than it downloads was allowed to treat peers far ahead as its own class. Over four seeds the slowest
  under drip took 34 to 41 s with that rule and 37 to 41 s without, but in waves 41 to 43 s against 29 to 35 s, so it was removed.
  It does not explain waves on real processes: 1.35 x floor + 2 s with it and 1.42 without, against 0.97 for the first policy and 1.11
  for an earlier build of the scheduler. With the changes for stragglers, one run on a shared machine took 1.09, against 1.60
  before them; a second, at a load average of 50 on 8 cores, took 1.67.
- `herd/all` on real processes took 1.56 at a load average of 12 to 20, and never became current on a busier machine, with or without
  those changes. In a trace, the authorities' live traffic was delayed by 50 to 300 ms with one chunk in flight. They cannot tell a
  starved CPU from a full uplink, so they served little more than their minimum rate.
- The middle column's thin rows, the sweep, and the real runs other than waves and drip were measured before that removal.
- A snapshot of 10 million accounts reaches 300 mirrors in 7.6/9.9 s, with a floor of 3.8 s. [long-paths.md](long-paths.md) continues this.
- [feed-flow-control.md](feed-flow-control.md) continues with overloads. Before it, 16 of sweep seeds 0 to 31 missed a limit, and 7
  ended with mirrors behind, against 8 for the first policy.
