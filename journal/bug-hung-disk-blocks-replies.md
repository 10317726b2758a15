# A hung write left reads without a reply

**Found by** an independent tester (a model). While a manifest write hung, 16 of 16 streams sent nothing for 20 s.

**Cause.** Reads of uncached manifests waited for a lock that the write held, and a client's disk read had no timeout.

**Fix.** It fails with 503 after 10 s. A stream has 5 s for each line, including its read. The deadline of `wait=true` also covers the
repeated lookups. An append now changes a copy of its segment's table, under a lock of its own, while reads use the
original. Only a read that finds a damaged record still waits for the write.

**Tests.** `read_behind_a_hung_one_times_out` is a unit test of the new function.
`stream_with_a_hung_read_ends_at_its_stall_timeout` failed without the stream's deadline, and
`hung_manifest_append_blocks_no_read` without the separate lock.

**Cost.** A read that is queued for 10 s in an overload fails too, and a stream's after 5 s. Each append copies a table of
up to 1,024 offsets.
