# `damaged_data` cleared before the repair was durable

**Found by** an independent tester (a model).

**How it showed.** A mirror that was killed when the problem cleared failed `verify`.

**Cause.** The report was removed when the chunk was staged, up to 0.5 s before the commit.

**Fix.** A repaired item counts as damaged until the logs are synced.

**Tests.** `damage_to_a_short_log_is_found_within_four_steps_and_counts_until_its_repair_is_durable` in
`crates/storage/tests/storage/repairs.rs`.

**Cost.** None.
