# Flat memory and the allocator

A node's resident memory grew for many minutes under a constant load, which would hide a leak.

## Three soaks

`scenarios/soak.toml` at commit 3704e53, dev profile: 60 outages in 30 minutes, 534,435 updates saved,
236,277 answers checked, no violation, and every expectation met.

Resident memory was not flat. On the two nodes that were never restarted, in MiB:

| | 2.5 min | 17 min | 27 min |
|---|---|---|---|
| mirror, anonymous resident | 29 | 95 | 137 |
| mirror, live in glibc's thread arenas | | 17 | 19 |
| authority, anonymous resident | 45 | 111 | 151 |
| authority, live in glibc's thread arenas | | 28 | 29 |

The first guess was the history index. A walk of the heap showed free chunks instead, kept by more than
20 arenas.

The second guess was that mimalloc would return them. With huge pages the
same two nodes held 131 and 263 MiB after 4 minutes, so small ledgers now run without those. Without
them, a second soak passed too, with 211,219 answers checked. After 11 minutes it looked no better than
glibc, but it then levelled off. The largest resident size of any node, in MiB:

| minute | 3 | 9 | 12 | 16 | 20 | 24 | 29 |
|---|---|---|---|---|---|---|---|
| mirror | 73 | 116 | 138 | 156 | 155 | 152 | 149 |
| authority | 112 | 160 | 154 | 160 | 154 | 132 | 159 |

One authority reached 229 MiB for a minute.

A third soak, at commit `97cbe0b` in the release profile on a heavily loaded machine, passed with 211,256
answers checked. Its memory was **not flat** before the last five minutes:

| minute | 3 | 9 | 12 | 16 | 20 | 24 | 29 |
|---|---|---|---|---|---|---|---|
| mirror | 79 | 134 | 147 | 164 | 179 | 195 | 198 |
| authority | 109 | 169 | 186 | 204 | 209 | 213 | 223 |

The growth was not proportional to the updates: a 7-minute run with no fault and 2.4 times as
many ended with mirrors at 140 to 162 MiB.

## Live heap against resident memory

A counting wrapper around the allocator settled it. Nodes of one cluster ran the soak's load without faults,
each with another allocator. Anonymous resident MiB of a mirror, and of an authority:

| minute | 2 | 7 | 10 | 14 |
|---|---|---|---|---|
| live heap, with any allocator | 14, 22 | 22, 31 | 17, 23 | 22, 29 |
| mimalloc | 40, 65 | 72, 103 | 83, 121 | 91, 136 |
| mimalloc, purging at once (mirror) | 39 | 55 | 52 | 56 |
| glibc | 22, 35 | 35, 49 | 47, 60 | 50, 71 |
| jemalloc with its background thread | 27, 50 | 39, 62 | 33, 55 | 40, 64 |

There is no leak. The live heap is a sawtooth, and a heap profile attributes nearly all of its rise to the
in-memory part of the history index, which is written out every 7.5 minutes at this load. mimalloc and glibc
keep growing across that release. mimalloc probably starts each thread's new pages in memory that is already
resident. Its options for committing on demand, reclaiming pages and collecting more often left a mirror at
60 to 70 MiB after 7 minutes. Purging at once was not timed: it would fault in every chunk's buffer again.

## Cost

Catch-up of 6 million updates on an idle 32-core machine, in seconds:

| | one core | four cores |
|---|---|---|
| mimalloc | 3.39, 3.40, 4.35 | 2.55, 2.87, 3.18 |
| jemalloc | 4.18, 5.01, 5.42 | 3.28, 3.30, 3.46 |
| jemalloc with huge pages and four arenas | 3.38, 3.89, 4.38 | 2.75, 2.93, 3.39 |

So huge pages are needed, and jemalloc takes that option only from an exported symbol, the product's one
`unsafe` item. With them it may still be 5 to 10% slower, which is within the noise. On a loaded machine, one arena
instead of four lowered the peak of a 2.5-million catch-up from 185-227 to 157-180 MiB, and was faster in
five of six pairs. The product uses jemalloc with huge pages and one arena.
