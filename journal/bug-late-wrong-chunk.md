# A signed wrong chunk yielded no proof if it was late

**Found by** an independent tester (a model), with a mock authority that answered an audit after 15 s.

**Cause.** The request held the chunk's certified digest, and had expired.

**Fix.** A late chunk that is still missing is verified like any other. For the rest, the store compares the signed claim with
its manifest, for up to 16 claims per peer and tick. Keeping expired audits instead would pin a window of manifests for each.

**Test.** `wrong_chunk_is_proven_however_late_it_arrives`.

**Cost.** One manifest read for each late duplicate. A pruned checkpoint has no manifest, and so yields no proof.

## Unsolicited replies displaced the claim

**Found by** a later tester (a model), by reading, and confirmed in the simulator: 16 small unsolicited replies in each tick filled the
sender's quota, so its late wrong chunk was never checked.

**Fix.** The quota now binds only unsolicited claims. One that answers an expired request is always checked, and the mirror's own requests bound those.

**Test.** `unsolicited_replies_do_not_displace_the_proof_of_a_late_wrong_chunk`.
