# Fetching and serving in a herd

At `c8a83d6` a herd's member on a 1 Gbit/s link spent 4.3 us per update. Wake-ups took 0.95, the sync machine 0.69, and serving 0.50.
Its uploads shrank when its store lagged, and a mirror that was short of CPU time reported another bottleneck.

## Methods

- **Simulated:** `bench herd --cases zone`, one seed. "80" is 13 authorities and 160 mirrors, half of which return from 200 s. Its floor is 17.8 s, or
  18.7 s with TCP's headers. "80, short" has 7 authorities and 160 s, with a floor of 14.3 s. "200" has 400 mirrors and 200 s. The simulator sends plain chunks.
  The slowest mirror moves by about a second with any change, so smaller differences mean little.
- **Real:** `bench catch-up-herd` with 3 million updates and data on tmpfs, on a quiet 32-core AMD EPYC virtual machine without AVX-512 IFMA. Variants
  alternated, three runs each. CPU time includes the start, and the first touch of about 850 MiB.

## Serving from memory

The machine keeps each verified reply as it arrived, announces it at once, and signs it once for all peers. It cannot evict a chunk before the store has it,
since a refusal of announced data is an incident. If unwritten chunks fill the cache, further ones are announced when they are written.

| 80 | median, s | slowest, s | across zones | served from memory |
|---|---|---|---|---|
| `c8a83d6` | 21.3 | 25.8 | 6.6% | |
| the cache, and an upload window that ignores the store | 20.7 | 23.7 | 5.4% | about 75% |

A cache of 128 MiB served 46%. Memory is not free: on our virtual machines the first touch of a page cost up to 2.5 ms per MiB, or more than all other work on
those bytes, and was 33 to 48% of a short run's profile. So a chunk also leaves once every follower has it. We did not measure that rule by itself.

Near the head on a slow link nothing is cached. The store keeps pace there. We first cached there too, and `sweep --seed 283` then ended with three
mirrors behind. That says little: with that seed's parameters and seeds 0 to 5, half of the runs end behind, with the cache and at `c8a83d6` alike.

## Runs

We expected to need a new message and a new proof, so that one signature covers several chunks. But signing was 0.3% of the profile. The cost was in
small messages, each with its system calls and wake-ups on both sides. The transport already writes queued frames together, so a run is just four
requests in a row, and a server that answers them in one turn. No message and no proof changed.

| 80, with the other changes | acknowledgements per chunk | median, s | slowest, s | across zones |
|---|---|---|---|---|
| single chunks | 1.01 | 21.5 | 25.7 | 6.5% |
| runs of four | 0.43 | 20.7 | 26.0 | 4.9% |

Checkpoints have 11 chunks here, so a mean run has 3.7. Asking slow sources for single chunks was no better: they then look slower still.
Authorities serve no runs, because the bound for catching up rests on their equal shares. Runs from current mirrors have a cost. Under `--cases adaptive` (80, short), survivors
answered 99.92% of their reads, against 100% with no server sending runs. But when only mirrors that are far behind sent them, a mirror with a slow disk took 57% of its bytes from
authorities, which a test forbids. We have not found why, and left that change out.

Holdings were the most frequent message: 50 followers, 13 times a second. Pushing 2.5 times less often left the median at 20.6 s, so a bulk download pushes half as often.

## Wake-ups and deadlines

A quarter of the simulator's own CPU time went into recomputing every request's deadlines at each step. We planned a heap. But the deadlines derive from
medians that change with each reply, so a heap needs either stale keys or as many updates. No timeout is under 150 ms, so a bulk download
reviews its requests every 30 ms instead. That removed them from the profile.

The driver also sleeps for one run's time on the link, 8 ms at 1 Gbit/s, and then handles all inputs. Above 4 Gbit/s it does not sleep.

| real, 8 mirrors of 3 cores at 1 Gbit/s | us per update | median, s |
|---|---|---|
| no sleep | 2.61, 2.82, 2.39 | 11.2 to 11.3 |
| **sleep (kept)** | 2.45, 2.31, 1.98 | 11.2 to 11.3 |

The links need 10.8 s for those bytes.

## Where chunks are decoded and hashed

| real | on the sync task | **as one task per run (kept)** |
|---|---|---|
| 8 mirrors at 1 Gbit/s, us per update | 2.16, 2.39, 2.05 | 2.45, 2.31, 1.98 |
| 6 mirrors of 4 cores without caps, s | 2.39, 2.44, 2.48 | 6.40 (the machine's first run), 2.35, 2.36 |
| the same, us per update | 2.27, 2.24, 2.30 | 6.07, 2.50, 2.50 |
| one mirror on one core, million updates/s | 0.89, 0.84, 0.94 | 0.95, 0.85, 0.86 |
| one mirror on four cores | 1.60, 1.48, 1.50 | 1.60, 1.59, 1.48 |

So the tasks gain almost nothing on idle cores. We kept them for a mirror whose threads each get a fraction of a core: decoding and hashing were 35% of
its profile, all on one thread. Without caps the herd reaches 1.3 million updates/s, which **misses** 2 million. Its mirrors used 3.1 of 4 cores.

We did not build hashing in the connection's task. It would hash unsolicited replies before any rate limit, and share one core with TLS when there is one source.

## The tail

The herd's uplinks are all full, so whatever one member does not upload, all lack. A member that fell behind had only chunks that everybody had,
uploaded 100 Mbit/s, and downloaded 500 to 730.

| change | size | slowest, s | served from memory |
|---|---|---|---|
| none | 80 | 26.0 | 73% |
| ask mirrors that are far ahead below 95% of the pipeline instead of 75% (kept) | 80 | 26.4 | 73% |
| that, and imports only among the oldest 200 chunks | 80 | 25.1 | 75% |
| that, and a reorder window of 512 MiB | 80 | 22.5 | 95% |
| a lookahead of 1 GiB, 512 and 320 MiB beyond the first gap; 384 was chosen | 80, short | 20.1, 18.6, 18.1 | 76, 94, 99.6% |
| the same while a fifth of the mirrors drip | 80, short | 22.7, 20.3, 20.9 | 76, 96, 99.4% |
| at 512 MiB, servers weight a member that trails them 1, 4 or 8 times (dropped) | 80, short | 18.7, 18.6, 18.5 | |
| at 512 MiB, the 95% above and runs from slow sources too (kept) | 80, short | 18.1 | 96% |
| a member with under 24 inbound peers chooses more (**kept**) | 200 | 23.1 to 22.4 | |

**Wrong guess:** priority at the servers. Little of a reply's time is spent in the server's queue. The uplink is shared by connection, so a member's rate follows its
number of sources: the slowest had 35 in its zone, and a typical one 40 to 45. With the last row, 200 mirrors have a median of 20.8 s, take 0.1% of their bytes from
authorities, and 3.3% across zones.

The lookahead counts from the first gap, and peers compare that height too, since a store that is far behind commits only every 3 s. Counting from the stored checkpoint
would move a member by over 300 MB at each commit.

**A fixed lookahead held the fast members back.** We had tuned it on herds that start together. So it now grows at twice the link's rate while the pipeline has space,
and shrinks at a quarter of it. These runs have the store's rare commits and the further peers. The last row was measured with a limit of 994 MiB.

| 80, short: median and slowest, s | `zone` | `waves` | `mixed-links`: fastest | `zone`: served from memory |
|---|---|---|---|---|
| `c8a83d6` | | 16.8, 20.5 | 9.4 | |
| fixed at 384 MiB | 17.2, 21.3 | 20.2, 24.3 | 12.8 | 99.7% |
| fixed at 640 MiB | 17.1, 19.6 | 18.3, 21.7 | 11.9 | 93% |
| none | 17.2, 19.5 | 17.0, 20.5 | 11.8 | 87% |
| **adaptive (kept)** | 17.1, 20.6 | 17.1, 21.1 | 12.5 | 93% |

Two results are **worse than at `c8a83d6`**, for reasons that we have not found. The fastest mirrors of `mixed-links` take a third longer. Under `adaptive`, the median went from 16.7
to 18.0 s and the slowest from 17.8 to 22.3 s. An earlier build, without rare commits, further peers and separate verification, had 16.9 and 19.2 s.

At the start a herd's members have nothing to trade, and their pipelines were a quarter full. Four times the share of imports while under three quarters is in flight took the median of a 70 s outage
from 8.5 to 8.2 s. Its bytes across zones rose from 3.9 to 5.6%.

With a fifteenth of the cores on a tenth of the mirrors (`--cases slow-cpus`, 80, short), the median went from 16.8 to 17.0 s. We added no rule that makes such a mirror upload less.
Once it trails, it has nothing that others need.

## The bottleneck in status

A lack of CPU time fills the store's queue, delays polls and limits the pipeline, so it looked like each of the others. It is now tested first, by the process's CPU time,
the sync task's, and the lateness of timers. Lateness covers steal, run queues and quotas alike, with no file in `/proc`.

Eight mirrors at 96% of their links reported `peers`, because each source's own pipeline filled before the link's. We first named the link if the download was near
its peak rate and its sources had together been twice as fast. That never applied, since a source's fastest chunk had shared the link too. Now a herd's member names it when it is near
its peak rate with most of its pipeline queued within the herd. That cannot tell its own downlink from equally full uplinks of its peers.

## Thin links

In `sweep --seed 4`, a mirror that may fetch only from its feed parent closes its gap slowly. Lifting that rule beyond a gap of 80, 40 or 0 checkpoints left 1, 0 and 0 of six such
runs behind, instead of 2. But with the parameters of seed 283 it left all six behind, instead of 3. We dropped it, and
three variants that add only current mirrors or wait for most of the zone. Seeds 4 and 283 pass or fail with unrelated changes, and the cause remains.

## Many slow sources

A test with nine sources of 60 kB/s began to fail after an unrelated change. Its trace showed sources idle for seconds: the link's pipeline follows the delivered rate, and so held four chunks.
One fast reply had shown that the link was not the limit. The pipeline then has space for one chunk from each source. Six seeds took 29 to 38 s instead of 42 to 53 s.
Ignoring the limit of a link that seems full changed nothing. The test allows 10% between two runs, which one of those six seeds still exceeds; two did before.
