# `unfence` replaced a cut that a reachable authority had finalized

**Found by** a developer (a model), in seed 14 of a simulator test, after changes to sync had shifted its timing. It has not been
shown on real processes.

**Symptom.** Three of four authorities return to old backups within about 35 ms of certifying checkpoint 48. The fourth has
finalized and signed that cut, but no remaining node has the certificate. After `signing/` is deleted on all four and all are
unfenced, another checkpoint 48 is certified.

**Cause.** The fourth authority still had the cut in `pending/`, but the proof that it is final was only in `signing/` and in its
consensus journal. It discarded the journal, because its newest vote was one to skip view 49.

**Fix.** An authority logs its newest finalization in `pending/` before each signature. It sends the newest logged one whose
cut it can build ahead of its start-check replies, also while it is fenced. An unfenced authority waits for those
replies already. It now also waits for that cut, so that its probe replies cover it.

**Attempts and options that lost.**
- Keeping the journal whenever the log holds a cut beyond the store. Seed 8 then left that authority stuck at a cut that only it had
  finalized, and seed 14 still lost the checkpoint at one restore time. The other three are a quorum, and need not wait for its engine.
- Reading the finalization from the journal (not built). The journal syncs certificates only with the next vote, which can follow the
  signature, and the runbook has operators move it away.
- Building on that finalization at every start. An independent tester (a model) returned an authority that had been absent while its cut was
  replaced, and it halted on a fork. Only an unfenced authority now does; `fenced_authority_offers_a_logged_finalization_*` tests it.
- Taking any logged finalization (not built). One whose cut is on no disk [halts every peer](bug-restore-from-running-authority.md).

**Tests.** `signed_checkpoint_survives_in_the_pending_log_of_one_signer`, and seed 14 of
`unfenced_quorum_keeps_the_checkpoints_of_a_reachable_peer`. Both failed before the fix. The tests of `unfence` also ran on 64 seeds.

**Cost.** One more record for each checkpoint, of about 2 kB at 40 authorities. If no commitment shares its write, the signature waits
for one more fsync.

**What remains.** A signer may know that its cut is final only through a later cut, whose bodies it has yet to pull. If every other
disk is lost within that time, the signed cut is still replaced. No simulated run has shown this. Taking that later finalization would halt
the ledger on a cut that nobody can build, and withholding the signature would keep a lagging authority from signing at all.
`signature_follows_a_buildable_finalization_although_a_later_cut_lacks_bodies` is the expected failure.

**Bounds of the tests.** A code review (by a model) found that the tests of `unfence` had lost bounds with this fix. They again limit the
seeds that halt or lose a checkpoint, repeat each loss 60 ms earlier and later, and count an import only if it ends a halt without any loss.
An unfenced authority may replace no signature whose cut a signer still holds. Two gaps remain in the checker: a run ends when an unstored
checkpoint is replaced, and the excuse for a halt relies on the authorities' status and counts only signers as holders of a cut.
