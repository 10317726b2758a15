# One mirror could fail a statement, or stall it for ever

**Found by** a code review (by a model). The first case was a documented limit.

**Symptom.** A mirror omitted entries, and either lowered each later `balance_after` or sent an empty page whose `next` skipped them.
That page passed, the next failed on every mirror, and the export ended with false rows already printed. Empty pages that
advanced by one index each never ended.

**Cause.** Each page was compared only with its own `balance_after`, and was printed at once.

**Fix.** Pages are held until a proven balance confirms them. If that fails, each mirror serves the whole segment alone.
An empty page must advance by a checkpoint.

**Rejected.** A proven balance for each page makes the mirror rebuild a state for every 16 chunks. Holding the whole statement
takes several KiB for each entry. A segment ends after 32 MiB of proofs.

**Remaining.** A mirror can still slow an export, with one checkpoint for each page. A segment that ends at a legacy root has no
balance proof, and fails.

**Tests.** The four `statement_` tests in `client/tests/histories.rs`.
