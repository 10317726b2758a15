# What is durable before a checkpoint signature

## Problem

The design's rule was: fsync the payload and the highest signed number, then sign. It carries two
promises. A certified update survives a power loss on all nodes, and an authority never answers a
freshness probe with less than it has signed.

The payload is the admitted updates, packed into chunks. It exists only after the build, but every byte
of it is already on the authority's disk by then, because a vote for the cut required that.

## Options

1. **Write the chunks before signing.** The store holds certified data only, and mirrors run the same
   store, so the chunks need a log of their own. Each update is then written three times: as a
   commitment, as an uncertified chunk, and in the store. At 20,000 updates/s of 512 bytes that is
   31 MB/s instead of 20, with a 2.6 MB write between build and signature in every checkpoint.
   (These figures are arithmetic. This option was not built.)
2. **Let the store hold uncertified chunks.** Two writes, but the store would lose the property that
   its types accept only verified data, on mirrors too.
3. **Keep the inputs durable instead:** the cut and its bodies, and then the checkpoint's number with
   the cut's digest. None of these depends on the build, so the one small write overlaps with it.

We chose the third. The rule is now: *the cut and its bodies, then the signed number and the cut's
digest, are durable before the signature.*

## Why the promises still hold

Checkpoint k is a deterministic function of the ledger at k − 1, cut k and the bodies that it names.
Suppose an honest authority signed k and lost power. Its store ends at some s. If s ≥ k it has the
payload. Otherwise:

- `pending/` holds every cut from s + 1 through k with its bodies. They were logged before each build,
  and compaction drops a record only after the store has reported its checkpoint durable.
- `signing/` holds the digest of cut k, which is therefore known to be final, and its parents identify
  the rest among any competing proposals in the log.
- The ledger at s comes from the store.

So the authority rebuilds s + 1 through k, byte for byte, with no peer. A certificate has f + 1 such
signers. The signed number is written as before, so probes are unaffected.

The new assumption is that the build is the same after the restart. The protocol already needs it to be
the same on every authority, so a release that changed it could not join the committee anyway.

## A wrong guess

The first version stored the newest finalization instead of the cut's digest, reasoning that it
finalizes cut k or a descendant. A property test that reorders messages around power losses
(`no_order_of_messages_and_power_losses_changes_a_signed_header`) refuted this in its fourth case. The
authority knew that cut 3 was final, had bodies for cut 1 only, signed 1, and lost power. Cuts 2 and 3
had never been logged, so it could not link the finalization to cut 1. Peers could have supplied them,
but the argument above must not need a peer.
