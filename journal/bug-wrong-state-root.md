# Opening account 2048 certified a wrong state root

**Found by** an independent tester (a model), in plain use on real processes.

**Symptom.** After the 2,049th account was opened in a checkpoint without a transfer, balance proofs and `verify` failed.
After a restart every node exited at every start. Both releases had it.

**Cause.** `BalanceTree` caches one hash per page of 2,048 balances. A sole page is hashed as the root, so its hash as a
subtree was never stored. When a second page appeared and the first was unchanged, zeros stood in for it. All authorities
made the same mistake, so they certified it. A restart executes many checkpoints in a batch, got the right root, and stopped.
The old test always made a transfer in the checkpoint that opened an account.

**Fix.** The second page marks the first as changed. The rest is compatibility:

- Execution tracks whether the old code would have omitted page 0. Only then does a root check also accept that one root.
- No snapshot is written or loaded at such a root, and no balance proof is served.
- An authority may have signed such a header just before the upgrade, and must never sign another at that number. If two of
  four had signed, refusing to sign again would halt the ledger, so all must build the same header as the old code did.
  The header therefore depends on the cut alone: new cuts carry one extra allowance, voters reject cuts without it, and a
  cut without it builds the old root. The first new cut has a complete root, even on an idle ledger.

**Rejected.** Choosing the root from the local signing state splits the committee, since only some have signed. A new field
in `Cut` would make every new manifest look damaged to the earlier releases. The first version of the marker missed the
size check in `receive_cut`, which I found by reading before it ran.

**Tests.** `ledger/tests/ledger/growth.rs` compares building, following, batched, audited, restarted and snapshot-started
states with a plain model across leaf, page, level and part boundaries. `cli/tests/cli/legacy_root.rs` starts the data that
c4975ef wrote and could not start itself. `storage/tests/storage/legacy_root.rs` covers proofs and snapshots.

**Cost.** 16 bytes per cut, and peer protocol 5. A snapshot at a legacy root has no checksum of page 0, so it still counts as
damaged, and a start replays from an earlier one or from genesis.

**The remainder.** A second tester (a model) showed that a pruned mirror with no other snapshot started empty, as it did on
the old release. Its disk holds no certified hash of page 0. It now loads such a snapshot if the balances sum to the supply,
which reveals any damage to one balance, and has no watermark until a complete root confirms the state. The first checkpoint
after the upgrade has one. If that root differs, the node discards the snapshot and exits once. Two tests in `cli/tests/cli/legacy_root.rs` cover the intact file and both kinds of damage.

**Exports.** They started only from a snapshot with a complete root, so they never reached that mirror's earlier history. An export
that finds none now reverts the index from the oldest snapshot to the base, as a node does. Outcomes are certified, so that suffices for
`export updates`. `export balances` also needs a complete root: that of the base, or a later one to which it replays a copy of the state.
`pruned_mirror_exports_the_history_that_has_only_legacy_snapshots` was an expected failure, and
`export_prints_no_balance_that_only_legacy_roots_cover` covers damage that keeps the supply. Each such export repeats the reversion.

**Small volumes.** A code review (by a model) suspected that a pruning mirror could not sync a long range of legacy roots, because pruning ends at a
snapshot and none was written. `pruning_store_syncs_legacy_roots_beyond_the_size_of_its_volume` confirmed it: the volume filled for good. A mirror with
`retention_s` now writes those snapshots, with the complete root that it computed as their checksum, and never serves them. That adds 74 bytes to
such a file, which earlier versions ignore as before.

**A false gap.** An independent tester (a model) suspected from the code that `unfence` refuses such a snapshot, and a test confirmed it: the store of a mirror that had
`retention_s` but had pruned nothing was refused as having a gap. Every start at a legacy root counted as unconfirmed. Only a pruned store loads a snapshot without that checksum, so
only its state now does. `unfence_accepts_a_whole_history_whose_newest_snapshot_has_a_legacy_root` failed before. The cost: a pruned store that also loses its `.base` file and `committed`
trusts its own checksum, even if it wrote that from a state that was still unconfirmed.
