# A node's error text could forge output

**Found by** an independent tester (a model). A message with a carriage return and an escape sequence erased `error:`
and printed a verified result.

**Cause.** `ApiError` displayed the message as received. JSON errors did the same with the name of an unknown variant.

**Fix.** One function escapes such text and cuts it at 1,000 characters. Errors, `status` and `evidence list` use it.

**Test.** `errors_escape_and_truncate_the_text_of_a_node` in `crates/client/tests/reply_limits.rs`, which failed before.

**Cost.** Longer messages are cut.

A later tester (a model) found that `--json` still printed the control characters above ASCII. It now prints only ASCII;
see `json_output_escapes_control_characters_beyond_ascii`.
