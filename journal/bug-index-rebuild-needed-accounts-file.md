# A damaged `accounts.bin` stopped a running mirror

**Found by** a code review (by a model).

**How it showed.** By reading: a mirror with a snapshot starts without the file. Once an old index file was damaged
too, the rebuild failed to load genesis, and the node exited each time that its scrub got there.

**Cause.** Genesis was the only state that such a rebuild could start from, and the error was fatal.

**Fix.** The rebuild logs the error, and recomputes the genesis balances from the oldest snapshot like any lost base.
The file is the operator's, like the key, so no node rewrites it. A start that needs it still refuses a damaged one.

**Test.** `the_index_is_rebuilt_although_the_genesis_balances_are_unreadable` in
`crates/storage/tests/storage/base_damage.rs`.

**Cost.** In that case, one read of the whole index.
