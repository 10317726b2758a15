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
A finalization [is no such proof](bug-replaced-finalization-halts.md). The `checkpoint_*` tests in `simulator/tests/recovery.rs` are the expected failures.

The avoidable part is [fixed](bug-unfence-discards-finalized-cut.md): one signer's pending log now keeps a checkpoint. An authority that
only voted for the cut cannot stand in for a signer. It has the same disk as in a run where that view was skipped and the lost
authorities signed another cut, and it has no proof with which a quorum could agree on one of several such proposals.
