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

**Cost.** The time still grows with the history, by about 0.3 ms per file. That is the price of finding gaps at the start.
