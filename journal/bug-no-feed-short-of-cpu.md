# Mirrors without a feed answer `behind` on a machine short of CPU

**Found by** a developer (a model), in the simulator. At 20,000 updates/s, 12 mirrors without any feed answer every read, with a lag of
about 300 ms. If every process also waits up to 20 ms for a core, and each message up to 80 ms, they lagged by 2 to 3 s and answered none.

**First cause, fixed.** The authorities took the wait for congestion and fell to their minimum rate, so a chunk took 900 ms on an idle link. Polls should
then have shown the delay to be jitter. But they counted only with at most one reply in flight, and the minimum rate alone keeps two there. They now also count
while the window is closed. Over 20 s, the median lag fell from 2.3 to 1.1 s.

**Second cause, not fixed.** One mirror imports each chunk for the others. The manifest, the import and the second transfer take about 350 ms each, which
exceeds the second that a read waits.

**What failed**, in the test's first 5 s, of about 480 reads:

| attempt | failed reads |
|---|---|
| The fix above. It needs about 2 s of polls. | 99% |
| A window of at least 40 ms of the fastest reply so far | 97% |
| Both, and no wait for other importers | 99%, or 71% without the wait for the feed too |
| No window at all, and at most 300 ms of waiting | 75% |
| No window at all, and no wait of either kind | 2%, with 99% of the bytes from authorities |

So even without any protection of the authorities' uplinks some reads fail. Without that protection, 600 mirrors that lose their feeds would ask for 49 Gbit/s.

**Tests.** `mirrors_without_any_feed_answer_every_read_at_full_load`, `authorities_at_their_minimum_rate_learn_that_every_process_waits_for_a_core`, and the expected failure
`mirrors_without_any_feed_answer_reads_while_every_process_waits_for_a_core`.

**Cost.** A node whose minimum rate really fills its uplink can take up to 500 ms of that delay for jitter.
