# A cluster restored from a running authority's copy never resumed

**Found by** an independent tester (a model). The copy passed `verify` and held every receipt.

**Cause.** `signing/` was copied after the store and the pending log. It spread a finalization of a cut that no disk held.

**Fix.** A [copied signing state](bug-quorum-on-old-backups.md) is not loaded. `unfence` keeps it only if the disk can build every cut that
it makes final, which preserves the signatures of a stopped authority's copy. Loading it with a fence would have kept the halt.

**Test.** `unfence_keeps_a_copied_signing_state_only_if_its_cuts_can_be_built`.

**Cost.** Such a finalization no longer stops an operator who gives too low a `--checkpoint`.

**A log far ahead of the store.** A later tester (a model) halted the restore with a copy whose `pending/` and `signing/` were over 32 cuts
newer than its store. The finalized head stops 32 cuts beyond the store, and the authority signed nothing until its last signed cut was at or below
that head. It now also signs if that cut descends from the head. `authority_whose_last_signature_is_far_beyond_its_store_*` is the test.
