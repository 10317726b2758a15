# The recovery tests excused losses and halts on some seeds

**Found by** a code review (by a model). Five simulator tests accepted a lost checkpoint or a halt, mostly up to a count that was fitted to
their seeds. Any change of timing moved the counts, and some losses had never been traced.

**Cause.** Their faults can delete every copy of a checkpoint, or every record that it is final, between the quorum's signatures and the first store, which
[no protocol survives](bug-unfence-replaces-receipt.md). A count cannot tell that window from another loss.

**Trace.** The plan with a crash after `unfence` lost a checkpoint on 27 of 192 seeds. In each, the quorum was complete 0 to 51 ms before the
deletion, on links of 50 ms, and the seed passed with the faults 60 ms earlier and later. Of the three untraced seeds, 91 is among these; 42 and 65 no longer lose anything.

**Fix.** No test excuses a number of seeds or exempts one. The checker records which authorities signed each checkpoint, which of them have lost
their pending log since, and which stores hold its certificate. It reports a loss as `UnstoredCheckpoint` only if none of these was left at
`unfence`; every other loss fails. A halt passes only if an authority knows of a final cut that no disk holds, or if a mirror's store was
not imported. The unavoidable loss is an expected failure, whose faults move through two checkpoint intervals and so cannot miss it.

With these rules the tests showed [one avoidable loss](bug-unfence-discards-finalized-cut.md), which the earlier rule had put in the same class.

**Attempts.** A first version required each losing seed to pass with its faults 60 ms earlier and later, and dropped all counts. An
independent tester (a model) found that less strict. With the counts back, three tests flipped on changes to sync.

An independent review (by a model) then found the rule for halts too weak, because it counts only signers as holders of a cut. So an accepted
halt must also show its phase, most imports must resume, and a new test bounds the time in which a loss is possible.

**Cost.** Three tests that allowed no loss now allow the unavoidable one: `ledger_resumes_from_stores_alone`, `unfenced_quorum_keeps_the_checkpoints_of_a_reachable_peer`
and `ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped`. Their faults can cause it, as seed 22 of the last does. A halt still
passes if only an authority that has not signed holds the certified cut.
