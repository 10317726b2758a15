# An authority took too many unstored checkpoints for a fork

**Found by** a code review (by a model), and confirmed by a unit test. It has not been shown on real processes.

**Symptom.** An authority halts for good with `ledger_forked` and no proof, once it stores a run of checkpoints whose manifests exceed
4 MiB. Up to 32 can wait, for example behind a full disk, so this needs manifests of 128 KiB, which only rates far above the default give.

**Cause.** It passed all of them to sync as one window, and reported any failure to verify that window as a fork.

**Fix.** It looks for a certificate only among the checkpoints that fit in a window. The rest follow in the next, or through sync.

**Test.** `certified_checkpoints_that_exceed_one_window_are_stored_in_several`.

**Cost.** None.
