# A starting authority repaired one manifest at a time

**Found by** an independent tester (a model).

**How it showed.** With 80 KiB of recent manifests damaged, an authority was not ready after 30 s.

**Cause.** Restoring the duplicate filter read backwards and stopped at the first damage, whereas a repair extends
forwards.

**Fix.** It continues past up to 4,096 damaged manifests, so they are repaired together.

**Tests.** `one_attempt_to_restore_the_builder_reports_every_damaged_recent_manifest` in
`crates/storage/tests/storage/repairs.rs`.

**Cost.** None.
