# `unfence` resumed below a known certificate

**Found by** independent testers (models). The runbook's checks passed, and the unfenced authorities used checkpoint numbers for
which a connected mirror, or their own stores, held certificates. Every node then halted on the fork.

**Cause.** Mirrors never told authorities of certificates. An authority loaded only the certificate of its last complete checkpoint,
although manifests run ahead of chunks. The runbook compared `stored_through`, not `sync.verified_through`.

**Fix.** Both machines start with the store's newest certificate, and [mirrors send theirs](bug-quorum-on-old-backups.md). `unfence`
refuses a store with a certificate beyond its last complete checkpoint.

**Tests.** `unfencing_below_the_height_of_a_mirror_*` in `simulator/tests/recovery.rs` used to
require the fork, and now requires a halt without any inconsistent vote. See also `unfence_requires_the_store_to_end_exactly_at_the_given_checkpoint`.

**Cost.** The ledger stays halted until the updates [arrive](bug-history-only-on-mirrors.md), and [for good](bug-no-way-on-after-lost-updates.md) if no disk has them.
