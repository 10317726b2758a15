# A mirror's write queue grew past its limit on a hung disk

**Found by** an independent tester (a model).

**How it showed.** With a frozen file system, a mirror's memory grew at the ledger's rate beyond the limit of 48 MiB.

**Cause.** A full queue stopped chunk requests, but checkpoints were still assembled from the feed and queued.

**Fix.** While the queue is full, no checkpoint but the next one to store enters the reorder window.

**Tests.** `hung_disk_stops_the_assembly_of_checkpoints_from_the_feed_at_48_mib` in
`crates/simulator/tests/sync/disks.rs`.

**Cost.** Updates that leave the feed's pool meanwhile are downloaded again.
