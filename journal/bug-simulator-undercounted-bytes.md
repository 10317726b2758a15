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
| `all_mirrors_catch_up_from_few_authorities` | No bug: 22.4 s against a limit of 22.2 s. Seeds 1 to 4 took 21.5 to 22.6 s before, and 21.3 to 23.4 s afterwards. Other fixes brought seed 1 to 21.2 s. The stated target is now an expected failure beside that limit. |

Sweep seed 4 failed once when only the 34 bytes were added. It recovers with the whole change.

`burst_after_a_stall_adds_no_downloads_on_mirrors_short_of_cpu` flips with small changes because its limit of 5% duplicates is below what the retry budget allows. The budget's burst
is a second of the ledger, or about 4% of that run, and 3% of the useful bytes follow. Nearly all duplicates fall in the five seconds in which the first relays reach their CPU limit
and their children hedge or leave. Runs gave 3.0 to 5.1%. Not hedging checkpoints of over 1.5 times the mean size gave 2.5 and 2.9%, against 3.2 and 3.0%, and was not kept.

That test cannot fail at random: three processes gave identical figures, no hash table of the simulator is iterated, and `burst_on_mirrors_short_of_cpu_replays_exactly` now checks it.
With seeds 1 to 8 its two cases had at most 3.4% duplicates. One of those 16 runs missed the time target although no mirror was ever behind. So a change of the code can still flip it, because reads draw from the same generator as the network,
and a mirror counts as current only at its next read. By calculation, one of its 40 mirrors gets no read for the 3 s of the allowance in about one run of ten. More reads would leave the
product more of that allowance, and a generator of their own would change the run of every seed, so the test is unchanged.
## The pause on thin links

`all_mirrors_recover_from_a_pause_on_thin_links` went from 10.0 to 17.8 s with this fix, which its expected failure hid. Over seeds 1 to 16 the slowest mirror took
7.0 to 17.7 s before (median 9.5 s), and 10.0 to 17.8 s afterwards (median 13.6 s). So half of the step is chance.

The rest is the frame size in the feed's markers. With only that undone, seeds 1 to 8 took a median of 8.9 s instead of 13.6 s. A relay now measures its link of 3.3 times the ledger's
rate from its feed, as a real one always did, and takes a second child: eight of the 24 mirrors have two children, and only one did before. Two feeds leave such a relay 1.2 times the
ledger's rate for replies. The product did not get slower; the earlier figure was too good. Disabling the takeover by authorities, from the same period, changed little (11.8 s).

After the fixes for [a relay's own descendant](bug-distant-zone-keeps-losing-its-feeds.md) and for the minimum rate, the 16 seeds took 10.8 to 26.4 s (median 13.4 s).
The outage on thin links went from 7.8 to 12.3 s with the latter in its test's seed, and from a median of 8.3 to 8.7 s over eight.

Each expected failure for speed now first requires that no mirror ends behind, or shares its run with a test that does.
