# `certificate revoke` changed the owner and mode of the list

**Found by** an independent tester (a model). A node could then be unable to read its revocations.

**Cause.** The command replaced the list by a new file with the defaults of the calling user.

**Fix.** The new file gets the owner, group and mode of the old one.

**Test.** `editing_a_list_keeps_its_owner_and_mode` in `crates/cli/tests/cli/signals.rs`, which failed before.

**Cost.** None. The first fix failed if it could not assign the owner, and a tester (a model) showed that a second
administrator could then revoke nothing. That case now keeps the mode and the group, and warns; see
`a_list_can_be_edited_without_owning_it`.
