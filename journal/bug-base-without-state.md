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

**What remains.** If an index file is damaged before the base has a state, history through that file is pruned. No state
precedes the file, and executing backwards needs the outcomes that only that file holds. Keeping the history would leave
its reads at 503 for good. An expected-failure test shows it.
