# 14 MB of empty feed batches hung a mirror

**Found by** an independent tester (a model), with a mock authority as the feed root of a real mirror.

**Symptom.** The sync task was busy for minutes, and the mirror answered no `current` read.

**Cause.** To recognize a repeated frame, the relay scanned all retained batches for each batch of the new frame. Completing a
cut for a child compared each retained batch with each entry of the cut. An empty batch has 36 bytes, so the sender chose both factors.

**Fix.** The replay buffer has an ordered index of tags. No honest root sends an empty batch, so one is an incident and
replaces the parent. That rule alone would not do: batches of one update still allow about 7e9 comparisons per frame.

**Tests.** `lookup_of_a_tag_does_not_scan_the_retained_batches` and `parent_that_sends_an_empty_batch_is_replaced`.

**Cost.** One index entry of 40 bytes per retained batch. No attempt failed.
