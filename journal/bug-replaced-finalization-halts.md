# One peer's finalization of a replaced cut halted every authority

**Found by** a code review (by a model). It has been shown only in a test of one authority.

**Symptom.** `unfence` replaced cuts that no reachable disk held, and one of them had begun a new epoch. An absent or faulty authority
later sends its finalization. Each recipient then reported a fork if it obtained the cut, and otherwise could start no engine again.

**Cause.** A verified finalization with a higher round became the newest at once. One of a later epoch stays the newest for as long as the
new branch remains in its epoch.

**Is the halt right?** For a certificate it is. A client may hold a receipt for it, and nodes may be answering from the other branch, so ignoring it
would hide a real fork. A finalization gives no receipt and no answer. If its branch is running, it soon has certificates, which
halt every node anyway. Before an unfenced authority has resumed, it is right to wait for that cut, which may have been signed.

**Fix.** A peer's finalization of an epoch that no known cut starts is held for 3 s, one for each sender, while its cuts are pulled. It counts once they
extend the head, or the head reaches that epoch. That equals a delay of the message, so no safety argument changes.

**Tests.** `finalization_of_a_later_epoch_of_a_replaced_branch_stops_no_authority` failed before. `finalization_of_a_later_epoch_counts_*` covers a lagging authority.

**Cost.** An authority that lags across an epoch may run the old engine until it has pulled the cuts or fetched the checkpoints.

**What remains.** The new branch uses the replaced views again. Until it has passed them, which takes about a second in each epoch that the old one had reached,
their finalizations still stop the votes. The engine takes certificates of its own epoch directly, and needs them without their cuts to catch up,
so holding them back is no option. Votes would have to name their branch, which changes every consensus signature and needs agreement on the branch before
consensus has resumed; that was not built. `finalization_of_a_later_view_of_a_replaced_branch_stops_no_authority` is the expected failure.
