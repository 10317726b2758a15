# Eras

The committee, the operator key and the stream rates come from genesis and can never change. An *era* is a range of
checkpoints over which they are constant. This entry covers the skeleton, which has one era and changes no behavior but
one, and a review of the planned handover. The handover itself is not built.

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
| A header takes its cut's version | The build's newest version | An authority rebuilds and signs an uncertified checkpoint again after a restart. With a newer build it would sign two headers at one number |
| A cut's version is in the upper seven bits of its last byte | A field in front; the top bits of `number`; another marker among the allowances | Stored cuts must keep their digests. Borsh already rejects those bits in a `bool`. A marker needs n to be decoded. The price is that a later version can only append fields |

`is_legacy` compares a cut's allowances with n. It now matches on the version and takes the size of genesis, so a cut of a
smaller, later committee cannot pass for a legacy one, provided that every later era uses a later version.

**What still assumes one era**, to be changed with the handover:

- An index is used as a position in `AuthoritySet`, `Ingress`, `CommitmentPool`, `OverdueReports`, a cut's allowances, the leader
  schedule, the participants of `ordering`, `Freshness`, `unfence`, and the setting `authority_addresses`.
- `NodeId::is_authority` stands for membership in `transport` and `sync`. `Credential::verify` accepts an authority of any era.
- Sizes computed once at a start: descriptor budget, connection limits, the store's queue, the live pool, the client's `max_ttl_ms`
  (which never changes), and `max_checkpoint_bytes` in `examples/proofs.py`.
- The simulator's processes share the table of `TestLedger`. Each needs its own before any can learn an era.

## Review of the planned handover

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
