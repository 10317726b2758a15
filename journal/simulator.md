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

A seed at 4 to 7 authorities takes about 0.35 CPU-seconds, and one at 40 about 10, on a loaded 8-core
EPYC with debug assertions on. Every signature is made once and verified by every node, so the thread
remembers its own signatures. On eight seeds, run alternately, that took 3.0, 4.2 and 2.4 CPU-seconds
against 7.1, 7.8 and 7.5, with equal trace hashes. Curve arithmetic is still 15 to 35% of the profile.
Fake signatures would remove it, but would put a mode that changes results into the product's
cryptography.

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

The last row is a weakness. A wiped authority contradicts itself only if it returns within the view
that it voted in, which random timing rarely arranges. The fence rests on the authority's own tests.

## What it found

- **A livelock when starting from a snapshot**, in two of the first 260 seeds that had such mirrors.
  A mirror collected offers for a full timeout, and doubled the timeout after a failed round. Peers
  meanwhile replaced the offered snapshot, so each failure made the next more likely. A retry now ends
  its collection once a quorum has answered, and prefers sources that have not failed.
- **A bug of its own.** `Fairness` failed on 17 of 600 seeds, because it counted thousandths of an
  update where allowances are whole updates. The check now rounds as the rule does.

## Wrong guesses

- We expected the first thousand seeds to find many bugs. They found none in the product, so we read
  the totals. No cut had ever been rejected: no behavior proposed an invalid one. We added that,
  one-way stalls of single lanes, faults on many hosts at once, liars that leave for good, opened
  accounts and pruning. Only the last found a bug.
- The number of faults first grew with the cluster. Five runs at 40 authorities then had 9,398 power
  losses and 99 checkpoints: a cluster that is always down tests little.
