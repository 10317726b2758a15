# A refused start deleted history

**Found by** an independent tester (a model).

**How it showed.** After a pruned mirror's files were copied over its own, an authority deleted its oldest chunk file
and then refused to start.

**Cause.** Opening the store completes the removals that a `.base` file implies, and the role was checked afterwards.
Other refusals came even later: a log of another format version, an address in use, and a missing accounts file.

**Fix.** `node/src/preflight.rs` checks all of these before the first write, and those of the data directory for
`unfence` too. A store without an intact snapshot loads genesis before it removes anything.

**Tests.** `crates/cli/tests/cli/refused_start.rs` compares the whole data directory before and after each refusal.

**Cost.** A starting authority reads `accounts.bin` twice. Only the four oldest and four newest files of each
subdirectory are checked beforehand. A foreign file among the others, or in `index/`, stops the node when it is read.
