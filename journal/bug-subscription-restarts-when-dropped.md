# A subscription never advanced under a short timeout

**Found by** an independent tester (a model). With a timeout of 100 ms around `receive_checkpoint` and a round trip of 150 ms, it yielded
none of 59 checkpoints, over 148 connections.

**Cause.** The request that opens the stream lived in the caller's future, as did the download of a manifest and the delay before a reconnect.

**Fix.** The subscription owns the read in progress.

**Test.** `subscription_advances_although_each_call_is_dropped_before_the_stream_opens`.

**Cost.** Its `Debug` output no longer shows its fields.
