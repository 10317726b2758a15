# An export failed at the last valid checkpoint

**Found by** an independent tester (a model), on real processes, first after a power loss had torn an unsynced manifest.

**How it showed.** `verify` named checkpoint K + 1 as damaged and accepted K. `export balances --as-of K` then failed on K + 1 if a snapshot
of K existed, so the runbook's steps for a new ledger could not continue.

**Cause.** An export authenticated every snapshot through the next checkpoint's manifest, which only the base of a pruned store needs.

**Fix.** It uses the snapshot's own manifest, and the next one only if that is pruned or damaged.

**Test.** `export_from_a_snapshot_needs_either_its_own_manifest_or_the_next`.

**Cost.** None.
