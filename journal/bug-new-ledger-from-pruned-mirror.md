# The runbook had no new ledger from a pruned mirror

**Found by** an independent tester (a model), by reading.

**How it showed.** The commands for a new ledger need the whole history, from which they take the keys of opened accounts.

**Cause.** On a pruned mirror those keys are only in its snapshots, which no export prints.

**Fix.** The runbook reads them from a snapshot. An export falls back to another snapshot if one is damaged, so the commands first export from a
directory that has only that one.

**Test.** None in CI, whose runbook cluster prunes nothing. In one run on real processes, the commands gave all 14 opened keys, most of them from
pruned checkpoints, and failed as they should on a snapshot with one altered key.

**Cost.** The commands depend on the length of a snapshot's envelope.
