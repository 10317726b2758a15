# A quorum on old backups forked the ledger

**Found by** an independent tester (a model). Three of four authorities started on old copies of their directories while the
newer nodes were down. A mirror answered `current` with old data, the same funds got two receipts, and a watermark fell
from 59 to 5. A code review (by a model) saw that a second `init` does the same.

**Cause.** The start check trusted any quorum of replies, and nothing told a copy from the original.

**Fix.**
- The signing log records the identity of an empty anchor file, whose name follows the signed height. A copy fences.
- Mirrors send their newest certificate to lower authorities. While no quorum runs, a start waits 3 s for certificates and
  must reach the newest. No authority accepts a cut that does not descend from it.
- A probe is satisfied only if the store and one reply reach the certificate known when it was sent. The second condition also
  keeps a mirror on a longer, abandoned branch from answering `current`.

A later tester (a model) forked reverted volumes beside a mirror whose dial hung at a silent address for the 7 s of a handshake. A start
whose newest checkpoint is over 10 s old therefore waits 12 s. That fork also went unreported: the mirror's newest certificate
used up the rate limit of its conflicting one. A certificate beyond the store no longer counts against it.

**Options not taken.** The identity of the directory misses `rsync`, and that of a segment misses `cp` over existing files; the
anchor's name catches the latter. A file's change time would fence a cluster after `chown`. Requiring the newest certificate at every
start would make a slow authority follow a moving target, so an ordered nonce ends that rule.

**Tests.** `quorum_on_*` in `simulator/tests/recovery.rs`, `second_init_*` and `copied_data_directory_*` in `cli/tests/cli/recovery.rs`,
`node/tests/authority_logs.rs`, and `simulator/tests/sync/known_certificates.rs`. Tests of the start check restore the anchor as a hard link,
so that they still see no fence, and the rollback plans skip the wait. The control that rolls back without waiting for readiness stopped failing, because the mirrors
now prevent its fork; it runs without them.

**Cost.** A start without a running quorum takes 3 s longer, or 12 s after an outage of over 10 s. Moving more than f directories at once needs `unfence`. An authority's
file system must keep inode numbers. Each checkpoint costs one rename.

**What remains.** A quorum on block-level copies, with every newer node unreachable, has the same disks and messages as that
quorum after a power loss at the time of the copies, with f authorities silent. Wall clocks differ no more than after a long outage.
The second case must resume, so the first does too. A second `init` equals a first start in the same way, and a backup without an
anchor equals an upgrade. `quorum_on_block_level_copies_*` is the expected failure.

## A second `init` waited only 3 s

A later tester (a model) forked the ledger with a second `init` beside a mirror whose dial hung. The age of a disk came from its newest
checkpoint, so the oldest possible disk, an empty one, was exempt from the long wait.

An empty store now takes the long wait if the genesis is over 3 s old. No process certifies anything sooner, so a younger genesis has no
checkpoint. The limit of 10 s would have missed the tester's case, whose whole first life is about that long.

Test ledgers have a fixed, old genesis time, from which every machine of a scenario derives the same ledger ID. A recent one would have
made each start a race against the 3 s. Instead, the programs that create such a genesis themselves say so in the first signing state.
`quorumsync init` never does. `quorum_after_a_second_init_waits_*` and `empty_store_waits_longer_*` are the tests. The first start of a real ledger takes 9 s longer.

A checkpoint under 10 s old still gives the short wait, so that a quick restart of all authorities stays quick. To fork, a quorum must be
reverted within 10 s of its snapshot, while every newer node is unreachable or its dial hangs.
