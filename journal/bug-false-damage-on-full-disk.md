# A start on a full disk reported intact logs as damaged

**Found by** two independent testers (models).

**How it showed.** An authority that restarted on a full disk reported `damaged_data` for a log's `head` until there was
space.

**Cause.** The start skipped the write of the new head, and the scrub compared the file with the head in memory.

**Fix.** The log remembers that its head is unwritten, and the scrub repeats the write instead of comparing.

**Tests.** `an_old_head_that_a_full_disk_keeps_is_no_damage` in `crates/storage/tests/storage/repairs.rs`.

**Cost.** None.
