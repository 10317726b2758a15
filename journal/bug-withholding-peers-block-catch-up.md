# Withholding mirrors kept a lagging mirror from the authorities

**Found by** a developer (a model), with the first test of the catch-up bound. Among 15 peers that advertised everything and sent
nothing, a mirror stored 16 checkpoints in 40 s while three authorities were idle.

**Cause.** An authority's latency counted eight times even in a deficit, and a mirror that had not been asked looked fast. So each hedge of a
window went to the next withholder, after a timeout that had doubled four times. By the time the last had failed, the first was usable again.

**Fix.** At the deficit's cap, windows, hedges and chunks go to authorities first, without a comparison.

**What failed.** Preferring authorities for every hedge from a deficit of 1 s, together with a rule that replaced slow parents in any zone,
left all mirrors behind in sweep seeds 24 and 65. Each change alone only slowed the recovery.

**Test.** `unaided_herd_catches_up_although_feed_children_report_delay`. Without this fix no mirror catches up, even with timely children.

**Cost.** Authorities on thin links are asked more during an overload. Variants of seed 24 recover in 5 to 25 s, where most took 2 s.
