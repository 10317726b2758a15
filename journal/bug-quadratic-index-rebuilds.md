# Each damaged index file cost a replay from genesis

**Found by** a code review (by a model).

**How it showed.** Three deleted index files caused three replays of the history before them.

**Cause.** The scrub finds one file at a time, and the rebuild dropped its state whenever no damage was known.

**Fix.** The state is kept until the scrub's pass ends, and used unless a snapshot is nearer.

**Tests.** `one_replay_rebuilds_all_runs_that_a_pass_of_the_scrub_finds_damaged` in
`crates/storage/tests/storage/repairs.rs`.

**Cost.** After a rebuild, one more copy of the state stays in memory for the rest of the pass.
