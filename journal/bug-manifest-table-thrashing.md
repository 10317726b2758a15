# Reads of old history rescanned whole manifest files

**Found by** an independent tester (a model), on real processes with 262 manifest files.

**How it showed.** Alternating reads of two old checkpoints each read about 710,000 bytes, against 1,752 with 250 files. A ledger
has that many files after 18 hours. By reading, two peers that catch up in different old ranges cause one scan for each manifest of
each window, and every scan delays the node's own commits.

**Cause.** The cache of 256 record tables evicted the lowest segment, so all older ones shared a slot. A scan held the cache's lock,
which every append and every other read needs.

**Fix.** The cache evicts the least recently used table, and a scan locks only its own slot.

**Tests.** `interleaved_reads_of_two_old_manifest_segments_scan_each_once` and `hung_read_of_an_old_manifest_segment_blocks_no_commit`.

**Cost.** A lookup searches up to 256 slots, the recent ones first. The first read of an unloaded segment still scans its file.
