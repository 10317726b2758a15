# An old balance of a dormant account could time out at every attempt

**Found by** a code review (by a model), and [timed](bug-as-of-starves-reads.md) by an independent tester (a model).

**How it showed.** An `as_of` read opened every later index file until it found an update of the account: 199 files in a history of 200, and 1,999
in one of 2,000. A day at full load adds about 6,600, so after weeks one account needs more than the 30 s of a request (by calculation).

**Cause.** A posting holds the balance before its update, so an account without one takes its balance from a later state. A store without
`retention_s` kept only its two newest snapshots, and the search used neither.

**Fix.** Every store keeps the first snapshot of each *history interval*: the larger of 64 index files and 256 times the state, rounded up to a power of two.
An account without a posting between the checkpoint and the next such snapshot has the same balance in both, so the search ends there. The snapshot
must have the header of the manifest log and match its state root, and each part that is read must match the checksum of that verification.
Otherwise the search continues to the next snapshot. It ignores those of the last interval, so that a recent read never hashes the state.
No format changes.

The first request for a snapshot makes a node hash all of it. Peers now get only the newest twelve, or they could have caused that for each kept one.

**Options that lost**, by reasoning.

- The snapshots that already existed are too recent to help, and searching back to genesis at most halves the work.
- A table of each account's last update must be rebuilt from all postings after a restart, and does not help an account that was used again later.
- Remembering how far a failed attempt came lets retries finish, but each new account still costs the whole history.
- Keeping a snapshot at a fixed distance from the previous one changes the choice whenever pruning moves the first. Aligned intervals do not.

**Tests.** `file_operations_for_an_old_balance_of_a_dormant_account_do_not_grow_with_the_history` was an expected failure that compared 10 index files with 100.
Ten are less than one interval, so it now compares 200 with 2,000, after a restart, with the same assertion. It failed in that form before the fix.
`crates/storage/tests/storage/old_balances.rs` compares reads with a plain model through pruning, power loss, damaged snapshots and a snapshot of another branch.
Those tests failed when the search was made to end one index file early, and when the header was not compared.

**Cost.** At most 0.4% more disk space and 128 bytes per checkpoint, and one more file per interval. The first read that ends at a snapshot hashes it, once per process.
A kept snapshot that is damaged is not written again, so searches there cover two intervals.
A pruning mirror also prunes through these snapshots, so with a long period it takes smaller steps, and its writer verifies a snapshot once per interval.

**Still open.** History that an earlier release stored has no such snapshots, so a search crosses all of it, though no longer what follows it.
Writing them afterwards needs a replay of that history beside the live load, and was not tried; a mirror that syncs anew gets them.
`old_balance_of_a_dormant_account_has_a_bounded_cost_in_history_of_an_earlier_release` is expected to fail.
