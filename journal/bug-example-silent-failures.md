# The deposit example failed silently in three ways

**Found by** an independent tester (a model).

- `--once` exited with status 0 if `--opening-checkpoint` was beyond the ledger's height, and after SIGINT. It took any
  checkpoint up to the cursor for success. It now retries and logs the cause, and SIGINT gives status 130.
- A mirror that padded a line with spaces held a round for minutes to hours without a message. A round now logs its
  progress every 10 s. A deadline was rejected: an honest line of the largest checkpoint on a slow link takes as long.

**Tests.** `test_once_does_not_succeed_before_a_round_has` and `test_round_that_a_mirror_stalls_is_logged` fail without the fixes.

**Cost.** None.
