# A healthy snapshot download was discarded

**Found by** an independent tester (a model), with 140,000 opened accounts and two sources of 1 Mbit/s.

**Cause.** Key parts are verified from last to first, but were requested from first to last. Only a verified part counted as
progress, so after 8 s the download began again.

**Fix.** Key parts are requested in the order of their verification, and an unverified one counts as progress. While f + 1 connected
authorities offer the snapshot, a part may take 120 s: an honest source delivers or refuses.

**Test.** `slow_snapshot_download_transfers_each_part_once`.

**Cost.** The advertised positions of key parts changed, which is part of peer protocol version 5.

**Open.** A later tester (a model) showed that one connection reset still discards a slow download: the disconnect shortens the stall
timeout to 8 s, which is counted from the last part. No fix has been tried. `slow_snapshot_download_survives_a_connection_reset` is the expected failure.
