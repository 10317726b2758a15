# A new ledger reported a paid withdrawal as expired

**Found by** an independent tester (a model). After the runbook's new ledger, `update --verify` said `expired` for a
transfer that the old ledger had applied, and the exchange paid again.

**Cause.** An update's ID names no ledger, and a mirror took its own history for all that there had been.

**Fix.** A mirror refuses an ID that expired by the time of its genesis, which its ledger cannot have admitted. The
runbook creates the new genesis only once every update of the old ledger has expired, and has exchanges settle from
the export. Refusing IDs for another `max_ttl_ms`, as after pruning, was rejected: in a ledger's first 180 s no payment
could ever be repeated safely.

**Test.** `update_that_only_an_earlier_ledger_could_save_is_not_reported_as_expired` fails without the fix.

**Cost.** A new ledger starts up to 180 s later.
