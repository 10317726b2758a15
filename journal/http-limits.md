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

## A client's choice of authority

Thirteen authorities that accept updates and drop them cost a client 1 s, then 1.25 s, and so on for each
one that it tries in a row. The client now tries those that timed out last. The first version remembered
the n / 2 most recent timeouts. It halved the dropped updates (798,000 to 426,000 in 45 s), but the visible
p99 under a combined attack got worse, from 4.9 s to 7.4 s; other code changed between those runs too. The
likely cause: honest authorities that were slow once filled the other seven entries, the remaining twenty
streams were exactly full, and the overflow went mostly to the faulty ones. The client now ranks by
consecutive timeouts and avoids at most f authorities.
