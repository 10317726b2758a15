# An offender's 6 MB proof against itself kept all proofs from spreading

**Found by** an independent tester (a model), with a mock authority. A code review (by a model) added that four proofs were
kept for five kinds, and that each request cloned every proof.

**Symptom.** A mirror held two proofs against an authority, and no other node ever got one.

**Cause.** A node served its first proof against an offender. Authorities may send 8 MiB and mirrors only 5 MiB, and the
offender chose the size of the body in `InvalidUpdate`.

**Fix.** Verification replaces an oversized body by a BLAKE3 slice proof of its byte 4,096, which shows the same offence in
under 2 KB. A proof that still exceeds 256 KiB, the size at which requests are priced, is invalid: it needs a commitment that
no honest authority checks. Larger files of earlier releases still load. The first proof of each kind is always saved.
At first such files were never served. A second tester (a model) showed that this left the bug in an upgraded ledger, so they
are now served in the short form.

**Rejected.** A size limit alone would let an authority commit to an oversized update with no proof.

**Tests.** `simulator/tests/sync/proof_sizes.rs` and `proof_of_an_oversized_update_is_small_and_cannot_be_forged`.

**Cost.** A new variant in evidence files, which earlier releases cannot verify.
