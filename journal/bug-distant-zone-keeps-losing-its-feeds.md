# A relay left a distant parent for its own descendant's slot

**Found by** the overload sweep, in seed 1172: four zones, 600 ms apart, on links of 1.6 times the ledger's rate. A minute after the overload,
eight mirrors still lagged by 10 to 30 checkpoints.

**How it showed.** The first guess, that the zone without an authority stayed behind, was wrong. That zone held the only feed slots of three
authorities, and recovered. The mirrors of two other zones formed chains below it, and each chain lost its root about every 9 s.

**Cause.** A lagging mirror [leaves a slow parent in another zone](bug-slow-distant-feed-parent.md) if its own zone has a free slot. The end of its own chain
always has one. So the head of each chain left soon after TCP's slow start, when the feed had begun to gain, and all below it lost their feed. It then
subscribed in another zone again, and downloaded twice what the new feed brought during its slow start. The eight mirrors left in this way 31 times.

**Fix.** For a mirror with children, only a slot at its own depth or above counts, since a deeper peer may be a descendant.

| slowest mirror, with the case's random seed set to | 1172 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| before | behind | behind | behind | 85 s | behind |
| after | 44 s | 52 s | 51 s | 85 s | 55 s |

**Options that lost**, on seed 1172.
- Waiting for the feed throughout its slow start left six mirrors behind, and one request at a time during it left five.
- Counting only slots of current peers took 64 s. Together with the fix, and with no time counted during slow start, it took 59 s.
- An authority that adds its acknowledged replies to its measured uplink takes a second child, and the case took 36 s. That leaves the cause in
  place, and a [second child](bug-simulator-undercounted-bytes.md#the-pause-on-thin-links) slows recoveries on other links.

**Test.** `sweep_seed_1172_ends_with_every_mirror_current`. Seed 283 also recovers with this fix alone, after 52 s; seed 1186 does not.

**Cost.** A relay keeps a slow distant parent if the only free slots in its zone are deeper ones of another tree. It still leaves at the deficit's cap.
Seeds 65 and 186, for which the rule exists, did not change.
