# Nodes panicked after the ledger had been idle

**Found by** an independent tester (a model), in a change to the [minimum rate](bug-minimum-rate-displaces-feed.md) that was in no release. After an hour
without updates, an authority or mirror that took a feed child before it had served any reply exited at the next request.

**Cause.** That change removed the floor of the limit on the minimum rate. The measured uplink was zero, and the ledger's rate had decayed to almost zero.
A reply's size divided by that rate overflowed a `Duration`. After a shorter idle time it would have suspended the minimum rate for hours.

**Fix.** The floor is back, and a feed below it counts as no measurement of the uplink.

**Test.** `idle_ledger_and_unused_uplink_leave_a_minimum_rate` fails without the floor. No simulation had been idle for that long.

**Cost.** None.
