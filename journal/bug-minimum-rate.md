# Authorities served less than the catch-up bound assumes

**Found by** a code review (by a model).

**Causes.** The minimum rate's interval began when a read had ended, and no read started beside another. So a read that took as long as
the interval halved the rate. And the default `sync.serve_mbit_s` of 100 left an authority's uplink idle while mirrors starved.

**Fix.** The interval is charged when a read starts, on the monotonic clock, and reads overlap. The cap has no default. Each sampled peer has
its own base latency, which is renewed only while no reply is in flight. If all children lag on a wide uplink, f + 1 authorities are sampled too.

**Test.** `corrections_and_slow_reads_leave_a_lagging_mirror_half_of_the_ledger_rate`, with reads of 100 ms.

**Cost.** An authority's egress during a catch-up is limited only by the delay of its live traffic, unless the operator sets the cap.

**Open.** The rate that holds at any delay is still half the ledger's, and a child that acknowledges 40 to 100 ms late keeps its parent near it.
