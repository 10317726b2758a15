# A forged statement passed its comparison with the history

**Found by** an independent review (a model).

**Cause.** `verify --statement` is the documented defense against a proof file that a closed era's keys have forged. It was written to find omissions, and compared
only the closing header and the IDs of the true entries. A statement passed with a false opening balance, false amounts under the true IDs, invented entries at its end,
or a false time for the end of its period.

**Fix.** It compares both headers, the times of their successors, and each entry's digest, checkpoint, time and outcome, and no entry may be left over.

**Test.** `comparison_with_the_history_exposes_a_statement_that_retired_keys_have_forged`.
