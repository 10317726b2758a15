# A mirror on a slow link fell behind again after it had every chunk

**Found by** an independent tester (a model). At 16 kB/s, a backlog of 50 s took 183 s and more, mostly for empty checkpoints.

**Cause**, from a trace of real processes. A mirror asked for a window whenever its first missing manifest changed. While one window
was on its way, each push of the feed parent caused a request for almost the same manifests, and each reply to those a further one. About
ten overlapping windows filled the link. Besides, a late push was taken for a truncated reply, and the real reply was then dropped as unsolicited.

**Fix.** No window is requested while a pending one includes its first manifest. A reply that follows a seemingly truncated one is accepted.

**Test.** `mirror_on_a_slow_link_catches_up_while_empty_checkpoints_continue`. Without the fix its lag returns to over 200.

**Cost.** If the pending window is withheld, the next request waits until it is overdue.

## Reads still failed for a minute

**Found by** an independent tester (a model). The mirror held every chunk after 87 s, and then stayed 7 to 17 checkpoints behind on a full link.

**Causes**, from a trace in the simulator. At the start, each of four authorities had one request, and the first overdue ones were hedged at the
others. Those duplicates took the link for 45 s after the catch-up. Beside them, or beside an audit, a push was more than 150 ms late. So each was also fetched
as a window, the parent was replaced every 4 s, and the former parents' pushes kept the link full.

**Fix.** A hedge goes to no source that has an equally old request. The wait for a push includes the jitter, like the other thresholds of delay.

**Tests.** `mirror_on_a_slow_link_answers_reads_after_its_catch_up`, which either change makes pass, and `hedge_does_not_queue_behind_a_request_that_is_as_old`.

**Cost.** A mirror with jitter waits that much longer, at most 1 s, for a parent that withholds a push.
