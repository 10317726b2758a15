# Damage to the first checkpoint made a mirror skip its history

**Found by** an independent tester (a model).

**How it showed.** A young mirror with `start_from_snapshot` and one flipped bit in checkpoint 1 downloaded a snapshot,
and answered 410 for what it had held.

**Cause.** A store counted as empty if its replay ended at genesis.

**Fix.** A store with a manifest or a commit marker beyond genesis is not empty. Emptying a store removes its marker.

**Tests.** `damage_to_the_first_checkpoint_is_repaired_and_not_skipped_by_a_snapshot` in
`crates/simulator/tests/sync/disks.rs`.

**Cost.** None.

**A remainder**, found by another independent tester (a model). A mirror measured its outage from where damage had ended its
replay, so it could skip after an outage shorter than `retention_s`. It now measures from the last committed checkpoint, and
dates that by the index if its manifest is lost too. The tests are `damage_after_the_newest_snapshot_does_not_count_as_an_outage`
and `the_index_dates_a_history_whose_snapshots_and_manifests_are_lost`.

A code review (by a model) found that a manifest log that had lost its end hid the damage from that measurement. The index
lacks the checkpoints after its last run, so the file `committed` now also holds the timestamp of its checkpoint, in former padding.
The manifests and the index still date a store whose `committed` is lost or comes from an earlier release. The tests are
`a_store_whose_manifests_are_lost_keeps_the_timestamp_of_its_last_commit` and `the_last_commit_dates_a_history_*`.
