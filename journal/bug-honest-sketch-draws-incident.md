# An honest peer drew an incident for a sketch that failed by chance

**Found by** a developer (a model), who looked for the cause of one incident against an honest peer in a run of `overload/pause-all.toml`, which has no attacker.
An independent tester (a model) also saw `bad_sketch` against an honest node in two runs.

**Cause.** A sketch does not decode if two differing updates share all four cells. With 3 differences in 32 cells that happens once in 1,400 sketches, and with
23 in 64 once in 260. The mirror excused only a sketch that looked too full, and not even that one from its root. After a pause, many guesses are
incomplete at once. The log of the first run is gone, so this cause fits it without being proven. So does a refusal, which
[bug-herd-short-of-cpu.md](bug-herd-short-of-cpu.md) describes.

**Fix.** The counts in each subtable of an honest difference add up to the certified count minus that of the guess, whatever the guess is. A sketch
that meets this and does not decode is no incident. Its sender still loses rank, or its position as the parent.

**Test.** `honest_sketch_that_fails_by_chance_is_no_incident`.

**Cost.** A faulty peer that keeps those sums right draws no incident, as with silence.
