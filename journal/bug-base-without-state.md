# A base without a state cost history and exports

**Found by** three independent testers (models).

**How it showed.** After `retention_s` was set and removed, one flipped index bit discarded nearly all history, and
exports began at the second-newest snapshot for good. After a drop in load, a mirror with unchanged settings could not
export from `oldest_checkpoint`.

**Cause.** A new period prunes through a bare header, from which neither an index rebuild nor an export can replay. The
rebuild then pruned through the next snapshot, and without a period only the newest two snapshots were kept. The test
for a shortened period also counted the runs of a busy interval in which no snapshot is kept.

**Fix.** `store/base_state.rs` recomputes the base's state by reverting the index from the next snapshot, and checks it
against the state root. That also repairs a damaged base. A pruned store always keeps its oldest state, and the test for
a shortened period ignores the first interval after the base.

**Tests.** `crates/storage/tests/storage/retention_changes.rs`.

**Cost.** One read of the postings up to the oldest snapshot, and one more copy of the balances in memory meanwhile.
During the first period after a change, a mirror with free space holds up to 10/8 of the period.

**The remainder.** If an index file was damaged before the base had a state, history through that file was still pruned.
No state precedes the file, and a transfer cannot be reverted without its outcome: when the payer ends below the amount
and the payee above it, both outcomes fit. So the mirror now asks its peers for the outcomes, which each header
certifies, reverts those checkpoints from its log, and rebuilds the file from the base. The rebuild takes that state from
memory, so it needs no space for a snapshot. No rebuild prunes any more.

Computing the state before pruning lost: it delays pruning on a full disk, and does not survive two damaged files.

`index_damage_before_the_base_has_a_state_prunes_nothing` and the two `base_damage.rs` files show it. The fix adds the
peer request `Outcomes`. A mirror asks for 64 checkpoints at a time, about once a second, or every 2 s if a peer fails.
