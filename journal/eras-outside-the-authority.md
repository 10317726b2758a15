# Eras outside the authority

How mirrors, connections, stores, clients and operators follow a change of the committee. [eras.md](eras.md) has the formats, the
authority's handover, and the review whose numbered holes are cited here.

**Problem.** A node that was down during a change knows no current key and no current address, and the nodes that it reaches may not
know its key either. Every path to later eras that needs an authenticated connection is then closed.

## Decisions

| Decision | Rejected | Why |
|---|---|---|
| The handshake exchanges eras before either side checks a key | A port or an HTTP route for eras; a list of seed addresses | Every dial already reaches some node, even at an address that now belongs to another one. `sync.peers` and `eras.json` cover the case that all addresses are dead. An unauthenticated peer gets at most 32 eras, and costs one failed certificate check |
| Poll replies name the newest era too | Only the handshake | Open connections must learn as well, and the simulator has no handshake |
| A joiner is a standby with its final index | A mirror that restarts as an authority | This was the first plan. The restart would load the keys and rebuild the duplicate filter inside the pause, and `init` would not know the index |
| The table grows at once, and the file follows | Saving first | The append is on the path of the pause. A start recovers a missing era from the stored closing checkpoint, and a mirror answers nothing while its store is beyond its table (hole 2) |
| One file `eras` beside the store | Eras in each snapshot | Pruning never touches it, and a snapshot is verified with a table that is filled earlier anyway |
| A retired authority's links are replaced | Limits that are looked up per frame | The receive budget is a semaphore whose permits may be held. One reconnect of a leaver costs nothing (hole 4) |
| Leavers stay peers until the store has the closing checkpoint, and counts of f + 1 test membership | Dropping them at once | After a complete replacement they may be its only holders |
| `eras.json` beside genesis is both the client's memory and the node's pin | A state directory per user; a digest in the settings | Test networks with one seed share a ledger ID, so a per-user cache would poison the next run. A digest pins, but gives no addresses |
| A connection uses the highest common protocol version, and ignores further bytes of a hello | A set of capability bits | With no capability yet, the bits would be unused code. The later release decides what to send, so this one only has to admit it |

## Bans (hole 8)

A leaked operator key can certify the attacker's key under any mirror's ID, and then produce a valid proof against that ID. Sync knows
peers only by ID. To ban keys, the transport would have to report each peer's key. That buys little: until the operator key is retired,
its holder can also displace any mirror and mint new keys without limit. So a ban holds while a *current* operator key certifies the link from
the offending key to the ID. Retiring the key lifts every false ban, and nodes refuse further proofs under it, which could otherwise fill
their disks. The files stay, and verify offline. The price: a real offender that the operator certifies again starts clean.

## What a closed era's keys can still do (hole 7)

A conflicting certificate halts a node only if it is of the newest era, or is the known closing one. Anything else yields evidence.
Writing the client's tests showed that a number bound is not enough. A retired quorum could certify a *new* update at an old checkpoint
number, and so forge a receipt, or give an old checkpoint a future time, and so forge `expired`. Proofs of a closed era are
now bounded by the closing checkpoint's time, and their updates by that time plus `max_ttl_ms`.

A node that lacked a closed era's checkpoints still verified them forward, by certificate, until [anchors](closed-era-anchors.md) were added.

## What went wrong

- Retiring the old operator key closed every mirror's connections at the handover, since they had been opened with the old
  certificate, and a verified `current` read failed in the first rehearsal. A mirror now announces a reloaded certificate on its open connections.
- Loading the node twice, before and after fetching eras, read the key twice. A test that supplies the key through a FIFO hung.
- A `current` read that was in flight while another read of the same client learned the next era was refused as a forgery (hole 3). It is now repeated.
- The era in a poll reply made every `Message` 36 bytes larger, so it is boxed.
- Data of c8a83d6 cannot be extracted from a test archive without raising a fence, because its signing states are anchored. Removing the
  anchors did not help: the state names them. The test unfences, as the runbook says.

## Measurements


One run each, of a build of the `dev` profile, on 32 cores that other builds shared (load average about 100).

| Run | Longest pause at a handover | Result |
|---|---|---|
| `scenarios/committee-change.toml`: 10 authorities replaced in three steps, 500 updates/s | 1.55 s | P1 to P7 hold over 49,851 receipts. Every update is saved, every read is `current`, and mirrors that slept through the handovers are current 0.47 s after they return |
| 4 authorities replaced at once, 50 ms between zones, pruning, archives, a start from a snapshot, a power loss of every node | 0.70 s | passes; `verify` and `export` read across the eras |
| 13 of 40 authorities replaced at once, 5 updates/s, no added delay | 0.88 s | passes |
| The same at 200 updates/s and 50 ms between zones | not reached | fails: 1% of reads are `current`. So does a run without any handover (23%), whose mirrors wait for a core 91% of the time. It needs a quiet machine |
| `make test-upgrade` | | 848 transfers and 848 verified `current` reads during the upgrade and the rollback; none fails |

## Requests during a handover

The first version counted on the library's retries. A client with one URL, such as a load balancer, saw four kinds of failure at each handover.

| Failure | Cause | Now |
|---|---|---|
| Every member failed `/readyz` at the same instant, and refused updates | Entering an era counts as a start | A member that was ready stays so for 5 s. Its disk cannot have become old, and its stream never depended on the start check. It still answers no probe before the check |
| A read with a nonce got 503 | Its statements were of the closed era | The mirror repeats the read with the same nonce |
| A `current` read got `behind` if the pause exceeded 1 s | The usual timeout | A read that meets the closing checkpoint waits 2 s more |
| A restarted standby was ready a checkpoint or two below what was certified before its start | It trusted certificates from f + 1 members, which may be old, and tolerated its builder's lag | It runs the start check against a quorum. A quorum of certificates would not do, since a signer of k can still be sending k - 1 |

A promoted standby is still not ready until a checkpoint holds its nonce, because its disk may be that of a member.
