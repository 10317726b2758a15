# A proof file could exhaust the verifier's memory

**Found by** a code review (by a model).

**Symptom.** `verify` read a line of any length, and serde buffered 32 bytes for each two of an unknown field. Balance rows were
collected beyond the certified number of accounts.

**Fix.** A line has limits on bytes and tokens, as a reply has, and the first excess row is an error.

**Test.** `proof_file_with_an_endless_or_very_dense_line_is_refused`.
