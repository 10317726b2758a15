# A reader of its database ended the deposit example

**Found by** an independent tester (a model). A query that stayed open for 60 s made the example exit with the status of a false proof.
No credit was lost or repeated.

**Cause.** In SQLite's default journal mode any reader blocks a commit, and `SQLITE_BUSY` was fatal.

**Fix.** The round is repeated, and a commit waits for only 1 s, since it blocks new readers meanwhile. The write-ahead mode was
rejected: a copy of the database file alone would then lack credits.

**Test.** `test_reader_of_the_database_only_delays_a_credit`.

**Cost.** Credits wait for the reader.
