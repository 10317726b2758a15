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

## The logged finalization could not be built

A signer logged its newest finalization, which could be that of a later cut whose bodies it had yet to pull. If every other disk was lost
within that time, the signed cut was still replaced. A code review (by a model) found this; no simulated run has shown it.

Taking that later finalization would halt the ledger on a cut that nobody can build, and waiting for the newest one to become buildable would keep a lagging
authority from signing at all. An authority now remembers its last 33 finalizations. It signs through the newest cut that it is building and that has a finalization of its own, and logs that one.
A cut without one is signed together with the next that has one. The exception is a head that has stopped 32 cuts beyond the store,
since only those signatures let it advance; voters pause after four uncertified cuts, so that takes a restore.

`signature_follows_a_buildable_finalization_although_a_later_cut_lacks_bodies` and `lagging_authority_signs_each_cut_*` failed before.
The cost: the signature for a cut that was finalized only through a later one waits for that one's bodies.
