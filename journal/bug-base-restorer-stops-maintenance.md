# A stale base stopped the scrub and index rebuilds

**Found by** an independent tester (a model), on real processes. It was a regression of the recomputed base state.

**How it showed.** The disk stayed full while a new `retention_s` pruned. After space returned, the mirror repaired
nothing until its next pruning, and its status showed no problem.

**Cause.** Pruning had published the new base and removed the old data, but could not write the new `.base` file and
never tried again. `BaseRestorer` took the old file for the oldest snapshot, discarded each state that it loaded as too
old, and reported progress, so nothing after it ran.

**Fix.** Each pruning step first writes a base that has no file. The restorer and the rebuild ignore snapshots before
the base. A rebuild that meets a full disk no longer keeps the scrub from running either.

**Test.** `pruning_on_a_disk_that_stays_full_ends_when_space_returns_and_maintenance_continues` in
`crates/storage/tests/storage/base_damage.rs`.

**Cost.** None.
