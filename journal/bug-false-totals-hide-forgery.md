# A second fault in a commitment prevented the proof of the first

**Found by.** An independent tester (a model); the variant with a full cap, a code review (by a model).

**Symptom.** An authority committed to a forged update and also signed a wrong `byte_count`. No node got a proof.

**Cause.** The check stopped at the first fault, which had no proof. A huge `byte_count`, a past `expires_at_ms` or a full cap even dropped the
commitment before its check, and one altered body hid the others.

**Fix.** After any fault without a proof, the check looks for a committed body with a bad signature or encoding. A commitment that will not be
kept is still checked if its totals are false, or if the pool holds another at its position. False totals alone remain an incident: their proof would
need all bodies.

A second code review (by a model) found three more cases, which tests confirmed. Bodies are now matched to the digests in any order. An oversized commitment is checked,
and never kept. The last 16 commitments of each owner that were dropped unchecked are compared with later ones, so the first side of a fork may have expired too.

**Tests.** `forged_update_is_proof_whatever_else_is_wrong_with_its_commitment` and `side_of_a_forked_stream_that_exceeds_the_cap_is_proof`.

**Cost.** Faulty commitments take signature checks that they used to skip, within their sender's ingress rate.
