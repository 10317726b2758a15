# Damage to the base discarded history

**Found by** an independent tester (a model), on real processes. A review of the code (by a model) added the loss of
every snapshot and the deleted file.

**How it showed.** After one flipped bit in the header of its `.base` file, a mirror without `retention_s` silently
pruned through its second-newest snapshot. With no intact snapshot it deleted its store, and with `start_from_snapshot`
never got that history back. Without the file it downloaded the whole ledger.

**Cause.** The store moved its base to whatever it could read, because it had no way to restore a base.

**Fix.** Only retention and a skip move the base. The file's name gives its number, and `committed` has a copy.

- A lost header comes from the manifest log, or from peers like a damaged manifest. Until then the store holds a
  placeholder, fails the reads that need the header, and counts as incomplete.
- A store without any state opens as empty but keeps its files (`store/stateless.rs`). A peer's snapshot then joins the
  old history, and the gap between them is repaired as damage. Only a sync from genesis removes the files.
- A lost state or index is recomputed; see [bug-base-without-state.md](bug-base-without-state.md).

**Options that lost.** The child's manifest does not determine the header. A second copy of the header only moves the
problem to two damaged files.

**Tests.** `crates/storage/tests/storage/base_damage.rs` and `crates/simulator/tests/sync/base_damage.rs`.

**Cost.** The mirror answers `behind` until it has the header. One that lost every snapshot also downloads the
checkpoints of its outage. Deleting the `.base` file no longer makes an authority accept a pruned mirror's directory.

**A regression of the fix**, found by an independent tester (a model). One damaged run stands for all missing index files, and
pruning ended only at the end of a run. A mirror that had lost its index so kept expired history, filled its volume, and
could neither rebuild the run nor advance. Pruning now also ends inside a damaged run, at its last expired header
(`expired_history_is_pruned_although_one_gap_spans_the_whole_index`).
