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

The estimate was too low. It assumed AVX-512 and a warm cache, and left out page faults and wake-ups.

## First pass: small changes, no gain

The baseline took 1,465 to 1,980 ns per update on the replica and 950 to 1,225 on the source, in five
runs. Every figure on this page comes from an 8-core virtual machine with a load average of 16 to 90, where
the same BLAKE3 work varied by more than 1.4x between runs. End-to-end times could not separate the
changes there, so each row gives the profile share of the code that it replaced, from one `perf` run of 4
million updates before and one after. Read them as indications. The two runs took 1,465 and 1,318 ns on
the replica, and 965 and 1,020 on the source. On an idle machine the result was 929,000 updates/s against
the baseline's 948,000.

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

### Wrong guesses, and costs

- Partitioning first, to keep each bucket in cache, was written first and lost to the simpler sort.
- Larger or parallel direct writes were expected to help. `fio` gave 2.43 GB/s for one 4 MiB write at a
  time, 2.32 for 16 MiB, and 2.69 with four in flight, so there is still one flusher.
- Removing two of the replica's copies saved less than expected. The remaining ones, three of them in
  and around rustls, still take 6%.
- Huge pages raise an idle authority's memory from 18 to 45 MiB, and a mirror's from 15 to 35. Under
  a small load it was worse: 153 and 72 MiB, against 40 and 26 without huge pages, so 100 nodes no longer
  fitted on one machine comfortably. A node now disables them unless genesis has over 2^20 accounts.

## Second pass: fewer passes over the bytes

The profile showed no single large cost. Each byte was copied four times on the replica, read from memory
again for execution, and hashed on both sides; and every 128 MiB forced a state root.

Each row is the CPU time of the named code in ns per update, from one `perf` run of 4 million updates
before and one after, on an 8-core Zen 5 virtual machine with a load average of 7 to 50. Unchanged code
varied by up to 30% between these runs. They are not end-to-end gains.

| Change | Code | Before | After |
|---|---|---|---|
| Serve a chunk against a stored CRC-32 | source: BLAKE3, then CRC | 107 | 14 |
| Its price | replica: CRC | 0 | 24 |
| One commit per snapshot (five runs), not per run | replica: all BLAKE3 | 213 | 140 |
| Decode a chunk with its hash; prefetch balances 24 updates ahead | replica: decoding and execution | 111 | 43 |
| One pass for IDs, not four; prefetch each bucket's next line | replica: sort | 62 | 22 |
| Receive into the final buffer and decrypt there; publish by one sequential copy | replica: `memmove`, publishing | 115 | 39 |
| Read without zeroing the buffer | source: `memset` | 21 | 0 |
| Sign with aws-lc | source: Ed25519 | 41 | 22 |

Four changes shorten waits and have no measurement of their own. Snapshots are written from the published
state by another thread. The same thread syncs complete segments and runs, which leaves a commit 4 fsyncs
instead of 23. A flusher with a backlog writes 16 MiB at once. A catch-up ends with one commit, not one
for each of its last checkpoints.

The next rows are end to end: 12 million updates on an idle 32-core Zen 3 virtual machine, alternating.

| Variant | Figure | With | Without | Kept |
|---|---|---|---|---|
| Yield after each chunk, to hash it in L2 | one core, replica ns | 863, 868, 927 | 653, 663, 780 | no |
| Displace the sync task from tokio's LIFO slot every MiB | four cores, s | 5.9, 6.2 | 6.2, 6.7 | yes |
| ring's AES-GCM instead of aws-lc's | one core, replica ns: best, median, worst of 6 | 519, 610, 788 | 616, 650, 875 | yes |
| A store queue of 160 instead of 48 MiB | four cores, s: best, median, worst of 6 | 5.6, 5.9, 7.7 | 5.2, 6.5, 8.5 | no |

Only the first difference exceeds the noise. ring was kept on a second measurement: decrypting one record
in the cache took 113 ns per update against aws-lc's 250 with AVX-512 masked off. With AVX-512 aws-lc wins,
74 against 110, so the choice helps the slower machines and costs the faster ones.

These made no difference in two runs each: 4 or 32 MiB in flight instead of 16, `TCP_NOTSENT_LOWAT` of 2 MiB,
a receive budget of 16 MiB, eight reads per task, 16 MiB as the smallest write, and `memmove` without
`rep movsb`. Fat LTO and several connections per peer were not tried.

### Why a checksum is enough for a server

A server must sign only what it verified, so that a bad disk cannot frame it. The first design read that as
"hash before every reply". But a claim names a position and a digest, not bytes, and it is evidence only if
that digest is not the certified one. The CRC is stored when the chunk is verified, and covers the bytes,
the position and the digest. Damaged bytes that pass it, one time in 2^32, arrive under a true claim: the
receiver rejects them and backs off, and the scrub, which still hashes, repairs them. A false claim needs
a damaged digest that passes both the manifest's CRC and this one. On any mismatch the server hashes.

### Why the record layer was ours

It was later removed; see [tls-records.md](tls-records.md).

rustls reads 4 KiB at a time into its own buffer, and copies each record to a `Vec`; its unbuffered API
keeps that copy. It exports its keys for kernel TLS, which the test kernel lacks. The replacement is about
250 lines, handles only application data, and is tested against rustls in both directions. Its cost is that
a connection closes after 256 GiB instead of updating its key.

### Wrong guesses

- Locality was expected to matter more than batching. Handing over each chunk at once cost 100 us per
  chunk, probably for the request, the store job and their wake-ups.
- Decoding and checksumming first ran in the writer, which read each chunk from memory again: 74 ns,
  against 34 next to the hash.
- Encrypting out of place removed a copy of 43 ns from the source, and the cipher then took 40 ns longer.
  The cost was the cache misses, not the copy. The writer now copies again.
- The first touch of a page can fault in the hypervisor too. On the 8-core machine that took up to 1,800 ns
  per update, and made its end-to-end times useless.

### Result

The median of three alternating runs rose from the baseline's 787,000 to 1,388,000 updates/s, which is 1.3
times libtorrent's best run. **The target of 2 times is missed**: it allows the replica 463 ns per update, and
its best run took 550. [past-runs.md](past-runs.md#catch-up) has all figures.

## Third pass: profiles on the idle machine

All figures here come from the 32-core Zen 3 virtual machine. Those before "Each change alone" were measured
with mimalloc and without this pass's changes.

### Where the time goes

One `perf` run of 6 million updates with one core per side, in ns per update:

| Work | Replica | Source |
|---|---|---|
| BLAKE3 of chunks and state | 152 | |
| AES-GCM | 58 | 79 |
| Kernel copies: socket, page cache | 49 | 84 |
| `memmove`, `memset` | 31 | 34 |
| CRC-32 | 29 | 24 |
| Decoding and execution | 41 | |
| Building and sorting runs | 28 | |
| Signing | | 19 |
| Soft interrupts, timers, wake-ups | 74 | 69 |
| Other kernel code, no symbol above 9 | 68 | 89 |
| Other user code, no symbol above 4 | 49 | 50 |
| Sum | 579 | 448 |

The replica's 57 ns of `handle_softirqs` were absent from another run with a similar total. Sampling at
1,000 Hz may have aliased with the timer tick. Ten times PostgreSQL's rate allows 345 ns, and the rows for
BLAKE3, AES-GCM, kernel copies, execution and runs alone are 328.

### Why a first run is slower

With 12 million updates the first run took 8.52 s and the next three 6.77, 6.88 and 6.28 s. Dirty memory
was the same before the first two, so write-back is not the cause. Two symbols differ, and both touch fresh
pages: the copy of runs into the page cache (81 against 4 ns) and `clear_page_erms` (58 against 2). That is
133 of the 142 ns between the runs, and fits faults in the hypervisor, which a guest cannot see. The
benchmark now discards one run, as the other systems' does, and reports its time. **This changes the method,
and is no gain of the product.** In the final comparison, whose histories were generated minutes earlier, the
warm-up run was clearly slower in only one round of three.

### The serial stage with four cores

Wall time inside each stage in one run, in ns per update, of 468 elapsed after start-up:

| Stage | Source | Replica |
|---|---|---|
| Connection task | **420** | 293 |
| Sync task, which hashes | 39 | 309 |
| Chunk reads, in parallel; store jobs | 182 | 173 |
| Chunk flusher | | 178 |

The disk was busy about 40% of the time. Start-up took 0.10 s with four cores and 0.14 s with one, and the
final commit under 0.2 s. With one core, each of the nine snapshot commits cost about 55 ms of download.

### Variants

Seconds for 6 million updates, in three alternating rounds. **No variant gains beyond the range of the
unchanged code.** Three runs cannot resolve 5% on this machine; many short runs would have been better.

| Variant | One core | Four cores | Kept |
|---|---|---|---|
| Unchanged | 3.39, 3.40, 4.35 | 3.18, 2.87, 2.55 | |
| Writes of 1 MiB, `TCP_NOTSENT_LOWAT` of 2 MiB | | 3.05, 2.43, 2.51 | yes |
| The same, with leases released per MiB | 3.40, 4.04, 3.32 | | |
| No CRC on the replica | 3.73, 4.12, 4.11 | | yes |
| Send leases released per MiB | | 3.38, 2.71, 2.80 | no |
| Chunks read without a blocking task; on one core with the previous row | 3.66, 4.36, 4.19 | 3.21, 2.61, 2.97 | no |
| 8 MiB unsent, 32 reads at once | | 3.02, 2.76, 3.15 | no |
| Larger store batches and receive budget | 3.72, 3.68, 3.37 | 3.06, 2.86, 2.96 | no |
| Runs written directly; `as_of` p99 rises from 0.5 to 3.2 ms | 3.85, 3.92, 3.90 | | no |
| Half as many commits and snapshots | 5.33, 5.55, 5.57 | | no |
| Fat LTO, one codegen unit | 3.85, 3.75, 3.34 | | no |
| jemalloc | 4.18, 5.42, 5.01 | 3.30, 3.28, 3.46 | no |
| jemalloc with huge pages and four arenas | 3.38, 4.38, 3.89 | 2.93, 2.75, 3.39 | with one arena, for its memory |

- The larger writes won each round, and lowered the source's median CPU time from 665 to 567 ns, and from
  452 to 387 on one core. A slow reader can now hold 2 MiB of kernel memory instead of 256 KiB.
- A reply now carries the chunk's CRC, which the receiver stores unchecked. It was kept for the profile's 29 ns,
  although its median here was worse. A wrong CRC makes the node hash that chunk when it serves it from
  disk, and can spread to other mirrors while the chunk is cached. It cannot cause a false claim.
- Another thread now encrypts a connection's next batch during a write, which takes about 110 ns out of the
  serial stage.
- With fewer commits the replica idled, probably because the reorder window ran out before each commit.
- io_uring was not built: `fio` wrote 1.98 GB/s with one synchronous 4 MiB write at a time, and 1.67 to 1.84
  with 4 or 16 in flight. Several connections per peer were not built either.
- On the 8-core machine, TCP uses BBR without the `fq` queueing discipline, and about 60 ns of the source
  are lock releases and timer interrupts under `tcp_write_xmit`, probably for pacing.

### Each change alone

The final code with one change reverted at a time: 2.7 million updates, in elapsed ns per update after
start-up, as the median and range of six alternating rounds on one core and seven on four. The first
four-core round was slow for every variant.

| Reverted | One core | Four cores |
|---|---|---|
| Nothing | 565 (508 to 626) | 340 (323 to 455) |
| Nothing, as a control | 556 (516 to 669) | |
| The whole send path: 1 MiB writes and the next two rows | 526 (499 to 548) | 411 (394 to 550) |
| Encryption on another thread | 562 (523 to 674) | 363 (345 to 505) |
| `TCP_NOTSENT_LOWAT` of 2 MiB | | 376 (361 to 508) |
| The sender's CRC | 635 (592 to 682) | 365 (340 to 440) |
| Snapshots and fsyncs on another thread | | 374 (366 to 483) |
| Receiving into the final, aligned buffer | 720 (624 to 783) | |
| One commit per five runs | 655 (624 to 692) | |
| Radix sort | 648 (585 to 753) | |
| Prefetching balances | 628 (568 to 736) | |
| Serving against a CRC; the source's CPU time rises from 404 to 550 | 609 (585 to 657) | |
| A frame shares its chunk | 596 (528 to 659) | |
| Not adopted: CUBIC instead of the host's BBR | 544 (525 to 579) | 329 (320 to 418) |
| Not adopted: half as many snapshots | 626 (533 to 664) | |

The send path is a trade-off. It saves 17% with four cores, where it won six rounds of seven, and probably
costs 7% with one, where it lost five of six. The source's connection task fell from 420 to 251 ns. The
longest stage is now the replica's sync task at 268, followed by its connection task at 252.

The final profile, of 12 million updates on one core while the host was contended, in ns per update:

| Work | Replica | Source |
|---|---|---|
| BLAKE3 | 191 | |
| AES-GCM | 79 | 106 |
| Kernel copies | 72 | 102 |
| `memmove`, `memset` | 34 | 36 |
| CRC-32 | 3 | 31 |
| Decoding and execution | 69 | |
| Building and sorting runs | 35 | |
| Signing | | 18 |
| Other kernel code | 102 | 149 |
| Other user code | 69 | 68 |
| Sum | 654 | 510 |

Decoding rose from 8 to 30 ns, probably because it now takes the cache misses that the CRC took. Hashing
before decoding gained nothing in the next pass. One core reaches 1.5 times libtorrent's best run, so
**the target of 2 is still missed**, and this pass shows no gain there.

## Fourth pass: locality and wake-ups, no gain

Twice libtorrent's best run allows 472 ns per update, start-up included. Each row is one change to the
unchanged code: 2.7 million updates on the 32-core Zen 3 machine, in shuffled rounds. Elapsed ns per update
exclude start-up, and CPU ns include it. **No variant was kept.** The fastest of all 193 one-core runs took 489.

| One core, 13 rounds | Elapsed: median (range) | Replica CPU |
|---|---|---|
| Unchanged | 559 (512 to 957) | 593 |
| A: hash a chunk before decoding it | 622 (503 to 993) | 670 |
| Load each update's first lines before decoding | 622 (521 to 1,162) | 667 |
| B: decode and hash in the connection task, directly after decryption | 626 (554 to 783) | 656 |
| C: `SO_RCVLOWAT` set to the rest of the frame | 598 (502 to 783) | 619 |
| D: `SCHED_BATCH`, so that no wake-up preempts | 576 (522 to 767) | 600 |
| E: snapshots written from an aligned column, without a copy | 562 (517 to 823) | 596 |
| F: 4 MiB in flight instead of 16 | 557 (510 to 938) | 567 |
| Flush from 1 MiB instead of 4 | 580 (518 to 834) | 622 |
| Flush from 16 MiB | 562 (524 to 1,107) | 600 |
| A, B, C and E | 622 (575 to 1,002) | 652 |

| A second machine | One core, 10 rounds | Four cores, 9 rounds |
|---|---|---|
| Unchanged | 604 (534 to 642) | 393 (339 to 436) |
| Load the whole chunk sequentially before decoding | 623 (545 to 814) | |
| `TCP_NOTSENT_LOWAT` of 256 KiB, which lost on four cores earlier | 580 (489 to 623) | |
| C, D, E and F | 578 (497 to 726) | |
| CUBIC instead of the host's congestion control | 624 (562 to 685) | 367 (312 to 426) |
| E | | 374 (356 to 450) |
| 128 MiB staged instead of 48 | | 400 (357 to 449) |
| Flush from 16 MiB | | 391 (351 to 446) |

- The wrong guess was again locality. With A, B, C and E, decoding fell from 22 to 10 ns, but BLAKE3 took
  190 instead of 175 and AES-GCM 96 instead of 74. The source's unchanged AES-GCM also rose, from 79 to 96, so
  the host's speed varies by more than any of these changes could gain.
- Thread hand-offs are not the cost either. Call graphs attribute the replica's 197 ns in the kernel to
  `recvfrom` (129, of which 61 are the copy and 29 are loopback packet processing), disk writes (27) and page
  faults (11). Futexes, scheduling and timer interrupts together are about 10.
- In that profile BLAKE3, AES-GCM and `recvfrom` alone take 380 of 639 ns, and decoding, execution and sorting
  78 more. The target would need a faster hash or cipher, such as AVX-512 gives, or a receive without a copy.
- With four cores the disk's 2.04 GB/s allow 307 ns for the 626 bytes that an update costs with index and
  snapshots. The update bytes can therefore reach at most 82% of the disk's limit; 70% is 358 ns.

## One comparison with the baseline and all peers

| Commit | Million updates/s: one core, four | Multiple of libtorrent, PostgreSQL, NATS, baseline | Share of the disk's limit; by round |
|---|---|---|---|
| `946144f`, replaced | 1.60, 2.83 | 1.5, 4.9, 10.3, 1.8 (the last two from separate comparisons) | 71%; 64, 69, 73% |
| `c65446b` | 1.72, 2.99 | 1.56, 5.4, 9.8, 2.1 | 76%; 69, 50, 87% |

After start-up, the one-core rates had been within 7% of each other. Now a history of 12 million gives 1.06 million
updates/s (before: 1.53), against 1.49 on 1.2 million (before: 1.56). It was slower in all three rounds, so we
suspected a regression. Alternated alone, `77c88d8` gave 1.63, 1.59 and 1.58, and `c65446b` 1.59, 1.63 and 1.90. So the cause lies
in the comparison, where this case follows the most writes. The vCPUs waited 1,398 s for the host in the product's second round and 621 s in the baseline's
third, and under 10 s in the others.

Before and after the commit marker and the scrub of snapshots, alternately on one core with 12 million updates: `c65446b`
gave 1.74, 1.74 and 1.81 million updates/s, and `d1e59b5` 1.69, 1.96 and 1.86.

## What is left

- BLAKE3, AES-GCM and the copy from the socket cannot be removed, and are about 40% of the replica's time
  on the 8-core machine, without page faults. No other item exceeds 7%.
- A full chunk of 512-byte updates ends 12 bytes short of a BLAKE3 leaf, which costs 13 ns per update.
  Padding would change the certified format for one update size.
- Runs enter the page cache, 41 bytes of fresh memory per update, so that `as_of` is fast at once.
- An `as_of` read of an idle account reads one block per later run. That is 47 runs for 12 million updates,
  but about 7,000 for a day at full load, which needs merged runs or a filter per run.

## After the changes to send buffers and lone flows

Alternating on an eight-core machine whose speed varied, with 12 million updates and one core per mirror. These rates are about
half of those on the 32-core machine with either build, and would show only a large regression.

| commit | million updates/s | restart in s |
|---|---|---|
| `d1e59b5` | 0.80, 1.11, 0.70 | **2.4**, 0.53, 0.69 |
| `00c09a8` | 0.82, 0.90, 0.86 | **2.8**, 0.70, 0.50 |

Two four-core runs of the new build restarted in **3.4** and 0.61 s. The three restarts that miss 2 s were in consecutive runs,
just after 6 GB of history had been generated.
