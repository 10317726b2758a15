# Many streams, and history pages of scattered updates

## Streams

Each unfiltered stream encoded every line again, which is about 3.6 MB per checkpoint at 20,000 updates/s. A stream that fell behind got no sign of it.

| Option | Why not |
|---|---|
| Encode each line at the commit | Costs every mirror, with or without streams. |
| The first reader encodes, and the others await its result | They would wait for that client's turn in the fair queue, which it can delay at will. |
| **Each reader queues its own job, and the first to run encodes** | Chosen, and the only one built. |

Charging a shared line to each reader would need 900 MB of the 512 MiB of reply buffers for 256 streams. Shared lines so have a budget of their own, until their last reader
has sent them. If readers that never read exhaust it, lines are still encoded once, and are charged to each reader as before.

A field with the lag on each line would tell only the programs that look for it. An error line reaches all of them, and the documented reaction, to resume, loses nothing.
The rule compares the lag with the stream's own least lag, so a long catch-up that gains is never ended.

`scripts/measure_streams.py` opened 256 streams at 20,000 updates/s on a quiet 32-core machine, for 20 s or with proofs 30 s, in three alternating runs.

| | Streams | Sent, GB/s | The mirror's cores |
|---|---|---|---|
| Before | 255 lagged without a sign | 2.15 to 2.34 | 18.3 to 19.2 |
| Shared lines | 255 live | 3.77 to 3.81 | 1.9 to 2.0 |
| Shared lines with proofs | 255 live | 7.36 | 3.8 to 4.1 |

The last stream got 429 in every run, because a client may hold only as much as stays free. The capacity is now 512, of which one client gets 256.
With that, all 256 stayed live in three runs of 15 s: 3.8 GB/s on 2.2 and 2.0 cores, and with proofs 7.4 GB/s on 3.9.
On a machine at a load average of 140, one run ended with 49 streams live, 207 ended by `rate_limited`, and none lagging without a sign.

## History pages

A page of an account with one update per chunk read and hashed 256 KiB for each entry.

| Option | Why not |
|---|---|
| Fewer chunks per page | Evens out pages, but makes no history faster. |
| Compare the chunk's CRC instead of its digest | Still reads all of it. |
| Cache the hashes of each chunk's subtrees | Helps only a repeated read, and most history is read once. |
| Store those hashes | A new format, and nothing for existing data. |
| **Read only the update; check its signature, and its ID in the index** | Chosen, and the only one built. |

The signature shows that the bytes are an intact update, and the ID that it is the one at this location. Any failure repeats the read with the whole chunk, which reports the damage.
One case needed a guard: zeros from the signer on are a valid signature under ZIP 215, and parse if the update has no memo.

A proof needs the whole chunk's tree, so pages with proofs only got a smaller budget. The table has the mirror's CPU time for 500 requests at random cursors, in two alternating
runs on a 32-core machine with AVX-512 at a load average of about 70. The ledger had 10,000 accounts and 900,000 updates in the page cache.

| Page | Before: entries; ms per page | After |
|---|---|---|
| Busy account, `limit=100` | 100; 0.85 and 0.54 | 100; 0.95 and 0.68 |
| Scattered updates | 34; 8.0 and 7.3 | 70; 4.0 and 3.8 |
| The same with `order=desc` | 33; 7.7 and 7.8 | 69; 4.0 and 3.2 |
| Busy account, `limit=1000` | 1,000; 5.1 and 5.2 | 1,000; 5.6 and 4.8 |
| Scattered, `limit=1000` | 34; 9.3 and 10.0 | 120; 7.3 and 6.8 |
| Busy account with proofs | 100; 1.5 and 1.7 | 100; 1.6 and 1.5 |
| Scattered with proofs | 34; 14.3 and 14.7 | 9; 4.2 and 4.3 |

A scattered entry costs 55 us instead of 230. Among pages of the default limit, the slowest took 17 to 27 times as long as the fastest, and now takes 4 to 6 times.
Half of that comes from the smaller budget. Per entry, scattered updates still cost 6 to 8 times as much as dense ones, and 30 times with proofs.
