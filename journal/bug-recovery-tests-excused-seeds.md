# The recovery tests excused losses and halts on some seeds

**Found by** a code review (by a model). Five simulator tests accepted a lost checkpoint or a halt, mostly up to a count that was fitted to
their seeds. Any change of timing moved the counts, and some losses had never been traced.

**Cause.** Their faults can delete every copy of a checkpoint, or every record that it is final, between the quorum's signatures and the first store, which
[no protocol survives](bug-unfence-replaces-receipt.md). A count cannot tell that window from another loss.

**Trace.** The plan with a crash after `unfence` lost a checkpoint on 27 of 192 seeds. In each, the quorum was complete 0 to 51 ms before the
deletion, on links of 50 ms, and the seed passed with the faults 60 ms earlier and later. Of the three untraced seeds, 91 is among these; 42 and 65 no longer lose anything.

**Fix.** The simulator reads all disks before and after each fault, and before each `unfence`. From the logs, the signing states and the stores it derives
what the faults destroyed: a cut that a certificate or signing state still names, a signed cut that nothing names, or only the proof that a cut is final.
That verdict precedes the outcome and uses no status. A run in which nothing was destroyed must resume without any violation. A run in which a certificate or signing state names a destroyed cut
must [halt](bug-no-way-on-after-lost-updates.md). Every other run belongs to an expected failure of its scenario, which first requires that nothing else broke. If none of its runs fails, it searches later seeds, so timing cannot flip it.

The ordinary tests also keep their limits on the number of such runs, and repeat each 60 ms earlier and later. The checker follows the new branch after a replacement,
so those runs must converge too, and it notices a replacement from the signatures alone.

**What it showed.**
- [One avoidable loss](bug-unfence-discards-finalized-cut.md), and [one avoidable halt](bug-history-only-on-mirrors.md).
- Seed 1 of `ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped` replaced a checkpoint unnoticed. Cut links held back its signatures until all signers
  were wiped. The old checker saw that only if a probe happened to be answered before the replacement. That seed is now an expected failure.
- Seed 30 of the wipe under load halts with every authority active at a view whose cut none holds. The runbook's next step is for that case, and
  `ledger_resumes_although_an_intact_journal_*` is the expected failure.
  Seed 33 has halted in the same way. The search requires a journal that names a destroyed cut; on the first 16 seeds, even that excuses no halt.
  A review (by a model) found that it also took runs in which a quorum had signed the lost cut, where resuming is a fork. It now takes only runs that destroyed no signed
  checkpoint, and requires the same seed to resume once that journal is deleted. Of seeds 16 to 109, three halt so (33, 54 and 96).

**Why that halt stays.** The surviving journal names a cut that only the wiped authorities held. The product could discard that journal (not built).
But those authorities may have finalized and signed the cut, and no surviving disk tells whether they did. Discarding would then replace a signed checkpoint, and erase
the votes of an authority that has lost nothing. That decision stays with the operator, in the runbook's next step.

**Attempts.** A first version required each losing seed to pass with its faults 60 ms earlier and later, and dropped all counts. An
independent tester (a model) found that less strict. A second excused a halt if an authority's status named a cut beyond every signer's log. An independent
review (by a model) showed that this accepted halts on cuts that every log held.

**A halt that no seed reached any more.** After a change of sync's timing, none of 400 runs left the mirror a certificate without its updates, so
`ledger_halts_at_a_certificate_whose_updates_no_disk_holds` failed for want of a case. It now also runs a mirror on a slow link with large checkpoints,
where 4 of 16 seeds do. Two more halt at a certificate that the mirror had received but not yet stored, which the inspection of the disks cannot see.

**Cost.** The counts can still flip when timing changes.
