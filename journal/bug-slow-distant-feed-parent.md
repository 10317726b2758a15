# A lagging mirror kept a feed parent whose connection was too slow

**Found by** the simulator's sweep, in seeds 186 and 65. Four or five mirrors lost ground for good, with most of their links idle.

**Cause.** They had subscribed across zones, where loss limits one TCP connection to less than the ledger's rate. A lagging mirror blames a late
feed on its own downloads, so it never scored the parent, and its downloads yielded to that feed.

**Fix.** A lagging mirror leaves a parent in another zone once it has waited for its feed or yielded to it for 1.8 s, provided that a peer in its zone
has a free slot. The failure of an authority in another zone no longer ends the preference for the mirror's own.

**What failed.** Applying the rule to every parent left 21 to 24 of 24 mirrors behind in seeds 4, 24, 37 and 65. In a chain of thin links one late
relay makes all below it late, and they all left at once.

Leaving only below 1.1 times the ledger's pace let a mirror of seed 65 hover at a lag of 5 to 11 for good. That showed only once the pace was measured
in certified time: the herd simulator's chunks hold far fewer bytes than they stand for, so there any rate of useful bytes is near zero.

**Test.** `mirrors_leave_distant_parents_whose_connections_cannot_carry_the_feed`.

**Cost.** Duplicates in seed 186 rose from 2.7% to about 4%.

**The fix kept a zone without an authority behind.** The sweep found it in seed 323, where all 24 mirrors stayed behind on thin links. Mirrors left
the authorities for each other, so the zone had 3 feeds from outside instead of 10, in long chains. The rule now applies only if a usable authority is
in the zone. Requiring a current alternative instead took 79 s, with 20 relapses, against 33 s. The test is
`sweep_seed_323_ends_with_every_mirror_current`. In such a zone the timeout no longer replaces a slow distant parent, and a faulty
authority that claims the zone turns it on again.
