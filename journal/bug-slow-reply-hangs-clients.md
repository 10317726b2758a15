# A slow reply hung clients

**Found by** an independent tester (a model). One byte every 5 s hung `balance`, `update` and the example, which held
the write lock of its database meanwhile.

**Cause.** Timeouts applied to each read, and none to a whole reply.

**Fix.** A body or a stream line has a deadline that grows with the bytes received, up to its size limit. A fixed
deadline would have refused large replies on slow links. The example now uses asyncio, because httpx cannot otherwise
limit the time of a header. It collects deposits in a temporary table, and locks the database only to commit them.

**Test.** `a_reply_of_one_byte_per_second_times_out` in `crates/client/tests/reply_limits.rs`, which failed before;
`test_slow_reply_times_out` and `test_database_is_unlocked_while_the_mirror_sends` in `tests/`.

**Cost.** A large reply must arrive at 32 KiB/s, or at 16 KiB/s in the example. `ClientError` has a new variant.

**A regression.** The first fix applied that rate to each of many parallel requests. A tester (a model) showed that
the example and the lookup of an opened account then failed at 1 Mbit/s. The example now counts the bytes of all its
requests together, and a chunk needs only 1 KiB/s in the library. See `test_parallel_requests_share_the_minimum_rate`
and `a_chunk_may_share_a_slow_link_with_others`.
