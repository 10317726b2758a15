# Failover between mirrors

## Problem

A client had one mirror. When that hung, a read waited for 15 s and a stream for as long. The aim: no failed read, none slower
than 1 s, no watermark that falls, and no gap or repeat in a stream, whether the mirror dies, hangs, lags or lies.

## Reads

| Option | Why not |
|---|---|
| A short timeout, then the next mirror | A slow but healthy read, such as a proof of absence, never completes. |
| Ask all mirrors every time | Multiplies the load always. |
| Health checks in the background | A liar passes them, and a command that runs once has no history. |
| **Ask the next one as well after 250 ms** | Chosen, and the only one built. Nothing is cancelled until an answer is valid. |

The delay halves for each further mirror, so any number of hung ones cost under 500 ms. The cost: a read that takes over 500 ms
anywhere runs on all mirrors. The winner stays first, and there is no return to the earlier mirror until the winner fails.

A lagging mirror can satisfy `bounded` below what another has answered. The API has no read that is both `bounded` and
`at_least`, so the client repeats such a read as `current`. Verified reads have a watermark of their own: one unverified answer
at checkpoint 2^64 - 1 would otherwise fail all later ones.

That left unverified reads blocked for ever by one such answer, even after its mirror had died. Without certificates, a client
cannot tell a false earlier answer from a replayed later one.

| Option | Why not |
|---|---|
| Count only certified numbers | Unverified reads have no genesis, and each would cost a certificate. |
| Forget a mirror's answers when it fails | Then a lagging honest mirror lowers the watermark in an ordinary failover. |
| Accept any `current` answer at once | A replaying mirror would win against a healthy one. |
| **Accept another mirror's lower `current` answer after 600 ms, and forget the contradicted claims** | Chosen, and the only one built. |

Among honest mirrors the case never arises. A mirror that lies gains nothing, since it could always put a higher number on an old
balance. The loss: if the mirror that answered has died and only a replaying one remains, an unverified read returns the replay,
with a warning. Verified answers, and a mirror's own, still bind.

## Streams

Silence is not enough to detect a bad mirror. One that sends a line every 375 ms, or every 250 ms but 5 s late, is never silent.
A race for a single line is not enough to replace it, since a new connection can take longer than the next late line. Both were
rejected on paper. The age of a checkpoint alone would open every mirror's stream during a catch-up, on a link that is already full.

So the client sums its waiting time, less 0.8 of the certified time that it gained, and resets the sum at any checkpoint that is
under 2 s old. At 500 ms another stream opens. The streams are merged by number until one is live, or for 1 s, and the one that
delivered last stays. A wrong local clock, or a link below 1.25 times the stream's rate, causes needless races but no wrong line.

The second was at first counted from the newest stream. A dead mirror in the list reopened its stream every 250 ms, so the race
never ended, and a link of twice the ledger's rate carried 81 lines for 40. It now counts from the second-oldest open stream.

## Measurement

Two mirrors of a test network at 16,000 updates/s, on a 32-core machine at a load average of 60 to 90. For 10 s each,
`balance --verify` ran back to back beside one `stream --verify`, and the first mirror got the signal after 3 s.

| Fault | Reads; failed | Slowest read | Longest pause of the stream |
|---|---|---|---|
| none | 202; 0 | 0.20 s | 0.31 s |
| SIGSTOP | 66; 0 | 0.62 s | 0.63 s |
| SIGKILL, twice | 74 and 168; 0 | 0.28 and 0.25 s | 0.33 and 0.46 s |

No checkpoint number fell, and each stream had every checkpoint once. Lagging, dripping, lying and replaying mirrors are mocks in
crates/client/tests/failover.rs.

## What remains

A mirror that freezes its true answers is believed until they are 10 s old, and one that omits updates from a filtered stream is
not noticed. Both need proofs, not failover.

## A refusal beside a hung mirror

With one mirror that answered 404 and one that hung, a read waited 15 s for the second. A short deadline after any refusal would let a liar's 404 beat an honest mirror's
slow proof. The client instead asks the remaining mirrors for `/livez`, and gives up only on one that leaves it unanswered for 600 ms. [A later entry](bug-refusal-waits-for-live-hung-mirror.md)
has the mirror that answers only that.

## A mirror that hangs on one request

A mirror that answered both liveness checks, but not the read, still cost 15 s after another's 400, 404 or 410. The client cannot tell it from a slow honest mirror beside a liar.
It can, however, judge the refusal, and it can ask again.

| Option | Why not, or what it covers |
|---|---|
| One deadline after any refusal | A pruned mirror's honest 410 would beat an honest mirror that needs 2 s for its archive. A liar could fail a verified read. |
| A deadline once two mirrors agree | Two pruned mirrors beside one with an archive are an ordinary deployment. It does nothing for a list of two. |
| Compare the silent mirror's `oldest_checkpoint` | A mirror with an archive reports the same as one without. |
| The server reports progress on a request | A faulty one reports it too. |
| **Repeat the request once, 250 ms after the first** | Chosen. It covers a dead pooled connection or one stuck request, for all three statuses. It doubles a slow read's work, once, since the refusing mirror is then demoted. |
| **End the read at 700 ms on a credible refusal** | Chosen. The client runs the checks behind the mirror's 400 itself; they now exist once, in the client crate. |

With mocks, the first case now takes about 250 ms and the second 700 ms, from 15 s. What remains is a mirror that hangs on *every* such request while all others answer 410.
No mirror can then serve the read, and its failure takes 15 s.

At first an unverified read believed every 400, since it takes a mirror's word anyway. One mirror, even an honest one that lacks a new parameter, could then fail each read
for which the others need over 700 ms, such as one from an archive. Such a read now runs the same checks. It lacks genesis, so a time or an ID before that is a second case of 15 s beside a hung mirror.

A mirror that had answered `behind` was never asked again, so beside a hung one the read failed after 15 s, however soon the first caught up. It is now asked every 250 ms
for as long as the read waits for another. A 429 is not repeated, since that would add load where there is too much.
