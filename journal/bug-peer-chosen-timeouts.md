# A peer chose its own timeouts

**Found by** an independent tester (a model), with a mock peer beside real nodes.

**Symptom.** A peer answered its first poll after 40 s, advertised a false height and ignored requests. A mirror stayed at one
checkpoint for minutes. An authority that had paused did too, so one faulty authority of four halted the ledger.

**Cause.** The least latency of a peer's polls was its round trip, and a request's deadlines allowed for up to 14 of those.

**Fix.** The measured round trip now only ranks a peer. Deadlines take at most 50 ms more than twice the (f + 1)-th longest round
trip to an authority, and at most 2 s. A fixed cap alone would not do: 2 s still gives a deadline of 28 s. The other durations
that peers influence got caps too: the median latency of replies and of acknowledgements, the delay of polls, and the least
latencies of a source and of a feed child.

**Test.** `late_poll_reply_does_not_extend_the_timeouts_of_its_sender`. Its first version passed without the fix, because the
faulty peer still sent refusals.

**Cost.** A peer that is much farther away than most authorities has its first requests hedged.
