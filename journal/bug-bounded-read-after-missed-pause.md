# A `bounded` answer was too old after a pause that both clocks missed

**Found by** the project's own analysis (by a model); it was a documented limit.

**Cause.** Only the mirror's two clocks aged its last satisfied probe. It kept using that probe while it downloaded what it had missed.

**Fix.** Certified time is a third clock. A probe does not count while the store trails the newest certificate by more than the probe's
age and one second. That margin covers the usual steps of certified time.

**Test.** `certified_time_reveals_a_pause_that_both_clocks_missed`.

**Cost.** After a halt of the ledger, a read may wait until the first new checkpoint is stored.

**What remains.** Before a peer's message arrives, the mirror has the same state and inputs as without the pause. It could only answer
after a new probe, which is a `current` read. `partitioned_mirror_notices_a_pause_that_both_clocks_missed` is the expected failure.
