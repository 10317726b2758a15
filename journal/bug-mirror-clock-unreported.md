# A mirror did not report its wrong clock

**Found by** a code review (by a model). The guarantees promised a warning, but only authorities gave one.

**Cause.** Mirrors receive no clock readings.

**Fix.** A current mirror compares its clock with each checkpoint as it stores it. `lag_ms` would not do, since it also
grows during a stall.

**Test.** `mirror_reports_its_wrong_clock_until_it_is_corrected`, which failed before.

**Cost.** Mirrors also report `clock_skewed` if certified time is wrong, or if certification keeps taking over 10 s.
