# Thin uplinks kept two feed children

**Found by** a developer (a model) in traces of sweep seeds 65 and 140: a node with an uplink of 1.7 times the ledger's rate fed two children,
which stayed behind for good.

**Causes.** The uplink's lower bound came from a reply's cost, which is at least 4 KiB, and from the time of its `AckRequest`, which can
leave later than the reply. It read 3.2 MB/s on a link of 0.84 MB/s. And two children on a full uplink are suspended in turn, so they
rarely counted as congested at the same time.

**Fix.** The bound uses the real size and the reply's own send time. A child counts as lagging for a second after a suspension.

**Tests.** `mirrors_recover_on_thin_links_with_long_paths` (seed 140), and seed 65 among the fixed seeds.

**Cost.** By reading, small replies no longer open a second feed slot early, so trees can be deeper.
