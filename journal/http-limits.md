# Fairness between HTTP clients, and distrust of nodes

## Problem

The first HTTP server had one global cap each on connections, streams and disk reads, and none on request
bodies. An independent check of P7 took all 128 streams with one client, blocked `/livez` with idle
connections, and added 407 MiB to an authority with 70 unfinished uploads. In the other direction, a mock
node made `quorumsync submit` read a 512 MiB reply.

## Options

| Option | Why not |
|---|---|
| A fixed cap per client | Too small for the usual single exchange, or too large for many attackers. |
| Evict from the largest holder when full, as the peer listener does | Needs a way to cancel each kind of resource, and cuts requests that are half done. |
| **Grant a client no more than stays free** | Chosen. One 60-line type covers all four resources, and refuses before any work is done. |

Only the third was built. Its weakness is that k greedy identities leave 1 / 2^k of the capacity, so about
ten addresses can still exhaust a node without tokens. With tokens that holds only for connections. After
the change the same checks passed.

## Eviction after all

A later review showed what that weakness allows: 8 clients take all streams, 13 all request buffers and 15
addresses all connections, for as long as they stay. A reserve for small holders was considered and not built: by
calculation it raises 15 addresses to about 21.

The objection to eviction was wrong. Every resource belongs to a connection, so one abort handle cancels any of them.
The first rule still decides nearly every request. A client that it refuses is admitted if the largest holder has
twice as much, and that holder's oldest permit is evicted only if nothing is free. In the unit test, each of 100
greedy clients keeps at least 1 / 200 of the capacity. A first version checked the largest holder again after each
eviction, and so could close a connection and still refuse the request.

Reviews traced five more gaps. The sizes are calculated.

| Gap | Fix |
|---|---|
| hyper buffers 408 KiB of a header before authentication: 6.5 GB for one address's connections | 32 KiB (spare capacity let 40,000 bytes pass, but not 57,000), and at most 16,384 connections |
| Unread replies were not charged: 5 MiB per history page, up to 30 MiB per stream | The reply's bytes own a permit until they are sent |
| One POST of 1,000 old updates read up to 256 MiB of chunks in one job of the read pool, twice | 64 lookups per job, and one job per checkpoint's proof |
| A stream outlived the removal of its token | The token is checked before each line |
| A 6 MB list of 2 million empty entries was parsed in full before it was refused | Parsing stops at entry 1,001 |

## One event loop per core

In the profile of `bounded` reads, 60% of the time was the kernel's, and the two largest entries were wake-ups and
context switches. With 64 connections the mirror left 0.5 of its 4 cores idle: tokio's work-stealing runtime
has one I/O driver, and wakes other threads for the tasks that it finds. Now each connection stays on one
single-threaded runtime. The cost is that a large request delays the other connections of its thread.

Scaled down: `wrk -t3 -d5s` against a development build on four cores of a shared machine, syncing 2,000 updates/s,
alternately, with this change alone.

| Connections | Work stealing: thousand reads/s; p99 in ms | One loop per core |
|---|---|---|
| 64 | 135, 150, 142; 3.1 to 3.5 | 171, 193, 176; 2.9 to 3.6 |
| 256 | 162, 173, 160; 4.7 to 5.2 | 172, 221, 178; 3.9 to 4.7 |

The earlier figure of 98,000/s also had a flaw of method: the mirror was confined to four cores after it had started 32
threads. Started on four cores of the 32-core machine, syncing 20,000 updates/s, in release builds and alternately:

| Commit | Thousand reads/s | p99 in ms |
|---|---|---|
| `c65446b`, work stealing | 145, 154, 131 | 1.2, 1.3, 1.4 |
| `d1e59b5`, one loop per core | 173, 180, 176 | 3.4, 2.9, 3.9 |

So the old build met the target too, and the gain of 22% costs 2 ms at p99. The probable cause is that no other thread
can take over a connection while sync work preempts its own. Both meet the 5 ms limit; we kept the higher rate.

## What the limits cost

In a 5 s profile of `bounded` reads at `00c09a8`, the symbols that identify the caller and track its connection had 0.3% of the
mirror's samples. Inlined code is not counted, and we built no server without limits.

Timing the routes on eight cores seemed to show a larger cost: 1,000 balances with proof had a p99 of 113 to 152 ms in five of
six runs, against 15 and 19 ms at `c65446b` on 32 cores. That was no regression. On the same machine, that route alone has a p99
of 20 to 24 ms with either build, in five runs each. Straight after the other routes, it was 158, 20 and 124 ms at `c65446b` and
198, 23 and 23 ms now, with unchanged medians and no retransmission. The cause is not isolated; this virtual machine's slow
first use of memory is our guess.

## Read overload

2,000 connections of `bounded` reads got no 429. That is intended: such a read is answered from memory, so a refusal
would cost as much as the answer. Reads that need the disk queue were refused, but the admitted ones nearly stopped.
Each passed two semaphores, and after each it waited in the HTTP runtime behind thousands of refusals. Now worker
threads take reads directly from a fair queue.

Scaled down: `wrk -t2 -c4000 -d12s`, which ignores `Retry-After`, against a development build on two cores of a shared
machine, syncing 2,000 updates/s. One run each.

| read | answered per second: before, after | p99 of all replies: before, after |
|---|---|---|
| `bounded`, which the change does not touch | 69,000; 95,000 | 145 ms; 114 ms |
| with a proof | 2,100; 33,900 | 3.0 s; 0.22 s |
| `as_of` | 150; 5,400 | 2.5 s and 1,038 timeouts; 0.48 s |

The watermark equalled an authority's newest checkpoint in 334 of 342 samples of these six runs, and was one behind in
the rest. Without readers it was equal in 194 of 195.

## A client's choice of authority

Thirteen authorities that accept updates and drop them cost a client 1 s, then 1.25 s, and so on for each
one that it tries in a row. The client now tries those that timed out last. The first version remembered
the n / 2 most recent timeouts. It halved the dropped updates (798,000 to 426,000 in 45 s), but the visible
p99 under a combined attack got worse, from 4.9 s to 7.4 s; other code changed between those runs too. The
likely cause: honest authorities that were slow once filled the other seven entries, the remaining twenty
streams were exactly full, and the overflow went mostly to the faulty ones. The client now ranks by
consecutive timeouts and avoids at most f authorities.
