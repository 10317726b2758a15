# A copy of a running node was restored with a gap

**Found by** an independent tester (a model).

**How it showed.** `tar` read `chunks/` minutes before `snapshots/`. The restored mirror reported watermark 127 without
checkpoint 71. Four authorities that were restored one at a time, each passing `/readyz`, lost 56 to 146 receipted updates.

**Cause.** A start took every checkpoint below its snapshot for stored. Only the scrub would have found the gap, at
2 MiB/s, and it began at checkpoint 1 after every start.

**Fix.** Each log segment carries a seal that a sequential copy can only have together with the content: at the start of a
chunk file, which is written in any order, and at the end of a manifest file, which is append-only. After each start,
`store/completeness.rs` verifies the segments without a valid seal and reports what they lack. It verifies them again
after the repair. Until it ends, a mirror has no watermark and neither role is ready. The scrub's position is stored in
`committed`.

**Options that lost.**
- File lengths alone miss the holes that out-of-order writes leave, and `tar`'s zero padding.
- A watermark in a file of its own is copied at another moment than the data, like the snapshot.
- Verifying everything when the inode numbers change reads all history after every restore, and misses a restore in place.
- Withholding an authority's votes until the check ends adds no safety, and would halt the ledger during the first
  check after an upgrade.
- Steps of 1,024 chunks, one with every batch of writes, stalled payments on a slow disk, as an independent tester (a model)
  found. A step now reads about 2 MiB at most, and further steps run only while no write waits.
- Syncing manifest seals with the next commit kept one descriptor open for each file while the ledger was halted.

**Tests.** `crates/storage/tests/storage/copies.rs` copies directories, files and parts of files in random order while a
node syncs. `crates/cli/tests/cli/incomplete_copy.rs` checks the watermark and `/readyz` of real processes.

**Cost.** Every start syncs each log file and reads its seal, and verifies up to 64 MiB of chunks, before the node is
ready. Files of earlier releases have no seals, and may stem from such a copy, so the first start after the upgrade
reads all history once. A tool that reads the parts of one file out of order can still copy a seal without its content;
the scrub finds that.

**`unfence`.** An independent tester (a model) restored a whole cluster from such a copy, whose gap only a mirror could fill. The other
authorities stopped below the gap. `unfence` would have accepted the copy, because it compared only the last checkpoint. It now finishes the
check of the history first, and refuses a gap: `unfence_refuses_a_store_with_a_gap_below_its_snapshot`.

Authorities now [fetch such a gap from mirrors](bug-history-only-on-mirrors.md).
