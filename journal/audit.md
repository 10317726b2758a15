# Offline audit

## Problem

On 12 million updates and 32 cores, `quorumsync verify` was stopped unfinished after 30 s, and
`export updates` took 10.9 s. Batched Ed25519 at about 15 µs per signature allows 6 s.

- `verify` rebuilt each checkpoint on one thread: admission, packing, chunk hashes and the state root.
  With 10 million accounts, a checkpoint of 5,000 transfers changes a large part of the 80 MB balance
  column's pages, and there are 2,400 checkpoints.
- `export` split one checkpoint into 20 tasks and joined them before the next.
- Both verified certificates on one thread, which would dominate on a long, mostly idle ledger.

## Options for the state root

| option | verdict |
|---|---|
| check it only now and then, as a mirror does | Rejected: a quorum could have certified a false root in between, and proofs against it would verify. |
| several copies of the state, each checking every k-th root | Not tried. It costs 80 MB per copy and hashes more pages. |
| **hash the changed pages on all cores** | Chosen. Nodes leave it off, as their cores have other work. |

Certificates, payloads and row encoding are now ordered parallel maps, each on its own threads, so the
short tasks of the state root never queue behind a batch of signatures. Order and packing are checked with
the signatures, and admission on all cores. Execution and the duplicate filter's inserts remain serial.

## Results

600,000 updates and 10 million accounts, development profile, one run each on 8 cores that were shared
with builds, so CPU time is the more reliable column. The CSV outputs were identical. The changes were
measured together, before admission became parallel. [Performance](../docs/performance.md) has the figures
at 12 million.

| command | before | after |
|---|---|---|
| `verify` | 11.5 s, 19.9 CPU-s | 4.0 s, 10.8 CPU-s |
| `export updates` | 2.3 s, 4.9 CPU-s | 0.56 s, 1.6 CPU-s |
| `export updates --format jsonl` | 3.1 s, 9.0 CPU-s | 0.69 s, 2.3 CPU-s |
| `export balances` | 0.78 s, 1.8 CPU-s | 0.45 s, 1.2 CPU-s |

`export` also got a SIMD hexadecimal encoder, and no longer searches CSV fields for characters to quote.
Its largest cost is now the update digests, at 36%. In `verify`, curve arithmetic is over half.

## Wrong guess

We left admission serial at first, as it is two look-ups per update. Both miss the cache: they were over
half of the remaining serial time, which would have been 7 s for 12 million updates.
