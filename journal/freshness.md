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

## The gap after a change of parent

After three of ten authorities died, one build was `behind` for 1.4, 1.7 and 0.1 s and an earlier one for 0.1 to 0.3 s. Smaller
runs gave the reverse order. Neither controlled whether a feed root was among the dead, and a zone usually has only one.

`tests/failover.rs` simulates 40 + 60 nodes at 60,000 updates/s, and reads the trees before it chooses whom to kill. Its figure
is the longest time from a certificate until a surviving mirror has stored it. Killing 13 authorities without children gave 213
to 221 ms in four seeds. Killing the roots gave 714 to 1,869 ms.

The messages of one such run, in ms after the kill:

| time | event | floor |
|---|---|---|
| 0 | the connection closes | 0; after a power loss, a timeout |
| 0 to 210 | the orphan asks four of its own descendants, whose offers are stale, and then an authority | one handshake |
| | the new parent sends only new frames, so all 20 mirrors lack 0.2 s of the feed, about 6 MB | no gap |
| 630 | they have waited 150 ms for their parents, and each asks one random authority for a sketch | |
| 760 to 2,645 | the slowest pulls its gap from that authority, at 2 to 3 MB/s, and ignores its parent's later offer | 50 ms at 1 Gbit/s |

We had guessed that the mirrors fetch whole checkpoints as chunks, slowly. In fact chunks are the faster path: pulls have
one source, which paces them and shares 100 Mbit/s among all who chose it. They are not traded, and time out only below 16 Mbit/s.
That fits the 41 machines, where most mirrors fetched few chunks, but their logs are too coarse to prove it.

**Each change by itself.** Means of four seeds in ms. A temporary patch added TCP slow start between zones. All rows limit a pull
to a chunk's bytes, without which the simulator's large updates would bypass the pacing.

| change | roots killed | 15 mirrors killed | a zone's authorities lose power | 15 mirrors lose power |
|---|---|---|---|---|
| none | 1,558 | 1,213 | 1,143 | 1,261 |
| A: an orphan forgets the offers of deeper peers | 501 | 1,100 | 1,148 | 1,174 |
| B: the new parent replays its recent frames | 385 | 439 | 1,141 | 1,185 |
| C: a silent parent is polled and left, and all offers are refreshed | 1,574 | 1,012 | 1,759 | 1,116 |
| D: a large gap is pulled from the parent or fetched as chunks | 950 | 695 | 932 | 924 |
| **all four (kept)** | 227 | 452 | 917 | 612 |

- B departs from a feed without retransmission. That design assumed that a gap concerns one mirror, and that a sketch repairs
  it cheaply; a change of parent gives a whole subtree the same large gap. The feed is still only a prefetch, with no
  acknowledgements, and no promise depends on a replay.
- C alone can do harm, probably because a new parent turns an empty guess into a partial one, and so chunks into pulls. Added to
  A and B, it took the roots' power loss from 1,712 to 804 ms, and the mirrors' from 1,204 to 731.
- Refreshing the offers changed no lag beyond the noise (592, 917 and 612 ms against 504, 928 and 639). It is kept because
  without it a zone could still lack a root after 4 s: each dead candidate costs a 1 s timeout.
- Returning to the parent when its offer arrives, instead of D, was as good after kills (364 against 406 ms), but worse after the
  roots' power loss (737 against 420) and below slow relays (1,357 against 1,144). Dropped.
- Waiting 450 ms for the parent instead of 150, with D: 611 against 406 ms after kills. Dropped.
- D exempts the children of roots, which are too few to pile up. The rows above lack that exemption; [past-runs.md](past-runs.md#freshness-and-throughput) has it.

**Real processes,** scaled down: 7 authorities and 8 mirrors on eight shared cores, 4,400 updates/s of 4 KiB (144 Mbit/s), optimized
development builds, alternating. Two authorities share the mirrors' zone, and so are the roots. The longest time `behind` in ms:

| two authorities fail | before | after |
|---|---|---|
| others killed, no delay between zones | 143, 2,298*, 114 | 83, 172, 122 |
| roots killed, no delay | 262, 1,379, 636, 1,320 | 127, 200, 124, 169 |
| roots killed, zones 50 ms apart | 2,290, 1,072, 719, 1,313, 586, 995 | 221, never current again*, 222, 200, 175, 179 |
| roots paused, zones 50 ms apart | 3,004, 1,672, 2,721 | 706, 736, 427 |

\* Another cluster saturated the machine (load average 190 to 200), and the authorities' own checkpoints were 1.5 s apart. The run ended 4 s after the kill.

Commit `c65446b` gave 288, 206 and 1,129 ms in the second row, so it has the same defect.
These runs, and the herds below, predate the limit of one replay per peer and the tolerance of timeouts during a warm-up.

**Costs.** Each node retains up to 28 MiB of frames. Simulated herds (10 + 80, 120 s, two seeds, before and after) are unchanged:
zone 0.94, 0.94 and 0.97, 0.96; all 2.11, 2.13 and 2.07, 2.11; drip 1.16, 1.19 in both; flood 1.16, 1.11 and 1.09, 1.15;
sources die 0.97, 0.97 and 0.93, 0.98.

**Open.** On 41 machines a few mirrors were `behind` before any failure. Relays on overloaded hosts are the likely cause. The
nearest simulated case, 15 mirrors whose uplinks fall to three quarters of the live rate, has hardly improved: 1,311 against
1,432 ms. Slow roots went from 1,781 to 1,015 ms. A feed from another zone still needs about 0.6 s for handshakes and slow start.
