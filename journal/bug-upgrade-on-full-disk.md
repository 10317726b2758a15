# The first start after an upgrade exited on a full disk

**Found by** an independent tester (a model).

**How it showed.** An authority with data of version 0.1.0 exited with `no space left` at each start.

**Cause.** Adopting its logs takes two synced records, and a new subdirectory takes a block. The start treated either
failure as fatal.

**Fix.** A start does those writes before it opens any connection, and repeats them every second while the disk is full.

**Tests.** `the_first_start_after_an_upgrade_waits_for_space_on_a_full_disk` in `crates/cli/tests/cli/refused_start.rs`.

**The remainder.** Another tester (a model) showed that the waiting node served no HTTP, so `/livez` failed and the alert for a full disk could
not fire. The HTTP server now starts at the first failed write, and reports the full disk until the node's routes replace that. The same test covers it.

**Cost.** While it waits the node has no status, and answers 503 there. After such a start, each request passes through one more router.

**A regression of that.** An independent tester (a model) showed that the waiting node kept its old tokens and certificate after a SIGHUP, and
answered `POST /livez` with an empty 405. The reload needed the peer transport, so it began only after the wait, and the waiting routes had no
handler for other methods. One reloader now runs during the wait and after it. It updates the transport once there is one, which starts with the
revocations then in force. `a_start_that_waits_for_space_applies_sighup_and_keeps_the_result` and the test above failed before. The fix costs nothing.
