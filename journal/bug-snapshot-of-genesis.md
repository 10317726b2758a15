# A mirror accepted a snapshot of checkpoint 0

**Found by** a code review (by a model), and confirmed in the simulator.

**Symptom.** Genesis is an ancestor of every certificate, so a faulty peer could offer it. A new mirror of a young ledger then
waited for its parts, which could not advance the store.

**Fix.** An offer must be newer than the stored checkpoint. It costs nothing.

**Test.** `snapshot_offer_of_genesis_is_ignored`.
