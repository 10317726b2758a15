# Two feed children took an authority's whole serving budget

**Found by** a code review (by a model). In the simulator, a lagging mirror got 0 B/s while two children pulled every update.

**Cause.** Corrections had strict priority, and two copies of the ledger's rate exceeded the budget.

**Fix.** Other requests come first whenever the minimum rate is due.

**Test.** `corrections_and_slow_reads_leave_a_lagging_mirror_half_of_the_ledger_rate`.

**Cost.** Under a tight `sync.serve_mbit_s`, a child's large correction can time out and fall back to chunks.
