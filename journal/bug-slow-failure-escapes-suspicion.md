# Clients kept choosing authorities that lied just before the resend

**Found by** a code review (by a model) of two failed runs of `make attacks`: `false_receipt` and `combined`, at 40 authorities on 8 cores. They saved 99.3%
and 99.91% of their updates in time, while the load generator ran over 2 s late.

**Cause.** The client tries last the f authorities with the most timeouts. `false_receipt` answers after 0.9 s, and so never timed out. On the overloaded machine
honest authorities did. The client then avoided 13 of those, and about half of its attempts went to liars. The logs of those runs are gone, so this is
a cause that fits, not a traced one.

**Fix.** An attempt that fails after more than half of `resend_after` counts as a timeout.

**Test.** `authority_that_fails_just_before_the_resend_is_tried_last`.

**Cost.** An honest authority that refuses slowly is tried last until it next saves in time.
