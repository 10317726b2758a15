# A hung write left reads without a reply

**Found by** an independent tester (a model). While a manifest write hung, 16 of 16 streams sent nothing for 20 s.

**Cause.** Reads of uncached manifests wait for a lock that the write holds, and a client's disk read had no timeout.

**Fix.** It fails with 503, or with a stream's error line, after 10 s. The deadline of `wait=true` also covers the
repeated lookups. The lock is unchanged, so such reads still fail until the write returns.

**Test.** `read_behind_a_hung_one_times_out`, a unit test of the new function.

**Cost.** A read that is queued for 10 s in an overload fails too.
