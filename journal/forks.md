# Meeting the other branch of a fork

## Problem

When two branches were joined, nodes panicked on a subtraction of cumulative byte counts, or exited when execution
met a wrong parent digest, and saved no proof. Reading the code showed two silent cases too. A mirror on the longer
branch satisfied its probes with the shorter one's heights. A repair wrote another branch's manifest into the log.

## Options

We weighed these by argument, and built only the chosen ones.

| question | option | verdict |
|---|---|---|
| What halts a node? | Proofs against f + 1 double signers | Rejected. They can accumulate over years with no fork, and branches may have no certificate at a common number. |
| | Two certified headers that no chain can hold | Chosen. Ancestor headers bridge certificates at different numbers. |
| How is a shorter branch noticed? | A certificate in every poll reply | Rejected: 2 kB each, at 40 authorities. |
| | A digest in probe replies | Rejected. It may be uncertified, and authorities send no probes. |
| | The stored head's digest in poll replies | Chosen: 41 bytes, and a header read if the peer lags. It is only a hint. |
| How are double signers found? | Bisect to the first differing checkpoint | Rejected. It needs a session with one honest peer, and either store may lack that certificate. |
| | Halted nodes send their certificates, newest first | Chosen. Authorities hold nearly all, so the shorter branch's last usually matches. |
| How does the proof spread? | As evidence does, by pull | Rejected. Nobody pulls from banned peers, and a fork bans many authorities. |
| | Pushed to peers and pollers | Chosen. |
| How does an authority stop? | A phase that each handler checks | Rejected. One missed check would be a vote. |
| | The driver drops the machine and consensus | Chosen. |
| Which API error? | A new code | Rejected. Released clients cannot parse it, and they already leave a node that is `unavailable`. |

## Limits

The consensus library asserts that the certificates of one view agree. If its thread stops, the node therefore waits 10 s
for sync to find a fork before it exits. No input has reached that assertion; see
[bug-conflicting-consensus-certificates.md](bug-conflicting-consensus-certificates.md).

Two finalized chains of which only one is certified halt just the authorities on the other. Mirrors cannot verify
finalizations, and no answer was wrong.

A probe reply carries only a height. A mirror on an abandoned branch can therefore answer `current` if it reconnects while the other
branch has exactly its height: a lower one [satisfies no probe](bug-quorum-on-old-backups.md), and a higher one makes it fetch the conflict. That lasts
until the next checkpoint or poll, and needs a ledger that has already forked. This is from reading the code.
