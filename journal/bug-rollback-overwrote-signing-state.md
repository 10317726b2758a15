# Rolling back an upgrade overwrote the signing state

**Found by** an independent tester (a model). Two of four authorities ran once on c4975ef and returned to ab818bb. The ledger then
stayed halted on either. Swapping two data directories for one start did the same.

**Cause.** The encoding had changed under the same format version. A state that did not decode, or named another owner, counted as
missing, and the fence was written over it.

**Fix.** `signing/` has format version 2, which both earlier releases refuse before they open the journal. A rejected log gets no record
while the authority is fenced, since it fences the next start anyway. It is copied aside before the first record.

**Tests.** `signing_log_of_version_1_*` and `signing_log_of_another_authority_*` in `node/tests/authority_logs.rs`.

**Cost.** An upgraded authority cannot return to an earlier release. Each rejected log leaves a directory of about 1 MiB at most.
