# Streams and batches with proofs

**Problem.** Timing every route on 12 million updates found two outliers: 38 s to stream the busiest
account's updates with proofs, and a p99 of 26 ms for 1,000 balances with a proof.

## Cause

The guess was that a chunk's tree was hashed once per update. It is hashed twice per chunk: to verify it, and
for the proof. The busiest account occurs in every chunk, so its stream reads all 6.2 GB and sends 3.6 GB,
because a proof reveals whole 1 KiB leaves. No cost dominated the profile: reading took about 27%, BLAKE3 22%,
JSON's scan for escapes 10%, Base64 4%, and comparing each tree node with every proven range 3%. But a stream
read, proved, encoded and sent one checkpoint at a time, so none of these overlapped.

## Options

A four-core mirror on a 32-core Zen 3 virtual machine, with 2.7 million updates whose chunks were not in the
page cache, read by `curl | head | wc`. Three alternating runs; a balance figure is the median of 15 requests.

| Variant | Stream, s | 1,000 balances, ms |
|---|---|---|
| None of the three changes | 5.18, 5.76, 6.27 | 17.0, 17.5, 17.7 |
| All three | 1.93, 2.01, 2.03 | 11.3, 12.6, 13.3 |
| Without preparing lines in parallel | 4.35, 4.66, 4.70 | 11.5, 13.0, 13.9 |
| Without one pass over sorted ranges | 1.62, 1.97, 1.99 | 16.9, 17.6, 24.6 |
| Without SIMD Base64 that bypasses the JSON encoder (**the product**) | 1.72, 1.96, 2.12 | 11.2, 13.3, 13.8 |

With all three, 12 million updates took 8.3, 8.4 and 13.8 s. The first row scales to 26 s at that size, so
the gain is a factor of 2.9, and part of the earlier 38 s has another cause.

The last two changes together save 19% of a sequential stream, but nothing of a parallel one, which at 410 MB/s
is probably limited by its client. Commit `2ddfdb5` has the faster encoding, and a later one removes it.

## Cost

Read-ahead uses the same fair queue as other disk reads. It buffers at most 7 lines per client and 14 per
node; a stream that gets no permit is sequential. With four authorities and a mirror on four cores of a loaded
machine, at 4,000 updates/s, four streams that kept rereading all history with proofs raised the mirror's lag from
173 to 199 ms in the median, and from 315 to 368 at most. All 100 `current` reads were answered, in a median of 9
instead of 1.4 ms.

A balance proof still hashes the other 15 KiB of each account's page. Caching leaf hashes would avoid that, but
BLAKE3's stable interface returns them only one at a time, without SIMD across leaves, which would slow every
state root. That was not built.
