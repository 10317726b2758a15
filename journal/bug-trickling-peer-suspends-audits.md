# One trickling peer suspended the audits of all peers

**Found by** an independent tester (a model), by reading. In the simulator, with one slow authority of four, 14 audits passed in 800 s
instead of about 100.

**Cause.** To spare a slow link, no audit began while any reply was arriving, which its sender can stretch to 120 s.

**Fix.** Only a link that is known to be full stops audits. Otherwise each arriving reply doubles their interval, until a request that is as
recent has been answered. A source with an overdue request is not audited again meanwhile.

**Test.** `trickling_authority_does_not_suspend_the_audits_of_others`.

**Cost.** On a slow link of unknown capacity, two audits can overlap.
