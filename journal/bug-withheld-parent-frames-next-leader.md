# A leader could hide its cut from its successor

**Found by** a code review (by a model), and confirmed on one authority with scripted peers.

**Symptom.** A leader sends its cut to only f + 1 honest voters. The next leader cannot propose without it, and the other honest
authorities cannot vote for its child. A late proposal or a failed view gets the honest successor suspended.

**Cause.** The parent was pulled from two random peers, then from two more after 150 ms and three after 450 ms. By calculation, with 14 holders
among 39 peers, the first two attempts fail for one leader in six. A pacing leader did not pull at all.

**Fix.** A leader that lacks its parent asks every peer at once, also while it paces. A voter asks that leader. Each does so once per view.

Rejected by argument: a wider fan-out for every cut, which would send 39 copies to each authority behind a slow link.

**Tests.** `leader_gets_a_withheld_parent_from_any_holder_in_one_round_trip` and `voter_gets_a_withheld_parent_from_the_leader_of_its_child`.

**Cost.** Such a leader receives one copy from each holder, which is at most the size of its own broadcast.
