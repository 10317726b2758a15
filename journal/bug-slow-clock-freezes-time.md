# One slow clock beside a stopped authority stopped all payments

**Found by.** An independent tester (a model).

**Symptom.** With three of four authorities running and one clock 10 minutes slow, certified time froze. All were ready, and sometimes none warned.

**Cause.** A cut takes the lowest reading of a majority, here all three. The stopped authority's last offset stayed in the median and hid the skew.

**Fix.** A slow authority signs certified time plus its own elapsed time, as far as f + 1 peers' wall clocks confirm it. Offsets expire after 2 s.

Rejected by argument: cuts with f + 1 readings, with which f liars and one fast clock could move time ahead for good; and confirmation by peers' *readings*,
because substituted readings would then sustain each other. Hence the message `WallClock`.

**A start after a halt.** At first, an authority that started with a slow clock still held time back by the length of the halt. It now adopts the lowest
time of its peers after 5 s, if the running authorities are a quorum and only a majority, its peers outnumber it, and no peer has agreed with its reading
since its start. Only 3 of 4 meet these conditions.

It then has the same inputs as one with a correct clock that hears only a liar and a fast clock, so no rule serves both. We chose the case with two faults over the
one with four: a liar, a fast clock, a silent authority and a restart at once can now move time ahead. So can two fast clocks in place of the first two faults, as a tester (a model) showed;
most running clocks are then wrong. A reading that a peer has confirmed is never replaced, so a
later pause that both local clocks miss still needs a corrected clock or a restart.

That jump had no limit, and nobody can undo it, whereas a lag ends once the clock is corrected. So an authority now adopts at most 10 minutes, unless its clock is behind certified
time and thus known to be wrong (`two_clocks_that_are_far_ahead_do_not_raise_the_third`). A smaller error then costs less than 10 minutes of refused updates.
Since the inputs are the same, **no fix is possible** that also serves a clock that boots with the time of a recent shutdown.
`two_clocks_that_are_minutes_ahead_do_not_raise_the_third` is an expected failure. After a longer shutdown, such a clock holds time back until it is corrected or the fourth authority returns.
A tester (a model) confirmed that cost after an outage of 15 minutes: payments resumed within 3 s of the correction
(`clock_that_starts_at_the_time_of_a_long_past_shutdown_does_not_hold_time_back`, also an expected failure).

**Tests.** `authority/tests/authority/clocks.rs`.

**Cost.** One more message in the peer protocol, sent only while a reading differs from the wall clock.
