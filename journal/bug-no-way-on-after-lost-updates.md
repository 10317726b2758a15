# The runbook ended in a halt when a checkpoint's updates were on no disk

**Found by** an independent tester (a model), in two ways. The only remaining store had certificates without chunks. Or all authorities
lost `pending/` and `retained/` while a checkpoint was signed and not certified.

**Cause.** Authorities rightly wait for such a checkpoint, and no step followed.

**Fix.** A checkpoint that was only signed is given up by moving `signing/` away before `unfence`. A certified one cannot be: every later
state depends on its updates, and its certificate would prove any replacement to be a fork. `unfence` refuses and names it, and the runbook
continues under a new ledger ID from the exported balances and keys.

**Tests.** The runbook's commands, which pay from an account that the old ledger opened, and
`ledger_resumes_after_also_removing_the_signing_states_whose_cuts_are_lost`.

**Both halts are right.** Resuming below a certificate is a fork, and an intact signing state that gave up its signed cut by itself
would sign two headers at one number; no node can tell a lost cut from one on an unreachable disk. The two `ledger_halts_*` tests require them.
They were expected failures at first, until an independent tester (a model) noted that passing them would be a fork.

**Cost.** A new ledger needs new mirror certificates and a new genesis file at every client.

**Later finds** by an independent tester (a model): jq 1.6 printed a supply of 10^18 as `1e+18`, so the commands now take its
digits with `grep`. They also failed beside an existing `operator.key`, and named no way on for an opened account whose key is
no curve point. The tester's script passes with that supply; CI runs the commands only with a small one.
