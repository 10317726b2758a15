# A 404 waited 15 s for a mirror that answered only `/livez`

**Symptom.** After one mirror's 404, a read waits for the others, since the 404 may be a lie. One that answered `/livez`, as a proxy
can, but no read cost the whole timeout, and turned the 404 into a transient error.

**Fix.** Such a mirror must also answer the read of a latest balance, with any status, within 2 s. The 600 ms of `/livez` would
drop an honest mirror without a watermark, which refuses only after 1 s.

A mirror that hangs on the one request alone cannot be told from a slow one. So the only 404 of a verified read, for the history of
an unknown account, is proven with that account's balance, and then waits for nobody.

**Remaining.** Such a mirror still cost 15 s after a 400, a 410, or the 404 of an unverified read. [failover.md](failover.md#a-mirror-that-hangs-on-one-request) has the later fix.

**Test.** `refusal_waits_for_a_slow_mirror_but_not_for_a_hung_one`.
