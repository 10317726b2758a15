# Damage to an obsolete signing record halted the ledger

**Found by** an independent tester (a model). One bit flipped in an old record of `signing/` on two of four authorities, which crashed
before the next scrub. Both fenced, and no quorum remained.

**Cause.** Any damage in the log rejected it, although each record holds the whole state.

**Fix.** The log's recovery tells whether synced bytes are lost after the last intact record. Only that fences. The consensus journal
holds changes, not whole values, so a lost record there can be any vote and still fences.

**Test.** `damage_before_the_newest_signing_record_loses_nothing`. **Cost.** None.
