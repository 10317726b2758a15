# An authority's minimum rate displaces its feed on a thin uplink

**Found by** the overload sweep, in seed 283: 40 mirrors in four chains, all on links of 13 Mbit/s for a ledger of 8. After a pause, many stay about ten checkpoints behind or more.

**Cause.** An authority serves one stream's rate at any delay, which is 5.1 Mbit/s here. With 8.3 Mbit/s of feed and manifests that exceeds the 12.4 Mbit/s that the link
carries. While mirrors ask, each root therefore suspends its feed for about a quarter of the checkpoints. Its chain fetches those, partly from authorities, which sustains the demand.
The links could carry the ledger itself, so this calculation does not excuse the seed.

Seed 1186 is of this kind too. Its links carry 1.39 times the ledger's rate, the roots serve their minimum of 0.5, and their feeds get 0.7 to 0.8.

**Not fixed.** A child that reports delay falsely looks the same, so a lower minimum would [break that guarantee](bug-minimum-rate.md).

| attempt, before audits on thin chains [became rarer](bug-audits-and-manifests-break-thin-chains.md) | mirrors behind at the end |
|---|---|
| none | 21 |
| A minimum of half the ledger's rate only | 1 |
| Authority links of 15 or 20 Mbit/s, as a control | 0 and 1 |
| Serving only the minimum for 1 s after a child has lagged | 18 |
| Suspending a lone child after 2 or 4 s instead of 0.5 s | 40 |
| Moving late mirrors to shallower parents | 12 to 32 |

**Test.** The expected failure `sweep_seed_283_ends_with_every_mirror_current`.

## On real processes, with wider links

An independent tester (a model) ran 4 authorities and 24 mirrors on links of 4.2 times the ledger's rate, and tripled the load for 5 s. In 3 of 4 runs the feed tree
dissolved, and the mirrors were still behind 45 to 60 s later. With three times the authorities' links they recovered in 3.8 s. The cause is not traced: by
calculation the minimum rate, two feeds and its own stream take 4.3 times the ledger's rate from each authority. No fix has been tried, and no test shows it.
