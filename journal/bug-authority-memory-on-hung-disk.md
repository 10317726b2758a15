# An authority's memory grew without a bound on a hung disk

**Found by.** An independent tester (a model); the variant with a stuck store, a code review (by a model).

**Symptom.** While one fsync of `pending/` hung, resident memory grew at the ledger's byte rate.

**Cause.** Sync kept storing checkpoints, which freed the owners' caps, while every new commitment stayed in the queue behind the hung write.
With the store stuck instead, candidate cuts piled up, because only its progress pruned them.

**Fix.** Beyond 32 MiB or two full cuts in that queue, the authority takes no commitments or updates, and neither votes nor builds. It follows
the store until the write returns. Candidates are pruned whenever the chain advances.

**Tests.** `authority/tests/authority/hung_disks.rs`. Without the fix it retained all 60 MB, and all 200 cuts.

**Cost.** After a write that takes seconds, owners resend what the authority dropped. One whose store is stuck stops voting after about 64 cuts.
