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

**Why no rule serves the long outage.** Authority X restarts, and its wall clock shows T, just after its last checkpoint. Y and Z send T + D, and W is silent.

| | the outage | the faults | X must sign |
|---|---|---|---|
| first case | lasted for D | X booted with the time of its shutdown, and W is stopped | T + D, or no update with a true expiry is saved |
| second case | was brief | Y's clock is fast by D, Z lies, and W is slow or stopped | T, or time is ahead for good |

X has the same disk, clocks and messages in both, for as long as W is silent. Every cut needs X's vote, so moving the decision from its reading to the rule for cuts changes nothing.
Any rule thus fails one case for each D, and only the split is a choice. These were rejected by argument:

- A limit that grows while X waits. It ends the first case after about D, and gives the second an irreversible jump of any size.
- Admitting expiries beyond certified time + `max_ttl_ms`. Every search for a duplicate, and for an update by its ID, relies on that bound.
- The kernel's flag for an unsynchronized clock. A correct clock has it too after a boot.

On real processes after an outage of 900 s, all three authorities were not ready and reported `certified_time_skewed`, and only X reported `clock_skewed`, both with the offset.
Payments resumed 1.4 s after X's clock was corrected, 135 s after its start, and in another run 1.4 s after W started. Meanwhile an update whose expiry followed certified time was saved.

**A second adoption had no limit**, as a code review (by a model) found. After the first, the wall clock is behind the adopted time, and so counted as known to be wrong.
The next reading normally finds that the peers agree, which ends adoptions. But a liar could have a minute adopted in a `Have` for the next leaders, and claim a fast clock's time
before the following broadcast. `liar_cannot_raise_an_adopted_time_to_that_of_a_fast_clock` then signed a day ahead. An adoption now counts as a confirmation, at no cost.
A restart within the adopted minutes still lifts the limit, since it has the inputs of a clock that is truly behind certified time
(`restart_after_an_adopted_time_keeps_the_limit_on_fast_peers`, an expected failure).

**Tests.** `authority/tests/authority/clocks.rs`.

**Cost.** One more message in the peer protocol, sent only while a reading differs from the wall clock.
