# Partly refused batches bypassed the retry budget

**Found by** an independent tester (a model). One `submit` of 7 MB, beyond the rate of the authorities' streams, made over 3,000 requests and uploaded
200 to 300 MB. On an uplink of 3 Mbit/s, a third of 15,000 updates expired, although the link and the ledger could each carry them.

**Cause.** A full stream still accepts a few updates of each request. Only a refusal of all of them counted as `rate_limited`, so the remainder was
uploaded again at once, and each saved fragment earned two retries. Each such reply also admitted more batches, which made the fragments smaller.

**What failed.** The first fix charged every partly refused request to the budget, and shrank the window. That case then uploaded 25 MB. But a second tester
showed that beside one busy client a call got a sixth of its fair share, and timed out with 3,985 of 8,000 receipts where it had needed 41 s.
A client gets its share only while it has updates queued, so it needs many requests.

**Fix.** After two refusals in a row, a resend carries twice as many updates as the last reply accepted, and at least 8. It draws on the budget only while less than a
quarter is accepted. Only a complete batch earns retries. On real processes, one run each:

| case | before | after |
|---|---|---|
| 7 MB, streams of 100 updates/s | 201 and 302 MB, 25 s | 40 MB, 25 s |
| 55 MB, streams of 1,000 | 192 MB, 21 s | 223 MB, 22 s |
| 8,000 beside a busy client, streams of 100 | 41 s | 48 s |
| 50,000 beside a busy client, streams of 1,000 | 23 s | 24 s |
| 15,000 on 3 Mbit/s, streams of 50 | 10,455 and 10,119 saved | 10,880 saved |

**Tests.** `retries_of_a_partly_refused_batch_draw_on_the_budget` fails without the fix, and `small_share_of_each_stream_costs_neither_the_budget_nor_many_copies` also with its first version.

**Cost.** Two faulty authorities in a row can shrink a batch's requests, which then need up to four checkpoints to regain their size.
Where less than a quarter of even the smallest request is accepted, a call makes only the budget's five requests a second.

A code review (by a model) found that small requests soon reached the longest resend delay, so one hanging authority would have cost 9 s in each round.
An accepted update now resets that delay: `resend_delay_stops_growing_while_authorities_accept_updates`, which was not run without the change.

**Open.** The last case still expires. Each batch is sent whole twice, then at twice its share, and once more in follow-ups:
`submission_beyond_the_streams_fits_an_uplink_of_three_times_their_rate` is an expected failure.
