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
| hash each checkpoint's changed pages on all cores | The first choice; see the last section. |
| **check a batch of roots, one subtree per task** | Chosen. |

Certificates, payloads and row encoding are now ordered parallel maps, each on its own threads, so the
short tasks of the state root never queue behind a batch of signatures. Order and packing are checked with
the signatures, and admission on all cores. Execution and the duplicate filter's inserts remain serial.

## Results

600,000 updates and 10 million accounts, development profile, one run each on 8 cores that were shared
with builds, so CPU time is the more reliable column. The CSV outputs were identical. The changes were
measured together, before admission became parallel. [past-runs.md](past-runs.md#reads-and-commands) has the figures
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

## Roots in batches

`verify` still took 25 s for 12 million updates, with 310 CPU-seconds, so 20 of 32 cores were idle. In the
profile, signatures took about 12 µs per update, BLAKE3 5.5 and the kernel 4.2, much of it in switching
threads. Each checkpoint forked and joined twice, on cores that signature threads occupied, and rehashed
16 KiB for each changed page.

Now a batch of about 100 checkpoints executes first. Each 1 KiB leaf of the balance column is then rolled
back through its postings, and each parent merges its children's lists of versions. Every root is still
checked, with one fork and join per batch and no second copy of the state. Admission is serial again: it
reads decoded IDs and signers instead of the chunks, and prefetches the keys.

With both changes, 6 million updates took 5.2 and 4.8 s and 120 CPU-seconds, which is 0.83 instead of
2.1 µs per update. At 20 CPU-µs per update, 32 cores need at least 7.5 s for 12 million.
[past-runs.md](past-runs.md#reads-and-commands) has the runs at that size.
