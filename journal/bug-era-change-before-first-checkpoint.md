# An era change was refused before the first checkpoint

**Found by** `authorities_move_and_rotate_their_keys_in_place`, which failed when its `era submit` preceded the first certificate.

**Cause.** An authority compared `created_at_ms` with its certified time, which is 0 until then. The change seemed to come from the future.

**Fix.** It takes the later of that time and its newest finalized cut's, which begins at the timestamp of genesis.
That was not enough for a genesis that is over 10 minutes old, and the same test failed again. Until the first certificate, the local clock now stands in for the certified time.

**Tests.** `change_that_precedes_the_first_checkpoint_stays_pending` and `change_that_precedes_the_first_checkpoint_of_an_old_genesis_is_accepted`.
