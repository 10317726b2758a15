# The store's pipeline

## Problem

At `c8a83d6` one job at a time wrote chunks, executed, committed and scrubbed, and one thread flushed the staged chunks. Once 48 MiB
waited behind that job the download stopped. A herd member that lost 80% of its three cores in bursts needed 1.6 to 1.7 times the median.
In a profile with 70% taken, the job ran for 26 s on 2.7 s of CPU time, and the queue was full for 18 s.

## Design

| Option | Verdict |
|---|---|
| Long-lived threads with channels, one per stage | Not built. The simulator would have run other code, and the sync machine could not have paced them. |
| Every stage its own job, windows and repairs too | Not built. Seals, pruning and the check after a start rely on repairs being serialized with them, and windows arrive a gigabyte ahead. |
| Concurrent jobs for new chunks only; one job for the rest | Chosen. The only new race is between a write and an fsync. |

The staging area and its flusher are gone. The machine's queue is the only buffer, and a write job sorts its batch and writes adjacent chunks together.
An fsync takes its segments out of a set, and a write adds its segment *after* it returns, so neither holds a lock during the other's I/O.

A snapshot needs no copy of the state and no undo log of its own. It is taken at the end of an index run, and the postings in memory
hold the balance before each later update. The writer copies 1 MiB of the published balances under the read lock and reverts those postings.

A skipped snapshot counts as taken. Otherwise a mirror's later snapshots would be at other checkpoints than its peers', and a download could not combine them.

## Unit costs

A scratch program drove the store directly: 1.65 million updates of 512 bytes, 10 million accounts, ext4, on a 32-core virtual machine with a load
average near 80. Each figure is the median of three.

| Batches of 32 chunks | CPU ns per update | MB/s with one job | With three |
|---|---|---|---|
| In random order | 196 | 860 | 1,660 |
| In random runs of four | 78 | 1,800 | 2,170 |
| In order | 36 | 2,700 | 2,800 |

So concurrent jobs double the rate in a herd's order, at the same CPU time, and requests for runs of chunks save more than half of that time.

| Change | Unit cost | Gain by itself, calculated |
|---|---|---|
| Commit every 3 s instead of 0.5 to 0.85 s | 28 ms for a root and the copy of all balances | 100 to 190 ns per update at 1 Gbit/s |
| One snapshot of four | 20 ms of CPU time, and 80 MB | 12 ns per update, and 8% of the bytes written |
| No wait for a snapshot | 56 ms of wall time | that much latency for one checkpoint in 260 |
| The scrub reads a checkpoint at once, by direct I/O, and only hashes | 190 ns per update, against 630 for reading and parsing each chunk | 0.9 us per live update, since it covers twice the growth |
| No scrub far behind | the same 630 ns, for 2 to 32 MiB/s | 10 to 170 ns per update at 1 Gbit/s |

A start also leaves the second copy of the state to the first execution, and reads the log after its snapshot on up to 16 threads. Neither was measured alone.
After 12 million updates a restart took 0.45 to 0.46 s on one core and 0.34 to 0.44 s on four. Earlier the same day, without them, it took 0.63 and 0.58 s (one run each).

## The straggler

Eight mirrors return to a backlog of 2 GB on 1 Gbit/s links, with 10 million accounts. A real-time loop takes 80% of each of one mirror's three cores in bursts of
20 ms, and each of its threads is pinned to a random one of them. Each row is one run on a quiet 32-core virtual machine, which was new for each of the two series.

| Build | Run of its machine | Straggler, s | Median, s | Ratio | Peak memory, MiB |
|---|---|---|---|---|---|
| `9c81275`: this design, with the earlier sync loop | first | 23.2 | 15.5 | 1.50 | 728 |
| The same | second | 21.3 | 14.7 | 1.45 | 750 |
| `b411a26`, plus verification on all cores | first | 25.7 | 16.0 | **1.60** | 802 |
| The same | second | 16.5 | 14.5 | **1.14** | 758 |
| The same, with buffers sized for a limit of 1 GiB | fourth | 15.6 | 14.6 | **1.07** | 887 |
| The same without write jobs, postponed commits and skipped snapshots | third | 20.9 | 14.8 | 1.42 | 1,042 |

The target of 1.1 was met once in three runs. Neither half suffices alone: the store's changes gave 1.45 and the sync loop's 1.42, because each pinned thread gets a fifth of a core.
In the last series the status named `cpu` in every sample in which it named a bottleneck.

887 MiB leave little of 1 GiB for socket buffers, so the genesis keys, 305 MiB of that peak, are no longer loaded under such a limit. No run was under a real control group.

A machine's first run is slow for another reason. The straggler spent 5.9 s in the kernel instead of 1.3, and answered HTTP after 4 s instead of under 1. The likely cause is that the hypervisor
supplies each page at its first use: in profiles on a similar machine, clearing new pages was the largest item. Every megabyte that a start touches then counts, the genesis keys above all.

## A lone catch-up

`bench catch-up` with 12 million updates on the second of those machines, alternating, in seconds.

| | One core | Four cores |
|---|---|---|
| `ab818bb` | 8.3, 6.4, 6.7 | |
| `b411a26`, plus verification on all cores | 9.2, 9.5, 9.3 | 7.1, 7.2, 8.5 |
| The same without write jobs | | 6.8, 7.0, 6.9 |
| The same with regular commits and every snapshot | | 7.3, 7.9, 8.3 |

**Both targets are missed**: the rate of `ab818bb` on one core, and 2 million updates/s on four, where the median is 1.67. On one core the replica takes 700 to 760 ns per update
against 520 to 550, and the source 555 to 700 against 400. The store is probably not the limit, since the peak memory of about 610 MiB shows no full write queue. Write jobs gain nothing here, and
lost all three rounds by 2 to 23%. They save 110 MiB.

## Second pass

[start.md](start.md) and [large-state.md](large-state.md) have the larger changes. These came from profiles on a 32-core virtual machine with a load average of 40 to 140, where only shares of one profile mean anything.
None has an end-to-end measurement of its own.

| Change | Share of the replaced code | Profile |
|---|---|---|
| Prefetch 128 genesis keys at once, not one per update | 5%, on the prefetch instruction, probably for its page walk | one mirror at 1 Gbit/s |
| Time one store job per 250 ms, not each | 1.4%, for reading `/proc` | the same |
| Hash a chunk before decoding it | 5%, in the decoder's cache misses | one core, uncapped |
| The scrub reads three chunks at once, not a checkpoint | 3.4%, for clearing new pages | live at 20,000 updates/s |
| Packed chunks are aligned | 2.7%, for the copy before a direct write | the same |
| Changed tree nodes are copied without a list in between | 1% | the same |
| Near the end of a catch-up, the chunk that execution awaits is written at once | up to 100 ms of waiting | by reading |

The smaller reads tripled the times that the scrub waits for the disk and then for a core, so they moved from the job that commits to a flusher. It reports nothing, since it can race
with pruning and repairs. If a read fails, the next step repeats its range in the job, a second later than before.

Not built: commits every 6 s on a slow machine, which would save 2% of its CPU time. The health check calls 5 s without a commit a stall.

**CPU time per update: both targets are missed, and this pass shows no gain.** `scripts/measure_mirror_cpu.py` alternated `c8a83d6` with `47f3b487`, which also has the striped feed and the new scheduler,
on the same machine at a load average of 81 to 203. The figures are the median mirror's us per update in two rounds.

| | `c8a83d6` | `47f3b487` | Ratio | Target |
|---|---|---|---|---|
| Live | 10.05, 10.59 | 6.75, 6.88 | 0.66 | 0.4 |
| Herd | 3.49, 3.45 | 4.75, 3.35 | **1.17** | 0.5 |

An earlier pair on a quiet machine had 0.59 for both. In the herd's runs one mirror spent 2.3 and 3.4 us in the kernel, against 1.6 and 2.2. That scenario has only a million updates, and a mirror touches about 300 MiB more than at `c8a83d6`,
mostly for the chunks that it serves. At [4 s per gigabyte](start.md) that would be 1.2 us per update here, and 0.1 with the full backlog. These runs were not profiled. A quiet rerun, and one with a smaller cache, are missing.

**A limit of 1 GiB.** Under `prlimit --data=1073741824`, with 10 million accounts, a lone mirror caught up 6 million updates with a peak of 319 MiB. Four mirrors that traded 2 million on 1 Gbit/s
links peaked at 439 to 455 MiB, and at 907 to 928 without the limit, keys included. That limit counts no socket buffer or page cache. No run was under a control group.
At 100,000 updates/s on separate machines, three of 60 mirrors peaked at 1.6 to 1.9 GiB, which **misses** 1.5 GiB. All three had just returned and kept relapsing, and their disks kept pace. The cause was not traced.

**Fewer bytes on the wire: nothing cheap is left.** Of 450.4 bytes per update, 442.5 are memo, signature and nonce. Sorting payers within a millisecond would save 3 bits, and entropy coding of
both accounts about 2 bytes on this load, or 0.4%. Mapping the keys removes the larger loss, which was 5% of the first 4.6 s.

## What is left

- In a herd, execution waits for the oldest missing chunk, so the last gigabyte is executed and indexed on one thread after the last byte.
- The scrub reads manifests and snapshots between commits, so a slow read delays a checkpoint.
- No download starts before the state is loaded and the log after the snapshot is replayed.

## What failed

- **Rare commits on thin links.** They were first postponed whenever execution was 80 checkpoints behind. In the simulated overload of seed 4, on links of
  13 Mbit/s, the median rose from 42 to 57 s and one mirror never recovered, probably because the machine measures its lag from the stored checkpoint.
  A root costs only its changed leaves, so nothing was saved there either. Batching and postponing now start at 16 MiB/s.
- **A fixed interval of 3 s.** A simulated mirror that lost power every 2 s stored 638 of 1,000 checkpoints in 24 s, where 10 s suffice.
  The interval now doubles from 0.5 s after a start.
- **A fixed queue of 256 MiB.** Not built: two fault tests bound the memory behind a slow or hung disk, and a longer queue does nothing for such a disk.
  The limit follows what the store has recently written.
- **Marking a segment as new after its header was written.** A write that failed on a full disk left a valid header, so the retry skipped the
  directory's fsync, and a power loss lost published checkpoints. The test that fills the disk at every write found it at once.
- **No job after a snapshot is scheduled.** That job does nothing if the flusher has started, but removing it changed the simulator's random draws, and three recovery tests
  whose counts [depend on timing](bug-recovery-tests-excused-seeds.md) failed. It stays. If it wins the race against the flusher, it writes the snapshot, and one checkpoint waits.
- **One commit at the end of a catch-up.** The store waited for the newest manifest or for its timer, which a growing ledger turns into up to 0.5 s. It now commits
  within eight checkpoints of that manifest, since the later roots are cheap. The gain was not measured.
- **A scrub by CRC.** It would cost a fifth of the hash, but that CRC comes from a peer. Not built.

## The scrub and the page cache

The scrub of write-ahead logs evicted a range and read it again. Linux keeps a large folio that a range covers only in part, so after large writes the scrub
compared memory with memory: of 16 MiB written in pieces of 2 MiB, it read nothing from the device. It now reads all of them, by direct I/O, and evicts the whole file where that is unsupported. The scrub of chunks, which had always used
the page cache and filled it, does the same.
