# A withheld window failed reads just after a catch-up

**Found by** a model that traced the herd benchmark with dripping sources. One seed took 14 s instead of 11 s, with a relapse.

**Cause.** The catch-up had spent the retry budget, so a hedge waited four timeouts. Near the head a later reply lifts that rule, but only
a chunk's. The next window went to a dripping authority, and was hedged after 1.9 s.

**Fix.** Near the head a window is hedged after one timeout, with or without budget.

**Test.** `window_at_the_head_is_hedged_in_time_without_a_retry_budget`.

**Cost.** A few kilobytes for each such hedge.

**Limit.** A full downlink raises the jitter, and so the timeout, for about 3 s after a catch-up. Some seeds still fail a read then:
2 of 12 with 10 reads a second. `mirror_stays_current_after_a_catch_up_from_dripping_authorities` is an expected failure. No fix has been tried.
