# A hung write left reads without a reply

**Found by** an independent tester (a model). While a manifest write hung, 16 of 16 streams sent nothing for 20 s.

**Cause.** Reads of uncached manifests wait for a lock that the write holds, and a client's disk read had no timeout.

**Fix.** It fails with 503 after 10 s. A stream has 5 s for each line, including its read. The deadline of `wait=true` also covers the
repeated lookups. The lock is unchanged, so such reads still fail until the write returns.

**Tests.** `read_behind_a_hung_one_times_out` is a unit test of the new function.
`stream_with_a_hung_read_ends_at_its_stall_timeout` failed without the stream's deadline.

**Cost.** A read that is queued for 10 s in an overload fails too, and a stream's after 5 s.
