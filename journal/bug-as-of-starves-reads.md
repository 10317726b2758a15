# `as_of` reads starved other clients

**Found by** an independent tester (a model). While one client read old balances of 1,000 dormant accounts, others'
proofs took up to 52 s, and their streams fell behind.

**Cause.** Such a read searched every later index file in one job, which could not be cancelled, and one client could
occupy every worker.

**Fix.** The search runs in steps of about 4,000 lookups, which queue like any read. The pool has one more worker, and
no client may occupy all.

**Test.** `one_client_cannot_occupy_every_worker`, which failed before, and
`earlier_balances_of_dormant_accounts_are_read_in_steps`.

**Cost.** One thread, and two thread wake-ups per step.
The whole read still takes time in proportion to accounts times index files, so a large one must
be split to end within 30 s. A day at full load adds about 6,600 index files, so after weeks even one dormant account can
need longer (by calculation). A fix needs a second level of the index, over accounts, which was not tried.
`file_operations_for_an_old_balance_of_a_dormant_account_do_not_grow_with_the_history` is expected to fail.
