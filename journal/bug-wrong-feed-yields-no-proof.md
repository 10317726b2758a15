# A signed feed of wrong updates yields no proof (open)

**Found by** the project's own documents, which a reviewer (a model) compared with the promises.

**Symptom.** A mirror replaces a feed root that signs updates under the tag of a commitment that does not list them, and
records an incident. It saves no proof. No wrong update is stored, since the certified root decides.

**Cause.** A proof needs the signed commitment. A mirror has only its digest, and authorities drop it soon after its
checkpoint. The root also signs the frame's bytes as a whole, which can exceed the size of a proof.

**No fix has been tried.** The likeliest one lets a batch carry the commitment's fields and its omitted digests, so that the
mirror computes the tag. The junk-feed attacks and the reconciliation benchmark build their batches with arbitrary tags, and would have to follow.

**Test.** `root_that_signs_updates_outside_their_commitment_is_proven_faulty` is expected to fail.
