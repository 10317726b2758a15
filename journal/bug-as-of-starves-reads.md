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
The whole read still takes time in proportion to accounts times searched index files, so a large one must
be split to end within 30 s. Snapshots [bound the number of files](bug-old-balance-searches-all-history.md).
