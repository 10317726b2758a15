# An authority's minimum rate displaces its feed on a thin uplink

**Found by** the overload sweep, in seed 283: 40 mirrors in four chains, all on links of 13 Mbit/s for a ledger of 8. After a pause, many stay about ten checkpoints behind or more.

**Cause.** An authority serves one stream's rate at any delay, which is 5.1 Mbit/s here. With 8.3 Mbit/s of feed and manifests that exceeds the 12.4 Mbit/s that the link
carries. While mirrors ask, each root therefore suspends its feed for about a quarter of the checkpoints. Its chain fetches those, partly from authorities, which sustains the demand.
The links could carry the ledger itself, so this calculation does not excuse the seed.

Seed 1186 is of this kind too. Its links carry 1.39 times the ledger's rate, the roots serve their minimum of 0.5, and their feeds get 0.7 to 0.8.

**First attempts.** A child that reports delay falsely looks the same, so at first the minimum was [kept](bug-minimum-rate.md).

| attempt, before audits on thin chains [became rarer](bug-audits-and-manifests-break-thin-chains.md) | mirrors behind at the end |
|---|---|
| none | 21 |
| A minimum of half the ledger's rate only | 1 |
| Authority links of 15 or 20 Mbit/s, as a control | 0 and 1 |
| Serving only the minimum for 1 s after a child has lagged | 18 |
| Suspending a lone child after 2 or 4 s instead of 0.5 s | 40 |
| Moving late mirrors to shallower parents | 12 to 32 |

## On real processes, with wider links

An independent tester (a model) ran 4 authorities and 24 mirrors on links of 4.2 times the ledger's rate, and tripled the load for 5 s. In 3 of 4 runs the feed tree
dissolved, and the mirrors were still behind 45 to 60 s later. With three times the authorities' links they recovered in 3.8 s.

**Cause.** The same. One stream's rate is a setting, which a small committee needs to be 1.5 times the ledger's rate or more. Authorities served that, and
mirrors half of it, whatever it did to their feeds. Mirrors with late feeds reached the deficit's cap, left their parents and asked the authorities,
so the demand never ended. In the simulator all 24 mirrors stay behind with a ledger of 2 Mbit/s, a stream of 5.1, and links of 8.4 and 5.

## Fix

One stream's rate now counts only up to an eighth of the uplink that the node has measured. Without a child, or with a measurement of eight ledger rates, it counts
up to 640 kB/s in any case, because small frames, and replies on a long path, show little of an uplink. Half of the ledger's rate, on which the bound for catching up rests, stays unconditional.
That simulated burst now ends after 10 s, and seed 283 ends with every mirror current. Either this fix or one in the choice of parents suffices for that seed.

| simulated burst with a ledger of 4.8 Mbit/s, links of 20 and 12, and a stream of 51 | slowest mirror with two seeds, s |
|---|---|
| no change | 30.7 and 16.6 |
| At the deficit's cap, authorities are not asked first for a new chunk that no mirror offers | 31.4 and 19.7 |
| They are asked first only while catching up | 19.6 and 11.7, with 49 relapses |
| No mirror leaves its parent at the cap, as a control | 10.3 and 15.9 |
| An eighth of the uplink, beside a feed only | 10.0 and 10.9 |

With authority links of 10 Mbit/s, limiting childless nodes too lowered 16.8 s and 6 relapses to 11.8 s and none, in one seed.

**Tests.** `mirrors_recover_from_a_burst_although_one_stream_could_fill_an_uplink` and `sweep_seed_283_ends_with_every_mirror_current`.

**Cost.** On an uplink of less than eight streams (41 Mbit/s by default), a child that reports delay can hold an authority below one stream's rate, down to
half of the ledger's. `child_that_reports_delay_does_not_lower_the_minimum_rate` required 576 kB/s on an uplink of 1,250 with a feed of 512, and now gets 293.
It now requires half of the ledger's rate there, and one stream's rate on an uplink of eight. With all fixes of the burst, some thin seeds recover
later and others sooner: 71 takes 51 s with 3 relapses instead of 19 s, and 145 takes 31 s instead of 46.

**A regression.** The first version limited every node with a child. An independent tester (a model) found that 13 kB checkpoints measured an unlimited uplink
at about 1 MB/s, so a distant herd lost ground. Hence the exception above, and `small_checkpoints_do_not_lower_the_minimum_rate_of_a_wide_uplink`.
The tester also read that the spare uplink is charged a full chunk for each small one. That is older, and unchanged.

That fix alone did not end the real burst, which had [further causes](bug-deficit-outlasts-burst.md).

**Open.** In seed 1186 the links cannot carry a feed and half of the ledger's rate. A lower share would weaken the bound against children that report delay.
`mirrors_recover_although_an_uplink_cannot_carry_a_feed_and_the_minimum_rate` is an expected failure with 12 mirrors, which recover with authority links of 35 Mbit/s instead of 15.
