# A pruning mirror filled a volume of the documented size

**Found by** an independent tester (a model).

**How it showed.** A mirror on a 56 MiB volume, over twice the documented need, stayed at `disk_full`.

**Cause.** Pruning freed only whole chunk files of 64 MiB.

**Fix.** With less than 128 MiB free and less than 1 GiB of history, pruning punches a hole over the pruned part of the
oldest file. A longer history's reserve of an eighth exceeds one file.

**Options that lost.** Smaller files would change every chunk's offset. Rewriting the rest of the file needs the space
that is missing.

**Tests.** `a_volume_of_twice_the_retention_period_suffices_below_the_size_of_a_segment` in
`crates/storage/tests/storage/retention_changes.rs`.

**Cost.** A copy can read a seal before a hole is punched and the content afterwards, so such a store ignores chunk
seals and verifies up to 1 GiB at each start. Manifests are still freed in whole files.
