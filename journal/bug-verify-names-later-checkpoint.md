# `verify` named a checkpoint after the first damaged one

**Found by** a code review (by a model).

**How it showed.** The runbook continues a ledger from the checkpoint before the one that `verify` names. `verify
--through` that checkpoint could fail too.

**Cause.** A log that ended early was refused before anything was verified. A lost manifest was named although the
earlier checkpoints of its window have no other certificate, and their chunks were never read.

**Fix.** `verify` checks what the log holds before it reports a missing end. A lost manifest counts against the first
checkpoint of its window, and the message names both.

**Test.** `verify_accepts_the_checkpoints_before_the_one_that_it_names` in `crates/cli/tests/cli/audit.rs`.

**Cost.** A `--through` beyond the log fails only after the whole verification.
