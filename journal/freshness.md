# Freshness

**Problem.** A mirror that is cut off together with peers that agree with it sees nothing wrong. A
certificate proves that a checkpoint is complete, and nothing about later ones.

## Options

These were weighed by argument; only the last was built.

| option | why not |
|---|---|
| Compare the newest certified timestamp with the local clock | A wrong clock gives a wrong `current`, and at best the result is a staleness bound. |
| Ask peers for their heights | Any number of mirrors may lie. |
| Ask f + 1 authorities | The one honest authority among them need not have signed the latest certificate. |
| Wait for the highest of the first q replies | One liar that replies quickly with 2^60 blocks every read. |
| Wait until any q replies are at or below the store | Chosen. Safe by quorum intersection, and live on the honest replies alone. |

## Details that mattered

- **A reply to a later probe counts for earlier ones.** The machine keeps, per authority, the newest probe
  whose reply the store has reached, and takes the q-th newest. Lost replies need no bookkeeping, and
  the whole state that readers see is one time.
- **Reads do not queue in the sync task.** They raise one atomic "needed after" time. In virtual time,
  1,000 reads in one second cause 19 to 21 probes (`reads_share_probes`).
- **Replies are unsigned.** TLS authenticates them, and nobody else needs to be convinced.
- **The target is the (f + 1)-th highest reply,** so a false height sizes nothing and shows in no status.

## What went wrong

- **Slow peers could keep a mirror stale for ever.** Starvation was judged only beyond 8 checkpoints of
  lag, and timeouts follow the median latency. With all 12 mirror peers delaying each reply by 700 ms
  (virtual time), the mirror was still 5 checkpoints behind after 15 s, with no overdue request and no
  chunk from an authority. That is more than the second for which a read waits. A mirror that awaits
  peers 80% of the time without gaining is now starved too, and the timeout of a short window is fixed.
- **Silent peers raised the timeout for everybody.** Each timeout doubled an estimator that all peers
  share, up to 3.2 s, and the mirror fell 4 checkpoints behind. The first guess was that retries went to
  other silent mirrors. Sending them to authorities did not make the test pass by itself. Near the latest
  checkpoint only replies now raise the timeout. Both changes were kept.
- **Authorities reported their stored height as a watermark.** The corruption scenario saw one fall from
  17 to 4. An authority cannot tell that its disk is old without probing, so it now reports none.

## The latency of a `current` read

Its p99 was 154 ms on 41 machines in one zone, against a target of 150. A read waits for the next probe, for
a round trip, and for the store if authorities have just signed a checkpoint. `sync.probe_latencies` now shows
the three. Two waits were avoidable:

- Probes were always 50 ms apart, even for 12 reads a second. Now only reads beyond 20 a second are paced,
  and the wait's p99 was 7 to 9 ms. A mirror with many more `current` reads still pays up to 50 ms.
- Each relay packed and hashed a checkpoint before it forwarded the certificate.

Scaled down: 10 authorities and 6 mirrors on one 32-core machine, in three alternating runs. The new build has
the overload changes of [rate-limits.md](rate-limits.md#beyond-the-peak) too; none was timed alone.

| p99 in ms | before | after |
|---|---|---|
| 40,000 updates/s, 10 million accounts | 168, 157, 182 | 116, 124, 107 |
| 20,000 updates/s, 200,000 accounts, all nodes on 10 cores | 143, 113, 97 | 87, 82, 75 |

## Losing the feed

When a zone's authorities died, its mirrors were `behind` for 2.7 s. A mirror without a parent released its
children, and all of them then waited up to 2 s for a parent in the zone, which no longer existed. One slow
relay did the same to its subtree, since all descendants replaced their parents at the same checkpoint. Now
an orphan keeps its children and subscribes again at once, and they wait longer than it does. In virtual time a
subtree then loses at most one checkpoint's feed.

Real processes did not confirm a gain. With 10 authorities and 20 mirrors in three zones on one machine, at
20,000 updates/s, the median mirror fetched 1, 3 and 1 checkpoints as chunks, against 3, 5 and 4 before. But the
longest time `behind` was worse: 1.59, 1.61 and 1.18 s, against 0.67, 0.67 and 1.58 s. We then found a defect that
fits the extra second. An orphan that subscribes at once can ask another authority of the dying zone, and it
waited out the 1 s timeout although that peer had disconnected. A test reproduces this, and it is fixed. The
comparison was not repeated.

## A late feed at 60,000 updates/s

On 41 machines mirrors were `behind` for up to 2.7 s. We suspected the pool's size, but no incident named it: 50 were
late pushes and 32 unanswered reconciliations. The simulator reproduces the lag when one relay's uplink is slow for a
second. Its subtree gets the manifests elsewhere and asks for chunks. Only that relay advertises them in the zone, so
it is asked instead of the authorities, and the feed that it then delivers late is discarded.

`measure_lag_below_a_slow_relay_at_60000_updates_per_second`: 8 mirrors on 720 Mbit/s links, two slowdowns with three
seeds each. The figures are the largest lag of any mirror, in checkpoints of 250 ms; 1 is no lag.

| change | largest lag | kept |
|---|---|---|
| none | 4, 4, 6, 5, 6, 6 | |
| a late feed still completes its checkpoint | 3, 5, 5, 3, 5, 5 | yes, and part of all rows below |
| wait up to 500 ms for the push of a large checkpoint | 4, 5, 5, 4, 9, 6 | no, though it nearly halves the bytes fetched twice |
| replace a parent after six poor checkpoints | 3, 5, 7, 4, 4, 4 | no |
| replace it after two | 4, 5, 5, 4, 6, 6 | no; replacements cascade |
| treat the parent as withholding | 2, 4, 4, 3, 4, 4 | no; it adds little to the next |
| count as starved for a second, and so ask authorities | 2, 3, 3, 3, 4, 4 | yes |

The last applies only above 4 MiB per checkpoint, so a poor feed at the design load does not send 600 mirrors to the
authorities.

41 machines did not confirm a gain: 2.4, 3.0 and 2.9 s `behind` in the three phases, against 2.7, 2.6 and 2.0 s, in one
run each. The median mirror fetched only 5 checkpoints as chunks, and the worst 21.
