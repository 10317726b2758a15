# A striped feed

Eight stripes have replaced the feed tree, which is last in commit `ba1bccce`. [late-stripes.md](late-stripes.md) continues this entry.

## The problem

A relay in the tree uploads twice the ledger's rate `L`, and half of the mirrors upload nothing. So mirrors fall behind at 100,000 updates/s
on links that could carry 240,000.

## Design

- **Stripes.** A commitment travels whole, in the stripe of its owner's index modulo 8. Any authority can root any stripe. Roots sign frames as before,
  and every mirror checks them on arrival, so a wrong frame is a proof at once.
- **A log instead of queues.** Each node keeps 20 s of each stripe's frames, with a marker after each checkpoint. A child is a cursor in that log, and may be
  three markers and two round trips beyond its last acknowledgement. Flow control, replay by a new parent and recovery from a pause are all that one mechanism.
- **No loops.** A node's rank is its last marker, then its nearness to the root, then its ID. A relay subscribes only to a higher rank.
  A fixed rank by hash would forbid a parent merely for its hash, and would need rosters.
- **Shallow trees.** A mirror's ID gives it a home stripe, weighted by the stripes' shares of recent cuts. Home relays displace other children.
  A mirror with a timely parent looks for a shallower one every 2 s, when a move costs next to nothing.
- **Leaves.** A mirror that cannot be dialed makes no offers. One whose children acknowledge late measures its uplink by their rate.
- **The deadline.** Frames that are missing 600 ms after their certificate are fetched from a mirror, then from an authority. Sketches and chunks follow as before.
- **P4.** From a deficit of 3 s a mirror fetches frames from every authority beside its feed. It measures whether that helps, and pauses while the
  feed alone is as fast (`live/trial.rs`). If fetched frames do not yield their checkpoint, chunks take over.

It deletes the feed's delay estimate, congestion state, download limit and narrow-link rules. `serve/live_delay.rs` and `serve/spare_uplink.rs` remain.
Even so `sync/src/live` grows from 2,500 to 4,000 lines, and the whole crate by 1,300.

## On real processes

One run each.

| case | tree | stripes |
|---|---|---|
| `ramp-105.toml` on 105 machines: `current` reads answered at 125,000 and 150,000 updates/s | 58%, 21% | 100%, 99.7% |
| `peak-local.toml` on a quiet 32-core machine: reads answered | 8% at `c8a83d6` | 100%, before and after a quarter of the mirrors hangs |
| the same: visibility p99, and the longest time behind | | 632 ms, 324 ms |
| 12 mirrors, 9 with uplinks of `0.8 L` from their start, on a busy machine | reads failed at `c8a83d6` | 0 of 2,175 failed; p99 134 ms |

`scenarios/cpu/live.toml` has no valid comparison yet. In the ramp, a mirror took 5.4 us per update with stripes, and 6.6 to 7.0 in the tree's runs,
but other commits lie between them and the tree's mirrors fetched many chunks.

## The first revision

All are **simulated**, one deterministic run each.

**Near the limit.** These are the plans in `harness/tests/harness/stripes.rs`: 10 authorities, 60 mirrors, links of `2.44 L`, 12 s.
The feed forms during the run, and the tree's failures may partly stem from that. The tree is commit `5076ef4e`.

| case | tree: failed reads | largest lag | stripes: failed reads | largest lag |
|---|---|---|---|---|
| no fault | 2,005 of 6,817 | 7.3 s | 0 of 7,261 | 0.31 s |
| a quarter of the mirrors falls silent | 1,728 of 5,319 | 7.3 s | 0 of 5,322 | 0.78 s |
| a quarter of the uplinks carry `L / 2` | 6,320 of 6,570 | 9.5 s | 1,112 of 7,160 | 5.7 s |
| links of `4 L`, no attack | 0 of 5,765 | 0.20 s | | |
| the same; a fifth of the mirrors and `f` authorities drip one stripe | | | 1 of 5,682 | 0.63 s |
| they withhold one stripe | | | 0 of 5,801 | 0.47 s |
| they take one stripe's slots | | | 0 of 5,654 | 0.68 s |

With stripes and no fault, authorities upload 0.46 to 0.68 `L`. The median mirror uploads 0.94 `L`, the second busiest 1.25 and the busiest 1.85.

**Overloads.** Seconds until the median and the last mirror are current, from `quorumsync-harness sweep --seed N`. Small changes of the code moved some rows by half or more.

| seed | links | overload | tree | stripes |
|---|---|---|---|---|
| 4 | 1.55 `L` | burst | 41.9, 54.6 | **79.7, never** |
| 16 | 1.55 `L` | burst | 28.3, 48.7 | 33.9, 40.7 |
| 283 | 1.55 `L` | pause | 38.2, 53.5 | 39.1, 53.1 |
| 323 | 1.55 `L` | slow CPU | 27.5, 37.3 | 26.0, 42.3 |
| 1172 | 1.55 `L` | slow CPU | 26.9, 46.5 | 0.9, 37.1 |
| 229 | 1.5 `L` | slow link | 5.9, 20.8 | 1.8, 8.2 |
| 1080 | 2.15 `L` | outage | 31.5, 32.7 | 24.9, 26.3 |
| 140 | 2.4 `L` | slow CPU | 0.4, 9.8 | 0.4, 7.6 |
| 182 | 12 `L`, 1 s round trips | outage | 71.0, 93.4 | 36.4, 64.5 |

Duplicate bytes mostly rise: from 1.4% to 3.6% with seed 283, and from 7.7% to 15.6% with seed 182.

### What lost then

| attempt | result |
|---|---|
| Changing the parent whenever a stripe is late | In an overload everybody moves to the roots, which collapse. |
| No home stripes | Depths of 5 to 8. |
| Home stripe as ID modulo 8 | It correlates with zones. Multiples of the golden ratio do not. |
| Shares by the bytes of the first cuts | Loads of up to 2.85 `L`. |
| Chunks instead of the feed at the deficit's cap | Mirrors on thin links never recover, with 14 to 28% duplicates. |
| Fetching from all authorities at any deficit | The same, with 10 to 22%. Hence the measurement in `trial.rs`. |
| A congested authority keeps a load of `L` | Its minimum rate starves its children. Shedding to `L / 2` helped. |
| A relay with a timely feed sheds a quarter of its late children at once | Thin uplinks: 964 failed reads instead of 1,112. Seed 4 got worse. |

## From the first revision to the merge

Four tests failed. All figures below are simulated. "Seed 4" is the sweep's burst on links of `1.55 L`, as seconds until the median and the last
mirror are current; the tree took 42 and 55. "Thin" is the share of failed reads in the 12 s after a quarter of the uplinks drop to `L / 2`.
**These cases are chaotic.** One unrelated message moves seed 4 between 30 s and never, so a single run shows nothing. Most rows are of three or four seeds.

| change | result |
|---|---|
| `Frames` replies of one chunk instead of 1 to 4 MiB, and a log of 20 s instead of 40 | The authorities' budget is used to 103% instead of 45%. The 123% after a pause of 70 s was no fault of the feed: the tree shows it too. |
| Subscribing at a lag of 60 checkpoints instead of 20 | No relapses in the herd of 30, instead of 2 to 12. |
| Halving the load of a relay whose children are late | Seed 4: 28 and 43 s, probably by luck. Thin: 6% instead of 16%. |
| The same with a threshold of 150 ms instead of 250 | Thin: 50 to 60%. One frame to ten children takes 170 ms on a healthy link, so everybody shed. **Delay does not show a lack of capacity.** |
| Measuring the rate of late acknowledgements, and shedding only what exceeds it | Thin: 4%. Kept. A thin relay is found after 0.6 to 1 s. |
| The same without requiring the relay's own feed to be timely | Seed 4 never recovers on half of the seeds. In a burst the children's downlinks are the limit, and healthy relays became leaves. |
| A congested authority keeps `0.8 L` instead of `0.56 L`, and its only child of a stripe | Seed 4: 33 to 46 and 42 to 51 s, instead of 33 to 46 and 48 to 71. Such a child could only move to the next root. Kept. |
| Probing a measured limit again after 2 s | Thin relays were overloaded again every few seconds: 5% of the reads failed for good. |
| After 60 s | None failed. But after a slow link had recovered, seed 229 took 44 s instead of 2, for lack of slots. |
| Offering the measured load for 60 s, but accepting more as a last resort after 2 s | Both are well: kept. With a second seed, thin uplinks still fail 3% of the reads in seconds 12 to 24. |
| No retry budget for moves and refills | Seed 4 never recovers, with 10 to 15% duplicates. Thin does not gain. |
| Charging the budget with actual duplicates; refilling four checkpoints at once | No gain. Dropped. |
| Loading mirrors up to `2 L` before authorities | Thin: 1 to 22%, by seed. Dropped. |
| Moving to another zone's root after a failure of the own one | In an overload the zones swapped roots, over paths that could hardly carry a stripe. Removed. |
| No feed during a snapshot, and no wait for a parent with over 1 s of slow start left | A start at 600 ms: 13.9 s and 1% duplicates, instead of 15.7 s and 14%. At 500 ms it costs 1 s. |
| Polling a silent parent every 2 s once it has answered, instead of every 300 ms | With an audit rule of the same commit, a catch-up at 16 kB/s ends in time again. |

Wrong guesses:

- That the simulator's five large batches per checkpoint caused the failures. With twenty, thin failed 9 to 13% and seed 4 took 68 and 85 s.
- That the herd of 30 was late because of the feed. Its last mirror takes 20.5 to 24.2 s with the tree, over five seeds, and the test's limit is 22.2.
  An authority without children now allows 80 ms of delay instead of 40. With that the test's seed takes 20.9 s instead of 24.5, but four seeds still span 20.9 to 24.4.

A sudden loss of uplink capacity still fails reads, mostly on the thin mirrors themselves. Three markers of frames are in their send queues by then,
which takes them 2 s to send and delays their own requests. A limit on all unacknowledged frames would prevent that, but needs an acknowledgement for each frame.

## Tests that changed

- The herd's chain rotates its commitments among the authorities. With one owner it would use one stripe.
- `failover` and `missing_feed` look at all parents. `peer_delays` falsifies markers' numbers, since they have no times any more.
- `frame_is_replayed_once…` first runs 40 checkpoints of load, so that the stripes have shares.
- The unit test of `replay.rs` goes with that file, and the scheduler's `idle_ledger…` is rewritten.
- `mirrors_with_thin_uplinks_delay_nobody` of the first revision is now the expected failure `sudden_loss_of_uplink_capacity_delays_nobody`.
  `thin_uplinks_delay_nobody_once_the_feed_has_adapted` applies its limits to seconds 12 to 24.

## After the merge

| fault | cause | result, simulated |
|---|---|---|
| After a burst on an authority uplink of `2.5 L`, mirrors took 10, 45 and 56 s on three seeds. | A root measured its delay only to children that were not stalled. Once its replies had stalled all, it measured other authorities, saw no delay, and went on. | Stalled children count if there are no others. With the next row's change: 8 s on each seed. Seed 4: 27 and 39 s. |
| P4's term "q chunks per round trip" was up to eight times weaker. | A request named one stripe of one checkpoint. | Requests during a deficit take the oldest absent batches of any stripe, up to a chunk's size. |
| In `peak-105.toml`, returning mirrors received `2 L` for 40 s and stayed 7 s behind. They completed no checkpoint from their feed. | Inferred from the counters: the oldest checkpoint had lost some batches to eviction, and waited for their refill until it had lost all. By then so had the next. | Nothing waits while the pool is full. The last of six mirrors that return at 100,000 updates/s takes 13.6, 14.1 and 16.6 s instead of 18.0, 21.2 and 24.1; floors of 6.9, 6.9 and 10.4. Not yet run on separate machines. |
| The same | A guess: the feed starts while the reorder window blocks admission. | Delaying the start changed nothing. Dropped. |

## Removing mechanisms

Each was switched off alone, and the simulated overload, herd, stripe, failover and sync tests were run. That takes about 1,100 CPU seconds for each, so only five of
about thirty were done, and without a run of the unchanged code on that commit. The tests are chaotic, so one or two failures prove little.

| without | failing tests |
|---|---|
| the tier of busy authorities | 9 |
| the allowance for a child's slow start | 2: a silent quarter, slots taken |
| longer waits at greater depths | 2: a silent quarter, thin uplinks |
| refills beside a working parent | 1: slots taken |
| preferring an authority to a deep mirror | 1: the count of the authorities' bytes |

None was removed for that. The removals so far are the doubled horizon of a replaying mirror, the change of zone after a root's failure, and the dependence of
the subscription's start on the deficit.

## What remains

- **Size.** `sync/src/live` has 4,000 lines, and the crate has more settings than with the tree. Likely candidates: `trial.rs`, `link_use.rs`, `late.rs`, the delay score
  and the frozen relay. Several of them were tuned while the stalled-children fault existed. Judge each by the mean over several seeds, not by the tests.
- **Thin uplinks.** On one of two seeds, up to 15% of the reads still fail 12 to 24 s after the drop, with lags of up to 12 s. That is untraced.
  A thin mirror's delayed polls raise its estimate of jitter, and so all of its deadlines.
- **Returning at the peak** takes 1.3 to 2 times the floor, with 11 to 14% duplicates. A child that withheld its acknowledgements while its pool is full would waste nothing.
- **CPU.** Each update is hashed alone and again in its chunk, and each frame's signature is checked. A mirror needs the first only in stripes that it relays, or after a wrong guess.
- **A subscription scans its stripe's log,** about 500 entries with an honest root. The ingress limit allows a peer 80 a second. No test bounds that cost.
