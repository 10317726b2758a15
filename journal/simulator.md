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

## One simulator

There were three event loops and three simulated sync drivers. The herd's, on which the sync policy was tuned, charged
no CPU time, fabricated probe replies, subtracted 2 s for a start-up that it did not model, and could not pause or slow
a node. Now `Simulation` is the only loop, and a `Workload` selects the checkpoints, the store and the attackers.

| choice | reason |
|---|---|
| Ideal settings are parameters (`TcpPlan::UNLIMITED`, no `cpu_cores`), not second models | The sync and failover tests assert times that assume ideal links. They kept their assertions. |
| Reno, with acknowledgements applied lazily | It adds no event unless the window is full. BBR, which the measured hosts use, suffers less from loss, so this is the pessimistic case. |
| Writes reserve CPU and disk in slices of 20 ms | A whole batch, reserved on a slowed disk, would outlast the slowdown. |
| Duplicates and retries are counted on the wire | The figures must not depend on the counters of the policy under test. |
| The sync tests' faults are an attack of the harness's `Adversary`, with fixed parameters | The behaviors of like name draw random delays and add false offers, and these tests assert exact counts. A few alterations so exist twice. |

CPU costs are from prototypes on an AMD EPYC, per 512-byte update: 220 ns for TLS, 160 for a chunk's hash, 958 for an
update's own digest, 410 to store, 600 for the state root, and 40 us per signature. Start-up is the measured restart of
0.55 s at 10 million accounts. The costs per message, handshake and advance are estimates.

Wrong guess: an audit asks one peer. It asks two, and the second reply showed as 2 to 3% of duplicates at 8 Mbit/s.

Before this change, with a dead-connection timeout of up to 12 s and no TCP model, seeds 0 to 9,999 at 4 to 7
authorities and seeds 0 to 99 at 40 passed, at about 0.21 and 5 CPU-seconds each in a release build.

### Calibration

The sync policy of version 0.1.0, **simulated** with `bench herd --chunk-kib 1280` and seed 1, against one run each on
separate machines. No parameter was fitted. Chunks are five times their real size.

| returning mirrors | further arguments | real: fastest, median, slowest | simulated | error of the median |
|---|---|---|---|---|
| 300 of 600 | `--cases zone` | 61, 64, 85.3 s | 58.9, 59.3, 61.7 s | -7% |
| 100 of 200 | `--cases zone --mirrors 200` | 61, 63, 73.3 s | 59.5, 59.8, 62.2 s | -5% |
| the same after 727 s, while 20 survivors drip and flood | `--cases hostile-survivors --mirrors 200 --outage-s 727` | unknown, 77, 102.1 s | 73.0, 73.3, 75.5 s | -5% |

The slowest mirror is **not** predicted: all simulated hosts are equal, and the real stragglers lost CPU time to their
hosts. The simulated median mirror of the largest run downloads 0, 511, 491 and 880 Mbit/s in its first four seconds
(real: 0, 207, 660 and 861), and then about 950 (real: 920).

### How the policy of version 0.1.0 fails under overload

These are the tests of `crates/harness/tests/overload.rs` and one benchmark case, all **simulated**.

| condition | result |
|---|---|
| 24 mirrors on 16 Mbit/s pause for 5 s | Never current again, as on real processes; 28% duplicates, 26% of the bytes from authorities. |
| 24 mirrors on 40 Mbit/s return after 10 s | Never current: no mirror has a feed, all stay about 10 checkpoints behind; 24% duplicates. |
| 8 s without updates, then 39,000/s, on 0.08 cores | No mirror stays current, most lose their feeds; 18% duplicates, 14% from other zones, 71 penalties. |
| a disk at 1.1 x the live rate | 45% of the bytes come from authorities. |
| a floor of 10 s at a round trip of 700 ms | Not current after 300 s. With TCP and handshakes the collapse starts below the 760 ms of scripted peers. |
| the mirror pauses for 3 s during a catch-up | 45 withdrawn or repeated requests instead of 6. No incident shows the blame. |
| a 16 MB snapshot at 100 ms | 12 s; real processes took 8 s. The test stops there, before the longer paths. |
| 20 empty mirrors, a 32 MB snapshot | 24 s, for a floor of 4.4 s; 41% from authorities. |
| one source on a path of 1 s | Not current after 1,290 s, for a floor of 200 s. |
| 1% loss at 50 ms | Passes. |
| a fifth of 30 mirrors adapt (`bench herd --cases adaptive`, 4 authorities, 100 Mbit/s) | Not current at the end, for a floor of 8.9 s; survivors answer 10% of their reads. |
| sweep, seeds 0 to 23 | 20 fail, most of them by penalties or duplicates. |
