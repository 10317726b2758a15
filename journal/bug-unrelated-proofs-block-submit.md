# Unrelated proofs blocked `submit`

**Found by** an independent tester (a model). One authority of four answered with 63 MiB of valid proofs of another
update, and `submit` spent 8 to 20 s on them.

**Cause.** The client verified every proof of a reply, in the task that also resends.

**Fix.** It stops at the first proof that reveals no further update of the request. The reply may have 256 KiB per
update.

**Test.** `no_proof_is_verified_after_an_unrelated_or_repeated_one` in `crates/client/tests/reply_limits.rs`, which
failed before.

**Cost.** None for honest replies.
