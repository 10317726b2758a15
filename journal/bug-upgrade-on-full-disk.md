# The first start after an upgrade exited on a full disk

**Found by** an independent tester (a model).

**How it showed.** An authority with data of version 0.1.0 exited with `no space left` at each start.

**Cause.** Adopting its logs takes two synced records, and a new subdirectory takes a block. The start treated either
failure as fatal.

**Fix.** A start does those writes before it opens any connection, and repeats them every second while the disk is full.

**Tests.** `the_first_start_after_an_upgrade_waits_for_space_on_a_full_disk` in `crates/cli/tests/cli/refused_start.rs`.

**Cost.** While it waits the node serves no HTTP, so only its log names the cause.
