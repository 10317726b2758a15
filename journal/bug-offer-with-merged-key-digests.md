# A snapshot offer could hide the rotation digest

**Found by** an independent review (a model).

**Cause.** Without rotations, the state root takes the digest of the opened keys as it is. An offer could therefore name the digest of both key columns as
that of the opened keys, and zero as that of the rotations. It matched the certified root, although no key part could match it. That needed no key, only a ledger with one rotation.
A download keeps the first valid offer of a checkpoint, so by the code one faulty peer could make a snapshot start reject and blame every honest source, and make `export` fail.

**Fix.** The rotation digest must be zero exactly if the header counts no rotation.

**Test.** `offer_cannot_pass_the_digest_of_both_key_columns_as_that_of_the_opened_keys`.
