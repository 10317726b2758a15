# A large submission filled the client's uplink with resends

**Found by** a code review (by a model), and shown by an independent tester (a model). On 10 Mbit/s, one `submit` of 20,000 updates
saved none in 120 s, although one copy needs 11 s. On 1 Mbit/s, 1,000 updates were paid without a receipt.

**Cause.** All batches started at once, and each was resent after 1 s while its first copy was still uploading. The copies shared the
link, so none ended within the 15 s that a request has for its reply's header.

**Fix.** A request carries at most 160 KiB of updates. A call starts with one, and each reply that shows no queue admits two more. A
client cannot see its upload's progress behind the kernel's buffers and proxies, so only replies count.

**Rejected by calculation.** A resend delay that grows with the size lets a silent authority hold large batches for that long.
Counting receipts instead of first replies would keep the window at one while authorities limit their intake.

**What failed.** The first version took any reply after 2 s for a queue. A second tester showed that with receipts after 2.3 s it saved only
14,400 of 20,000 updates. The window now compares a reply with the latency of a single batch.
A third tester showed that this version saved only 1,600 of 3,000 updates on 1 Mbit/s, where every request is resent before its upload ends.
Later batches now wait for twice that latency, and at most 8 s, before their first resend: `requests_that_each_take_longer_than_a_resend_are_not_all_resent`.
A fourth tester showed that one authority that answers 503, or a downlink of 1 Mbit/s too, still left a third to two thirds of them without a receipt.
A refusal had freed the batch's slot, and only the first resend was delayed. A refused batch now keeps its slot, and every resend has that delay:
`refused_requests_are_not_resent_while_their_next_copy_is_uploading`. In eight such runs on real processes, all 3,000 were then saved, in 26 to 49 s.
At first any refusal of a whole request kept the slot. A fifth tester saw by reading that a batch of an unknown payer could then hold back all later ones:
`batch_of_an_unknown_payer_does_not_hold_back_later_batches`. Only `unavailable` and `rate_limited` keep it now.

**Tests.** `resends_of_a_large_submission_do_not_fill_a_slow_uplink` times out without the fix, and
`slow_commits_do_not_serialize_a_large_submission` with its first version.

**Cost.** A call of n requests takes about log2(n) + 1 checkpoints instead of one.
Concurrent calls have separate windows.

The same tester noticed by reading that a `RetryPolicy` of `Duration::MAX` overflowed an `Instant` and panicked. Its durations are now capped
at a year: `policy_may_have_the_longest_durations`.
