# Conflicting consensus certificates were thought to stop the node

**Found by.** A code review (by a model) of the consensus library, recorded in [forks.md](forks.md). Nobody had seen it happen.

**Suspicion.** The library asserts that a view's proposal equals that of its notarization. Conflicting certificates would then end the
process before it could halt with proofs.

**Result.** It does not reproduce with the pinned version, 2026.10.0. The library ignores a second notarization of a view. A conflicting
finalization does replace the proposal, but the assertion runs only for views above the newest finalization.

| attempt | failed assertions of the library |
|---|---|
| Every sequence of three out of two notarizations and two finalizations of one view, with and without restarts and an own vote: 256 runs | 0 |
| The votes and certificates of six conflicting histories, with random loss, reordering, timeouts and restarts: 5,000 seeds | 0 |
| Votes and certificates that three of four keys sign for arbitrary views, parents and digests, with timeouts and restarts: 8,000 seeds | 0 |

We also read the assertions of the voter and the batcher. The others that mention a conflict concern the node's own votes, which no peer can supply, or a second
verdict on one notarization, which is requested once.

**Fix.** None. The node still waits 10 s for sync to find a fork if the engine stops.

**Tests.** `conflicting_votes_and_certificates_do_not_stop_the_engine` and `arbitrary_certificates_of_a_faulty_quorum_do_not_stop_the_engine` each run 200
of those seeds, to guard upgrades of the library.
