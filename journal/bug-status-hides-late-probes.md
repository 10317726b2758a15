# Status showed no problem while every read failed

**Found by** an independent tester (a model). With a round trip of 1.1 s to the authorities and a read every 2 s, no `current` read was
answered. Yet 608 of 708 samples of status had no problem, and the alert `MirrorBehind` never fired.

**Cause.** A probe counted as timely once it was satisfied, however late. The cause showed only from 1 s after a probe until its reply.

**Fix.** The mirror stays `behind` in status until a probe is satisfied within the second that a read waits.

**Test.** `status_stays_behind_while_every_probe_is_satisfied_too_late_for_a_read`.

**Cost.** After one late probe, the status of a mirror without reads recovers up to 1 s later.
