# A mirror on a slow link fell behind again after it had every chunk

**Found by** an independent tester (a model). At 16 kB/s, a backlog of 50 s took 183 s and more, mostly for empty checkpoints.

**Cause**, from a trace of real processes. A mirror asked for a window whenever its first missing manifest changed. While one window
was on its way, each push of the feed parent caused a request for almost the same manifests, and each reply to those a further one. About
ten overlapping windows filled the link. Besides, a late push was taken for a truncated reply, and the real reply was then dropped as unsolicited.

**Fix.** No window is requested while a pending one includes its first manifest. A reply that follows a seemingly truncated one is accepted.

**Test.** `mirror_on_a_slow_link_catches_up_while_empty_checkpoints_continue`. Without the fix its lag returns to over 200.

**Cost.** If the pending window is withheld, the next request waits until it is overdue.

**What remains.** An independent tester (a model) saw the mirror hold every chunk after 87 s, and then stay 7 to 17 checkpoints behind on a
full link for the remaining minute of two runs. The test sends no reads and allows that lag. Late pushes may still be fetched again as windows.
