# Authorities served less than the catch-up bound assumes

**Found by** a code review (by a model).

**Causes.** The minimum rate's interval began when a read had ended, and no read started beside another. So a read that took as long as
the interval halved the rate. And the default `sync.serve_mbit_s` of 100 left an authority's uplink idle while mirrors starved.

**Fix.** The interval is charged when a read starts, on the monotonic clock, and reads overlap. The cap has no default. Each sampled peer has
its own base latency, which is renewed only while no reply is in flight. If all children lag on a wide uplink, f + 1 authorities are sampled too.

**Test.** `corrections_and_slow_reads_leave_a_lagging_mirror_half_of_the_ledger_rate`, with reads of 100 ms.

**Cost.** An authority's egress during a catch-up is limited only by the delay of its live traffic, unless the operator sets the cap.

## One feed child held an authority at its minimum rate

**Found by** code reviews (by a model). A child that acknowledged 40 to 100 ms late kept the window shut, so the bound held for only 3 to 13
mirrors. On an uplink that seemed narrow it also lowered the minimum rate itself, by a rule that had been added for thin links.

**Cause.** Only the children were asked whether the uplink was full. Other peers cannot tell: connections share a link equally, so a
small probe passes while a feed starves. And a child can imitate a full uplink at any rate that has not been exceeded.

**Fix.** The minimum rate is unconditional again. While requests wait for the children, an authority measures its uplink with bursts, from
acknowledgements that no peer can hasten. It serves the result less the feeds, within a second limit from the delay to f + 1 authorities.

**What failed.** Reserving 1.25 ledger rates for each child and one more for the streams left 5.3 of a spare 10.8 MB/s: a burst already
competes with both. Lowering the minimum only after a measurement worked, but a child could spoil that measurement, and the thin seeds
recover without it.

**Tests.** `child_that_reports_delay_does_not_lower_the_minimum_rate`, and `unaided_herd_catches_up_although_feed_children_report_delay`, in
which 16 mirrors that withhold from each other need 47 s of the bound's 116 s. Without the measurement their lag grows to 86 s.

**Cost.** During an overload, a burst delays an authority's feeds every 8 s.

**Limit.** A burst's rate includes one round trip of silence, and the feeds are subtracted although they took their share of it. With false
reports an authority served about two thirds of its spare uplink.

**Later.** `unaided_herd_of_300_mirrors_catches_up` still failed, with 211 of 300 mirrors. We suspected the bursts, but the
[cause](bug-withheld-items-never-reach-authorities.md) was in the mirrors.

One stream's rate was later [limited by the measured uplink](bug-minimum-rate-displaces-feed.md#fix). Half of the ledger's rate is still unconditional.

**Open.** A burst counts only the replies that are acknowledged before its end. With 12 of 16 requesters 2 s late, authorities served 1 to 2 of a
spare 15 ledger rates for half a minute, and then 8 (`unaided_herd_catches_up_although_most_requesters_acknowledge_late`, an expected failure).
One connection's acknowledgement proves nothing about another's reply. Leaving late requesters out of the next burst is untried.
