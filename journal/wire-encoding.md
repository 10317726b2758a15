# Fewer bytes per update

In a herd the link limits the typical mirror, so its bulk time falls only with the bytes. A transfer of 512 bytes with a
random memo has about 450 bytes of entropy: 371 of memo, 63.5 of signature, 8 of nonce, and 8 for payer, payee, amount and
expiry. The aim was 89% with all framing, at a decode cost well under 0.2 us.

## The options

`crates/wire/examples/encodings.rs` keeps plain zstd as a variant beside the product's encoding. It encodes 200,000 transfers
in real chunks, between 10 million accounts with distinct keys, and no pass finds its input in the cache. Times are thread
CPU time in ns per update, the median of five passes, on an AMD EPYC virtual machine at a load of 85 on 32 cores. Sizes are
shares of the updates' bytes; a plain chunk is 100.8%, because of its offset table.

| memos | encoding | size | encode | decode |
|---|---|---|---|---|
| random | **columns** | **87.98%** | 141 | 84 |
| | columns without genesis keys | 93.12% | 186 | 78 |
| | zstd level 1 | 95.16% | 1,342 | 145 |
| | zstd level 3 | 94.94% | 1,718 | 152 |
| text | **columns** | **40.44%** | 1,584 | 466 |
| | columns without genesis keys | 45.56% | 1,644 | 444 |
| | zstd level 1 | 52.94% | 1,730 | 566 |
| | zstd level 3 | 51.47% | 3,008 | 638 |
| none | **columns** | **56.31%** | 84 | 59 |
| | columns without genesis keys | 73.48% | 133 | 55 |
| | zstd level 1 | 80.26% | 527 | 81 |

The text is model-written: a JSON remittance record with three random references and Zipf-distributed invented words.

Plain zstd is ten lines, but misses the aim by six points and costs ten times as much to encode. The columns take about 600 lines,
and the keys take memory. By itself, packing the fixed fields gains 7.7 points, and omitting keys 5.1 more. The four unused
bits of a signature are 0.1 of those. A few huge amounts would widen their column from 14 to 62 bits, hence the exceptions.

The first version decoded in 184 ns, without huge pages, and gathered all keys in a loop of its own on the guess that the
misses would overlap. Huge pages, which the product uses, and a prefetch 16 rows ahead together brought that to 84.

## Does the harness flatter it?

- The harness's accounts share 1,021 keys, so a chunk of 508 updates repeats keys that real accounts would not. That flatters
  plain zstd, and the columns without genesis keys. With the keys no signer is sent, so the headline is unaffected, and each
  mirror still holds and looks up all 10 million entries.
- Its nonces are 64 random bits, the worst case. Counters would save up to 1.5 points more.
- Its expiry is the send time plus one TTL, so sorted expiries differ by 0 or 1 ms and take one bit. Clients with TTLs
  spread over two minutes would need about a byte: 0.2 points.
- Its amounts have 14 bits. Amounts of 32 bits would cost 0.45 points, and 100 million accounts 0.15.
- It opens no accounts. A payer outside genesis costs its key once per chunk, so a ledger of only such accounts gets the 93.1%.

## Where it happens

**Chunks** carry an opaque payload, which the sync machine decodes with the certified size at hand and caches as it came.
A plain chunk starts with a multiple of 4, so an odd first byte marks the encoding and plain needs no header or copy.

**Everything else** is packed in the transport. The packer watches the borsh encoding for writes that parse as updates, so it
knows no message type, and no state machine changed. This costs one more copy than typed columns would. A field for the
received bytes in each feed frame would have nearly doubled the replay buffers, so the transport remembers the last 8 MiB by the
frame's address instead.

**Who has the keys** is a property of a connection. A flag in each request would have missed the feed, and holding
replies until the keys are loaded would have tied the start to a 305 MiB read and stopped a mirror with a damaged file.
The keys were first on the heap, and are now [mapped under a lease](start.md). A plain memory map would be shared and evictable, but a file that changes after its check would
make honest peers look wrong, a truncated one would kill the process, and a hung disk would block the sync task.

## What an attacker gains

- A relay forwards any encoding that decodes to the right bytes. Thousands of tiny zstd blocks, each with its own tables,
  would be valid and slow on every mirror that they reach, so the decoder counts blocks first.
- It can send a chunk plain, which then stays plain in the caches downstream: 12% more bytes for the chunks that it seeds.
- Updates of 4 KiB of zeros expand 60-fold. Budgets count the decoded size. The work per received byte is, by estimate, below
  that of a flood of tiny frames, which was already possible.
- It could make a slow link look fast, while the estimate of the link counted decoded sizes. In the simulator, 17 kB every 20 s on a
  link of 16 kB/s then made 46 requests overdue instead of none, and a catch-up took 800 s instead of 720.
- **Open:** zstd's fast Huffman loop does not check that a stream is used up, and its fallback, which x86 CPUs without BMI2 use, does. A frame
  with one extra byte at the start of a stream decoded to the right bytes, and failed in a build with `HUF_DISABLE_FAST_DECODE`. That define,
  or `DYNAMIC_BMI2=0`, would make all CPUs agree, but the `zstd` crate offers neither by itself, and we have not measured their cost.

## In a cluster

All on one busy 32-core machine, with every answer checked. The share is the harness's: link bytes over update bytes, requests,
manifests, probes and TLS included.

| herd | share | |
|---|---|---|
| 20 mirrors, 200 Mbit/s, 100,000 accounts, random memos | 88.4 to 88.5% in six runs; 91.7% in one on a saturated machine | current after 8.5 to 9.9 s; the floor for whole updates is about 9.3 s |
| `scenarios/herd/text-memos.toml` | 41.0% | 6.7 s, against a floor of 15.5 s |
| `scenarios/cpu/herd.toml`: 10 million accounts, a catch-up of 4 s | 92.0% | most of it precedes the load of the keys |

**The keys cost** 305 MiB and one read and hash per start. That took about 1.1 s of CPU time here, nearly all of it the virtual
machine's first touch of the memory, and ended 4.6 s after the start on separate machines with a cold page cache. The loader runs
at the lowest priority. Authorities share the copy that admission already held.

**One exception to forwarding.** We first had relays forward every payload as it came. But a chunk that has passed through one mirror
without keys then stays at 93% in every cache after it, so a few such mirrors, or everybody's first seconds, cost the whole herd.
A relay with the keys now encodes such a chunk once more, after verifying it. What it forwards is then its own encoding of verified
bytes, as from its disk, so no promise depends on this. Its gain by itself is unmeasured. `scenarios/cpu/herd.toml` still showed 91.7 and
91.9%, since on the busy machine its keys arrived 3 to 5 s into a catch-up of under 5 s. With 200 Mbit/s links and half the
backlog, the keys arrived after 3 to 4 s of 12, and the share was 90.8%. The run on separate machines, with 100 mirrors and 6.1 GB
each, had 89.0% before this change.

**Plain on fast links.** On one core of a quiet machine without AVX-512, `bench catch-up` fell to 1.06 million updates/s while every
chunk was encoded. A source now sends plain chunks to a peer that takes over 2.5 Gbit/s from it. The total rate of a source would be
the wrong signal, since ten receivers on slow links also add up to that.

Each decoder survived 3.6 million inputs of coverage-guided fuzzing (`fuzz/run 150 chunk_payloads packed_messages`).

Not done: a commitment carries 32 bytes of digest per update, which the receiver could recompute. That is 6.6% of a stream's bytes.
