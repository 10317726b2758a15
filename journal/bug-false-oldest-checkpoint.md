# A false `oldest_checkpoint` hid a skipped check of `verify --from`

**Found by** a code review (by a model).

**Symptom.** A mirror that refused checkpoint 1 and claimed to have pruned beyond K made `verify --from K` read none of the 180 s before K.
It then could not see a repeated ID, and did not print its line "not verified". Such an ID also needs a dishonest quorum, but that is what `verify` is for.

**Cause and fix.** The line was printed only if the search ended exactly at the oldest checkpoint. It is now printed whenever it ends at or before it.

**Test.** `verify_reports_the_ids_that_a_mirror_hides_with_a_false_oldest_checkpoint`.
