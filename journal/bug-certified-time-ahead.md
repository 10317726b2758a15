# Certified time in the future refused every update, while all nodes were ready

**Found by.** An independent tester (a model).

**Symptom.** After `genesis` ran on a fast clock, or three of four clocks were a day ahead for 6 s, every update was `expired`.

**Cause.** Certified time never decreases. Nothing checked the genesis, authorities signed any step at once, and no problem compared certified time with clocks.

**Fix.** `init` refuses a genesis from the future. A reading ignores a forward step until it has lasted for its own length. The new problem
`certified_time_skewed` fails readiness. It compares the time of the next cut with the median wall clock, so neither a halt, nor one wrong clock,
nor f liars raise it.

Rejected by argument: a genesis timestamp of zero, which would give two ledgers with the same keys and accounts one ID; a refusal at every start,
which would stop an authority with a slow clock; and moving certified time back, which would revive updates that were reported as expired.
So time that is already ahead can only be waited out.

**No fix is possible** for a majority that starts with clocks that are ahead. Clocks that are a day ahead give the same inputs as a halt of a day, after which time must
advance. Once that time is certified, a mirror may have told a client that an update has expired for good, and the client may have paid again. Admitting any update with an
earlier expiry could then pay twice, and no node knows which answers were given. `updates_are_accepted_once_clocks_that_were_ahead_from_the_start_are_corrected`
therefore stays an expected failure.

A later code review (by a model) found that a clock that had started ahead followed any step up to that error after its correction, because the accepted time never
fell. It now falls, though not below certified time.

**Tests.** `authority/tests/authority/clocks.rs` and `cli/tests/cli/certified_time.rs`.

**Cost.** If most authorities' boot clocks miss a pause, certified time lags for as long again, unless they are restarted.
