# A mirror's write queue grew past its limit on a hung disk

**Found by** an independent tester (a model).

**How it showed.** With a frozen file system, a mirror's memory grew at the ledger's rate beyond the limit of 48 MiB.

**Cause.** A full queue stopped chunk requests, but checkpoints were still assembled from the feed and queued.

**Fix.** While the queue is full, no checkpoint but the next one to store enters the reorder window.

**Tests.** `hung_disk_stops_the_assembly_of_checkpoints_from_the_feed_at_48_mib` in
`crates/simulator/tests/sync/disks.rs`.

**Cost.** Updates that leave the feed's pool meanwhile are downloaded again.

## With the striped feed

The same test then saw a growth of 112 to 114 MiB, over its limit of 110. The pool dropped expired batches only when a batch arrived or a checkpoint was admitted.
A mirror with a hung disk leaves the feed and admits nothing, so the last 20 s of the feed stayed beside the full queue. Batches now expire in every step of the machine.
`pooled_batch_expires_without_any_input` covers that.
