# Eras

The committee, the operator key and the stream rates came from genesis and could never change. An *era* is a range of
checkpoints over which they are constant. This entry covers the skeleton, the formats, the authority's handover, and the review that shaped them.

## The skeleton

**Problem.** Fourteen structs each held a `Committee`, three of them a private copy, and `sync` held a copy of the parameters.
Nothing checked `format_version` in a certificate, and a cut had no version.

| Decision | Rejected | Why |
|---|---|---|
| Verifiers take the `EraTable`, and a certificate picks its era by checkpoint number | Callers pick a `Committee` | Every caller could pick the current one for an old receipt, or an old one for a new header |
| One table per process, behind an `Arc`, not `Clone`. Lookups return `&Era` | Replacing the table through a channel in each task | An append-only vector keeps these signatures, so adding an entry at run time changes `era.rs` and not its callers |
| `Committee` is a sorted list of (index, key) | Keys by position | Indexes have gaps after the first rotation |
| `Signed::verify` takes one `Committee`; `EraTable::verify_signature` takes any era's signer | One method | Evidence must outlive membership, and a threshold must not count a retired key |
| `CheckpointVersion` is an enum, so an unknown version fails to decode | A comparison in `Certificate::verify` | That misses ancestors, manifests, JSON and snapshots, and would first parse a later layout as the present one |
| A version follows from the agreed cut | The build's newest version | An authority rebuilds and signs an uncertified checkpoint again after a restart. With a newer build it would sign two headers at one number |
| A cut's version is in the upper seven bits of its last byte | A field in front; the top bits of `number`; another marker among the allowances | Stored cuts must keep their digests. Borsh already rejects those bits in a `bool`. A marker needs n to be decoded. The price is that a later version can only append fields |

## Formats

| Decision | Rejected | Why |
|---|---|---|
| Each cut and header has the lowest version that holds its values | A version that stays raised; a header that takes its cut's version | Exclusion needs new fields in era 0, and an attacker chooses when. A header then keeps version 1, so clients of earlier releases break only at a change that the operator makes |
| The era is the upper half of the epoch | An era field in cuts, votes and finalizations | No consensus format changes. A vote names its era, and an era's first round is known without its closing cut |
| An exclusion is a `Penalty` with `fault_count` 255 | A list of its own | The schedule, and the limit that keeps a majority leading, needed no change |
| f + 1 accusations in the cut | The proof in the cut | A proof can be as large as a chunk, and every mirror stores every cut |
| The descriptor has one encoding under all rules | An opaque extension field | An old release must decode the closing cut in order to report `upgrade_required`. Rules that need more fields can add them one era later |
| Joiners sign the same statement as the approvers | A separate proof of possession | One list, one command |

We expected [key rotation](key-rotation.md) to need no field of cut or header. It needed one, for the length of its column.

## Joiners

| Option | Verdict |
|---|---|
| A mirror that restarts as an authority | Reloads the keys and the duplicate filter within the pause, and cannot show beforehand that it reaches the others |
| A process that changes its identity | Every connection, budget and ban is keyed by it |
| An approved change as a credential | An abandoned change would leave one index with two keys |
| A standby, listed one era earlier, as a learner is in Raft | Chosen. The node's ID never changes. The price is two approvals for each addition |

A standby gets each certificate from the members, and follows through sync and the builder's replay. Letting it receive the streams would have
doubled the cases in every part, to save the fetch of one checkpoint. We first meant to order a standby's nonce, so that it would know that it
had never voted. A new nonce and a start check at every entry cover that, and memory images too. A fenced standby therefore stays fenced until it is a member.

## The handover

The machine switches in place, as soon as the table has the next era. A fresh machine for each era looked simpler, but both drivers would have had to drain
the running jobs, and carry over the builder, the write queue and the clock's state. In place, five parts are built again, and the others take new limits.
The drivers only forward the table's change.

Members enter at different times, and drop each other's messages until then. A general buffer would hold transport leases, or need its own bounds. Instead, consensus keeps
the first epoch's early messages as it does for any epoch, and a peer's first `Have` in the new era triggers one resend. A member starts its engine only once a quorum has
entered, so that the first view does not time out while joiners fetch. These three were built together and not measured apart.

Time from the closing certificate to the next era's first, in the simulator: one to three zones, disks of up to 50 ms, no CPU cost, no faults.
`cargo test -p quorumsync-simulator --test eras -- --ignored --nocapture` prints it. An ordinary interval is 250 ms.

| Members | Seeds | Adding standbys: median, longest | Then replacing all members: median, longest of both changes |
|---|---|---|---|
| 4 | 100 | 272 ms, 1,130 ms | 538 ms, 852 ms |
| 40 | 5 | 396 ms, 465 ms | 568 ms, 793 ms |

**What the tests found.** The first 2,060 random plans with era changes all passed, which made us distrust the checkers. Two planted bugs then failed 16 and 75
of the same 100 plans. A unit test found that commitments which a lower rate had made too large were released only at the next stored checkpoint, and
were sent to joiners meanwhile. Three of 600 plans with one to three authorities stopped saving updates. We first blamed a load above the rate of one stream. In fact
a commitment's holders were compared with the quorum only at a new `Have`, which a committee of one never gets.

**Left as it is.** A member's new address is not tested before the handover. An excluded member that becomes a standby and returns leads until it is accused again,
which takes about a second. Every authority is not ready for a moment after it enters, until its new nonce is stored.

## Review of the first plan

The plan: a closing cut carries a quorum's offline approvals of the next era and the joiners' signatures. Its header names
that era. A member enters it after storing the closing certificate and passing a start check with the new quorum. The old era
signs nothing later. The review was by reading and is model-labelled; none of it was run. Figures are for n = 40.

### Safety

1. **The assumption is too weak.** It says that an era's faulty, leaked and restored keys never total a quorum. But the closing
   certificate needs only 27 members, so 13 honest ones may never learn of it. They still answer probes with a lower height and
   vote in their last view. With 14 leaked keys they make a quorum that tells a sleeping mirror `current`, or certifies another
   branch. Members that have not stored the closing certificate must count toward that total, and the runbook should have
   leavers destroy their keys.
2. **A mirror exactly at the closing checkpoint.** Honest leavers report that height for ever, and the mirror has it, so its
   probe is satisfied. Storing the closing checkpoint must void every open probe and every reply in the same step. The table
   must be derived from stored closing certificates, or a crash between the two writes has the same effect.
3. **One computation, two eras.** The table is shared between threads. A probe, a start check, a count of `Have`s or a client's
   count of refusals must take one `Committee` at its start, and not look it up again between the threshold and the count.
4. **A retired key is still an authority to the transport.** It would keep its lanes, its budgets and its place in counts
   of f + 1. Privileges must follow membership of the current era, and open connections must lose them at the handover.
5. **A key must not return under a new index.** No signature covers its signer's index, so all its old signatures would be valid
   for the new one, and it would shed its evidence. A closing cut must reject a joiner whose key any era has listed.
6. **Epochs must continue across eras.** Consensus votes name a round and no era. If epochs restarted, the votes of members
   that stay could be replayed, and would look like double votes.
7. **Fork proofs are not the only way to halt.** Conflicting windows, polls and snapshot offers halt a node too, and need the
   same exemption for closed eras. A new mirror has no later era yet, so only a pinned era protects it. Conversely, two
   branches that have each closed the era would ignore each other for good: two closing certificates must raise a lasting alert.
8. **Operator keys need two checks.** Evidence holds a mirror's certificate, and must verify under a retired operator key. A
   handshake must not. A leaked operator key can certify any mirror ID, which is why a ban has to name the key.

### Liveness

9. **Closing cannot be undone, and nothing shows that the new committee runs.** A joiner's signature may be days old. If a
   quorum of the new era is down, mistyped or behind, the ledger stops, the old era may not sign, and `unfence` refuses it. The
   closing cut should also carry recent statements, by more than a quorum of the *new* committee, that each has built a recent
   checkpoint, reaches the others and knows the new rules. A bare quorum may include 13 liars.
10. **The start check alone exceeds a pause of 2 s.** It waits 3 s for certificates, and 12 s in a new process. Entering an era
    needs no such wait if the member was ready when it signed or built the closing checkpoint. A joiner must also hold the keys, the
    duplicate filter and the ordered commitments of the last `max_ttl_ms` beforehand, and a mirror holds none of the last two.
11. **Unknown is not wrong.** A header, credential or proof of a later era must make a node fetch eras, not blame the peer. But
    anybody can send an unknown version, so `upgrade_required` must rest on a verified closing header, written in the *old*
    era's format, that names the next rules. Version 1 has no such field, so a release must already know version 2.
12. **Work in flight.** A leaver's unordered commitments are never ordered, and a lower stream rate can make a held commitment
    oversized. Owners must release those updates, or `accepted` resends are suppressed until they expire. Allowances and penalties must
    be carried over by index, and clock readings of leavers dropped.
13. **Approvals cannot be withdrawn.** Any leader can use an abandoned one until it expires, and pick between two. Bound the
    expiry, and have the tool refuse to sign a second successor while the first is valid.
14. **Leavers may wait for ever** for attestations of the next era, if that one closes first. Any later era's must do.
15. **Excluded leaders and suspensions add up.** Exclusions must count against the limit that keeps a majority leading, and the cap of f
    must be applied again when f falls. The statements are new fields of a cut, so exclusion needs version 2. Under
    version 1, authorities could only keep complaining about a proven offender. Each suspension would still expire and let it lead until
    the next complaints are ordered, so that was not built.

### How each point was closed

| Point | By |
|---|---|
| 1 | The assumption in docs/guarantees.md; leavers destroy their keys |
| 2 | Sync appends the era before it stores the closing checkpoint, and voids its probes. Non-members answer none |
| 3 | The machine takes its committee from its `Context`, which changes in one step |
| 4, 7, 8 | Transport, sync and evidence follow the table; see docs/connections.md and docs/committee.md |
| 5 | `EraTable::check_successor`, which also rejects keys of small order |
| 6 | The era is part of the epoch |
| 9 | `EraReadiness` from all members by default. The approvals may lower that to a quorum, or one faulty member could block every change |
| 10 | Standbys, and no wait for certificates in a process that saw the previous era running |
| 11 | `InvalidData::UnknownEra`, and `rules_version` in the certified descriptor |
| 12 | Entering releases what the era cannot order; allowances and penalties carry over by index |
| 13 | A lifetime of seven days at most, and the tool's record. A later change also ends the honest members' readiness for the earlier one |
| 14 | Readiness includes holding the history, so leavers wait for no attestation |
| 15 | `limit_suspensions` and `adapt_penalties` |

## Review of the code

A second review, model-labelled, read the code against the points above. It found no fault in the closing rules, the handover or `unfence`.
Its findings all concern what a closed era's keys can sign, or addresses:
[ancestors](bug-closed-era-proves-any-ancestor.md), [framed servers](bug-closed-era-frames-honest-servers.md),
[mirrors outside their era](bug-mirror-current-outside-its-era.md) and [wrong addresses](bug-wrong-era-addresses-are-final.md).

It also found that a closed era's history was verified forward, by its own certificates, although the table holds its closing header.

- A node that catches up can be led onto a false branch, even with a pinned era. Forged totals then overflow in `ChunkSlot::list_slots` and `SnapshotAssembler::new`.
- A repair of consecutive lost manifests accepts a forged one whose child is lost too. Its totals decide where its chunks are written.
- The pages of an absence proof are linked by number, so a page within a closed era can be forged.

[Anchors](closed-era-anchors.md) have closed all three.
