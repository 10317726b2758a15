# Which mechanisms of the scheduler earn something

## The problem

Each fix of a herd or an overload had added a rule and a threshold. `Tuning` had 57 fields at `c8a83d6` and 65 at `562d5078`, of which 41 concerned time, peers, fetching and serving.
Nobody knew which rules later ones had made needless.

## Method

A temporary build of `562d5078` had a switch for each of about 60 mechanisms; [the patch](variants/scheduler-switches.patch) has them. All figures are **simulated**, with one seed, and give the
median and the slowest time to current in seconds, and the bytes across zones. The slowest time moves by about 0.5 s with any change.

| name | `bench herd` arguments | floor |
|---|---|---|
| 24 | `--authorities 7 --mirrors 48 --outage-s 120 --chunk-kib 512 --zone-link-multiple 3 --reads-per-s 5` | 10.7 s |
| 70 | the same with `--mirrors 140 --outage-s 150 --chunk-kib 640 --zone-link-multiple 4` | 13.4 s |
| thin | `--authorities 4 --mirrors 20 --outage-s 50 --link-mbit-s 24 --updates-per-s 1200 --accounts 10000 --reads-per-s 5` | 12.9 s |
| sweep | seeds 1, 7, 11, 14, 16, 21, 23, 26, 36 and 38: the geometric mean of the slowest time + 1 s, and the mean share of duplicates | |

One pass over the 190 simulated tests of `sync` takes about 800 CPU seconds, too much for each switch. So the tests ran without a group of 31, and the tests that failed then ran without each member.

## One at a time

| without | 24, `busy-hosts` | 24, `zone-outage` | thin: `zone`, `drip`, `all`, `waves` (slowest) | sweep | result |
|---|---|---|---|---|---|
| nothing | 12.9/14.3, 8.9% | 14.2/14.7, 9.3% | 16.5, 17.4, 18.9, 16.0 | 12.0, 7.1% | |
| the uplink's depth as a peak | 13.0/14.0, 8.5% | 14.0/14.4, 9.3% | 16.6, 17.3, 19.9, 16.0 | 12.0, 7.1% | removed |
| the rarest of three chunks, for a random one | 13.0/14.0, 7.7% | 13.8/14.0, 9.3% | 16.4, 17.1, 18.0, 16.9 | 12.0, 7.1% | removed |
| a second threshold of 95% for a full pipeline | 12.9/14.2, 8.9% | 14.1/14.4, 9.1% | | | removed |
| a later hedge while the link has other work | | | 16.5, 16.7, 20.1, 15.9 | 12.3, 6.7% | removed |
| counting seeds, and remembering a deficit | | | 16.5, 18.2, 18.9, 16.0 | 12.0, 7.1% | removed, but see below |
| four times the imports while the link is idle | 12.9/14.1, 7.8% | 13.9/14.1, 8.4% | | | removed, probably **wrongly**: see below |
| the boost | 12.7/14.3, 8.9% | 14.0/14.4, 8.9% | 16.6, 17.5, 18.9, 16.0 | 12.0, 7.1% | kept: it replaces the rule for many slow sources |
| the credit for other zones | 12.9/14.3, 8.9% | 14.3/15.3, 9.2% | | | kept |
| the lookahead | 13.0/15.0, 7.4% | 13.8/14.6, 7.6% | | | kept, without its state |
| the early hedge of the last chunks | 13.1/14.3, 8.7% | 14.2/14.4, 9.2% | 16.5, 17.6, 18.9, 16.0 | 12.8, 7.0% | kept |
| windows from current mirrors at once | 13.0/14.5, 9.7% | 14.2/14.4, 9.1% | | | kept |
| the weight of windows and recent chunks | 13.1/14.4, 9.3% | 14.1/14.2, 9.3% | 17.0, 16.8, 19.0, 15.8 | 12.0, 7.1% | kept, as 1 / `min_weight` |
| weights that fall with failures | 12.9/13.9, 8.3% | 14.2/14.6, 9.3% | | | kept, untested against other attacks |
| a higher cost for authorities | 13.0/13.8, 8.5% | 14.0/14.1, 8.9% | 17.5, 17.2, 19.4, 15.5 | 12.8, 7.0% | kept |
| a shorter queue for uploads | | | 16.7, 17.5, 18.0, 15.7 | 12.8, 6.8% | kept: 0.4 s at the median of 70 |
| imports of what only busy peers have | | | 16.6, 18.4, 18.3, 15.7 | 12.8, 6.8% | kept |
| sharded imports of windows | | | 16.7, 16.8, 19.6, 16.9 | 12.7, 7.1% | kept |
| overdue requests one at a time | | | 16.5, 17.0, 18.9, 16.0 | 13.1, 8.2% | kept |
| withdrawals | | | 16.5, 16.8, 19.2, 16.4 | 13.2, 6.1% | kept |
| the retry budget | | | 16.5, 17.4, 18.9, 16.0 | 12.5, 6.9% | kept |
| doubling timeouts | | | 16.9, 17.4, 18.2, 16.0 | 12.0, 6.9% | kept; a candidate |
| urgent requests that bypass the window | | | 16.8, 16.8, 18.9, 16.7 | 11.8, 6.4% | kept; a candidate |

Few single mechanisms show above the noise, so groups decided. The herd of 70 gives half, 90% and last:

| without | `busy-hosts` | `zone-outage` |
|---|---|---|
| nothing | 16.6, 17.0, 17.4; 5.1% | 20.4, 20.7, 21.2; 5.3% |
| a group of 22 | 16.5, 16.9, 17.9; 7.0% | 19.7, 20.2, 21.0; 6.9% |
| that, the boost and the credit | 16.2, 17.4, 18.3; 6.8% | 20.1, 20.7, 21.4; 6.5% |
| that group and the lookahead | 16.1, 17.4, 20.1; 6.3% | 18.8, 20.6, 22.4; 6.6% |

The group's extra bytes across zones went away with two of its members, which stay: half the import share for a large herd, and leaving far chunks to their first importers.

Also removed, as members of groups: a source's least latency, a boost in the budget for seeds, a threshold of two thirds for other zones, avoiding a window's source with a long set-up,
and the lateness of timers in timeouts. These failed a test, and stay:

| without | failed tests |
|---|---|
| the wait before an authority supplies a new chunk | `lost_checkpoint_of_any_size_comes_from_mirrors_before_the_next_is_due` |
| the median delay of polls | one in `slow_links`; in the group also both tests of the bottleneck in status |
| 120 s for a reply that keeps arriving, for 60 s | three in `slow_links`. They pass with no limit at all, which is simpler: such a request blocks only its source |
| a minimum rate on an idle ledger (in the group) | one in `minimum_rate` |
| the second hedge of the first window (in the group) | `faulty_sources_cost_less_than_a_tenth_of_the_time`. The first window now goes to three sources at once, so 13 faulty sources of 40 cost under a tenth too |

## What we got wrong

- **The simulator's herd starts too easily.** Its sources are idle, so more imports at the start gained nothing at 50 ms. On separate machines, under attack, the median link then reached 750 Mbit/s
  after 11 s instead of 7 s, with other changes in the same build. [distant-herd.md](distant-herd.md) has the rule that replaces it in part.
- **Sharding every import from seeds** left gaps at the head of a mirror that returned at 100,000 updates/s. Its store stood still for 9 s, up to 44% of its bytes arrived twice,
  and it took 22 s for a floor of 10.4 s. A mirror with a feed and no deficit does not shard: 14.6 to 19.9 s over four seeds.
- **Poll delays are no substitute for the lateness of timers in a pipeline's depth.** A deeper pipeline raises them, which deepens it further. The term is gone.
- **Two tests of the feed passed by their seed.** With the old values, `thin_uplinks_delay_nobody_once_the_feed_has_adapted` failed two of seeds 1 to 4. A change of the push interval by 4% was enough to fail seed 1.

## The count

The method is to count the fields of `Tuning`. A field counts as gone if its mechanism was deleted, if it was merged with another, or if it derives from others. Of the 41 fields, 17 remain.

| how | count | fields |
|---|---|---|
| deleted | 2 | `max_transfer_time`, `rarity_sample_count` |
| merged into `tolerance_factor` | 3 | `remote_cost_factor`, `quota_copy_count`, `flood_threshold` |
| merged otherwise | 7 | `herd_remote_share` with `retry_share`; `tick` with the checkpoint interval; `deficit_threshold` with `probe_timeout`; `audit_interval` with `request_expiry`; `discovery_interval` with `short_period`; `control_message_tokens` with `min_cost_bytes`; `urgent_weight_factor` with `min_weight` |
| derived with no free number | 5 | `reorder_window_length`, `deep_pipeline_bytes`, `max_queued_requests`, `max_running_archive_reads`, `idle_min_rate` |
| **a fixed multiple of another** | 7 | `max_round_trip`, `followed_authority_count`, `push_interval_per_follower`, `herd_lookahead_bytes`, `first_window_length`, `upload_queue_time`, `min_rate_share` |

The last row still hides one number each, so **a strict count is 24 of 41**, not 17. Formulas had such literal factors before, and neither count includes them.

| in fetching, serving and peers | at `562d5078` | now |
|---|---|---|
| named constants that tune behavior | 17 | 11: seven are gone, and the shortest window is new |
| estimators of capacity | 6: `Estimator`, the arrivals' capacity, `SpareUplink`, and peaks of depth, rate and single replies | 4: one peak remains |
| detectors of delay that scheduling uses | 4: `LiveDelay`, two medians of poll delays, and the lateness of timers | 4: lateness no longer stretches timeouts, but now sheds load |

So the settings are at about half, and the constants, estimators and detectors are **not**. The code is about 200 lines shorter.

## Known misses, measured again

With these changes and a late draft of the new feed, sweep seed 1186 still ends with all 24 mirrors behind. After a pause of 70 s of 24 mirrors, authorities kept to 102% of their budget in three seeds;
the 123% that was once seen did not recur, but its exact parameters are lost. The pause on thin links took 7.0 s (target 6.5), the outage 8.2 s (6.9), the flooded zone links 21.2 s (17.5), four authorities 22.7 s (16.1),
and a snapshot at 300 ms 7.6 s (3.3). The three expected failures about dripping authorities and unaided herds still fail.
