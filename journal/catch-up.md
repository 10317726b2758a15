# Catch-up speed

## Roofline

Per 512-byte update, on one core of the replica. The unit costs are estimates from prototypes.

| Work | Bytes | ns |
|---|---|---|
| Copy from the socket | 516 | 40 |
| AES-GCM | 516 | 50 |
| BLAKE3 of the chunk | 516 | 90 |
| BLAKE3 of the state, 80 MB per 128 MiB run | 310 | 55 |
| Execution: four cache misses, overlapped | | 30 |
| Index: sort and write three rows | 41 | 40 |
| Submit the direct writes | 585 | 30 |
| Sum | | 335 |

That is 3 million updates/s. The disk takes 626 bytes per update with index and snapshots. `fio` wrote
2.4 GB/s here, which allows 3.9 million, so with four cores the disk is the limit.

## Where the time went

The baseline took 1,465 to 1,980 ns per update on the replica and 950 to 1,225 on the source, in five
runs. Every figure on this page comes from an 8-core virtual machine with a load average of 16 to 90, where
the same BLAKE3 work varied by more than 1.4x between runs. End-to-end times could not separate the
changes there, so each row gives the profile share of the code that it replaced, from one `perf` run of 4
million updates before and one after. Read them as indications. The two runs took 1,465 and 1,318 ns on
the replica, and 965 and 1,020 on the source. docs/performance.md has the end-to-end figures.

| Change | Symbols | Before | After |
|---|---|---|---|
| mimalloc, which reuses buffers and asks for huge pages | replica: clearing new pages | 14.7% | 2.9% |
| Prefetch loops before parsing and executing, with those huge pages | replica: execution | 11.4% | 5.9% |
| Decode a chunk into an aligned buffer, and write from it | replica: `memmove`, `memset` | 8.6% | 6.6% |
| A frame shares its chunk instead of copying it | source: `memmove` | 15.3% | 6.6% |
| Four chunk reads per blocking task | source: context switches | 9.6% | 4.1% |

The sort was timed alone, as the best of 40 sorts of one run's rows, in ns per update:

| Sort | Postings | IDs |
|---|---|---|
| `sort_unstable` | 70.8 | 13.5 |
| Partition by the top 8 bits, then 8-bit passes within each bucket | 20.4 | 6.9 |
| Plain radix sort, 8-bit digits | 16.4 | 8.2 |
| Plain radix sort, 12-bit digits (kept) | 15.5 | 6.4 |

Three changes have no measurement of their own:

- A commit hashes the state and sorts the run *before* it syncs, while up to 48 MiB of staged chunks
  drain. Before, the disk was idle during that work. This matters only with several cores.
- Snapshots bypass the page cache. Runs do not, because `as_of` reads them soon.
- The scrub reads 2 instead of 32 MiB/s while the log grows faster than it could follow.

## Wrong guesses, and costs

- Partitioning first, to keep each bucket in cache, was written first and lost to the simpler sort.
- Larger or parallel direct writes were expected to help. `fio` gave 2.43 GB/s for one 4 MiB write at a
  time, 2.32 for 16 MiB, and 2.69 with four in flight, so there is still one flusher.
- Removing two of the replica's copies saved less than expected. The remaining ones, three of them in
  and around rustls, still take 6%.
- Huge pages raise an idle authority's memory from 18 to 45 MiB, and a mirror's from 15 to 35. Under
  a small load it was worse: 153 and 72 MiB, against 40 and 26 without huge pages, so 100 nodes no longer
  fitted on one machine comfortably. A node now disables them unless genesis has over 2^20 accounts.

## What is left

- The state root is a third to a half of the replica's hashing. Runs of 256 MiB would halve that, but
  double the in-memory index that `as_of` scans, and lengthen the replay at a restart.
- Decrypting straight into the chunk's buffer needs a TLS record layer outside rustls.
- An `as_of` read of an idle account reads one block per later run. That is 47 runs for 12 million updates,
  but about 7,000 for a day at full load, which needs merged runs or a filter per run.
