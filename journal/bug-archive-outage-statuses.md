# Pruned reads had the wrong status during and after an outage of the archive

**Found by** an independent checker (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| While the volume was detached, pruned reads answered 410, which tells a client not to retry. | Every object of a missing directory is "not found", and a missing directory lists as empty. | A read counts as lost only if the owner marker is readable just afterwards. A search that finds no snapshot checks the marker too. |
| After a pause of the process for over 5 s, or one truncated segment, all pruned reads answered 503 for 5 s. | Any failure refused all reads for a fixed time. Timeouts expire during a pause. | After a failure, the next read first reads the marker, and proceeds if the archive answers. |

The fixed time kept a hung archive from occupying every worker. Now only one thread at a time waits for the marker, and the others give up after 250 ms.

**Rejected.** Detecting the pause from the clocks would have left the truncated segment, and the 5 s after every real outage.

**Test.** `pruned_reads_are_unavailable_exactly_while_the_archive_is` in `crates/cli/tests/cli/archived_reads.rs`.
