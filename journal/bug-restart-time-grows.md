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

## A year of files

At 0.3 ms each, a year's files would take about half an hour. Writing an older version over a file, as `cp` and `rsync --inplace` do, changes only that file's inode, so a start that
finds such a gap must examine every inode. It need not open the files.

| Option | Verdict |
|---|---|
| Check only names, as for an archive | Rejected: it misses a short or overwritten file, which `a_sealed_segment_that_is_missing_short_or_padded_with_zeros_is_incomplete` forbids. |
| One time before which every change must lie | Rejected: a clock that is set back, or an older directory that is moved into place, defeats it. |
| One synced record of all files | Rejected: it would be rewritten every few seconds, and an unsynced one would be lost in the power failure after which it is needed. |
| A hash of names, inode numbers, lengths and change times for each group of 256 files | Chosen. A damaged entry costs one group's check. |

`file_operations_of_a_start_do_not_grow_with_the_history` counts opens, and now passes. The calls of `stat` still grow, by about 9 µs of CPU time per file. A start also listed `chunks/` three
times and `index/` four times, and sorted the names as strings; it now lists each once.

With 8.1 million files on ext4, a start took 7.7 to 9.6 s at a load average of 170 to 190. Overlapping the listings with the `stat` calls gave 7.9 to 8.9 s at 300, so its gain is unknown. Listing `chunks/` alone takes
3.1 s on one thread, and building the list of runs 0.9 s. A quiet machine and a cold cache were not timed. Subdirectories would let the listing use all cores, but change the stored layout.

### The 8 s were the benchmark's allocator

A release build on a quiet 32-core machine still took 5.8 to 9.2 s, and no less on 32 cores than on 8. I took that for the listing of `chunks/` on one thread, and parallelized it: positions in an indexed ext4
directory are hashes, so 16 threads can each seek to a range. That changed nothing. A profile on a quiet machine then showed the threads waiting for a lock in glibc's `realloc`. The test binary uses that allocator, and a node uses jemalloc.
A profile on a busy machine had hidden it, since too few threads ran at once.

| Seconds until the store is open and complete, or has found a deleted file | Listing on one thread | On 16 |
|---|---|---|
| glibc | 5.4 to 5.9 | 5.5 to 7.1 |
| jemalloc 5.3 with a node's options, by `LD_PRELOAD` and `MALLOC_CONF` | 2.3 to 3.0 | 1.5 to 1.7, and 2.1 to 2.7 |

Each range is four starts (eight for glibc on 16) on an ext4 image in memory with a warm cache. Only the 1.5 to 1.7 s had the machine nearly to itself, so the parallel listing gains between 0.2 and 1 s, and the target is met without it.
A start takes about 29 s of CPU time. The largest part is the kernel's lookup of names, whose hash table had only a million buckets here. One start with a cold cache, on a real disk with glibc and one listing thread, took 15.5 s.

**The price.** A start used to find a seal that the device had damaged. That is now left to the scrub, like all other bit rot.
