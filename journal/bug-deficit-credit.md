# The deficit and the ledger's rate misjudged certified time

**Found by** a code review (by a model), and confirmed by unit tests.

**Symptoms and causes.** A delivered checkpoint took 250 ms off the deficit, whatever time it covered. With checkpoints every
170 ms, peers that delivered one every 190 ms caused no deficit, so the authorities never took over. And while certified time was
frozen, the ledger's rate gained bytes but no time, and grew without bound, with the minimum upload rate.

**Fix.** A checkpoint counts as the mean certified interval, and at most 250 ms ([later](bug-deficit-outlasts-burst.md) 1 s). After 80 checkpoints with one timestamp, each
further one counts as 250 ms.

**Tests.** `deliveries_that_trail_frequent_checkpoints_cause_a_deficit` and `frozen_certified_time_does_not_inflate_the_ledger_rate`.

**Cost.** The first 80 frozen checkpoints still raise the rate by a third.

**The detection of frozen time never fired.** A later tester (a model) read that each timestamp exceeds its parent's by at least 1 ms, while the
fix and its test assumed equal ones. A step of 1 ms now counts as frozen, and the test uses it.
