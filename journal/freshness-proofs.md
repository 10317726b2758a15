# Freshness proofs and relays

**Problem.** A mirror could replay an old balance with its true proof, and `--verify` exited 0. And each probe of each mirror cost every
authority two messages: 1.4 to 1.6 cores from 200 to 2,000 constantly read mirrors on a quiet machine, and about 3 on busy ones.
The aims: a proof of freshness from anybody's mirror; at most 0.25 cores and 20 Mbit/s for those 1,800 mirrors; and no loss for plain reads.

## Who relays

The plan had mirrors as relays, and each authority signing one tree of all roots per tick. These were weighed on paper.

| Option | Why not |
|---|---|
| Each authority signs its own tree | Each of 27 statements needs its own path: about 7 KB for each probe instead of 2. A signature costs less than a message, so one per root is cheap. |
| Mirrors relay | An authority can afford about 20 top relays. Each then serves 100 mirrors, or there are two levels. A fifth of them may be faulty, half may be dead, and some are behind NAT. The busiest mirrors' CPU time rises. |
| Authorities relay to one combiner per zone | Fewer messages between authorities, but two levels of choice and of failover. |
| **Every authority relays for a fortieth of the mirrors** | Chosen. The connections exist already, and no mirror depends on another, so a herd or faulty mirrors cannot take a relay away. |

## Relays against batched direct probes

`bench probes` on a quiet 32-core machine: 40 real authorities without load, one of them measured on four cores of its own. The mirrors are
**stand-ins** with the real transport and messages, which probe 20 times a second. Three runs each; bytes are TCP payload sent.

| | cores at 200 | cores at 2,000 | rise | Mbit/s at 200, 2,000 | answer at 2,000: median, p99 |
|---|---|---|---|---|---|
| no mirrors | 0.11 | | | 5.4 | |
| direct | 0.36, 0.32, 0.32 | 1.91, 1.82, 1.72 | 1.56, 1.50, 1.41 | 6.9, 20.0 | 0.6, 4 ms |
| direct, answered every 25 ms ([patch](variants/batched-probes.patch)) | 0.31, 0.29, 0.27 | 1.65, 1.82, 1.68 | 1.35, 1.53, 1.40 | 6.9, 20.0 | 18, 33 ms |
| **relays** | 0.35, 0.35, 0.34 | 0.59, 0.58, 0.58 | **0.24, 0.23, 0.24** | 18.0, 34.5 | 58, 81 ms |

Batching saves only some wake-ups. Each probe still needs a read, a write and two TLS records, and the variant still reads each socket when it is ready.
Relays have a fixed cost of 39 batches every 20 ms, and break even at about 4,000 probes a second. A direct answer here is that of one authority, and a relayed one that of a quorum.

**So relays are used by demand.** Direct probes must exist anyway, for idle mirrors and late relays, and below the break-even point they are both faster and cheaper.
The default limit is 3,000 a second, since relays also save the mirrors CPU time. The first version counted mirrors instead. That was wrong for 600 mirrors
with four probes a second each, which would have paid the delay for nothing.

**What the first measurement left out.** The ledger was idle, so no stand-in audited. Real audits add 1,800 / 40 chunks every 8 s, about 10 Mbit/s by calculation. Worse, each
leaves a bulk connection with heartbeats open, in time from every mirror to every authority. A mirror that uses relays now audits only a fixed eighth of the authorities, and
that share of the stand-ins keeps such a connection. Closing idle connections would be the cleaner cure, but an authority relies on those that a mirror behind NAT has opened.

**Batches in phase.** We had calculated 30 ms for an answer, and measured 57. One root starts every authority's pacing at the same instant, so the echo and the statement each waited a whole
interval. The simulator did not show it: 39 ms with and without the cure, a random cost of 70 to 130% for each batch. On real processes at 200 mirrors, it took the median from 59 to 43 ms, and the
load from 0.46 to 0.50 cores, in one pair of runs.

**The second measurement,** with that and the auditors' connections, found the machine's host contended. Every other figure in this entry precedes both changes.

| seconds for which the machine's CPUs waited for the host | cores at 200, 2,000 | rise | Mbit/s at 200, 2,000 | median answer at 200, 2,000 |
|---|---|---|---|---|
| 13 | 0.48, 0.74 | **0.26** | 17.9, 34.2 | 39, 46 ms |
| 135 | 0.50, 0.82 | 0.31 | 17.7, 33.0 | 43, 67 ms |
| 625; under half of the probes were answered | 0.50, 0.69 | | 13.3, 19.3 | 201, 467 ms |

The one-zone scenario [below](#latency-and-rate) ran after each of the last two: a p99 of 183 ms for plain reads through relays, and of 1,802 ms with a nonce.
So the rise is at its target or just above it. By our estimate over half of it is the heartbeats and idle probes of 1,800 more connections, not the relayed probes.

**Wake-ups.** A profile was flat: no function had over 9%, and each of the 6,000 further messages a second cost about 40 us. So an authority that advises relays now lets
its idle workers sleep until a batch ends, as a catching-up mirror does. One run each on a quiet machine (under 5 s of waiting for the host), in one build with the interval as a variable:

| batch | relays: cores at 200, 2,000 | rise | answer at 2,000: median, p99 | direct: cores at 200, 600 |
|---|---|---|---|---|
| none | 0.366, 0.617 | 0.251 | 37, 59 ms | 0.300, 0.591 |
| **1 ms** | 0.327, 0.491 | **0.164** | 39, 69 ms | 0.313, 0.533 |
| 2.5 ms | 0.279, 0.427 | 0.148 | 42, 67 ms | 0.229, 0.485 |

The rise in bytes was 17.6 to 17.7 Mbit/s in each. A batch also delays each step of consensus by up to its length, hence the shorter one, and none while probes are direct. All three rows
have a cheaper record of echoes, which had 6.5% of the profile and has no figure of its own.

Three repeats with the final code met a host that took 7 to 11 of the 32 cores, and are void. In the least disturbed, 2,000 mirrors cost 0.59 cores with 93% of the probes answered.
The latency scenario then had a p99 of 325 ms with direct probes, 602 ms through relays, 1,430 ms with a nonce, and 532 ms in three zones; `bench proved-reads` served 20,200 reads/s.

**Why a relayed read stays slower.** These were weighed on paper.

| Option | Why not |
|---|---|
| Rounds every 50 ms, sent at once, with each mirror's probes timed to its relay's round | A constantly read mirror would lose about 13 ms instead of 39. A rarely read one waits for the round, and gains nothing. |
| Also probe every 40 ms, to make up for those 13 ms | The replies would add over 20 Mbit/s. |
| Echoes and statements every 10 ms | About 15 ms less, for twice the messages between authorities. |
| Direct probes up to 300 mirrors | The rise from 200 to 2,000 would then include the relays' fixed 11 Mbit/s, and be 28. |

A nonce must reach a quorum after its read arrives, and a faulty relay must not reach an image. So a relayed probe has four hops where a direct one has two, and no batching is free.

**Two later changes, for plain reads.** Neither adds a message or a signature check for a mirror.

1. *A statement does not wait for a batch.* It has one recipient, so sending it at once costs one message for each root, and it carries that peer's pending echoes. That removes
   the longest of the three waits, since a reply needs the 27th-fastest statement, and halves the wait for echoes.
2. *Only a mirror above its share uses a relay.* Before, 150 constantly read mirrors sent everybody through relays, and a rarely read mirror lost most: 1 ms became 40. A probe's
   reply now names the interval that divides the limit equally. A mirror charges probes of both kinds to it, so a busy one stays with its relay and adds no direct probes.
   A rule on the gap since the last probe needs no state, but would send 30% of a mirror's random probes directly at 1.2 times its share.

`bench probes`, one pair of runs at a load average of 90 to 150. Its mirrors are all busy, so it shows only the first change.

| | answer at 200: median, p99 | at 2,000 | cores at 200, 2,000 | Mbit/s at 200, 2,000 |
|---|---|---|---|---|
| before | 35, 51 ms | 40, 66 ms | 0.261, 0.318 | 18.1, 35.8 |
| after | 21, 37 ms | 25, 61 ms | 0.265, 0.324 | 18.8, 36.5 |

We had expected 0.05 cores for the 2,000 further messages a second. They probably arrive within wake-ups that happen anyway.

## Memory images

An authority's defence was per connection, and a faulty relay keeps its old one.

| Option | Why not |
|---|---|
| A challenge to f old connections after the roots arrive | A second round trip, which crosses zones when a zone has 13 authorities. |
| Statements list the peers that their signer is connected to | A peer that was cut off believes so for 4 s. |
| A counter that the mirror compares with its last direct reply | An image's counter catches up, and a client has no direct reply. |
| **Every authority echoes each root, and signs it after f echoes over old connections** | Chosen. The root is the challenge, so the echo travels beside the request. |

The plan missed a second image. A *mirror's* image has its original's generator, so it repeats the original's nonces. With unsigned replies only f faulty authorities could
exploit that. With signed ones, one faulty relay replays a whole quorum. So relayed probes take their nonce from the kernel and the clocks, and so does the client library, for the sake of `fork`.

## Departures from the plan

- **A relay does not forward every statement.** It forwards the lowest quorum, and again whenever a statement lowers its height. No other statement can change whether or when
  a probe is satisfied, and all 40 would cost half as many bytes again. A quorum whose height at most f signers have waits 50 ms for lower ones; else f liars could each cause a reply to every mirror.
- **Lateness includes the height.** A faulty relay can add its own false height to a valid quorum. A reply counts as timely only if f + 1 signers, or a certificate, have reached its height.
- **Late relays have a budget.** At first each late probe went to 3, 12 and then all other relays. Under overload that is 40 times the requests, each with a reply of 2 KB.
- **A mirror that is over 320 checkpoints behind probes every 2 s.** A simulated herd (10 + 40 nodes, 180 s of outage, three seeds) had medians of 18.6, 18.2 and 18.1 s, against 18.5, 18.1 and 18.1 s without the rule.

## Latency and rate

Scaled down, on the same machine: 12 mirrors with 25 reads a second each, 4,000 updates/s, every answer checked. Median and p99 in ms, and a mirror's cores.

| | 40 authorities, one zone | 16 authorities, three zones 50 ms apart | 40 authorities, three zones |
|---|---|---|---|
| plain, direct | 8, 76; 0.127 | 58, 106; 0.086 | |
| plain, relays forced | 65, 126; 0.090 | 80, 130; 0.075 | |
| with a nonce, direct probes beside | 69, 133; 74, 143; 68, 126; 0.16 | 80, 130; 81, 132; 0.11 | 152, 226; 0.16 |

`bench proved-reads`, 40 authorities, a mirror on four cores, every answer verified by the client library:

| readers | reads/s | p99, ms | mirror's cores | refused |
|---|---|---|---|---|
| 1,200 | 21,400; 22,000 | 93; 90 | 2.2 | 0 |
| 1,600 | 26,300 | 97 | 2.9 | 0 |
| 2,000 | 33,100; 32,800 | 97; 98 | 3.1; 3.2 | 231; 117 |
| 3,000 | 35,100 | 138 | 3.7 | 662 |

One probe releases all its reads at once, and one client may queue 1,024. That is the likely cause of the refusals; the benchmark does not record their code.

## Herds and faulty mirrors

Real processes, scaled down, one run each. Half of the mirrors return, a fifth flood the relays, and f authorities are faulty relays. A fifth of the reads have a nonce.

| | survivors' reads answered; p99 | last returning mirror current | a mirror's cores |
|---|---|---|---|
| `herd/relays.toml`, 7 + 20 nodes, at a load average of 196 | 100%; 424 ms | 3.2 s | 0.056 |
| the same with direct probes, at the same time | 100%; 1,634 ms | 3.3 s | 0.057 |
| 10 + 40 nodes at 3,000 updates/s, before the striped feed, with the faulty mirrors dripping too | **99.78%**; 898 ms | run too short | |
| the same with direct probes | 100%; 635 ms | run too short | |

The third row misses the aim of 99.9%, and was not traced. Its reads were near their timeout with direct probes too, and a faulty relay adds up to 200 ms.

## Tests that misled

- A simulated power loss of both relays took 1.1 s, against 0.4 s with direct probes. Over 32 seeds the two had the same range, 0.3 to 1.2 s: the dead were feed roots too.
- The random simulator plans rarely make a mirror use a lying relay: with four versions of the liar or the patch, the planted bug `trusted-relay` was caught in 0, 2 and 0 of 1,000 seeds, and 1 of 300. A scenario
  that puts the liar in the mirrors' zone caught it in three of three runs. The simulator catches `height-before-root` in 67 of 100 seeds.

## What remains

- A mirror above its share of the direct probes answers a plain read about one batch interval later than with them.
- A faulty node can inflate the demand, and so impose the relays' fixed cost and the rarer audits on a small deployment.
- Streams take no nonce.
