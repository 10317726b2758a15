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

Two runs of the tester's case forked during this work, one of them the control. Resuming the second image early, which makes two faulty
authorities of four, reproduces the control's output. With a check that it stays stopped, eight of eight runs passed, two of them without the last rule.
A later tester (a model) also saw one fork without that rule.

That tester halted the ledger by resetting a needed authority's connections every 2.5 s, which restarted its wait for certificates each
time. Checks within a minute of each other now share one wait; `ledger_progresses_while_the_connections_*` tests it.
That alone gave 7 checkpoints in 30 s, against 109 without resets. The engine now keeps its messages during the check, and restarts only if it is behind: 90.

**Tests.** `authority_whose_connections_are_all_replaced_*`, `authority_that_loses_more_than_f_connections_*` and `copies_of_one_process_*` in `authority/tests/authority/recovery.rs`.

**Cost.** An isolated authority shows `starting` and refuses updates. After all connections of a committee fail, the ledger resumes 3 s later.

**What remains.** Until its connections fail, an image has the same memory and inputs as the original had, so it can report that it is ready for
up to 10 s. A quorum of images is like [a quorum of block-level copies](bug-quorum-on-old-backups.md). A mirror's image has its old
watermark, and [its old probe](bug-bounded-read-after-missed-pause.md).
`memory_image_answers_no_probe_before_its_connections_fail` is the expected failure.
