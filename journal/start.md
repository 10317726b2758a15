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
