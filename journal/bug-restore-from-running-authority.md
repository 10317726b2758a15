# A cluster restored from a running authority's copy never resumed

**Found by** an independent tester (a model). The copy passed `verify` and held every receipt.

**Cause.** `signing/` was copied after the store and the pending log. It spread a finalization of a cut that no disk held.

**Fix.** A [copied signing state](bug-quorum-on-old-backups.md) is not loaded. `unfence` keeps it only if the disk can build every cut that
it makes final, which preserves the signatures of a stopped authority's copy. Loading it with a fence would have kept the halt.

**Test.** `unfence_keeps_a_copied_signing_state_only_if_its_cuts_can_be_built`.

**Cost.** Such a finalization no longer stops an operator who gives too low a `--checkpoint`.
