# Repairs of expired history filled a volume

**Found by** a code review (by a model), and reproduced in the simulator.

**How it showed.** A pruning mirror on a small volume lost its `.base` file. It fetched its pruned history as damage
until the disk was full, and stayed at `disk_full`. A crash during a pruning on a full disk leaves the same files.

**Cause.** Pruning spared a store's only snapshot unless the file system reported little space, which a quota or a
failed write need not cause. It also dated missing index files by the checkpoint after them, which may not have expired.
With the disk full of repairs, the store could not advance to change either.

**Fix.** A store that lacks its base's state and its first index file prunes at once, and dates that file by its
headers. `committed` also records the base.

**Option that lost.** Holding repairs back while space is low would leave a tight volume's real damage unrepaired.

**Tests.** `a_mirror_that_forgot_its_base_does_not_fill_its_volume_with_expired_history` in
`crates/simulator/tests/sync/base_damage.rs`, and `a_store_that_forgot_a_base_which_has_just_expired_prunes_through_it_again`.

**Cost.** None.
