# Two runbook procedures left nodes that refused to start

**Found by** an independent tester (a model), who followed the runbook as written. Nothing was lost, and each error named its file.

- After "Start a new ledger", every node exited if the old ledger had revoked a mirror. A revocation is signed for one ledger.
- After `unfence` in a root shell with umask 027, the service's user could not read the new file in `signing/`.

**Cause and fix.** Both refusals are right, and the runbook omitted a step. It now says to reset the list, and to run `unfence` as the service's user.

**Test.** None: the rehearsal in the runbook has one user and no revocation list. In the tester's control, an empty list let the nodes start.

**Cost.** None.
