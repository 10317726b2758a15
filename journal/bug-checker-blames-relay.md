# The checker required a proof against a relay that signs nothing

**Found by** `make attacks`: `junk_feed` at 40 authorities reported three faulty mirrors with "provable offences, but no proof". Seven faulty authorities were proven in that run.

**Cause.** When a wrong feed [became provable](../docs/sync.md), the attack began to count each forged frame against its sender. A colluding relay forges with its root's key,
so the proof can name only the root. The test was wrong, and an independent reviewer (a model) confirmed that by reading.

**Fix.** Only a root's own forgeries require a proof. That is still stricter than at `c4975ef`, which required none.

**Test.** `attacks::junk_feed::at_40_authorities`, if a faulty mirror relays for a faulty root.

**Cost.** A relay's forgeries now count against nobody. Counting them against the root would be stricter.
