# An audit trusted the anchors of the directory that it audited

**Found by** an independent review (a model).

**Cause.** A node saves anchors in its file `eras`, beside the transitions. An audit reads that file for later eras, through the function that the node uses,
and so also took the anchors, which nothing verifies. With a closed era's quorum of keys, a directory could hold any history of that era and name its own digests
as anchors. `verify` and `export` then succeeded, although the auditor's `eras.json` had the true closing header.

**Fix.** Only the node that owns a directory restores its anchors.

**Test.** `audit_ignores_the_anchors_that_its_data_directory_has_saved`.
