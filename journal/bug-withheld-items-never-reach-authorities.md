# Withholding mirrors passed a request among themselves

**Found by** the simulator: `unaided_herd_of_300_mirrors_catches_up` ended with 211 of 300 mirrors caught up, and lags of up to 90 s.

**How it showed.** With the same ratios, 33 mirrors and 4 authorities show it within a minute. So do 27 mirrors and 40 authorities with a
`serve_mbit_s`. The authorities served enough on average, but one mirror got 0.1 times the ledger's rate and another 4.4.

**Causes.**
- A hedge goes to the cheapest source whose expected latency is below the age of the request. An unmeasured mirror looks fast, and each hedge
  starts a new age. An authority that serves a herd takes seconds, so it never qualified, and one item moved from one withholding mirror to the next.
  The store needs the oldest item, and a withheld window left the mirror with nothing to request.
- A hedge could repeat a window that had just been verified, because the cursor moved only afterwards. An authority takes three such
  repeats for a flood, and then pauses for seconds between its replies.

**Fix.** During a deficit, each authority with free capacity takes the oldest item that is overdue at a mirror. The cursors move first.

**Result.** All 300 mirrors caught up after 21 to 33 s; the bound is 116 s. While all lagged, the median authority sent 28 of its 32 MB/s.
After further changes to the feed and to the simulator's byte counts, a run that was limited to 40 s ended with 246 caught up, and a largest lag of 8 s.
The whole run at commit 7d688e2 passed: the slowest mirror caught up after 45.8 s, and the largest lag at the end was 1.1 s.

**What failed.**
- A takeover only at the deficit's cap, or only after two overdue mirrors: some mirrors still got a tenth to a third of the ledger's rate for 8 s.
- A deficit that may grow beyond 4 s, and asking authorities before mirrors at the cap, added nothing.
- A cluster test with one honest mirror and dripping authorities passes without the fix.

**Tests.** `busy_authority_takes_over_an_overdue_request_only_during_a_deficit` and `overdue_window_is_not_hedged_once_its_manifests_are_verified`.
The herd of 300 takes over 20 minutes, so CI does not run it. Most of that is the product's own scan of every peer and request at each step.

**Cost.** During a deficit, an honest mirror's late reply can be a duplicate of an authority's, beyond the retry budget.
