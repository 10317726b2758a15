# A striped feed

Eight stripes have replaced the feed tree, which is last in commit `ba1bccce`.

## The problem

A relay in the tree uploads twice the ledger's rate `L`, and half of the mirrors upload nothing. So mirrors fall behind at 100,000 updates/s
on links that could carry 240,000.

## Design

- **Stripes.** A commitment travels whole, in the stripe of its owner's index modulo 8. Any authority can root any stripe. Roots sign frames as before,
  and every mirror checks them on arrival, so a wrong frame is a proof at once.
- **A log instead of queues.** Each node keeps 40 s of each stripe's frames, with a marker after each checkpoint. A child is a cursor in that log, and may be
  three markers and two round trips beyond its last acknowledgement. Flow control, replay by a new parent and recovery from a pause are all that one mechanism.
- **No loops.** A node's rank is its last marker, then its nearness to the root, then its ID. A relay subscribes only to a higher rank.
  A fixed rank by hash would forbid a parent merely for its hash, and would need rosters.
- **Shallow trees.** A mirror's ID gives it a home stripe, weighted by the stripes' shares of recent cuts. Home relays displace other children.
- **Leaves.** A mirror that cannot be dialed makes no offers. One whose children acknowledge late offers less.
- **The deadline.** Frames that are missing 600 ms after their certificate are fetched from a mirror, then from an authority. Sketches and chunks follow as before.
- **P4.** From a deficit of 3 s a mirror fetches frames from every authority beside its feed. It measures whether that helps, and pauses while the
  feed alone is as fast (`live/trial.rs`). If fetched frames do not yield their checkpoint, chunks take over.

It deletes the feed's delay estimate, congestion state, download limit and narrow-link rules. `serve/live_delay.rs` and `serve/spare_uplink.rs` remain.
Even so `sync/src/live` grows from 2,500 to 4,000 lines, and the whole crate by 1,300.

## Measurements

All are **simulated**, one deterministic run each. No valid run of `scenarios/scale/peak-local.toml` exists: in the only attempt, an overloaded machine stalled the ledger itself.

**Near the limit.** These are the plans in the patch's `harness/tests/harness/stripes.rs`: 10 authorities, 60 mirrors, links of `2.44 L`, 12 s.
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

## What lost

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

## Failing tests

1. **`overload::fixed_seeds_of_the_sweep_end_with_every_mirror_current_and_no_penalty`**, seed 4: two mirrors never stay current.
   On links of `1.55 L` each hop takes 130 ms, since the simulator sends only five batches per checkpoint. At depths of 4 to 6, frames arrive 500 to 900 ms late,
   which is past the deadline. The fetches and parent changes that follow take the four authorities' minimum rate, which delays the roots' frames further.
   Without the fetches at a deficit, an earlier revision took 45 and 58 s, but P4 needs them. No setting of the thresholds passed reliably.
   Try smaller batches in the simulator, to see how much is an artifact, and then a bound on depth.
2. **`overload::authorities_keep_to_a_budget_of_a_few_replies_per_second`**: authorities use 45% of the budget, where the test requires 95 to 105%.
   Probably the log replays the pause of 30 s, so that little is requested. But with a pause of 70 s they serve **123%**. The likely cause is that a `Frames` reply
   has about 1 MiB, and up to 4, while the scheduler and its token bucket assume 256 KiB.
3. **`herd::all_mirrors_catch_up_from_few_authorities`**: the last mirror takes 24.0 s, against a limit of 22.2 and a median of 21.6.
   All mirrors subscribe at once when their gap closes, the trees take 1.3 s to form, and six mirrors relapse meanwhile. Try subscribing earlier.
4. **`stripes::mirrors_with_thin_uplinks_delay_nobody`**, which is new. A thin relay starts with an offer of `L`, and its children need about 7 s to leave.
   Try starting with a small offer that grows while acknowledgements are timely.

The other tests of `simulator`, `harness`, `sync`, `node`, `authority`, `transport`, `wire`, `types` and the command line passed, on commits up to `042e8a9c`.
The patch was rebased since. Only the first half of `make test-docs` was run, without a failure. The planted bugs and `make attacks` were not run.

The patch changes these tests:

- The herd's chain rotates its commitments among the authorities. With one owner it would use one stripe.
- `failover` and `missing_feed` look at all parents. `peer_delays` falsifies markers' numbers, since they have no times any more.
- `frame_is_replayed_once…` first runs 40 checkpoints of load, so that the stripes have shares.
- The unit test of `replay.rs` goes with that file, and the scheduler's `idle_ledger…` is rewritten.

## What remains

- The failing tests, and the suites that were not run.
- `peak-local.toml` against the tree on a quiet machine, with the CPU time per update.
- `docs/sync.md` omits three rules: a lagging relay keeps its children, a fetch beside a working parent asks authorities later, and a replaying mirror keeps twice the manifests.
  The README's known issues still describe the tree.
- Size. `search.rs`, `refill.rs` and `trial.rs` grew with each overload test, and each rule should be tried without the others.
