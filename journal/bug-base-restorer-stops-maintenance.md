# Two faults of a pruned mirror's base (open)

**Found by** an independent tester (a model), on real processes, each in two of two runs with a passing control. The causes come from reading.

**A stale base stops maintenance.** This is a regression of the recomputed base state. If the disk stays full while a new `retention_s`
prunes, the old `.base` file remains. `BaseRestorer::run_step` then discards each state that it loads and reports progress, so the scrub and
index rebuilds never run. Status shows no problem.

**A damaged envelope discards history.** After one flipped bit in the header of the `.base` file, `Snapshots::open` makes the next snapshot
the base, even without `retention_s`. Commit c4975ef does the same. Authorities still hold that history.

No fix has been tried, and neither has a test.
