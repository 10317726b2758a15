# A restored mirror refused reads and reported no problem

**Found by** an independent tester (a model), on real processes.

**How it showed.** A copy of a running mirror lacked a few recent index files. The restored mirror was ready with no
problem, but refused the reads that needed them until it had replayed the whole ledger.

**Cause.** Damaged index files counted as no damage. A rebuild could only replay forward, and a node without retention
keeps just its two newest snapshots, so it began at genesis.

**Fix.** Those files count toward `damaged_data`. If a later snapshot is nearer, the node also reverts from there, with
the outcomes of the missing files from peers. The forward replay continues while it waits, so it still needs no peer.

**Option that lost.** Withholding readiness would turn the loss of one old file into an outage of days, although current
balances do not need it.

**Test.** `crates/storage/tests/storage/index_rebuilds.rs`.

**Cost.** One more copy of the balances in memory during such a rebuild.
