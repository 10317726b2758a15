# A healthy snapshot download was discarded

**Found by** an independent tester (a model), with 140,000 opened accounts and two sources of 1 Mbit/s.

**Cause.** Key parts are verified from last to first, but were requested from first to last. Only a verified part counted as
progress, so after 8 s the download began again.

**Fix.** Key parts are requested in the order of their verification, and an unverified one counts as progress. While f + 1 connected
authorities offer the snapshot, a part may take 120 s: an honest source delivers or refuses.

**Test.** `slow_snapshot_download_transfers_each_part_once`.

**Cost.** The advertised positions of key parts changed, which is part of peer protocol version 5.

## A connection reset still discarded it

**Found by** a later tester (a model), with a proxy that reset the connections of a download at 64 kB/s once.

**Causes.** The disconnect shortened the stall timeout to 8 s, which was counted from the last part. Tests then showed two more ways to
the same loss. A longer partition began a new round, which dropped the parts even if it chose the same snapshot. And a source that
reconnected with a newer snapshot no longer counted as a source of the chosen one.

**Fix.** The 8 s run from the last moment at which f + 1 sources were connected authorities, within the 120 s, so reconnects cannot extend a
stall. A new round keeps the verified parts of the same snapshot. A former source that offers a newer one stays until it refuses a part.

**Tests.** `slow_snapshot_download_survives_a_connection_reset`, `slow_snapshot_download_survives_a_partition` and
`snapshot_download_survives_a_reset_although_its_source_has_a_newer_snapshot`.

**Cost.** The parts stay in memory between two rounds.

## Parts were downloaded twice after a reset

**How it showed.** After the reset, the tester's script allows the bytes of one whole snapshot, 4 MB. Five runs took 3.3 to 4.6 MB, although no verified part was lost.

**Cause.** The connections end within 10 ms of each other. If a source's bulk connection ended first, the lost parts were requested from it again at once. The end of
its control connection then cancelled those requests, but the transport had queued them, and sent them on the next bulk connection. The same held for chunks.

**Fix.** A source gets no request for 150 ms after the end of its bulk connection. Other sources are asked at once, so a failover is not delayed.

**Test.** `reset_cancels_no_request_that_awaits_the_next_connection`. Six runs of the script then took 3.0 to 3.6 MB, and its control 3.2 MB. The one that was traced requested each missing part once after the reset.

**Cost.** A mirror with one source resumes up to 250 ms later. A reply can still arrive twice if the control connection ends alone or over 150 ms later,
or if a request leaves between the end of a connection and its report.
