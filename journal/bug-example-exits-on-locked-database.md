# A reader of its database ended the deposit example

**Found by** an independent tester (a model). A query that stayed open for 60 s made the example exit with the status of a false proof.
No credit was lost or repeated.

**Cause.** In SQLite's default journal mode any reader blocks a commit, and `SQLITE_BUSY` was fatal.

**Fix.** The round is repeated. A commit blocks new readers while it waits, so its timeout starts at 1 s and doubles up to 60 s.

**What failed.** With a constant 1 s, a second tester's overlapping queries of 3 s blocked every credit. The write-ahead mode was
rejected: a copy of the database file alone would then lack credits.

A third tester showed that a start during an exclusive lock still failed after 60 s, because the tables were created before the loop.

**Tests.** `test_reader_of_the_database_only_delays_a_credit` and `test_start_waits_for_a_locked_database`.

**Cost.** Credits wait for the reader.
