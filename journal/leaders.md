# Leader schedule and the latency budget

## Problem

Simplex has no leader reputation. With plain rotation, 13 leaders that withhold, delay or censor do so in
every cycle of 40 views, and each withheld view costs a timeout of up to 1 s.

## The budget without an attack

From `latencies` in the status: 40 eight-core authorities on separate machines, 20,000 updates/s.

| stage | p50 | p99 | what sets it |
|---|---|---|---|
| batching | 69 ms | 100 ms | one commitment per 100 ms |
| replication | 85 ms | 108 ms | a round trip, a check, an fsync, and the owner's wait for batched `Have`s |
| proposal | 135 ms | 263 ms | one cut per 250 ms |
| agreement | 17 ms | 28 ms | three message delays and their fsyncs |
| signing | 23 ms | 37 ms | the build |
| certification | 6 ms | 14 ms | one message delay |
| storage | 23 ms | 80 ms | the store's commit |

Four fifths of it is pacing. Submit-to-visible p99 was 683 ms in one zone and 830 ms in three, within the
targets of 1 and 1.5 s, so we did not shorten the intervals: the messages that they save grow with n².
`Have`s go at once only to the next two leaders, and to the rest every 100 ms instead of every 50. The CPU
that this saves could not be told from noise on the shared machine.

## Options

1. **Plain rotation**, in strides, so that adjacent indexes do not lead in a row.
2. **Stable terms**, from the library. A leader keeps its term while its views succeed, so one that delays
   or censors keeps it too.
3. **Epochs of fixed length**, each scheduled from the one before. They react late, and a healthy committee
   pays for every change. Not built.
4. **Epochs that end when the penalties change.** Chosen. Each cut carries the penalties, as it does the
   allowances, so an authority that catches up needs only the newest cut.

The chain shows failed views, but not delay or censorship. Cut timestamps cannot measure delay, because a
faulty leader can use old clock readings and make its honest successor look slow. Nor can an omitted
commitment prove censorship, because its owner may have withheld it from the leader. Hence signed
complaints, each about the complainer's own stream or its own timing. They need a majority: with f + 1, one
honest mistake would let the faulty suspend anyone.

## Measurements

`quorumsync-harness bench leaders --zones 3 --mirrors 0 --behavior B`: simulated, 40 authorities of which
0-12 attack, 500 updates/s, virtual time with no CPU cost, one seed, strides of 13. The figures are
milliseconds from submission to certificate, as p50 / p99 / maximum. The other schedules are the patches
in [variants/](variants).

| attack | schedule | first 30 s | next 30 s |
|---|---|---|---|
| withhold | rotation | 508 / 1,040 / 1,414 | 511 / 1,126 / 1,503 |
| withhold | stable terms of 16 views | 389 / 895 / 1,465 | 391 / 899 / 1,016 |
| withhold | epochs | 396 / 814 / 1,001 | 390 / 563 / 1,318 |
| delay and censor | rotation | 517 / 1,094 / 1,562 | 518 / 1,093 / 1,339 |
| delay and censor | stable terms | 364 / 859 / 1,329 | 365 / 856 / 1,423 |
| delay and censor | epochs | 396 / 1,057 / 2,028 | 384 / 1,040 / 1,343 |

Stable terms did better than we expected, and won the second attack. The likely reason is that its delay
misses the view's deadline at times, which ends a term. They still have no defence against a timely censor.

## What each change gained

The same benchmark, unless the row says otherwise.

| change | attack | p99 without | p99 with |
|---|---|---|---|
| View deadlines from the measured voting time; no pacing after a failed view | withhold; first, next 30 s | 1,317; 1,278 | 943; 930 |
| Complaints about authorities that sign nothing | the same | 1,317; 1,278 | 1,196; 566 |
| Both | the same | 1,317; 1,278 | 814; 563 |
| Both | withhold in 13 consecutive views | 13,433 | 3,772 (1,228 in one zone) |
| An owner without allowance cannot suppress a resend | five behaviors, 13 authorities, `--random-clients` | 3,476 | 3,471 |

The last gained nothing there, and stays because a unit test shows the case. On 41 machines the combined
attack's visible p99 (one zone, first 30 s) went from 9.0 s to 3.3 s and then to 1.9 s. The changes within
each step were not measured apart.

| step | cause | change |
|---|---|---|
| 1 | A client fixed its order of authorities at the start of a submission, so a third of its resends were swallowed too. | It resends to an authority that has saved a later request. |
| 1 | Complaints timed finalizations, so they blamed an honest leader whose voters had to pull. | They time proposals. |
| 1, 2 | Every voter pulled from the leader. | Voters ask a holder first, and avoid holders that did not reply. |
| 2 | Attackers kept 60 MiB unordered, and each compaction rewrote it ahead of the next vote. Signing p99 reached 0.7 s. | Compaction is a job of its own. No job then took 250 ms. |
| 2 | In three zones, two mirrors stayed behind for 37 s. Authorities of their zone sent one manifest per reply, just in time. | Such a reply lowers the peer's rank, and zone does not rank authorities. |

## What went wrong

**The first version was worse than rotation.** A trace showed that view 2 of every epoch failed under an
honest leader, which ended that epoch too. The library skips a leader that it has not heard from once it has
heard from a quorum. In a new engine that is every leader outside the first 27 voters, so mostly one in a
distant zone. The skip is now off, and complaints remove authorities that are down.

**Overload suspended honest leaders.** Seven authorities on 0.7 cores went through 40 epochs in 109
checkpoints. Failed views that take more than 2 s each now penalize nobody, and while most views are slow
only absence is a ground for complaint.

**Strides of f lined up the most natural attackers.** Herd runs paused ordering for 7.4 s and 5.6 s. We
suspected saturated links and pulls. Their attackers, the first third of each zone, were exactly 13
consecutive positions. With a stride of 17 they lead at most two views in a row. The 28 epochs of such a
run are expected: replaying authorities also propose invalid cuts, and each suspension and return is one.

**Faster replacement of feed parents gained nothing.** We let a mirror below a poor root choose another
authority at once, judged pushes during the warm-up, and made deeper mirrors wait longer. In three simulated
seeds `current` p99 was 506, 112 and 464 ms, against 502, 112 and 457. It was not kept. The part that was
missing is in [freshness.md](freshness.md#losing-the-feed).

## Consecutive leaders that censor

Penalties act after a leader's view, so they do nothing against 13 first offenders in a row. On 41 machines
in three zones, checkpoints continued at most 0.6 s apart but saved nothing for over 7 s, and visible p99
was 9.5 s. We weighed these designs by argument and built only the last.

| design | why not |
|---|---|
| A cut needs a quorum of signed lists of their signers' own commitments | The leader picks the quorum, so it serves 14 honest streams. They carry 14,000 of 20,000 updates/s, and clients need a second per try to find them. Every stored cut grows too. |
| A voter refuses a cut that omits its own stream | The same 14 streams. |
| A voter refuses a cut that omits anything that it sees as available | A faulty owner shows a commitment to 14 honest voters only. Honest leaders cannot even learn what they lack. |
| Signed lists of all streams' commitments in the cut | Up to 135 kB per cut under attack, which every mirror stores. |
| Unsigned reports of overdue commitments: include at f + 1, require at a quorum | Chosen. It is the ready step of reliable broadcast. No stored format changes, and a timely commitment costs no message. |

It changes two rules of the original design.

**Pulls were allowed only for cuts,** because pulls on `Have`s would let forked streams bypass every limit.
Among f + 1 reports one is honest, so a quorum acknowledged the commitment, and 14 of the 27 honest
authorities hold it within its owner's cap. All forks of one owner therefore yield at most 27/14 of one cap.
Any honest leader that sees that quorum would propose the commitment anyway, and everybody would then pull it.

**No local clock decided a vote.** Validity still reads none. A refusal only turns a vote for a cut into an
early vote to skip the view, which Simplex allows at any time, and a refused cut that is notarized is adopted
like any other. Refusals stop after 3 s without a finalization, so the argument for progress is unchanged.

`bench leaders --zones 3 --mirrors 3 --consecutive --duration-s 30`; simulated, one seed. The figures are
visible p99 / maximum in milliseconds. The censor now orders each commitment just before it must.

| attack | change | without | with |
|---|---|---|---|
| delay and censor | overdue reports | 4,705 / 5,046 | 1,652 / 2,457 |
| none | the same | 555 / 604 | 555 / 604 |
| delay and censor | complaints count for f + 7 cuts instead of 8 | 1,652 / 2,457, median 728 | 1,636 / 2,586, median 432 |
| withhold | two voting times instead of three, from the third failed view | 3,782 / 4,153 | 3,185 / 3,532 |
| five behaviors by 1-13, not consecutive | all three, and [feed subtrees](freshness.md#losing-the-feed) | 1,178 / 1,798 | 958 / 1,360 |

The third row came from a trace. Attackers that omit complaints made those about their first members expire,
and a new epoch starts the schedule near its beginning again, so those led a second time.

## Withholding from honest leaders

The inclusion rule gave attackers a way to suspend honest leaders: make a large backlog overdue while leaders that
lack it are next. `withhold_commitments` does that with 58 MB.

| design | verdict |
|---|---|
| Require only each stream's oldest entries | Not built. Reports arrive in batches, so voters and leader disagree on which is oldest. |
| Excuse a cut that holds some of the stream | Not built. Censors would take one commitment per cut from a stream that makes three. |
| Delay an entry's due time by the pull time of its stream's other overdue entries; pull the earliest due first | Chosen. An owner's backlog postpones only its own entries. |

`bench leaders --zones 3 --mirrors 0 --stream-rate 1000 --duration-s 8 --behavior withhold_commitments
--attackers 2,7,8,13,14,19,20,24,25,30,31,36,37`; simulated, one seed, one burst:

| | honest leaders suspended | refusals by voters | certified p99 |
|---|---|---|---|
| fixed grace period | 4 | 105 | 1,300 ms |
| due times | 0 | 0 | 538 ms |

The attack had no effect while attackers led between the victims, because their own nodes ordered the backlog.
With `withhold_proposals` too, so that every honest vote is needed, only the attackers were suspended. The longer
grace period left the consecutive censors' visible p99 at 1,651 ms, against 1,636.

## Views that are notarized too late

While looking for slack in the view deadline, we saw that any notarization reset it. `delay_notarizations` exploits
that: the colluders keep a notarization to themselves until honest voters time out. The view is then neither skipped
nor finalized, and the chain shows no gap. Thirteen leaders stalled the ledger for 7.9 s, lost one member to
complaints, and began again 2 s later. That was twice as bad as the worst attack known until then.

Our first version of the attack reached only 5.8 s. Its nodes finalized in private, and then stopped voting for lack
of certificates.

`bench leaders --zones 3 --mirrors 3 --consecutive --duration-s 30`; simulated, one seed. The figures are visible
p50 / p99 / maximum in milliseconds.

| change | `delay_notarizations` | the same after censoring and delaying |
|---|---|---|
| none | 3,371 / 7,864 / 8,200 | 2,757 / 7,449 / 7,814 |
| Only a finalization resets the deadline or yields a sample; no pacing after two unfinalized views | 842 / 3,179 / 3,815 | |
| That, and complaints about a view that is unfinalized after 600 ms | 440 / 3,154 / 3,816 | 424 / 3,785 / 4,141 |

The p99 varies between builds: the final one gave 3,000 and 3,767.
With the complaints all 13 attackers were suspended within the run, and without them 7. No honest leader was.
The last leaders of a run escape at first, since an honest view finalizes theirs in time. Blaming a view as soon as
the next one ends would catch them, but we rejected it by argument: attackers and the fastest 14 honest voters can end
that view before the slowest has finalized the one before, and so frame an honest leader. For the same reason a leader
paces only on a finalization from its own engine. One that a peer showed to it alone would make it miss the voters' deadline.

Views that are slow but finalized could inflate the deadline too: nine of 32 samples set the upper quartile. A median
of the voting times is no replacement, because voters outside the leader's zone measure far less than those inside it
need. From the second failure, the median time to finalization now caps the voting time. In the test
`slow_views_of_a_minority_do_not_stretch_a_run_of_failed_views`, nine dead leaders after nine slow views took 5.2 s of
virtual time without the cap and 3.0 s with it. The harness has no such attack. Its first two failed views would still
take 1 s each.

## Fifteen minutes of attack

The aim is a visibility p99 of 1.2 s over 15 minutes. We expected the returns of suspended attackers to be the problem. The worst attack is one that draws no penalty at all.
`evade_complaints` omits 20 of the 40 streams, one fewer than a majority, until voters would require them, in 13 consecutive views of every schedule.

`bench leaders --zones 3 --mirrors 3 --consecutive --behavior evade_complaints`; simulated, one seed, 25 to 30 s each. The attack adapts to each grace period, and also delays its proposals.

| commitments are reported | grace period, ms | the attackers' delay, ms | visible p99, ms |
|---|---|---|---|
| after 400 ms | 400 | 0; 110 | 1,462; 1,479 |
| also when a proposal omits them | 400 | 110 | 1,282 |
| the same, **chosen** | 300 | 40; 70; 110 | 1,094; 936; 1,190 |
| the same | 150 | 50; 110 | 885; 1,001 |

Attackers were suspended in the runs with a delay of 110 ms, in the last row and in the first, so they cannot sustain those figures. 300 ms is about what an honest leader needs if the first holder that it asks is faulty:
25 for the reports, 40 before its pull, 150 until the second, 65 for that, and 30 for its proposal. `withhold_commitments` suspended no more honest leaders than with 400 ms.
An attacker that timed each proposal to the millisecond could hold a commitment for about 720 ms instead of the 580 that ours does, which we estimate at a p99 of 1.25 s.

Counting complaints cannot stop this attack, since 13 honest owners that accuse 13 leaders look the same as the reverse. A stride that changes with each schedule would shorten most runs, and would give a failed zone long ones.

| the final rules | simulated for | visible p99 / maximum, ms |
|---|---|---|
| `evade_complaints` | 120 s; each 30 s within 1,086 to 1,103 | 1,094 / 1,475 |
| censor, delay, then `delay_notarizations`, as below | 330 s: 2,252 in the first 30, and 636 to 866 in each later 30 | 1,008 / 2,617 |

A simulated second costs two of CPU, so neither ran for 15 minutes. Simulated clients do not batch, which takes the harness's up to 100 ms. The second attack's stagger was tuned to the longer grace period.

**Returns.** Suspended leaders now return one at a time, two schedules apart, and a repeated offence restarts that wait. Penalties are remembered for 32 lengths of their suspension instead of 8. With 8, attackers could wait four
minutes and be neighbors again. Neither change was measured by itself.

## Unsolved

The schedule is public, so 13 attackers in consecutive positions can still fail their views. The attack
that we profiled censors and delays until commitments are overdue, and then withholds (`--behavior
censor_updates --behavior delay_proposals --behavior withhold_proposals --stagger-ms 1300`). Its simulated
p99 is 3.6 s in three zones, against a target of 3 s. A similar one takes 1.7 s in one zone. Each failed view must
allow for an honest leader's round trips: about 90 ms across zones, of the 144 ms that it now gets. Ending with
`delay_notarizations` instead adds 0.1 s.

Of the slowest update's 3.95 s, the trace shows 2.88 s between two finalizations; the rest is mostly the censors' second.
By the deadline's formula, the first three of the 11 failed views take 1.4 s and the others 0.17 s each.

| attempt | result |
|---|---|
| The shortest deadline from the first failure on | p99 fell from 3,654 to 3,233 ms, still a miss. Under seven behaviors by authorities 0-12, an honest leader was then suspended, against none in two seeds without it. Not kept. |
| An earlier deadline for a view whose cut has not arrived | Not built. It would beat our attack only: a leader that sends its cut to 14 honest voters gets the full time again. |

The seven behaviors with `--random-clients` give a p99 of 4.4 s whether or not the attackers are consecutive (over 30 s
and 8 s). The simulator's clients resend at random each second, so a third of every round is swallowed. The client
library avoids such authorities, so that figure says little about the product.

Attackers can also fill a cut's bytes from their own saved allowance, which excuses about four cuts.
The harness does not try that.

On 41 machines in three zones, the consecutive censors' p99 fell from 9.5 s to 1.9 s. Seven behaviors by the same
leaders gave 6.2 s, with a pause of 3.7 s between checkpoints, at a quarter of the rate on overloaded two-core
machines. The report of a run at the full rate was lost. A second one gave 2.0 s, but its attackers withheld no
proposal, evidently because their turn had passed at the onset and they were suspended before the next. So it says
nothing about consecutive views. The scenarios now use `await_turn`, but have not run on separate machines since.

We rejected shuffles by argument, without a trial:

- A seed from a cut can be ground by that cut's leader. One order in 3 x 10^8 lines up any given 13, and
  runs of nine are far cheaper. Today only the sets near one of 40 can stall ordering.
- A public shuffle per cycle gives every set a run of about nine each day.
- Either gives a failed zone runs of three or four views, where it now has one.

Reordering after a run of failed views fails too. An epoch can end only at a finalized cut, which is what such a run
lacks. A rule within the epoch is a public function of the view, so it only changes which 13 authorities are
consecutive: it would pass our scenario and leave the worst case as it is.

A seed that nobody can predict or choose needs a threshold signature, and so a key ceremony.
