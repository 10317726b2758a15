# An authority ignored the correction of its clock

**Found by.** An independent tester (a model), in the fix of [bug-certified-time-ahead.md](bug-certified-time-ahead.md).

**Symptom.** With 3 of 4 authorities running, one booted with the time of its shutdown and was then corrected by 80 s. Updates stayed refused.

**Cause.** A step counted as a correction only if the clock had been behind certified time, which stood still during the halt.

**Fix.** A step is also followed once f + 1 peers' readings confirm it. Honest peers that step together ignore the step in their readings, so they confirm nothing.

A second tester (a model) showed the rest: if most authorities boot like that, each ignores the step and none confirms another's. The first step in the
120 s after a restart is now followed at once, as the time at the start is. A first start is exempt, since a clock that is behind genesis is known to be slow.

At first that held for every restart. A third tester (a model) restarted two of four authorities in turn and stepped all clocks for 4 s: the two followed, and
their readings confirmed the step for the others. The period now ends if a quorum orders the authority's nonce before it votes, since certified time is then
current (`first_step_after_a_restart_is_ignored_if_the_ledger_ran_meanwhile`). After a halt, a wrong step and a correction give the same inputs until the wrong one is reverted.

So the first step must now last 10 s (`brief_step_just_after_a_restart_into_a_halt_is_not_signed`). On real processes, a step of 4 s after a restart of the whole cluster
had moved certified time an hour ahead, and no longer does. **No fix is possible** for every length: whatever the delay, a wrong step can outlast it,
and each second of it is a second of refused updates after a true correction. `longer_step_just_after_a_restart_into_a_halt_is_not_signed` is an expected failure.

**Tests.** `only_the_first_step_soon_after_a_restart_is_signed_without_confirmation` and `correction_after_a_halt_is_signed_at_once_if_the_peers_readings_confirm_it`. In `transient_forward_step_of_all_clocks_is_not_signed`, all
three peers used to sign the stepped time, which is the input of a correction. Now two behave as honest authorities do.

**Cost.** f liars and one authority that started with a fast clock can make another follow a wrong step. So can a time server, in the two minutes after
f + 1 authorities have restarted into a halt. A true correction in that time takes effect 10 s late.
