# A feed parent with false timestamps held downloads back

**Found by** a code review (by a model). In the simulator, a mirror 70 checkpoints behind on a link of three times the ledger's
rate was 186 behind after 45 s.

**Cause.** Downloads yielded to a delay that the parent reported, for 120 s in each catch-up. The documented bound had a term of 600 s for it.

**Fix.** On a link that has shown 2.2 times the ledger's rate, waiting for the feed counts as deficit. At the cap the mirror
leaves the parent, and takes no other until the gap is stored.

A narrower link keeps its feed. From a deficit on, a token bucket lets all deliveries reach the required pace, or 90% of the link's
measured rate, whatever the timestamps say. The mirror leaves only if a late feed is all that it waits for. The timer is gone.

**What failed**, in simulated sweep seeds:

| attempt | result |
|---|---|
| Leaving at the cap on every link | All 24 mirrors stayed behind in seeds 4, 24 and 37. 12 s more of deficit only postponed that. |
| A bucket of 2 s; of 1 s; of 0.5 s | Seed 37 recovered in 72, 59 and 34 s, against 28 s with the timer. The smallest was kept. |
| Lifting the limit while the bucket is full | 82 s: a request at every peer at once starves the feeds. |
| Starting the bucket only at the cap | The false parent still left a lag of 168. |

The new timing also exposed an older fault in `catch_up_time_has_no_discontinuity_in_the_round_trip`. On a path of 760 ms, slow start outlasted the
4 s wait for a feed, so the mirror dropped one parent after another. It now fetches during that time.

**Tests.** `false_feed_timestamps_cannot_hold_downloads_below_the_required_pace` and
`false_feed_timestamps_cannot_hold_downloads_back_on_a_narrow_link`. `mirror_on_a_narrow_link_leaves_a_late_feed_that_arrives_in_bursts` covers
leaving on a narrow link. Without that rule the lag stays at about 24. A steadily late feed does not show it, because the wait of 4 s ends first.

**Cost.** The children of a mirror that leaves its parent have to find another. Honest chains of thin links recover about a fifth more slowly.
