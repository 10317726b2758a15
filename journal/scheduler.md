# One scheduler

## The problem

The first policy filled a herd's links, but could not tell its own slowness from a peer's fault, and answered slowness with
more work. After a 5 s pause on thin links no mirror was current again. It had 169 constants, six delay estimators and six
request trackers, which shared one mutable context. [herd.md](herd.md) has its history, and commit `bc2ed81` its last code.

It was replaced by one request table, one estimator, one picker, one hedging rule and one upload window. `Tuning` has 50
fields. [docs/sync.md](../docs/sync.md) states the rules.

## Method

Figures are **simulated** unless they say otherwise, and give the median and the slowest time to current in seconds.

| name | `bench herd` arguments | floor |
|---|---|---|
| thin | `--authorities 4 --mirrors 24 --outage-s 72 --link-mbit-s 24 --updates-per-s 1200 --accounts 10000` | 18.5 s |
| small | `--authorities 7 --mirrors 64 --outage-s 100 --chunk-kib 512 --reads-per-s 1` | 8.9 s |
| medium | `--authorities 7 --mirrors 160 --outage-s 240 --chunk-kib 1280 --reads-per-s 1` | 21.4 s |

Each comparison has one or two seeds, on the code of that moment. Any change moves the slowest time by 2 s or so, so smaller
differences mean little. The mechanisms that are not in the tables were not measured alone: the pause-free clock, the retry budget,
`Busy`, and the upload window against none.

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


## Results, and what still misses

[docs/performance.md](../docs/performance.md#herds) has the figures on real processes. Simulated, seeds 1 and 2:

| case | first policy | scheduler |
|---|---|---|
| thin, zone | 24.6/25.7, 24.2/25.4 | 23.8/24.7, 23.0/24.1 |
| thin, flood | about 26/30 | about 31/32 |
| thin, all attacks | never | about 27/29 |
| medium, zone | 26.4/30.6, 27.0/31.1 | 25.4/33.5, 25.3/31.6 |
| medium, drip | 28.8/32.6, 28.8/31.1 | 26.2/37.2, 25.7/40.4 |
| medium, waves | 25.8/31.0, 25.6/31.7 | 25.2/29.8, 25.6/29.2 |
| 300 of 600 mirrors (one seed, before the last changes) | 59.3/61.7 | 61.1/69.0 |

The scheduler recovers from overloads that the first policy did not, but its slowest mirror is later in large herds, and it takes
5.3% of its bytes from other zones, against 2.8%.

- A mirror that uploads more than it downloads was allowed to treat peers far ahead as its own class. Over four seeds the slowest
  under drip took 34 to 41 s with that rule and 37 to 41 s without, but in waves 41 to 43 s against 29 to 35 s, so it was removed.
  It does not explain waves on real processes: 1.35 x floor + 2 s with it and 1.42 without, against 0.97 for the first policy and 1.11
  for an earlier build of the scheduler. That loss is not traced.
- The thin rows, the sweep, and the real runs other than waves and drip were measured before that removal.
- Sweep seeds 0 to 31: 16 miss a limit. In 7 of them mirrors are still behind at the end, always with links of less than about twice
  the live rate. The first policy left mirrors behind in 8.
- A snapshot of 10 million accounts reaches 300 mirrors in 7.6/9.9 s, with a floor of 3.8 s. [long-paths.md](long-paths.md) continues this.
- Seven tests in the simulator's overload suite are ignored because they miss their limits.
