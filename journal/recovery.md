# Recovery from old disks

## The problem

Three of seven authorities were restored from backups, one at a time and each once the previous reported ready. The
ledger forked. The start check asked peers only for the starting authority's own newest votes. With the links among
the three cut, no peer that answered held one, so each passed and joined two lagging authorities. The runbook's
remedy, deleting `signing/` from a backup, rested on the operator and could not cover a rollback that nobody notices.

`authorities_restored_one_at_a_time_cannot_fork_the_ledger` reproduces it with real processes: at `ab818bb` it ends
with two digests for one checkpoint.

## Options

| option | result |
|---|---|
| Fence at every start | Safe, but a fence needs a quorum of other voters. A restart of the whole cluster, or of one more authority while f are silent, would halt for good. Not built. |
| Ask for own votes (`ab818bb`) | Forks, as above. |
| Reach the heights in any quorum of fresh replies, and be ready only once this start's nonce is certified | Safe for one rollback at a time. Not safe for two that overlap; see below. Not built. |
| The same, counting only processes that were known before the request | Chosen. It costs a second round trip at each start. |
| Keep the question for own votes as well | It adds nothing within f faults. Beyond f it turns a recovery into a halt, depending on who answers first. Removed, with a log record per peer every 500 ms. |

**Why fresh replies are not enough.** Take 11 Byzantine and 13 lagging authorities of 40, and a restored one whose
check is slow. Two more are restored and become ready one after the other, so never more than 13 are faulty. Each
answers the slow check while its disk is old. That makes 27 low replies. With the second round trip, a restart between
the two voids the reply, so the counted processes all ran at one instant.

**Wrong guesses.**
- The first version required the reported heights to be *stored*. An authority that had signed a checkpoint just before
  a power loss then answered no probe until it had the certificate; two existing tests caught that. Having signed it is enough.
- Readiness seemed to need the running engine to be past the nonce's round. It does not: the argument counts an
  offender in a round whenever it casts the vote.
- Readiness does need a write to `signing/`. Otherwise later damage to the store, which raises no fence, would lower the reported height.

## Resuming when every signing state is lost

Only `signing/` holds a finalization, and the engine needs one as its floor. With all of them lost, unfenced
authorities started at view 0 of epoch 0, far below their stores, and the ledger stayed halted.

| option | result |
|---|---|
| Start a new epoch from the stored cut | An authority with a current signing state would stay in the old epoch, and neither group has a quorum. Not built. |
| Give the engine a floor that only this node trusts | The engine would pass it to peers, which must take it for invalid. Not built. |
| Vote to finalize the certified cut again | Chosen. The result is an ordinary finalization. Only unfenced authorities do it, because the vote may contradict a vote to skip that view. |

`unfence` also no longer skips the start check, so one unfenced authority in a partition stays silent.

## Faults after `unfence`

| fault | options | choice |
|---|---|---|
| A kept journal replayed a certificate for a cut that no disk held, and the ledger halted. | Discard the journal always; only after voting to finalize again; or unless the authority holds what it last voted for. | The last. A journal with its cuts keeps a signed checkpoint final, and an authority can receive the new finalization without having voted for it. |
| A quorum of old stores resumed below a reachable newer peer, since their own replies made a quorum. | Refuse only the vote to finalize again; or raise the start check to every known certificate. | The second, which also covers an old signing state. Replies now carry a certificate. |
| Only a mirror held the newest checkpoint, and the authorities never fetched it. | Let authorities sync from mirrors; or copy the mirror's data directory. | The copy, which already fenced correctly. It is needed only beyond f faults, where an operator acts anyway. |
| A journal had entered an epoch without a vote in it. With an older signing state, the process exited. | | The journal reports its own epoch, and the authority fences. |

With the first two fixes removed, 2 and 10 of the 16 seeds of their tests halt. The first plans for these tests passed
without the fixes: the first needed long links and no epoch change, and the second a peer whose data arrives late.

One loss has no fix. If a quorum signs a checkpoint and no remaining disk stores it, `unfence` replaces it.

## Testing `unfence`

**The first plan for a wiped quorum was wrong.** It wiped three authorities under load and unfenced all four, without
the runbook's import of the mirror's store. Its failures were all taken for unstored checkpoints, which fits seed 5 only.
On seed 2 it replaces checkpoint 6, which a running node had stored: the fork that the runbook warns of. Its replacement
added the import, but also 2 s without checkpoints before the wipe, which avoided the hard cases. The original timing now
runs with the import: 15 of 16 seeds resume, and seed 5 loses a checkpoint that only wiped disks stored. Seed 2 without
the import is a control that must fork.

**The first exemptions were too wide.**

| exemption | what it hid | now |
|---|---|---|
| Any `VoteConsistency` violation | All 96 runs had one, and only the first is kept, so no vote was checked. | Only an unfenced authority may contradict votes from before `unfence`, or vote to finalize a certified cut again until it is ready. Any other vote at or below a stored checkpoint fails. |
| Any `Durability` or `Freshness` violation, if a signed checkpoint was on no running node at `unfence` | A plan that forks on purpose passed on seed 3: an excused stale answer ended the run before the fork. | Only checkpoints signed before `unfence` and above every store that was not wiped. The run continues after a stale answer. That plan is a control. |
| 8 of 16 seeds in each test | At most 1 was used. | 1 in two tests, 0 in the other five. |

Two stricter rules failed against documented behavior:
- Counting the stores of wiped disks rejects seed 5 above, where no copy of checkpoint 7 remains.
- Holding an unfenced authority with an intact disk to its earlier votes rejects seeds 1, 2 and 7 of that plan. It votes to
  finalize a view that it had voted to skip before `unfence`. That was a bug, and the rule now holds; see below.

## `unfence` on an intact authority

A journal was discarded unless the authority held the cut of its newest vote. In a halted ledger that vote is usually a
vote to skip, which has no cut. So an intact authority forgot its votes: on seed 1 of a plan without any data loss,
one proposed two cuts in view 5.

| option | verdict |
|---|---|
| Refuse `unfence` without a fence | When f authorities never return, the second finalization needs the intact ones. Their operators would have to delete `signing/`. Not built. |
| Also omit the vote to finalize again after a vote to skip | The same halt, to avoid a vote for a cut that is already final. Not built. |
| Record that the state was clear, and keep the journal | Chosen. The checker now forgets votes only when a disk does. |

The trace found three more faults.

| fault | fix |
|---|---|
| With `signing/` intact and `pending/` lost, an authority signed the cut with which unfenced peers replaced its signed one. That is a proof against an honest node. | It signs nothing until its signed cut is on its chain. |
| Without `signing/`, any journal after epoch 0 counted as too new and was discarded, with its cuts at hand. A signed checkpoint was replaced. | The epochs are compared after the start check, which recovers the epoch. |
| With that journal kept, the same seed still failed, since probe replies omitted the checkpoint until it was signed again. | They cover every logged cut. |

Crashes between `unfence` and readiness showed two more, each on 2 of 16 seeds.

| fault | fix |
|---|---|
| The cleared fence became durable before the discarded journal. The restart kept that journal and halted, and so did a second `unfence`, since the state looked intact. | The override ends only once consensus reports the empty journal as durable. Keeping it until readiness would let a restart discard new votes. |
| A restart forgot that probe replies must cover the logged cuts, and a mirror answered `current` below a signed checkpoint. | The fence state `Resumed` lasts until readiness. |

The first fix wrongly assumed that voting need not wait for `Resumed` to be durable. A crash in between restarted as
`Overridden`, which can discard votes that were already sent. The engine now starts after that write, and a separate command
empties the journal before it. Withholding only outgoing votes would not suffice, since a finalization also carries them.

Keeping intact journals has a cost. If all authorities lose only `pending/` and `retained/`, `unfence` alone can leave the
ledger halted (1 of 12 seeds). Removing `consensus/` resumes it, unless the lost cut was signed. Discarding such a journal
automatically was not built: it records only the round of its newest vote, and not whether that vote had a cut.

## Signed or stored

The test with real processes first required a restored authority to have *stored* the receipt's checkpoint at its first
vote, and failed on a loaded machine. The authority had pulled the finalized cuts, built and signed them, but
had not stored them. Before replies carried a certificate, that held in 28 of 72 restores; 25 of those still lacked one.
It is safe, because the signature follows the fsync of the payload and probe replies cover it. The height alone
would not show that the authority stays out of old views, so the test also checks its build and its finalized round.

## Finding it in the simulator

The simulator missed the fork because it kept rollbacks to f in all, cut no single links, and stopped checking an
authority's votes after a restore.

| schedule | `ab818bb`, 200 seeds | old rule planted |
|---|---|---|
| First attempt: 4 to 12 s of lag, healing right after the last rollback | 29 failed: no fork, 1 stale answer | no fork in 400 seeds, 1 stale answer |
| 8 to 25 s of lag, 3 to 10 s before healing | 31 failed: 1 fork, 2 stale answers, 1 halt | 2 forks in 200 seeds, 1 stale answer |

The other failures are inconsistent votes. With the links among the restored authorities cut, most leaders fail and
timeouts double, so the first schedule often certified nothing that the minority lacked. The check that no authority
votes below a checkpoint certified before its start is far more sensitive than waiting for a fork. A run now
continues after such a vote, so that it also shows whether a promise breaks.

**Counts of excused seeds were fitted to chance.** Whether a seed's faults fall between a quorum's signatures and the first store
depends on every earlier random draw. A change to sync alone moved two tests past their limits, and moved the control's fork away
from seed 2. Those two tests now allow one more loss each, but none that persists with the faults half an interval later, which was
not checked before. The control searches 16 seeds, and cuts the survivor off
entirely, since it now fetches from its one remaining peer in time. A first version retried in all tests with no limit on first losses; an independent
review rejected it, because a window of 125 ms would have passed.

A second review found that only one of those two losses was chance. The other was the last two faults of the table above, and
its limit is 0 again. In the test that deletes every copy of the cut, two seeds lose it. Each must now pass with the faults 60 ms
earlier and later, which is one link delay and a margin; 50 ms was too little. The control had come to accept any violation on 15
seeds, and no test ran its plan with the import. It now runs both: 14 seeds fork without the import. With it, seed 14 halts,
because the mirror holds a certificate without its updates.
