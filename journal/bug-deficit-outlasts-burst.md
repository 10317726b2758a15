# Mirrors stayed at the deficit's cap after a burst

**Found by** a model that repeated [a tester's burst](bug-minimum-rate-displaces-feed.md#on-real-processes-with-wider-links) after the fix of the minimum rate, with clients
that keep their rate however slowly they are answered. All 24 mirrors still stayed 15 to 20 checkpoints behind, 22 of them without a parent.

**Causes.** They were found by switching rules off, not by a trace of single requests. A mirror that only keeps pace stays at the cap, and three rules kept it there:

- The overloaded committee made a checkpoint every 400 ms, but each counted as 250 ms, so the required pace was twice the ledger's.
- At the cap every mirror asked the authorities for each new chunk, instead of sharding it. Their queues were seconds long, and took their uplinks from the feeds.
- A mirror at the cap left a new parent at its first delay, although only a feed could have closed its gap.

**Fix.** A checkpoint counts as the mean interval, up to 1 s. Chunks that no mirror offers stay sharded at the cap. A mirror that lacks at most 40 checkpoints
keeps its parent while it has chunks to download.

| real processes, at load averages of 50 to 95 on 8 cores | runs in which the tree formed again within 25 to 35 s |
|---|---|
| none of these changes | 0 of 2 |
| No change of parent within 4 s of subscribing | 0 of 1 |
| Less use of the authorities only | 0 of 1 |
| That, and keeping the parent | 0 of 1 |
| The credit only | 2 of 3 |
| The credit, and less use of the authorities | 1 of 1 |
| Never leaving a parent at the cap, as a control | 1 of 1 |
| All three, with two variants of the rule for authorities | 5 of 5 |

The machine was so busy that some reads failed in every state, so these are counts of few, noisy runs. At load averages of 26 to 56, the final code answered every read
again after 3.0 s in the tester's case, 7.1 s with a stream rate of 10,000, and 10.9 s with the steady clients, in one run each.

**Tests.** `mirrors_recover_from_a_burst_while_checkpoints_are_slow`, in which 23 mirrors stayed behind, and `deliveries_that_gain_on_infrequent_checkpoints_cause_no_deficit`.

**Cost.** While checkpoints are slow, authorities take over later. A faulty parent that reports delay keeps a mirror with a short gap, which then downloads
at the required pace or 90% of its measured link. Mirrors that pose as importers can delay a new chunk by the steps of an import, at the cap too.
