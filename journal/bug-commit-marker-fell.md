# A start hid lost checkpoints from audits

**Found by** a code review (by a model).

**How it showed.** After the loss of the newest manifests and one start, `verify` would have ended at the last remaining
checkpoint without an error.

**Cause.** Each start wrote the height that it had recovered to `committed`.

**Fix.** The marker never falls.

**Tests.** `a_start_does_not_hide_lost_checkpoints_from_an_audit` in `crates/storage/tests/storage/repairs.rs`.

**Cost.** `verify` without `--through` fails on such a node until it has caught up.
That broke the runbook's commands for a new ledger on a restored copy, as an independent tester (a model) found. They now
name their checkpoint.
