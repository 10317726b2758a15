# `unfence` silently replaced a checkpoint with a receipt

**Found by** an independent tester (a model). The three signers of a checkpoint lost their disks while the other nodes were cut off.
`unfence` gave no warning, and the funds were spent again.

**Cause.** The command took no input that could contradict the disk, and the start check ended at the first quorum of replies.

**Fix.** `unfence` requires the newest checkpoint and its digest, and refuses a store that ends elsewhere. The start check then
waits for every authority that is not named in `--absent`, so that their certificates and finalizations count.

**Tests.** `unfence_requires_the_store_to_end_exactly_at_the_given_checkpoint` and `unfenced_authority_waits_for_every_authority_*`.

**Cost.** Two required options, and a third if an authority never returns.

**What remains.** If wiped, absent and faulty authorities make a quorum, a checkpoint can exist on no reachable disk. Without a
receipt, the operator and all reachable nodes then have the same inputs as if it had never been signed, where `unfence` must resume.
Whoever kept its certificate can later halt every node, because it is a true proof of a fork. Ignoring such proofs would hide real forks.
`checkpoint_whose_signatures_are_in_flight_survives_the_loss_of_every_log` is the expected failure.
So is `ledger_resumes_when_journals_name_cuts_that_nobody_holds`, which allows two of its 16 seeds to hit that window. Changes to sync
shifted the timing, and three do now (5, 13 and 15); so do 13 of the first 96.
