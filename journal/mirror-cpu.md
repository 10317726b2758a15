# A mirror's CPU time

## Problem

On [separate machines](herd-on-separate-machines.md) a herd's member used 2.05 us per update at full rate, and 2.4 CPU s more in its first five seconds. One whose host took half of its cores
used about 4 us, out of a single core that it shared with the network tunnel. A survivor used 12 us.

## What the profiles showed

Profiles of `562d5078`, from those machines and from `bench catch-up-herd` with four mirrors of three cores on a loaded 32-core virtual machine:

| Cost | Size |
|---|---|
| First touches of memory | 1.1 to 1.6 us per update over 2 million updates; none after the first 5 s |
| Futexes, `epoll_wait` and their context switches, with three workers | 0.2 to 0.3 us per update, and less under load, where waiting threads batch their work |
| Decoding into cold buffers, from payloads that had left the cache | 0.26 us |
| On survivors, filling the page cache with the chunks that they served | about a quarter of their samples |
| Heartbeats | 200 connections, each with a packet and a wake-up per second in both directions |

A scratch program read 400 random chunks of a cold file: 330 us of CPU time each through the page cache, 265 with `RWF_DONTCACHE`, and 75 by direct I/O.

## Changes

| Change | Reason |
|---|---|
| A mirror's runtime has a worker for every second core | With one worker, a batch of inputs costs one wake-up. |
| Up to 12 chunks are verified on the sync task if it runs on time | They are still in its cache, and are announced 10 ms earlier. |
| A write starts as soon as the last one has ended | Buffers live for milliseconds instead of 70 ms. It also removed six of the store's ten settings. |
| A job executes only if the next checkpoint got a chunk | Otherwise each small write would cost a second job. |
| Old chunks skip the store's cache, and their buffers come from a stack | The next chunk is decoded into warm memory. |
| A commit exchanges the two copies of the state | Writes and status reads waited for the copy of all balances under the lock. |
| Chunks for peers are read by direct I/O, unless the peer takes over 2.5 Gbit/s | See above. A fast peer needs readahead. |
| jemalloc keeps free pages for 60 s, and has no separate arena for large buffers | A live node purged its index buffers between two runs, and touched them again. |
| Idle connections send a fifth of the heartbeats, and all heartbeats share wake-ups | See [connections.md](connections.md#idle-connections). |
| The genesis keys load after the state, and genesis balances stay out of the page cache | With a cold cache both competed for the first 0.57 s. |
| The updates of a feed batch share one allocation | Allocating, promoting and freeing each was 5% of a live mirror's profile. |
| The transport forgets packed feed frames after 300 ms | It kept 8 MiB at any rate. |
| Tree nodes are prefetched before they are overwritten | The loop that stores them fell from 3.0% to 2.0% of that profile. |

Most were measured in groups, on a machine with a load average of 40 to 350, so none has a figure of its own. The first six together, without the stack of buffers, took the profile without its page faults from 2.2 to 1.3 us per update,
in one run each. The next group left it at 1.5, which is within that machine's noise.

## Results

All on quiet 32-core virtual machines. The one that was checked had no AVX-512. The figures are the median mirror's us per update from `scripts/measure_mirror_cpu.py`, in three alternating rounds.

| | `c8a83d6` | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| Herd | 4.40, 3.79, 3.73 | 2.04, 2.18, 2.17 | **0.57** | 0.5, **missed** |
| Live | 10.47, 10.31, 10.37 | 5.28, 5.87, 5.41 | **0.52** | 0.4, **missed** |

The herd's scenario lasts 4 s, so first touches and the start's frequent commits weigh twelve times as much as at full size. A member peaked at 860 to 880 MiB.

| | Result | Target |
|---|---|---|
| A member with a fifth of three cores and its own disk, under a real-time loop | 16.0 and 18.4 s: **1.11 and 1.25** times the median | 1.1, **missed** |
| `scenarios/herd/straggler.toml` on tmpfs, one run | 19.5 s: **1.35**; the others were not delayed | 1.1, **missed** |
| The slowest checkpoint around a snapshot of 100 million accounts, beyond the usual delay; six nodes, one run | 26 to 58 ms | 100 ms |
| A lone catch-up of 12 million updates on one core | 9.1 and 9.3 s, at 750 to 770 ns per update | `ab818bb` took 6.4 to 8.3 s on another such machine, **missed** |
| The same on four cores | 6.7 and 6.8 s, or 1.0 GB/s | Four concurrent `dd` wrote 0.93 GB/s there |
| Four mirrors of four cores without link caps, on tmpfs | 14.5 s at the machine's first use of that memory, then 6.8 s: 1.76 million updates/s each | 2 million, **missed** |
| The same on that one disk | 37.6 s, or about 0.73 GB/s in all: 78% of `dd` | 80%, **missed** |

The host delayed its machine's cores by 62 s in all during the round with 1.25, and by 7 s during the one with 1.11.

On separate machines, in two zone outages with attackers, the median member used 0.52 cores at 865 Mbit/s of updates before and 0.48 at 915 after: 2.45 and 2.15 us per update, from five and three samples of 1 s.
Half as many threads waited for a core. Its first two seconds still took 2.3 CPU s, and a survivor still used 0.3 cores while it served the herd and the attackers. Those runs had different machines and feeds.

## The roofline

In ns per update of a member that serves 0.6 copies, from one profile after most of the changes. The least costs are estimates for data in the cache.

| | Measured | Least |
|---|---|---|
| Sockets, both directions | 210 | 80 |
| AES-GCM | 60 | 50 |
| rustls's copies and buffers | 125 | 0 |
| Decoding | 165 | 60 |
| BLAKE3 of the chunk | 150 | 70 |
| Writes | 165 | 40 |
| Execution, index, state root and its copy | 190 | 110 |
| The sync machine, signatures, the allocator, wake-ups and the rest | 450 | 100 |
| **Total** | **1,515** | **510** |

No item is left that would save a tenth. Hashing takes twice as long there as in a loop, so shared cores and caches explain much of the gap.
First touches come on top: about 550 MiB, or 2.3 s, of which 256 MiB are the chunks that a member keeps for its peers and 170 the two copies of the state.

## What failed

- **Verifying on the worker whenever both spare cores were busy.** On a mirror with a fifth of each core, the worker then did most of the verification, and the catch-up took 1.8 to 2.2 times the median.
  A late advance now hands over every batch.
- **Counting the cores when the sync task starts.** Its thread may by then be confined to one.
- **Writing at once on slow links too,** whenever a store job was running, or had run for 150 ms. Three and one simulated overload tests failed; never doing so failed another. Those keep their delay of 100 ms.
- **A shorter queue behind a hung disk.** It saved 15 MiB, but two tests of slow and hung disks failed.
- **Hashing a chunk's last 16 KiB in one pass of 16 lanes,** where the `blake3` crate takes six: 35 us per chunk instead of 38.5. That is under 1% for 30 lines.
- **jemalloc's large size classes, without its random offsets.** No gain, and 60 MiB more.
- **Wrong guess:** that the straggler of `scenarios/herd/straggler.toml` waited only for its cores. On a shared disk it received nothing for 12 s and used 0.02 cores. The harness ran it under `SCHED_IDLE`,
  which also selects the idle I/O class. It now keeps the normal class.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| A record layer of our own, on rustls's `KernelConnection` | 125 ns, or 8% | Cryptographic code to maintain; see [tls-records.md](tls-records.md). |
| ring's AES-GCM on CPUs without AVX-512 | 60 ns on each side | A second library, for a rate that only a lone catch-up on one core notices. |
| Requests before the state is loaded | at most 0.57 s of a cold start | The machine needs the stored checkpoint, which only the replay establishes. The ramp after it is not limited by CPU time: the median machine had a core or more idle. |
| One copy of the state during a catch-up | 0.3 s of first touches | The copy would then delay the first live checkpoints. |
| A scrub by CRC, or at the ledger's rate instead of twice that | 5% or 4% of a live mirror | Both find damage later or less surely. |

## The mapped keys

A second reading of the three `unsafe` calls in `pinned_keys.rs` found no fault. rustix, memmap2 and socket2 offer no lease, and a wrapper of `mremap` would be as unsafe. Two cases escape the lease, and are now documented:
a writer on another host of a shared file system, and one that outwaits a node paused for 45 s. That node uses wrong keys for up to a second before it stops, or gets `SIGBUS`.

## Second pass

Profiles of `93abcc0f` in both scenarios, on a 32-core virtual machine with AVX-512 and a load average of 130 to 200. Each column is one mirror in one run, in ns per update.

| | Herd | Live | Live, after this pass |
|---|---|---|---|
| Page faults, nearly all first touches | 1,170 | 580 | 480 |
| Sockets, AES-GCM and rustls | 440 | 740 | 830 |
| Decoding | 130 | 250 | 260 |
| Verification; for a live mirror also sorting and packing | 120 | 680 | 570 |
| Execution, index, state root and its copy | 170 | 500 | 510 |
| Writes and commits | 170 | 160 | 180 |
| Scrub | 0 | 380 | 150 |
| The sync machine, wake-ups, the runtime and HTTP | 360 | 1,050 | 1,080 |
| **Total** | **2,560** | **4,340** | **4,060** |

| Change | Gain by itself |
|---|---|
| The chunk cache evicts what no follower lacks in any order. One rare chunk had kept all later ones. | A member's peak fell from 889 to 908 MiB to 699 to 754, and its median from 2.68 to 2.21 us, in one run each |
| [ring's AES-GCM](tls-records.md#ring-where-aws-lc-has-no-vector-aes) without AVX-512 | about 120 ns for a mirror that only sends or only receives; nothing with AVX-512 |
| A mirror's scrub checks the CRC first, and opens a segment once per step | 230 ns, live |
| A checkpoint's two sorts compare integer prefixes | 100 ns, live |
| [Eight lanes](batch-hashing.md) with AVX2 | 6 to 8% of the state root and of the updates' digests |

The first pass rejected a scrub by CRC because the CRC comes from a peer. A wrong one only makes the scrub hash the chunk. A peer can also choose the CRC of one damaged form, which the scrub then misses if the disk
produces exactly that form. That costs a mirror's peers a rejected reply, and never a wrong answer. Durability rests on the authorities, so they still hash.

The cache's gain is that of a small herd. Among 56 followers nearly every chunk is still lacked by one, so we expect the cache of a large herd to stay full.

### Results

`b1117c86` on a quiet 32-core virtual machine without AVX-512, in three rounds that alternated with `c8a83d6`. 54 GB of its memory had been written once before them. Every answer was checked, except in the straggler's runs, which end the harness early.

| | Runs | Result | Target |
|---|---|---|---|
| Herd, us per update | 2.07, 1.93, 1.88 against 3.66, 3.09, 3.65 | **0.53** | 0.5, **missed** |
| Live, us per update | 4.63, 4.60, 4.36 against 10.54, 10.81, 10.12 | **0.44** | 0.4, **missed** |
| A member with a fifth of three cores, s | 16.2, 16.3, 15.7 against medians of 14.4, 14.5, 14.4 | **1.12**, 1.13, 1.09 | 1.1, **missed** twice |
| A lone catch-up of 12 million updates on one core, s | 7.9, 8.0, 8.6 | 1.50 million/s | `ab818bb`, **missed** |
| Four mirrors of four cores without link caps, on tmpfs; the median's s | 5.93, 6.15, 6.28 | 1.95 million/s | 2 million, **missed** twice |
| The same under `prlimit --data=1073741824` | 6.98, 6.32, 6.69 | at most 529 MiB | met; not under a control group |
| The same without that limit, on one disk | 33.7, 35.8, 25.6, or 0.81, 0.76 and 1.06 GB/s in all | 47, 48 and 63% of `fio` | 80%, **missed** |
| Their peak memory, with 10 million accounts | 1,142 to 1,281 MiB | | 1.5 GiB, met |

`fio` ran four direct sequential writers of 4 MiB blocks, for 6 GB, and reached 1.73, 1.58 and 1.70 GB/s.

An earlier build of this pass alternated with `ab818bb` on another such machine. Its lone catch-up took 7.35, 7.67 and 7.97 s against 7.78, 6.88 and 6.58, or 11% longer at the median.
That build also had the batching that is [rejected below](#what-failed-1), and its herd took 2.84 us at the machine's first use of its memory, and then 1.71 twice.

On the loaded machine, one run each: a herd of eight on 100 Mbit/s links received 88.9% of the updates' bytes with random memos and 10 million accounts, and was current after 15.0 s. `scenarios/herd/text-memos.toml`, with the same backlog
and a million accounts, received 41.0% in 7.4 s.

### What stands in the way

| Miss | Cause and measurement |
|---|---|
| Herd, by 0.1 us | The last 60 checkpoints are not batched. The build that batched them took 1.71 us, but it differed in other commits and ran on another machine. |
| Live, by 0.4 us | The table above has no large item that can go. The state root, the updates' digests and the chunks' digests are 400 ns with AVX-512, and take twice as long with AVX2. The rest is 190 wake-ups a second and a dozen items of under 3%. |
| One core, by 11% | The replica is bound by its CPU time: 631 ns per update against 565, at the median. rustls's copies, which `ab818bb` did not make, and the check of the genesis keys are the known differences. Not profiled on that CPU. |
| The shared disk | Status named `disk` in 11 of 12 samples. The mirrors write 27 GB in pieces of about one chunk, out of order and with fsyncs, and `fio` 6 GB in order. Neither difference was measured alone. |
| The straggler | At about 1.9 us per update, its link's 250,000 updates/s need 0.48 of its 0.6 cores, and two of its threads often share one core. |

### What failed

- **Evicting a chunk once three quarters of the followers have it.** Not built: a quarter of all requests come after that point, and each would cost a read and an encoding.
- **Batching inputs until the mirror is live,** instead of only while it is far behind. The last 60 checkpoints, which are half of the herd's scenario, wake the sync task 2.5 times as often. But the simulated herd
  whose processes wait for a core then missed its time, with 9.6 and 9.7 s, and with 9.3 s when only mirrors without jitter batched.
- **Wrong guess:** that a live mirror wakes too often. A trace showed 190 waits for sockets per second, and 160 writes. Each costs about 100 us on the loaded machine, probably because it starts with cold caches.
- **An uncapped herd whose source keeps its history on a disk** took 9.4 to 9.7 s for 12 million updates, with the status `peers` or `cpu`. A source reads by direct I/O for peers below 2.5 Gbit/s, so that run probably measured its disk.

### Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Caching the chaining value in the middle of each leaf | a fifth of the state root, or 4% of a live mirror | A second kind of node in the tree, and 2.5 MB in each copy |
| Feed updates as slices of their frame | 1.5% of a live mirror | The pool would have to count whole frames |
| Delaying writes until a run of chunks is complete | 70 ns in a herd of eight | With 32 sources, a run's chunks arrive 60 ms apart |

## A lone mirror on four cores

`bench catch-up --updates 12000000 --accounts 10000000 --seed 7` alternated three times on a quiet 32-core machine. eeee5dad took 3.03, 2.29 and 2.32 million updates/s, and c8a83d6 1.46, 1.48 and 1.39.
Peak memory rose from about 320 to 620 MiB, and a restart fell from 0.6 to 0.3 s. The p99 of `as_of` reads just after the catch-up rose from 0.9 to 6 ms; that is not traced.
