# Agreement

## Problem

Forty honest authorities hold forty slightly different sets of updates at any moment. If each signed
its own set, no set would reach 27 signatures. They must first agree on one cut, and then certify
what follows from it.

## Which protocol

These figures come from throwaway prototypes that preceded the product.

| option | result |
|---|---|
| commonware Simplex 2026.10.0 | **Chosen.** With 40 nodes on 25 ms links, the longest gap between finalizations was 0.25 s, and 0.66 s with 13 silent. |
| Malachite 0.8 | Sans-IO already, but alpha. Without a gossip layer it stalled for 57 s. |
| our own implementation | Not tried. Crash recovery and certificate repair are where such protocols fail, and the library has tests for both. |

## How to host the engine

The engine is three asynchronous actors, generic over a runtime. The library has two runtimes that
fit, and we first planned to use one in the node and the other in the simulator.

| option | objection |
|---|---|
| its tokio runtime | Deadlines follow the wall clock, so a step backward freezes a view. The journal takes damage for a torn tail, after which the node could vote twice. A full disk is a panic. |
| its deterministic runtime | It owns the main loop and has its own disk model, so the simulator would test another journal and clock than the node uses. |
| **our own runtime** | Chosen. About 400 lines implement the clock, spawner and storage traits. |

The owner polls the actors until all are idle and sets their time. `Consensus` is therefore an
ordinary deterministic state machine, and the node and the simulator run the same one. The price is
that a library upgrade must be checked against those traits, and that the engine uses one core.

The library's `Ed25519` scheme is replaced too. It numbers signers by sorted key, which would give
every authority two indexes, and it would add a second Ed25519 implementation to the signed formats.

## The journal

The engine's files live in memory, and each change is a record in the product's write-ahead log,
which tells damage from a torn tail. The engine's `sync` returns at once; the adapter withholds its
output until the log is synced, and syncs only if that output holds a vote. By reading the engine's
source, it asks for four syncs in a view that finalizes; the adapter makes two. A missing or damaged
log is reported as `Lost`, and the authority fences itself. On a full disk the engine gets no time
and no messages until the sync succeeds.

## Timeouts

The engine's timeouts are fixed at its start, and a prototype made no progress at 400 ms of one-way
delay. The plan was to restart the engine with longer ones. A restart forgets the peers' votes and
the open proposal, exactly when the network is slow. Since the adapter owns the clock, it runs the
engine's clock slower instead, by a power of two up to 32:

- It doubles after more than f views in a row end without a finalization. One of them had an honest
  leader, so Byzantine leaders alone cannot cause it.
- It halves when views that would have fit in half the leader timeout outnumber the other notarized
  ones by three. Halving after every finalization was rejected without a trial: on a steadily slow
  network it would fail f + 1 views after each success.

In the crate's test, four engines settle at a multiplier of 8 with 3 s of one-way delay, and are back
at 1 within 15 views after the delay ends. The weakness is that growth takes f + 1 failed views per
doubling, which is at least 8 s with 40 authorities.

Long timeouts also outlast their cause. An independent tester (a model) reset all connections of 7 authorities 20 times in half a minute, beside two faulty
ones, and the next four checkpoints took 15.6 s. Three repeats with two stopped authorities gave 1.9, 3.2 and 11.8 s. In the last, the resets had raised the multiplier to 8,
which allows 8 s for a view, and a stopped authority was among the four leaders. The multiplier was back at 1 about 3 s after the ledger had resumed. The rule was kept.

## Epochs

`Start` replaces the engine. Authorities do so at slightly different times, and the engine drops
messages of other epochs, so the adapter keeps each sender's last eight early messages. Otherwise the
first view of most epochs would time out.

## Clock readings expire

A reading first signed only its time. A review showed that a faulty authority could then keep every far-future
reading that an honest clock ever produced. With 8 of them at 40 authorities, collected months apart, its cut would
move certified time forward for good, and expire every normal update.

A reading now also names its signer's newest finalized cut, and has the lifetime of a complaint. Making a cut with an
old reading invalid was rejected, since a leader could then be unable to propose. An old reading counts as zero
instead, so the cut advances by 1 ms. This adds 168 bytes to a cut. Readings do not age while no cut is finalized.
