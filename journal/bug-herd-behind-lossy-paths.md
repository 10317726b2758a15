# A herd never reached its feed when the paths between zones were long and lossy

**Found by** the simulator's sweep, in seed 182: 1% loss on paths of 1 s, and two zones whose one authority serves 1.25 times the ledger's rate.
All 24 mirrors stayed 35 to 140 checkpoints behind.

**Causes.** A chunk from another zone took 10 to 25 s, yet every responsive source got one. So the store stayed that far from the head,
and a mirror subscribes only at a lag of 20. Without those sources the authority's budget left almost no gain, although its feed is
outside that budget.

**Fix.** A source in another zone is skipped once its latency is too long for the remaining backlog. A mirror whose deficit is at the cap subscribes at a lag of 60.

**What failed.** The first rule alone recovered only the zone with two authorities.

**Test.** `herd_recovers_although_paths_between_zones_are_long_and_lossy`.

**Cost.** The last chunks of such a catch-up come from the zone's authorities.

**The fix let one authority exclude every remote source.** A code review (by a model) found that any authority that claims the zone set the
latency limit, and that a skipped source is never measured again. One that served four checkpoints quickly and then froze its height stopped the
download for good. Now that authority must offer the oldest missing chunk, and at the deficit's cap no authority is skipped. The tests are
`fast_authority_with_a_frozen_height_does_not_exclude_slow_remote_sources` and `authority_below_the_required_pace_does_not_exclude_slower_remote_authorities`.

A faulty authority that offered everything, and served less than the ledger's rate, could still exclude slow remote mirrors. Now none is skipped while the
deficit is at its cap and deliveries trail the ledger (`authority_that_lets_a_mirror_fall_behind_does_not_exclude_slow_remote_mirrors`). In one simulated
cluster, such an authority made a catch-up of 55 s take 64 s, and now 61 s.

**A lag of 60 was only just reachable.** Once the simulator [counted all bytes](bug-simulator-undercounted-bytes.md), 16 mirrors of seed 182 stayed 80 to 180
checkpoints behind. At the deficit's cap each asks its authority for chunks that its peers hold too, which used up the quarter by which the budget
exceeds the ledger's rate. Now a mirror at the cap takes the feed at any lag that fits a quarter of the reorder window, once that lag has not fallen for 80
checkpoints. All are current after 72 s. A mirror whose link is slower than the ledger may now try a feed in vain, at most every 20 s.
