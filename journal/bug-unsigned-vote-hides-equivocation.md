# A badly signed vote prevented the proof of two headers

**Found by.** An independent tester (a model).

**Symptom.** An authority sent a vote with an invalid signature, and then signed two headers at that number. No node got a proof.

**Cause.** The tally kept each signer's first vote unverified, and compared later ones only with it. Such a vote also used up the signer's one relay per 5 s.

**Fix.** When a second, different vote arrives, the first is verified, and a valid vote replaces an invalid one. Only a vote that verifies counts as relayed.

**Tests.** The two `badly_signed_vote_*` tests in `authority/tests/authority/evidence.rs`.

**Cost.** Up to two more signature checks for a vote that differs from its signer's first. Honest votes cost nothing more.
