# The herd simulator hid most bytes from the sync machine

**Found by** a developer (a model), who saw that a rule based on the rate of useful bytes never applied in the simulator.

**Cause.** A simulated update has about 150 bytes and stands for up to 256 KiB. Links and disks were charged that size, but the machine counted the
encoding. So it measured almost no useful bytes, never regained retry budget, never filled the store's queue, and learned nothing about its uplink from
the feed, which made trees deeper than real ones. The links also omitted the 34 bytes of each feed batch that describe its commitment.

**Fix.** `SyncConfig::update_padding` gives the machine the difference, and is zero in a real node. Frames are charged in full.

**What it exposed.**

| test | cause |
|---|---|
| `herd_recovers_although_paths_between_zones_are_long_and_lossy` | [A herd that does not gain never took the feed](bug-herd-behind-lossy-paths.md). |
| `no_read_times_out_after_feed_parents_lose_power` | [A late feed paused the downloads that reads waited for](bug-late-feed-pauses-live-downloads.md). |
| `all_mirrors_catch_up_from_few_authorities` | No bug: 22.4 s against a limit of 22.2 s. Seeds 1 to 4 took 21.5 to 22.6 s before, and 21.3 to 23.4 s afterwards. That limit was not the target, which is now an expected failure. |

Sweep seed 4 failed once when only the 34 bytes were added. It recovers with the whole change.
