# Mirrors at the end of long chains kept leaving their parents

**Found by** the overload sweep, in seed 229: 40 mirrors on links of 1.5 times the ledger's rate. A minute after the overload, about three still answered `behind` at any time.

**Cause.** Such links feed one child each, so the four chains were 8 to 13 deep, and each relay adds the transfer of a frame. From a depth of about nine, a checkpoint always
awaited the feed. That counted as a feed that does not gain, so the mirror left after 4 s although it answered every read. It then fetched five checkpoints from
the first relays, and took its descendants to the end of another chain, up to 15 deep.

**Fix.** On a narrow link, a feed that is less than about 900 ms late is kept. With that alone, all mirrors are current after 17 s instead of 65 s.

**What failed.** Moving to a shallower parent without a gap, by subscribing before leaving, left four mirrors behind by itself. Together with the fix it took 12 to 18 s,
which did not justify a further mechanism.

**Test.** `sweep_seed_229_ends_with_every_mirror_current`.

**Cost.** A faulty parent can keep a mirror on a narrow link about 0.9 s behind without being replaced.
