# Receipts waited for the last update of their batch

**Found by** a load of 40,000 updates/s on four streams of 5,000. The ledger saved 20,000 a second, but the client got
3,376 receipts a second.

**Cause.** The client had verified nearly all of them. But `submit` returns once every update has a result, and at their rate
limit authorities accept a part of every request, so hardly any call ended.

**Fix.** `submit_with_callback` hands over the results of each reply, and `submit` collects those. The harness uses it. In the
same scenario the client then got 19,989 receipts a second (one run each, seconds 5 to 20, on a busy 32-core machine).

**What remains.** Concurrent calls of `submit` still finish late under such a load, because they share the streams evenly.
Serving the oldest call first would need a queue across calls, and was not built.
