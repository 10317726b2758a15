# Resends took over a gigabyte on an authority

**Found by** an independent tester (a model). 300 requests of 48 KB, each with saved updates of 250 checkpoints, added
1.2 to 1.4 GiB.

**Cause.** A reply was charged to its client only once all its proofs were built.

**Fix.** Each proof is charged before the next is read.

**Test.** `no_proof_is_read_beyond_the_share_of_its_client`, a unit test of the new function.

**Cost.** Such a client gets 429 sooner.

The same load now added 507 MiB (one run, a development build). That is above the 384 MiB that a client can be charged.
The rest was not traced; the JSON copy of a finished reply, caches and the allocator are not charged.
