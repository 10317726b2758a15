# Simulator

## Problem

A scenario on real processes takes about a minute, tries one interleaving, and cannot be replayed.
Recovery bugs need coincidences, such as a power loss between one fsync and the next while a liar
withholds data. Reaching them takes thousands of runs, and fixing one takes an exact replay.

## Where to cut

| option | verdict |
|---|---|
| whole nodes on a simulated tokio (turmoil, madsim) | Not tried. It would cover the drivers, but TLS, HTTP and blocking threads are costly and hard to make deterministic. |
| commonware's deterministic runtime as the main loop | Not tried. It has its own disk model; see [agreement.md](agreement.md). |
| **state machines and executors under an event queue** | Chosen. Drivers and transport are modelled, so bugs there are left to scenarios. |

The transport model has connections, queue limits and leases instead of independent messages,
because the machines rely on order within a lane, on reconnect events and on back-pressure.

## Cost

A seed at 4 to 7 authorities first took about 0.35 CPU-seconds, and one at 40 about 10, on a loaded 8-core
EPYC with debug assertions on. Every signature is made once and verified by every node, so the thread
remembers its own signatures. On eight seeds, run alternately, that took 3.0, 4.2 and 2.4 CPU-seconds
against 7.1, 7.8 and 7.5, with equal trace hashes.
Fake signatures would remove the curve arithmetic, but would put a mode that changes results into the
product's cryptography.

Three more changes took 40 seeds from 14.6 to 9.9 CPU-seconds (one run each; the generator changed in
between, and the runs sent 723,000 and 698,000 messages). The first two were timed only together.

| change | gain by itself |
|---|---|
| signing with AWS-LC instead of curve25519-dalek | curve arithmetic fell from at least 16% of the profile to about 5% |
| mimalloc instead of glibc's allocator | unclear: the allocator fell from 8% of the profile to 6%, but system time rose from 0.2 s to between 1.7 and 2.6 s |
| no transparent huge pages | system time fell from 1.7 to 0.3 s; it was the clearing of huge pages |

The profile is now flat: after `memmove`, the allocator, signing and BLAKE3, no function has more than 2%.

## What it detects

Each bug was planted alone, and run on 60 seeds of the first, milder generator.

| planted bug | failing seeds | check |
|---|---|---|
| quorum one too small | 60 | `Completeness` |
| duplicate filter off | 42 | `Validity` |
| probes answered with the certified height, not the signed one | 27 | `Freshness` |
| no fsync of chunks | 22 | `Durability` |
| no fsync of consensus votes | 16 | `VoteConsistency`, `Liveness` |
| no fsync of commitments and cuts | 5 | `Liveness` |
| allowances never charged | 3 | `Fairness` |
| no start check and no fence | **0** | |

A wiped authority contradicts itself only if it returns within the view that it voted in, which random
timing rarely arranges. Instead of aiming faults at that moment, the checker now enforces what the fence
guarantees: no vote in a round that the lost disk covered, and no probe reply below a signed checkpoint.
Without the fence, 9 of 200 seeds then fail (`planted-bugs/no-fence.patch`).

## What it found

- **A livelock when starting from a snapshot**, in two of the first 260 seeds that had such mirrors.
  A mirror collected offers for a full timeout, and doubled the timeout after a failed round. Peers
  meanwhile replaced the offered snapshot, so each failure made the next more likely. A retry now ends
  its collection once a quorum has answered, and prefers sources that have not failed.
- **A stall of 5 s under dripping peers**, once the sync tests moved from their own simple network to
  this one. After a full manifest window the next request was a long one even if little was missing, and
  it went to each dripping mirror in turn. It recurred on 6 of 12 seeds; the test's one seed had missed it.
- **A bug of its own.** `Fairness` failed on 17 of 600 seeds, because it counted thousandths of an
  update where allowances are whole updates. The check now rounds as the rule does.

## Wrong guesses

- We expected the first thousand seeds to find many bugs. They found none in the product, so we read
  the totals. No cut had ever been rejected: no behavior proposed an invalid one. We added that,
  one-way stalls of single lanes, faults on many hosts at once, liars that leave for good, opened
  accounts and pruning. Only the last found a bug.
- The number of faults grows with the cluster. Five runs at 40 authorities had 9,398 power losses and 99
  checkpoints, so we capped it at 18, believing that the cluster was always down. The counter had included
  hosts that were off already. The cap is gone: 16 runs have 3,509 power losses and 401 checkpoints.
