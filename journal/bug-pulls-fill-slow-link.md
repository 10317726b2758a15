# Repeated pulls kept an authority behind a slow link from signing

**Found by** an independent tester (a model), and by a developer (a model) who looked for more resends of data in flight.
After a burst that took 8 s of its link, an authority on a link of 4.8 times the load lagged by 294 checkpoints after 90 s.

**Cause.** It asked up to four peers each second for commitments whose earlier copies were still in flight. The replies
share a lane with the chunks that sync fetched for the same checkpoints.

**Fix.** While others certify what it has not built, an authority pulls each commitment once, and none once it lags by more
than 8 checkpoints. A stall lifts that limit, since its vote may then be needed. Signs of congestion on the link itself were
rejected, because a faulty peer can produce them.

**Test.** `lagging_authority_repeats_no_pull_until_the_committee_stalls` counts 2 pulls, and 72 without the fix.

**Cost.** If the one holder that it asked fails, a lagging authority votes up to 0.5 s after the last finalization.

## The rest

A second tester (a model) saw the authority sign again only after 150 s. Pulls still repeated before the first certificate and during
a failed view, 22 times for 4 commitments. And the owner kept adding to a stream that was 40 s late, so every update crossed the link two or three times.

**Fix.** The authority now gets the transport's reports of messages that arrive slowly. It asks no peer whose reply is arriving, and none while
f + 1 are sending. That answers the objection above: a faulty peer can exclude only itself. An owner skips a peer that signs nothing
and answers its markers over 4 s late.

| build | first signature, after the burst |
|---|---|
| before | about 150 s |
| no pull while f + 1 peers are sending | a few after 80 s, with the stream still late at 85 s. The first replies need about 200 ms to show, and 12 pulls left before that |
| and 256 KiB at a time of an owner whose stream is slow | 75 to 85 s, after 2 such pulls |
| and no commitments for a late stream | 35 to 45 s |

Each row is one run of the tester's script on a busy machine, polled every 10 s. One copy of the burst would take 13 s. The rest is the copy that sync
fetches, because the owner's is already in socket buffers. Rejected by argument: resetting the stream's connection, after which the owner resends
its whole backlog; and making sync wait for the stream, which a faulty owner could prolong.

**Tests.** `commitment_is_not_pulled_again_while_its_reply_is_arriving` and the three after it, and `authority/tests/authority/late_streams.rs`.

**Cost.** f faulty peers and one honest peer on a slow path can delay a pull until finalizations have paused for 3 s. A skipped peer that a quorum
needs gets the commitment by a resend, about 3 s later. A peer that signs nothing gets a marker every 1.5 to 2 s.
