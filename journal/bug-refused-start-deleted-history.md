# A refused start deleted history

**Found by** an independent tester (a model).

**How it showed.** After a pruned mirror's files were copied over its own, an authority deleted its oldest chunk file
and then refused to start.

**Cause.** Opening the store completes the removals that a `.base` file implies, and the role was checked afterwards.
Other refusals came even later: a log of another format version, an address in use, and a missing accounts file.

**Fix.** `node/src/preflight.rs` checks all of these before the first write, and those of the data directory for
`unfence` too. A store without an intact snapshot loads genesis before it removes anything.

**Tests.** `crates/cli/tests/cli/refused_start.rs` compares the whole data directory before and after each refusal.

**The remainder.** The first fix checked only the four oldest and newest files of each log, and none in `index/`, so a
foreign file elsewhere stopped the node later. Now the start of every file is read first, by up to 32 threads.
`another_ledgers_file_anywhere_in_the_history_is_refused_without_any_change` shows it.

**Cost.** A starting authority reads `accounts.bin` twice, and every start reads one block of each file.

**A pruned copy without its base** is no bug, by a run on real processes. An authority refuses it while `committed` names the base. Without that file too,
it reported `incomplete_history`, fetched the missing chunks before it became ready, and its directory then passed `verify`.
