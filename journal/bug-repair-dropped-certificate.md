# The repair of a manifest dropped its certificate

**Found by** an independent tester (a model).

**How it showed.** After the repair of the record that ended a window of 256 manifests, status showed no problem, but
`verify` failed with `invalid window size`.

**Cause.** The repair fetched a window that began at that record, so the earlier manifests ended up more than one window
from any certificate.

**Fix.** After each repair, the store checks that the neighboring manifests still reach a certificate, and reports the
first that does not. The scrub and the start check that too.

**Tests.** `the_repair_of_a_record_with_a_certificate_leaves_every_checkpoint_provable` in
`crates/storage/tests/storage/repairs.rs`.

**Cost.** The scrub reads a manifest without a certificate twice.
