# Objects that retired keys had certified stayed in effect in a node's archive

**Found by** an independent review (a model).

Each needs a closed era's quorum of keys and write access to the archive.

| Fault | Cause | Fix |
|---|---|---|
| A mirror answered a pruned balance from a forged snapshot, under the true checkpoint's number | Only the snapshot's certificate was checked, and the scrub reads no snapshots | A snapshot that contradicts the history's header is skipped, and a move checks each parent digest |
| A forged segment was reported as a gap for ever | The refill found its certificates and payload intact | It compares a closed era's segment with the anchored window of an authority |
| An offer with `cumulative_byte_count` near 2^64 made the archiver panic at each start, and a smaller one suspended snapshots | The schedule took the newest offer's count | The closing header's count is a limit, and the replay cost saturates |

**Remains.** Forged segments, with a snapshot that matches them, still falsify unverified reads until the scrub reaches them. Anchoring a read would take one
object per segment up to the era's end, which no request can wait for. A node could instead save every 4,096th digest of its own history while it runs.

**Tests.** `pruned_balances_and_account_histories_equal_those_of_a_mirror_with_all_history`,
`scrub_finds_and_backfill_replaces_pruned_segments_that_the_keys_of_a_closed_era_have_forged` and
`snapshot_offer_that_the_keys_of_a_closed_era_have_forged_does_not_stop_the_archiver`.
