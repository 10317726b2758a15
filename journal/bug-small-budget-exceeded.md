# An authority exceeded a small budget

**Found by** the overload sweep. In seeds 71 and 145 an authority served 105% and 107% of its `sync.serve_mbit_s` of 5 within five seconds.

**Cause.** The token bucket passes a burst of 100 ms, and then one further reply on credit. At 5 Mbit/s a chunk takes 200 to 420 ms.

**Fix.** The burst shrinks so that it and a full chunk take at most 250 ms, which affects caps below 14 Mbit/s. A finished read now settles only the
difference from its estimate. Charging it anew would have discarded the tokens that accrued during the read, which the burst used to hide.

**Test.** `authorities_keep_to_a_budget_of_a_few_replies_per_second`: 105 to 107% before, and 104% now.

**Cost.** Below 8.4 Mbit/s there is no burst, so idle time earns no credit. A single reply can still exceed the cap for as long as it takes.
