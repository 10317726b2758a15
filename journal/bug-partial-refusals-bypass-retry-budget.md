# Partly refused batches bypassed the retry budget

**Found by** an independent tester (a model). One `submit` of 7 MB, beyond the rate of the authorities' streams, made over 3,000 requests and uploaded
200 to 300 MB. On an uplink of 3 Mbit/s, a third of 15,000 updates expired, although the link and the ledger could each carry them.

**Cause.** A full stream still accepts a few updates of each request. Only a refusal of all of them counted as `rate_limited`, so the remainder was
uploaded again at once, and each saved fragment earned two retries. Each such reply also admitted more batches, which made the fragments smaller.

**Fix.** A reply that refuses any update counts, and only a complete batch earns retries. A refused batch keeps its slot, and one that two authorities
in a row refused shrinks the window. The first case then took 262 requests and 25 MB, in the same 25 s.

**Remainder.** The second case keeps to the budget too, but still saved only 12,480 of 15,000 before their expiry (one run). Its streams of 50 updates/s
accept a small part of each request of 320, so each update is uploaded about three times. Smaller resends were not tried: a faulty authority would choose their size.

**Tests.** `retries_of_a_partly_refused_batch_draw_on_the_budget` and `partly_refused_batch_admits_no_further_batch` fail without the fix.
A first version of the former passed without it: its mock saved the fragment at once, which already caused a back-off.

**Cost.** A large call takes a smaller share of a committee that other clients overload.
