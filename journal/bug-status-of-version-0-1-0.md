# `status` showed every node of version 0.1.0 as ready

**Found by** an independent tester (a model). Fenced authorities and a mirror that was behind counted as ready, while
their `/readyz` answered 503.

**Cause.** Readiness was the absence of `problems`, a field that this version lacks.

**Fix.** `NodeClient::get_status` adds the problems that the phase, `sync.behind` and `warnings` imply.

**Test.** `status_without_problems_is_ready_only_if_its_other_fields_agree` in `crates/client/tests/reads.rs`.

**Cost.** None.
