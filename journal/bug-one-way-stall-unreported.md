# A one-way stall was never reported

**Found by** a code review (by a model). If the path lost the receiver's `close_notify`, the sender saw only resets, and
each redial succeeded.

**Cause.** Resets did not count, so that a restart would not be reported.

**Fix.** The reset of a control connection that lasted at least 3 s counts like a stall, so two in succession are
reported. A single restart still is not.

**Test.** `successive_one_way_stalls_are_reported_by_the_sender` has a third proxy mode, which fails without the fix.
Its first version passed without it, because it missed an alert that arrived together with a heartbeat.

**Cost.** An authority that restarts twice within 9 s is reported for 9 s.

**What remains.** If the reset is lost too, each stall takes the sender 8 s to notice, and the report twice that.
Keeping the socket until the alert is acknowledged was considered and not built: it holds the descriptor that the redial
needs. `sender_notices_a_one_way_stall_in_time_although_the_close_is_lost` is an expected failure.
