# The keys of a closed era could frame any server

**Found by** an independent review (a model).

**Cause.** A server signed "the certified chunk at this position has this digest". With a closed era's quorum of keys, an attacker could
request an old chunk, certify another chunk list at that number, and hold a valid `wrong_chunk` proof. Every node would ban the server for good,
and members would exclude it from leading. That worked against every node that holds the era's history.

| Option | Verdict |
|---|---|
| Refuse such proofs about closed eras | A server could then lie about old history without a proof |
| Compare the header with the local store | A pruned node cannot, and neither can `evidence verify` |
| The claim names the root of its chunk list | Chosen. It takes 32 bytes per chunk. A liar that signs another root gains no more than by a bad signature |

**Test.** `closed_era_cannot_turn_a_true_chunk_claim_into_evidence`.

**Remaining.** Claims of version 0.1.0 have no root, and stored evidence must stay valid. Whoever collected such replies before the upgrade,
and later gets a quorum of the keys of era 0, can still frame the keys that signed them. Rotating those keys ends that.
