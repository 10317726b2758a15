# An era change was refused before the first checkpoint

**Found by** `authorities_move_and_rotate_their_keys_in_place`, which failed when its `era submit` preceded the first certificate.

**Cause.** An authority compared `created_at_ms` with its certified time, which is 0 until then. The change seemed to come from the future.

**Fix.** It takes the later of that time and its newest finalized cut's, which begins at the timestamp of genesis.

**Test.** `change_that_precedes_the_first_checkpoint_stays_pending`.
