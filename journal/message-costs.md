# What each peer message is charged, and what it costs

## Problem

Thirteen of 40 authorities each sent 92 well-formed consensus certificates with wrong signatures to one victim. A burst
took 1.6 s of its consensus thread, or 1.3 ms per certificate, and a busy machine certified nothing for 26 s. Each
certificate was charged as one message. The authority task ignored an offender only after the consensus thread had
reported it, and by then the whole burst was in that thread's queue.

## Options

| option | certificates verified per burst | verdict |
|---|---|---|
| Charge a certificate as n messages | all 1,196: each sender's burst allowance covers 100 | Kept, as a bound on the rate. It is not enough alone. |
| Also shrink the burst allowance | fewer | Rejected. An honest peer's backlog after a pause would delay its votes. |
| Verify on the thread pool first | all, elsewhere | Rejected. The engine skips certificates that it already has; the pool would verify 39 copies of each. |
| Block the sender inside the consensus thread | 13 | Chosen. |

The counts follow from the rules. A test confirms one verification per sender and burst.

## Audit

The costs come from reading the handlers. Only the certificate's was timed.

**Authority ingress,** in messages, of 1,000 a second. One stands for about one signature check.

| message | work | charge before | now | other bound |
|---|---|---|---|---|
| consensus certificate | up to n checks | 1 | n | one failure per 5 s |
| resolver reply | up to n checks | 1 | n | the same; it had none |
| resolver request | a certificate's bytes in reply | 1 | n | |
| certificate for the next epoch | 8 per sender, verified together at its start | 1 | n | now one at a time, until a failure |
| consensus vote | one check, in a batch | 1 | 1 | one per signer, kind and view |
| `Certificate`, `Finalization` | up to n checks | 50, too little above 50 authorities | n | one failure per 5 s |
| `CheckpointVote` | up to two checks | 10 | 10 | |
| `Cut` | a hash, and a scan for missing data | 1 and bytes | 4 and bytes | validated once per view |
| `Overdue` | a lookup per entry, and that scan | 1 and entries | 4 and entries | |
| `Have` | a lookup per digest | 1 and digests | the same | only a leader checks the reading |
| `Complaint` | a map insertion | 1 | 1 | only a leader checks it |
| `StartCheck` | a finalization's bytes in reply | 1 | 50 | |
| `StartCheckReply` | the scan for missing data | 1 | 4 | only during a start |
| `Fence` | one check | 50 | 50 | |
| `Pull` | a signature, and the reply's bytes | 1 | 1 | a budget for replies |
| `Commitment`, `PulledCommitment` | a hash and a check per update | digests and bytes | the same | fair queueing |
| `Probe` | a small reply | 1 of 100 a second | the same | |

**Sync ingress,** in tokens, of 16,000 a second.

| message | work | charge | other bound |
|---|---|---|---|
| `PollReply` | for each of 1,024 offenders, a scan of all open requests; now one scan in all | 40, and a quarter per chunk; now also per offender | one header comparison per 0.5 s |
| `Holdings` | an insertion per chunk | 40, and a quarter per chunk | |
| `Poll`, `PeersRequest` | a reply | 40 or 200, and the reply's bytes | |
| `Register`, `Peers`, `Subscribe`, `FeedPath` | table updates | 200 | |
| `Request`, `ChunkRequest` | a disk read | 1 | the server's queues and quotas |
| `Withdrawal` | a scan of up to 1,024 requests | 40 | |
| data replies | hashes; a certificate for a window or snapshot offer | 1 if requested | unsolicited ones are dropped unverified, for 40 and their bytes |
| `Feed` | a hash and one check | 1 | only from the parent, which one failure replaces |
| `Evidence`, `Checkpoint`, `Fork` | up to one or two certificates | 2,000 | one unsolicited failure per 60 s |
