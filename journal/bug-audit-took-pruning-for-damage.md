# An export beside a pruning mirror reported damage

**Found by** two independent testers (models).

**How it showed.** A slow export failed with `checkpoint 58 is damaged` when the mirror pruned that checkpoint.

**Cause.** The audit read the base only once.

**Fix.** It reads the base again when data is missing, and fails with the error for pruned history.

**Tests.** `an_audit_that_races_with_pruning_reports_no_damage` in `crates/storage/tests/storage/retention_changes.rs`.

**Cost.** None. The export still ends there, since an audit takes no lock.
