# Repeated pulls kept an authority behind a slow link from signing

**Found by** an independent tester (a model), and by a developer (a model) who looked for more resends of data in flight.
After a burst that took 8 s of its link, an authority on a link of 4.8 times the load lagged by 294 checkpoints after 90 s.

**Cause.** It asked up to four peers each second for commitments whose earlier copies were still in flight. The replies
share a lane with the chunks that sync fetched for the same checkpoints.

**Fix.** While others certify what it has not built, an authority pulls each commitment once, and none once it lags by more
than 8 checkpoints. A stall lifts that limit, since its vote may then be needed. Signs of congestion on the link itself were
rejected, because a faulty peer can produce them.

**Test.** `lagging_authority_repeats_no_pull_until_the_committee_stalls` counts 2 pulls, and 72 without the fix.

**What remains.** With the tester's script the authority now stores the newest checkpoint after 90 to 110 s, and a second
tester (a model) saw it sign again only after 150 s. The link would allow about 13 s. Pulls still repeat before the first
certificate and during a failed view, 22 times for 4 commitments, and sync downloads what the stream also delivers.
`commitment_is_not_pulled_again_while_its_reply_is_arriving` is an expected failure.

**Cost.** If the one holder that it asked fails, a lagging authority votes up to 0.5 s after the last finalization.
