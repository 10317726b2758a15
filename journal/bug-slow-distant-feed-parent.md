# A lagging mirror kept a feed parent whose connection was too slow

**Found by** the simulator's sweep, in seeds 186 and 65. Four or five mirrors lost ground for good, with most of their links idle.

**Cause.** They had subscribed across zones, where loss limits one TCP connection to less than the ledger's rate. A lagging mirror blames a late
feed on its own downloads, so it never scored the parent, and its downloads yielded to that feed.

**Fix.** A lagging mirror that waits or yields leaves a parent in another zone once it is 2 s of the ledger short of 1.1 times its rate, provided
that a peer in its zone has a free slot. The failure of an authority in another zone no longer ends the preference for the mirror's own.

**What failed.** Applying the rule to every parent left 21 to 24 of 24 mirrors behind in seeds 4, 24, 37 and 65, and 14 to 24 with a pace of 0.9.
In a chain of thin links one late relay makes all below it late, and they all left at once.

**Test.** `mirrors_leave_distant_parents_whose_connections_cannot_carry_the_feed`.

**Cost.** Duplicates in seed 186 rose from 2.7% to 4.4%.
