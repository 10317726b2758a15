# An authority's cost per update

**Problem.** At 50,000 updates/s an authority used 44 us of CPU per update, 23 of them for clients' signatures. Intake ran one
check at a time, so one authority accepted 33,000 updates/s. With 2% invalid signatures, four authorities fell from 50,000/s to
between 24,000 and 32,000. The aim was 25 us, with every signature still checked.

## Result

`scenarios/cpu/authority.toml`: `authority_cpu_mean_cores` / `saved_updates_per_s`, in us per update. "Before" is c8a83d6. "After" also has
the faster state root, the wire encoding and the store's changes. Every run passed the checker.

| machine | before | after | method |
|---|---|---|---|
| AMD EPYC with AVX-512 IFMA, 32 cores, loaded by other work | 43.3, 45.2, 53.3, 120 | **21.5, 22.6, 24.1, 24.9** | alternating, data in memory. The three costliest "before" runs saved only 7,800 to 38,500 updates/s |
| AMD EPYC (Zen 3) with AVX2 only, 32 cores, quiet | 44.5, 44.8, 46.7 | **39.6, 41.8, 42.1** | alternating. A later build alone took 37.8, 38.4 and 42.1 |

So the aim is met with IFMA, and **missed without it**. Signatures alone cost about 20 us there.

| saved updates/s on the quiet machine | offered and valid | before, one run | after, three runs |
|---|---|---|---|
| `overload/one-authority-intake.toml` | 60,000 | 5,400 | 60,500 to 60,800 |
| `overload/invalid-updates.toml` | 45,000 | 14,000 | 45,100 to 45,200 |

With IFMA the profile is now flat: signatures 25%, the allocator 8%, wake-ups 8%, file writes 8%, JSON and Base64 6%, BLAKE3 5%. JSON
grows with an authority's share of the clients, and a lone authority needed 34 and 43 us in two runs of earlier builds.

**Measured again** after the changes of [committee-at-the-peak.md](committee-at-the-peak.md): 22.3 us with IFMA (one run on the loaded machine, before the pacing), and 39.5, 43.1 and 43.8 with AVX2 only.
`one-authority-intake.toml`, `invalid-updates.toml` and `receipts.toml` passed three times each on the latter, at 60,100, 45,100 and 20,000 updates/s. With IFMA, the kernel's zeroing of new pages was 22% of that run's profile, which includes the data in memory.
Larger batches would not close the gap: by Pippenger's count of additions, 512 signatures instead of 256 save about 1 us.

## Signatures

Microseconds per signature, with 256 distinct keys. Each figure is the least of 150 interleaved rounds on one core of a heavily
loaded AMD EPYC, so compare within a column.

| method | curve25519-dalek with AVX2 | with its AVX-512 back end |
|---|---|---|
| `ed25519-zebra`, singly | 43.1 | 31.4 |
| its batch of 64, as intake used | 20.8 | 19.5 |
| its batch of 256, as commitments used | 17.6 | 16.6 |
| eight lanes, each signature alone | 6.5 | 7.6 |
| **eight lanes, in combinations of 16** (`crates/ed25519`) | **3.7**, beside 6.0 and 16.6 for the two rows above | |

The second run was slower throughout: against the lanes alone, the batch of 256 costs 2.7 times as much with AVX2 and 2.2 times with AVX-512.

- **The AVX-512 back end** was the plan. It speeds up only the point additions. The two square roots per signature stay scalar, and were
  already 19% of an authority's profile. It also needs `--cfg` in `RUSTFLAGS`, which an exported variable silently replaces.
- **`ed25519-simd`** does what we need, but refuses to compile unless the whole program requires AVX-512.
- **Eight lanes** won. One signature takes each 64-bit lane through decompression and a radix-16 double multiplication. It needs no
  build option. Other CPUs keep the batch of `ed25519-zebra`.
- **Combinations** came second. Doublings were 45% of the lanes' time, and a random linear combination of the 16 signatures in a lane shares
  them. If one fails, its 128 signatures are checked alone, at 10 us each in all instead of 6. A sender can cause that only until it is isolated or suspect.
- **Four lanes of AVX2**, with ten limbs of 25.5 bits and the same formulas, lost. An untuned prototype took 33.0 us where the library's batch
  took 28.4 and the eight lanes 6.5. The estimate had been 40% less than the library. A product needs 100 multiplications for four lanes instead of 50 for eight.

The price is 550 lines of curve arithmetic of our own, on which validity depends. What limits the risk:

- It handles only public data, and never signs.
- `ed25519-zebra` confirms each rejection, so the lanes alone can refuse nothing.
- A false acceptance needs a wrong result to be exactly the identity, with z not zero. Every field operation restores one bound on its
  limbs, so no caller has to track them. A test compares each with big integers on extreme limbs.
- Tests compare its unconfirmed verdicts with the reference on every flipped bit, all mixed orders, all 14 x 14 encodings of small
  order with their neighbors, the largest scalars, and errors that would cancel without the weights. They cover the lanes only on a CPU that has them.
- The intrinsics are safe functions. The one `unsafe` call follows the detection of the CPU's features.

**Review.** A model-labelled review derived the limb bounds again and found no fault. On 937,614 crafted signatures in 6,237 batches of
0 to 299, a third of them invalid, the lanes' unconfirmed verdicts equaled the reference's. The tests were weaker than the code: 21 of
56 planted faults passed them, among them weights of 8 bits, constant weights, a zero test that read one byte of each limb, and a
decompression that accepted every encoding. Such a fault changes few or no verdicts on signatures that were not crafted for it, so weights,
the zero test and decompression now have tests of their own. Seven faults still pass:

| Fault | Why no test fails |
|---|---|
| Any one of the three conditions of `find_small_order_lanes` is removed | The other two suffice for a point on the curve |
| The validity mask of A, or of R, is ignored | No encoding off the curve is known that satisfies the equation |
| `is_batch_valid` confirms only the first rejection | It matters only after a wrong rejection |
| `is_batch_valid` accepts everything on other CPUs | A CPU with the lanes never runs that line |

The first version took 12.3 us beside a batch of 24.5. `array::map` did not inline closures that have target features, and plain loops
gave 9.5. LLVM then turned the shifts that multiply by 19 into pairs of 32-bit multiplications, so they are now one `vpmullq`.

## Intake

Checks now run on all cores. Each reserves its part of the stream's rate and window until it completes.

Parallel checks alone would make junk worse: only accepted updates are charged to the stream, so one client could have taken every core
instead of one. Hence isolation (docs/protocol.md). It counts duplicates and wrong keys too, because their signatures are valid and cost as much.
Rejected: refusing such a client with 429, which punishes an exchange for one bad user; and a batch per client, which loses batching when clients
are many. Skipping isolated clients with `FairQueue::pop_if` would visit each of them for every dequeued update, so `drain_if` keeps a cursor.

The first version gave all isolated clients one core and batches of 256. It passed `invalid-updates.toml` on the development machine, and saved
only 24,900 updates/s of 45,000 on the quiet one. The scenario's only client is always isolated, and with 2% invalid signatures every batch
fails. Without the lanes that costs 61 us per update, so one core is too little. Isolated clients now get a quarter of the cores, and batches of 8.

## The rest

| change | share of the profile before |
|---|---|
| Update digests and signing digests are hashed 16 at a time | 4.9% |
| Payers' keys are prefetched before admission looks them up | 0.8% |
| The stream's pending updates are in a hash set, not a B-tree of bodies | 0.6% |
| The table of recent updates hashes with `foldhash`, not SipHash | 0.3% |

**The state root is still computed twice.** The builder needs it before the certificate exists, and the store needs its own tree for balance
proofs and snapshots. Since only changed leaves are hashed, the second costs about 0.5 us per update. Sharing the tree would save that, but would tie the
store to uncertified state, and lose the one check of the store's balances against the certified root.
