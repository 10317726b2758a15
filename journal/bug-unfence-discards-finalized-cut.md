# `unfence` can replace a cut that a reachable authority has finalized (open)

**Found by** a developer (a model), in seed 14 of a simulator test, after changes to sync had shifted its timing. It has not been
shown on real processes.

**Symptom.** Three of four authorities return to old backups within about 35 ms of certifying checkpoint 48. The fourth has
finalized and signed that cut, but no remaining node has the certificate. After `signing/` is deleted on all four and all are
unfenced, another checkpoint 48 is certified.

**Cause.** The fourth authority still has the cut in `pending/`. Its newest vote is one to skip view 49, which has no cut, so
`holds_voted_cuts` concludes that its cuts are lost, and it discards its consensus journal.

**Failed attempt.** Keeping the journal whenever the log holds an earlier cut beyond the store. Seed 8 then left that authority
stuck at a cut that only it had finalized, and seed 14 still lost the checkpoint at one restore time. The other three are a quorum, and
need not wait for its engine to replay. So the attempt was undone. A fix has to read the finalization from the journal before
the start check, and send it with the replies.

**Test.** `unfenced_quorum_keeps_a_checkpoint_that_a_reachable_peer_has_only_signed` is expected to fail.
