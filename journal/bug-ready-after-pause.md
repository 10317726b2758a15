# A lagging mirror was ready after a pause or a halt

**Found by** an independent tester (a model). For about a second, its status listed no problem.

**Cause.** The timer for a stalled store began only when the mirror learned of a later checkpoint, which also ended
`ledger_stalled`. And a mirror was behind only once a probe was overdue, but a paused one has sent none.

**Fix.** That timer runs from the last stored checkpoint. A satisfied probe counts for 3 s, the time after which its
successor would be overdue.

**Test.** `node_is_behind_after_a_stall_until_it_stores_a_checkpoint` and `probe_from_before_a_pause_is_not_timely`,
which failed before.

**Cost.** After a halt, a node is ready only once it has stored a checkpoint.
