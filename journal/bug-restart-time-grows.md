# Each restart took 3 ms per stored file

**Found by** an independent tester (a model), on real processes. It was a regression of the check for gaps in a copy.

**How it showed.** With 1,000 manifest files, a mirror answered `behind` for 2.5 to 4.4 s after each restart, where commit
c4975ef took 0.2 s. A day at full load adds about 14,000 files.

**Cause.** The check synced each file and read its seal from the device, one after the other.

**Fix.** A step does that for 256 files, on up to 32 threads. The same restarts now take 0.39 to 0.53 s, including the
check of all envelopes.

**Options that lost.** A record that the files were checked before would hide a file that was truncated or restored in
place while the node was stopped. One `syncfs` would make a start wait for the writes of every other process.

**Test.** `a_start_overlaps_the_syncs_of_its_sealed_segments` in `crates/storage/tests/storage/hung_writes.rs`.

**Still open.** The time still grows with the history, by about 0.3 ms per file, so a node that keeps months of it misses the
restart target of 2 s by minutes. No start can avoid that growth and still find a short file before it reports a watermark. Writing an older version over a
file, as `cp` and `rsync --inplace` do, changes only that file's inode. A start that does not examine the file therefore gets the same inputs as one on
an intact store. Only the constant could fall, with a record of each file's length and change time in place of the sync and the reads; that was not tried.
`file_operations_of_a_start_do_not_grow_with_the_history` is expected to fail.

That test contradicts `a_sealed_segment_that_is_missing_short_or_padded_with_zeros_is_incomplete`. Suppose that a start opens at most c files of
a store with more than c segments. Take a segment that it skips, and replace the end of that file with zeros, as an interrupted copy into a preallocated file does.
Every listing, every length and every byte that the start reads is unchanged, so it reports a watermark over a gap. Checking in the background after
reporting the watermark is the same defect. Only fewer files would satisfy both: segments that grow with the history, which is another stored format, needs
a rewrite of all data, and prevents pruning in small steps. The detection of gaps matters more than the time, so the check stays.
