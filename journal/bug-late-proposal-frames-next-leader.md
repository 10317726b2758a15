# A late proposal got the next leader suspended

**Found by.** An independent tester (a model).

**Symptom.** A leader proposed to its successor 150 ms later than to the others. A majority then complained about the honest successor.

**Cause.** The successor paces from the arrival of the previous proposal, while the others timed it from their own, earlier copies.

**Fix.** A complaint also requires that the proposal came more than one pacing interval and 60 ms after the previous finalization. An honest leader
has started to pace by the end of the previous view, whatever its predecessor does.

**Tests.** `leader_that_paces_from_a_late_copy_of_the_previous_proposal_causes_no_complaint`.

**Cost.** Where agreement takes over 65 ms, a leader can delay by the excess without a complaint. The view's deadline still applies.
