# The example exited on a truncated stream line

**Found by** an independent tester (a model). Behind a proxy that ends the body normally when the mirror stops, the
example exited with status 1, as for a false proof.

**Cause.** httpx yields the unfinished last line of a body, which then failed to parse.

**Fix.** Only lines with their newline are read, and the end of the stream causes a retry.

**Test.** `test_truncated_line_is_a_transient_failure` in `tests/test_bounded_http.py`.

**Cost.** None.
