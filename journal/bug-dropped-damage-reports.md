# The limit on damage reports could stall a store

**Found by** a code review (by a model).

**How it showed.** By reading: beyond 16,384 reports the newest was dropped. Neither a read nor the scrub repeats the
report of a chunk that is not stored yet, so nothing would have fetched it before a restart.

**Cause.** The limit assumed that every report is repeated.

**Fix.** Only reports of stored checkpoints are dropped.

**Tests.** `the_limit_drops_no_report_of_an_unstored_checkpoint` in `crates/storage/src/store/damage.rs`.

**Cost.** None.
