# The example missed a deposit that an omitted withdrawal cancelled

**Found by** a code review (by a model). The example promised to credit every deposit without trust, while the manual
excepted this case. With a deposit and a withdrawal of 7 both removed from the stream, it reported no error.

**Cause.** A proven balance fixes only the sum of the transfers.

**Fix.** The example downloads each checkpoint's chunks, checks them against the certificate, and counts the account's
withdrawals. Once those are complete, the balance reveals any omitted deposit above zero. A list of the exchange's own
receipts would be cheaper, but is safe only if the exchange keeps it complete.

The chunks also fix a second bug from that review: free transfers with large memos outran the example, which hashed
proofs in Python. It now compares a proof's leaves with the chunk, which native code has hashed. 2,000 transfers with
memos of 3,900 bytes, submitted in 5.6 s, took 16.7 s of CPU time before and 1.3 s after (one run each, four
authorities, a shared machine).

**Test.** `test_omitted_deposit_and_withdrawal_do_not_cancel` in `tests/test_deposits.py`, which failed before, and
`test_known_chunk_is_compared_and_not_hashed` in `tests/test_proofs.py`.

**Cost.** The example downloads the whole ledger, 82 Mbit/s at 20,000 updates/s, and verifies a certificate for every
checkpoint. On the same ledger, an account without transfers took 1.3 s of CPU time instead of 0.4 s.
`--trust-withdrawals` avoids that cost with a trusted mirror.
