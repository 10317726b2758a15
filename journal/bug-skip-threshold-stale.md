# A mirror skipped to a snapshot within its retention period

**Found by** a code review (by a model), and confirmed in the simulator.

**Symptom.** With `retention_s = 200`, a mirror whose disk had stalled skipped to a snapshot that was about 140 s ahead of its store, and so
dropped history that it should have kept.

**Cause.** The threshold was computed when the search began. Writes that were already queued then advanced the store.

**Fix.** The threshold follows the store until the download is complete, and a snapshot that falls below it is dropped. It costs nothing.

**Test.** `skip_threshold_follows_a_store_that_advances_during_the_search`.
