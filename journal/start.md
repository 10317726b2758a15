# A mirror's start

## Problem

On separate machines a returning mirror received its first update 1.9 s after its exec and filled its link after 6 s. Its genesis keys were loaded after 4.6 s.
[That run](herd-on-separate-machines.md) suspected first touches of memory. A scratch program measured them on a 32-core virtual machine of the same kind, whose
balloon driver returns free pages to the host:

| 320 MiB | CPU s |
|---|---|
| First write to new huge pages | 1.29 |
| Second write | 0.016 |
| `write` of a new file, which fills the page cache | 1.41 |
| Map, lock and read a file that is in the page cache | 0.04 |
| The same after its eviction; the device took 0.33 s more | 0.88 |

**A gigabyte of new memory costs 4 s**, on the heap or in the page cache, which is as much as 1.5 million updates in a herd. The cost divides between threads:
240 MiB took 0.85 s on one, 0.54 on two, 0.37 on three and 0.29 on four. So a start should touch less, later, and on all cores.

| New memory of a mirror with 10 million accounts, MiB | Before | Now |
|---|---|---|
| Before the sync task starts: balances | 76, or 153 after any checkpoint; one thread | 76, all cores |
| Before the sync task starts: the snapshot in the page cache | 76 | 0 |
| Genesis keys | 305, and 305 more if the page cache is cold | 0, or 305 if it is cold |
| Index runs of a backlog of 12 million updates | 470 | 0 |

## The genesis keys

| Option | Verdict |
|---|---|
| A copy on the heap | Kept only where the kernel refuses the last row. |
| A `pread` for each update | Not built: a system call costs more than the rest of decoding. |
| A direct read into the heap | Not built: the guest clears each page first, which is the first touch. |
| A plain mapping | Rejected. An operator's `cp` over the file would kill every mirror with SIGBUS or make honest peers look wrong, and an evicted page would come back unchecked from a disk that may hang. |
| A mapping, a SIGBUS handler and a way to revoke the keys | Not built. Revocation reaches into the transport and every cached payload. |
| A mapping with locked pages and a read lease | Chosen. It has the guarantees of the copy. |

The lease makes an `open` for writing wait. A thread notices that within a second, moves a private copy over the mapping with `mremap`, checks it against genesis again,
and lets the writer continue. Readers see the same bytes at the same address throughout. Authorities use the same mapping, and nodes on one machine share it.

## The balances

- A start reads its snapshot by direct I/O on six threads, or the genesis balances on all cores, and hashes large columns on all cores.
- Recovery executes on the only copy of the state, and then shares it with the readers. The second copy is made by the first later execution, while chunks already arrive.
  A start whose first commit fails on a full disk now waits for space like a first start, since it has no older state to show. Only a rename can fail there.
- An authority's check of the accounts file before its start read both columns into memory. It now streams them.

**Not built: a sync task that starts before the state is loaded.** The machine needs the stored checkpoint, which only the replay establishes, and which damage can lower.
Starting from the commit marker would need a way to restart the machine and its connections. It could hide at most the load of one column, 0.1 to 0.3 s.
Connecting to authorities earlier was not built either: without the machine nobody asks them for mirrors.

## Result

A mirror with 10 million accounts and 60,000 stored updates, on three cores of a 32-core virtual machine with a load average of 54 to 80. Each figure is the median and range
of five alternating starts, in seconds from the exec. For a cold start, the accounts file and the data directory were evicted, but not the program.

| | `ba1bccce`, warm | Now, warm | `ba1bccce`, cold | Now, cold |
|---|---|---|---|---|
| The sync task runs | 0.61 (0.30 to 1.10) | 0.29 (0.15 to 0.45) | 0.30 (0.18 to 1.50) | 0.31 (0.27 to 0.36) |
| The keys are loaded | 2.72 (0.55 to 4.62) | 0.21 (0.12 to 0.22) | 3.86 (1.79 to 21.9) | 0.34 (0.30 to 0.38) |
| CPU time until both | 1.89 (0.34 to 1.96) | 0.23 (0.20 to 0.25) | 2.11 (1.79 to 3.52) | 0.26 (0.24 to 0.29) |

The kernel hands out recently freed pages first, and those are cheap, so repeated starts understate the cost of every first touch.

**What remains.** A herd member still touches about 600 MiB in its first seconds: 153 of balances, up to 256 of chunks that it serves, and the buffers of the store and the sockets.
In a herd of four that lasted 9 s, clearing those pages was 37% of the profile.

**The price.** After a catch-up, the first `as_of` reads come from the disk. In `bench catch-up` their p99 rose from 0.7 to 1.1 ms to 5.5 to 7.5 ms. On a machine whose memory
is already backed by its host, the direct runs gain nothing: see the first table of [large-state.md](large-state.md).
