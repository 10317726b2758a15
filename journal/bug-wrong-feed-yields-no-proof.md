# A signed feed of wrong updates yielded no proof

**Found by** the project's own documents, which a reviewer (a model) compared with the promises.

**Symptom.** A mirror replaced a feed root that signed updates under the tag of a commitment that did not list them, and
recorded an incident. It saved no proof. No wrong update was stored, since the certified root decides.

**Cause.** A proof needs the commitment. A mirror had only its digest, and authorities drop it soon after its
checkpoint. The root also signed the frame's bytes as a whole, which can exceed the size of a proof.

**Fix.** A batch carries the other fields of its commitment, and the digests of the updates that it omits. The root signs the claim that
pulled updates already have: `named` covers the tags, and `served` the digests that the batches really give. A mirror computes both, so one wrong update
in a frame of any size is a `wrong_updates` proof of about 140 bytes. A frame from the previous parent is checked too. An honest root signs the tags twice
without hashing an update, so nothing can frame it. Relays no longer pass wrong updates on.

A root can still omit updates, or publish commitments that are never ordered. Honest roots do both, so these only get it replaced.

Rejected by argument: fetching the commitment after a failed sketch, which needs a request that authorities can answer for only 2 s;
and sending every digest, which adds 6% to the feed.

**Tests.** `simulator/tests/sync/feed_frames.rs`. Junk no longer reaches a guess, so three tests needed another cause for a failed sketch, with
the same limits. Two in `fallback.rs` publish updates that are ordered but not admitted. `reconciliation-blowup` uses the new behavior `junk_sketches`,
which a simulated test covers. The scenario itself has since run only on a machine that carried a tenth of its load, where it missed every target.

**Cost.** The encoding of frames changed. A batch grows by 34 bytes, and by 36 for each omitted update. A mirror hashes each update once more,
instead of the whole frame.
