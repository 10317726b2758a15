# The recovery tests excused losses and halts on some seeds

**Found by** a code review (by a model). Five simulator tests accepted a lost checkpoint or a halt, mostly up to a count that was fitted to
their seeds. Any change of timing moved the counts, and some losses had never been traced.

**Cause.** Their faults can delete every copy of a checkpoint, or every record that it is final, between the quorum's signatures and the first store, which
[no protocol survives](bug-unfence-replaces-receipt.md). A count cannot tell that window from another loss.

**Trace.** The plan with a crash after `unfence` lost a checkpoint on 27 of 192 seeds. In each, the quorum was complete 0 to 51 ms before the
deletion, on links of 50 ms, and the seed passed with the faults 60 ms earlier and later. Of the three untraced seeds, 91 is among these; 42 and 65 no longer lose anything.

**Fix.** Each seed that loses a checkpoint must pass on both sides of the window, and the window itself is an expected failure. The halt
after losing the pending logs must end with the runbook's next step, which gives up the signed checkpoint.

A first version dropped all counts. An independent tester (a model) found that less strict, so they are back, with one exception: three seeds of
the plan with a crash now hit the window, where its count was two. That plan has only the check on both sides.

**Cost.** The remaining counts still depend on timing.
