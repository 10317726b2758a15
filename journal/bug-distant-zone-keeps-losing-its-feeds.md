# A distant zone on thin links keeps losing its feeds

**Found by** the overload sweep, in seed 1172: 12 mirrors in a zone without an authority, 600 ms from all others, on links of 1.6 times the ledger's rate. A minute after
their CPUs had recovered, about six still lagged by 10 to 25 checkpoints.

**Likely cause**, from a trace. A lagging mirror subscribes in another zone, and downloads chunks during the 12 round trips that it allows for TCP's slow start. Those downloads
fill its link, so the feed delivers a third of the ledger. The mirror leaves about 7 s after it subscribed, when that allowance ends, and its descendants follow. The cycle then repeats.

**Not fixed**, and no fix was tried.

**Test.** The expected failure `sweep_seed_1172_ends_with_every_mirror_current`.
