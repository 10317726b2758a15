# A feed parent with false timestamps held downloads back

**Found by** a code review (by a model). In the simulator, a mirror 70 checkpoints behind on a link of three times the ledger's
rate was 186 behind after 45 s.

**Cause.** Downloads yielded to a delay that the parent reported, for 120 s in each catch-up. The documented bound had a term of 600 s for it.

**Fix, in part.** On a link that has shown 2.2 times the ledger's rate, waiting for the feed counts as deficit. At the cap the mirror
leaves the parent, and takes no other until the gap is stored.

**What failed.** Leaving at the cap on every link left all 24 mirrors behind in sweep seeds 4, 24 and 37. Such thin links do not reach the
required pace with honest parents, and do worse without a feed. Allowing them 12 s more of deficit only postponed the collapse of seed 4.
So they keep the timer, and the term of 600 s.

**Tests.** `false_feed_timestamps_cannot_hold_downloads_below_the_required_pace`, and the expected failure
`false_feed_timestamps_cannot_hold_downloads_back_on_a_narrow_link`.

**Cost.** The children of a mirror that leaves its parent have to find another.
