# Hashing many short inputs at once

**Problem.** In the profile of a live mirror at 20,000 updates/s, the state root took 3.75 us of 10.8 per update, and the digests of single updates 1.47.
The root rehashed a 16 KiB page for each changed account, because the `blake3` crate fills its 16 SIMD lanes only with consecutive chunks of one input.
An update of 512 bytes gets no lanes at all.

All figures are the lower quartile of 21 repetitions in a throwaway program, from two runs on one core of a busy AMD EPYC with AVX-512. A checkpoint
changes 10,000 balances, whose ranks are log-uniform and scattered over the accounts.

| state root, ms per checkpoint | 10 million accounts | 100 million |
|---|---|---|
| 16 KiB pages, and every upper level again (before) | 12.5 to 15.9 | 34 to 36 |
| 1 KiB leaves one by one with `blake3`, without their parents | 15.4 to 16.4 | 17 to 20 |
| 1 KiB leaves and dirty parents on 16 lanes, without prefetching (other runs) | 3.9 to 5.9 | 8.6 |
| **the same, prefetching the next 16 inputs** | **2.3 to 3.0** | **5.1 to 5.6** |

| | before | after |
|---|---|---|
| digest of a 512-byte update, us | 0.93 to 1.01 | 0.12 to 0.15 |
| hash of all 10 million balances, ms | 16 to 21 | 21 to 37 |
| hash of all 100 million, ms | 203 to 225 | 322 to 452 |
| cached tree with 10 million accounts | 0.3 MB | 5 MB |

**Options.** Smaller leaves alone gain nothing at 10 million accounts, since one lane is 16 times slower per byte. The undocumented `hash_many` of `blake3`
takes one counter for all lanes, or consecutive ones, so it cannot hash scattered leaves; it would do for parents only. So `batch-hash` has its own
compression function, in safe Rust on `fearless_simd`, which selects the instruction set at run time. Property tests compare it with `blake3`.
Digests and roots are unchanged.

**A wrong guess.** The first version was expected to be bound by arithmetic. It spent 63% of its time on the first load of each block: 16 streams of 1 KiB
end before the hardware prefetcher has found them.

**Cost.** Hashing everything is about 1.5 times slower, which a start pays once and a catch-up at each commit. Cloning the larger tree for readers would take 0.2 to 0.5 ms
with 10 million accounts and 15 to 19 ms with 100 million. Copying only the changed paths takes 0.4 to 0.6 and 1.2 to 1.7 ms, so that is the one method.

**Lanes of the native width.** Sixteen lanes take 32 registers with AVX2, which has 16. We expected the spills to cost much, and they cost 6 to 8%. These are ns per input, as the best of 60 repetitions
in two runs on the same CPU, which also ran the AVX2 code:

| input | AVX2, 16 lanes | AVX2, 8 lanes | AVX-512, before | AVX-512, now |
|---|---|---|---|---|
| 1 KiB, scattered over 80 MB | 381, 382 | 358, 363 | 182, 185 | 176, 179 |
| 512 bytes, in the cache | 175, 175 | 160, 162 | 74, 75 | 71, 72 |
| 64 bytes | 28, 29 | 26, 26 | 14, 15 | 14, 14 |
