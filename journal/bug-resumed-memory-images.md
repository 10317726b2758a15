# Authorities resumed from memory images forked the ledger

**Found by** an independent tester (a model), with stopped processes as images. Two were reverted one after the other, each reported
that it had recovered, and they formed a quorum with a lagging authority. A code review (by a model) added that an image signs
stream positions again, which is a proof against an honest node.

**Cause.** The start check, the nonce and the stream's incarnation belonged to the start of a process.

**Fix.** An authority repeats its recovery, with a nonce from the kernel, once fewer than f control connections have survived. A
commitment's incarnation is a hash that covers its digests. A new random incarnation would come too late for updates that
the image accepts before it notices.

**Attempts.** Repeating the check after more than f lost connections would stop an authority that reaches only f peers and votes through them.
Counting a new connection after 20 s failed `authorities_restored_one_at_a_time_cannot_fork_the_ledger`: soon after a
start, few connections counted, and a partition stopped six of seven authorities. A new connection now counts once f old ones have answered a later request.
Two images can also share a connection that stays open and silent, so an authority that has lost more than f connections is not
ready until f old ones answer.

Three runs forked during this work. All need two reverted authorities of four at once, with the newer nodes cut off.

- A later tester (a model) forked a build without the last rule, after the first image had reported readiness 2 s after it resumed. The case
  keeps the connection between the two stopped processes open. In two timed runs, it counted as surviving until 2.5 and 4.1 s, which
  was enough for that build. The image now shows `awaiting_quorum` from 0.14 s on, and that tester's case passes.
- Two runs of the first tester's case forked, one of them the control. There the first image cannot reach a quorum unless the second
  one runs. Resuming both at once gives the same output in both modes, on the current build too. With a check that the second stays
  stopped, eleven of eleven runs passed. What sent it the early signal is not known.

The later tester halted the ledger by resetting a needed authority's connections every 2.5 s, which restarted its wait for certificates each
time. Checks within a minute of each other then shared one wait; `ledger_progresses_while_the_connections_*` tests it.
That alone gave 7 checkpoints in 30 s, against 109 without resets. The engine now keeps its messages during the check, and restarts only if it is behind: 90.

Another tester (a model) forked the ledger beside a running mirror with images from 5 s after a reset, which reused that expired wait.
Each check now has its own wait, until checks have followed each other closely for 3 s. Both clocks must agree on those intervals.
A first version allowed 6 s between their quorums. A tester (a model) halted it with links that were down for 4 s and up for 3 s, so outages now have their own limit.
Counting checks would not do, because one reset of a large committee can repeat several. Skipping the wait while f + 1 peers keep their
nonces (not built) would trust images that have yet to notice, and would not help when all connections are reset.
The case with resets now gives 86 checkpoints, against 116 without them.

A code review (by a model) found that the limit for outages also let images from an outage of flapping links skip the wait for 60 s, with
correct clocks. A process in an outage runs its retry timer and an image does not, so a gap of over 3 s between two retries, on either clock,
now ends the shared wait. Comparing the two clocks (not built) would miss a stopped process or a suspended machine, where both advance.
`image_from_an_outage_of_flapping_links_waits_again` tests it. Under flapping links, such a pause costs the waits of a new series.

An authority that has lost more than f connections also neither votes nor answers probes until old ones confirm it. It used to do both
for up to 10 s, although it reported that it was not ready.

**Tests.** `authority/tests/authority/certificate_wait.rs`; `authority_whose_connections_are_all_replaced_*`, `authority_that_loses_more_than_f_connections_*` and `copies_of_one_process_*` in `authority/tests/authority/recovery.rs`.

**Cost.** An isolated authority shows `starting` and refuses updates. After all connections of a committee fail, the ledger resumes 3 s later.
So it does after each reset of a needed authority's connections, unless resets are under 10 s apart. If faulty peers hold its last old connections
and stay silent, it casts no vote for 10 s.

**What remains.** Until more than f of its connections fail, an image has the same memory and inputs as the original had, so it can report that it is ready for
up to 10 s. Images from the midst of continual resets, whose clocks both show a pause of at most 3 s, have the inputs of one more reset, and skip the wait as that must.
A quorum of images is like [a quorum of block-level copies](bug-quorum-on-old-backups.md). A mirror's image has
[its old probe](bug-bounded-read-after-missed-pause.md).
`memory_image_is_not_ready_before_its_connections_fail` and `memory_image_casts_no_vote_*` are the expected failures. Only a round trip to f peers for each status
request (not built) could tell, and the answer would be as old by the time an operator acted on it.

It also answered probes for those 10 s. A mirror can reach an image only over a new connection, so the probes on one now wait until f old connections have
answered a later request, or for 10 s, by which time an image's are closed. Requests are 100 ms apart and carry no certificates, so reconnecting mirrors cost little.
`memory_image_answers_no_probe_*` now sends its probe over a new connection, and failed before. The cost: the first probe after a mirror connects
waits for up to 100 ms and two round trips between authorities.

The shared wait can last through an outage of 60 s. Any rule that lets an authority vote under resets that are under 3 s apart lets it vote
less than 3 s after a reset, and an image from that moment has the same inputs. Waiting for the mirrors that were connected before (not built) would let one
dead mirror halt a flapping committee. `image_from_flapping_links_waits_again_although_both_clocks_stopped` is the expected failure.

A faulty peer that silently holds an image's last old connection only delays the new start check by 10 s, during which the image neither votes nor answers
(`authority_that_loses_more_than_f_connections_*`). To confirm an image, f faulty peers must answer, and with the image they are more than f.

## A mirror's image kept its watermark while it caught up

An independent tester (a model) showed that a mirror's image reported its old watermark until it had caught up. The watermark needed only that some probe
of the process had once been satisfied.

A mirror that has lost its connections to more than f authorities since its last satisfied probe now has no watermark while it lacks a checkpoint of which it has heard only since.
f faulty authorities cannot cause that. `memory_image_of_a_mirror_has_no_watermark_*` failed before. The cost: after a partition, a mirror answers `at_least` and `as_of`
with `behind` until it has caught up, as after a restart.

The first version compared the store with the target. An independent tester (a model) crashed two of four authorities, and in 3 of 23 halts every mirror refused those reads until
the quorum returned: the two others had signed one more checkpoint. A target now counts only if it is certified or far ahead, and only if it rose after the loss.
`mirror_keeps_its_watermark_below_*` and `mirror_that_is_partitioned_while_it_lags_*` test that.

An image that hears of no later checkpoint has the inputs of a partitioned mirror, which must keep answering those reads. Dropping the watermark after a pause (not built) would
refuse them after every ordinary pause, and miss an image whose clocks stopped. `partitioned_memory_image_of_a_mirror_*` is the expected failure.

A further tester (a model) broke that repair in both directions. Each loss of a connection raised the height from before the outage, so an image that was
partitioned while it caught up reported its old watermark again. The first height now stays: `memory_image_of_a_mirror_has_no_watermark_after_a_second_*` failed before.
And one authority that stopped while a mirror lagged fixed that height early, so a later partition ended the mirror's `at_least` reads. So did a restart of each authority in turn,
which another independent tester (a model) showed on a mirror with a full disk.

The cause was that everything heard after the first loss counted as suspect, although an image hears nothing over its old connections. The mirror now tracks which
connections are old (`sync/src/continuity.rs`), and what arrives over them raises the height from before the outage. That takes f + 1 probe replies, or one certificate before the outage.
`lagging_mirror_keeps_its_watermark_in_a_partition_*` and `lagging_mirror_keeps_its_watermark_while_each_*` failed before. Two more `memory_image_of_a_*` tests check that images gain nothing.

Taking the height at the (f + 1)-th loss (not built) would trust what an image hears before that loss. A first version waited for the next periodic probe to confirm a new connection,
and failed when the partition came 250 ms after a certificate on one. Such a certificate now causes a probe, at most one for each connection.
A mirror that is partitioned within that round trip has the inputs of an image, and has no watermark until it has caught up.

An independent tester (a model) saw a mirror lose its watermark in one of 20 crashes of all authorities. That run was not traced. The simulator gives the same result if a certificate
arrives after the (f + 1)-th connection has ended, and its checkpoint cannot be stored. Certificates on old connections now count for 1 s longer (`certificate_that_is_in_flight_*` failed before).
A faulty peer that continues its connection to an image could already send one before the others had failed; `faulty_peer_that_continues_*` checks that it cannot go on.
So a lagging mirror that is cut off from the authorities, and keeps hearing from another mirror, has no watermark until it has caught up. A tester (a model) showed that on real processes.

**Open.** That tester also let an image hear of the last checkpoint of a halted ledger from another mirror, before any of its silent connections had failed. It kept its old watermark,
because the height at the first loss counts as known before. Counting only old connections (not built) would refuse reads after ordinary partitions, as the first version above did, unless
every new connection that delivers a certificate caused a probe, in every catch-up. `memory_image_that_hears_from_a_peer_*` is the expected failure.

## Images from a start check answered probes

The same tester showed that connections from before an authority was active got no challenge. Images from that phase became active on the replies that they held, and gave stale
`current` answers in 2 of 2 runs, with their certificate wait lengthened to emulate a stopped boot clock. By reading, a probe could also overtake the event of its connection in the node's queues.

A mirror's connection is now challenged in every phase. The connections to authorities are tracked from the first quorum of replies, or the ordered nonce of a fence, at the latest, also if a quorum was never connected at once.
While an event of a peer's control connection is queued, its probes and probe replies queue behind it.
`memory_image_from_a_start_check_*`, `memory_image_from_a_fence_*` and `probe_waits_only_for_a_connection_event_*` failed before. The tester's case gave 17 stale answers before and none after.

The cost: a starting authority sends the same challenges as an active one, and the first probe on a connection can wait behind other control messages.

A further tester (a model) let a wiped authority of seven reach one peer only during its fence. One connection could never give f replies, so no later one was confirmed, and the probes on
each new mirror connection waited 10 s. A challenge now needs all tracked connections if they are fewer than f. If those are all faulty, an image would not have noticed their loss either.
Repeating the start check once a quorum is connected (not built) would stop the votes of a ready authority. `authority_that_became_active_with_fewer_than_f_*` failed before.

## A mirror's image ignored its own clocks

An independent tester (a model) resumed a mirror's image 12 s later in a partition. It reported its old watermark for the whole 25 s of the test, although
both clocks showed the gap. The section above had rejected a rule on pauses because it costs reads after every ordinary pause. That weighed it wrongly: a refused read is allowed,
and a falling watermark is not.

A gap of over 1 s between two inputs of the machine, on either clock, now voids all earlier probes and sends a new one. The machine ticks every 250 ms.
That rule alone leaves a race: after the resume, an HTTP thread can read the published watermark before the sync task has run. So each published value carries the machine's
clock reading, and readers apply the same rule to it. `bounded` answers name a checkpoint too, so they end as well, whatever their bound.
That reverses one assertion of `bounded_read_needs_a_new_probe_*`, which expected an answer within a bound of 25 hours after a step of 24.

**Cost.** One round trip after a pause on a current mirror. A lagging one, or one without a quorum, refuses `at_least` and `as_of` until a probe is satisfied. A forward step
of the wall clock counts as a pause. **What remains:** an image that is restored within 1 s of being taken, and pauses that both clocks miss.
