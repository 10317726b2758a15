# Mirrors on thin links stayed behind after an overload

**Found by** the overload sweep: seeds 24, 65, 140, 182 and 186 of 200. CI ran seeds 0 to 23, and ignored four tests that missed their targets.

**Cause.** In a trace of seed 24, a relay on a link of 1.6 times the ledger's rate spent most of it on chunks, so its whole chain lost the feed
and asked for more chunks. Connections share a link equally, and the upload window never fell below one reply. Once the child lagged,
the relay also sampled its parent, whose timely answers opened the window again.

**Fix, in part.** While an uplink has shown no room for a further child, only children are sampled, and their delay closes the window and
lowers the minimum rate. Seeds 24 and 65 now recover, and CI runs them. An audit also counts as only a fifth of a repeated request,
since by calculation audits between sketches could mark an honest mirror as a flooder.

**What failed.** Replacing the parent of a mirror that had lost ground for 8 s fixed seed 65, but left 15 mirrors behind in seed 24 and 22 in
seed 4. Sampling f + 1 authorities on every authority hid the delay of the root's feed in the same way as the parent did.

**Other seeds.** 140 and 186 had [other](bug-overestimated-uplink.md) [causes](bug-slow-distant-feed-parent.md). In seed 182 a connection between zones carries
1,448 x 1.22 / (1 s x sqrt(0.01)) = 18 kB/s of a ledger of 1 MB/s. That does not excuse it, since each zone has an authority.

**Tests.** `fixed_seeds_of_the_sweep_end_with_every_mirror_current_and_no_penalty`, `audits_between_sketches_are_no_flood`, and the tests
of single seeds. The ignored tests are expected failures with their old limits.

**Cost.** A faulty child can hold a relay with a thin uplink at its minimum rate. Lowering that rate was [undone](bug-minimum-rate.md).

**A test that failed afterwards**, [since fixed](bug-closed-window-delays-reads.md). In `flood_of_thin_zone_links_leaves_survivors_current`, survivors answered 99.0% of reads, where they answered all at
`c4975ef`. A mirror below a flooding relay loses its feed, and hedges one chunk at four busy mirrors in turn.
Hedging at an authority after two mirrors gave 99.7% and a slower herd. Not sampling flooding children changed nothing. Neither was kept.
