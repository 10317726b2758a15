# Forked processes signed payments with the same ID

**Found by** a code review (by a model).

**Symptom.** After a fork, as in a pre-forking Python server, parent and child drew the same update nonces. Two payments with the same
expiry then had one ID, which is certain with a fixed `expires_at`. Only one was saved, and a lookup of the ID reported both as `applied`. Equal
payments had equal bytes, so both also got a receipt.

**Cause and fix.** `Signer` used the thread's generator, which a fork copies. It now asks the kernel, as freshness nonces do.

**Test.** `test_forked_process_repeats_no_update_id`.
