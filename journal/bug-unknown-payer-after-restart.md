# A restarted quorum could call a receipted account unknown

**Found by.** An independent tester (a model), from the code.

**Symptom.** A test of the state machine showed `unknown_payer` from an authority that had not yet rebuilt a checkpoint that it had signed. Clients give up
after that answer from a quorum. Nobody saw it on real processes.

**Cause.** Intake allows the builder to lag by eight checkpoints, and after a restart of the cluster all builders can lag at once.

**Fix.** Until then the answer is `unavailable`. Every quorum includes an honest signer of the account's checkpoint.

**Tests.** `payer_is_not_reported_as_unknown_until_the_signed_checkpoints_are_built_again`.

**Cost.** None.
