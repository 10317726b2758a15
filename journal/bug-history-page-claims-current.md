# `history --verify` called a page current that had no freshness proof

**Symptom.** With `--at-least` or `--max-staleness`, a mirror could label its page `current` and name any checkpoint. The command printed "verified as current", left
the checkpoint out of `unverified_fields`, and exited 0. The entries themselves were verified.

**How it was found.** A proxy altered each field of each kind of reply in turn, 530 alterations in all, and we compared what `--verify` accepted with its `unverified_fields`.
This was the only difference. The same test of 550 alterations of proof files found no false report.

**Cause.** The command chose its words by the reply's label, and the library compared that label with the request only when the request had a nonce.

**Fix.** Every verified page must have the requested consistency, and reach `at_least`.

**Test.** `verified_history_refuses_a_page_of_another_consistency_or_an_earlier_checkpoint`.
