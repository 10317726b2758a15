# A full stream refused every large update of a modest client

**Found by.** An independent tester (a model).

**Symptom.** While two clients filled the stream with 141-byte updates, all 4 KiB updates of a third, one a second, got 429. Of two busy clients,
the one with 512-byte updates got 22% of the updates.

**Cause.** Fair queueing priced updates by bytes, although their count was the limit, and served an update only after others had received its whole cost.
That took longer than the queue's timeout, and each retry started anew.

**Fix.** An update costs at least the stream's bytes per update, and any excess is charged after it is served. The minimum alone would, by calculation,
still fail with four busy clients.

**Tests.** `floods_of_small_updates_do_not_displace_a_large_one` and `each_of_two_busy_clients_gets_half_of_the_updates_or_of_the_bytes`.

**Cost.** A client can queue about 13,000 small updates instead of 16,384.
