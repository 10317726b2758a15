# Retired keys could mislead `export`

**Found by** an independent review (a model).

An audit anchored only the last header that it had executed. That left three ways for a closed era's quorum of keys, with a forged data directory.

| Fault | Cause | Fix |
|---|---|---|
| `export balances` and `export accounts` printed invented balances, with exit status 0 | A snapshot counts as certified if a certified header names it as its parent. The snapshot's header claimed the newest era, and so needed no anchor | The certified header is anchored instead |
| `--at` selected an earlier checkpoint | The search by time trusted the next header, whose time was false | Both headers around the time are anchored |
| `export updates` printed forged rows, and failed only afterwards | The anchor came last | Each header is anchored before its execution, which reads a closed era's manifests once more |

`verify` still anchors last, so that it names the first damaged checkpoint. It prints nothing before that.

**Tests.** `retired_keys_cannot_certify_a_snapshot_of_the_newest_era_as_the_parent_of_their_checkpoint`, `retired_keys_cannot_select_the_checkpoint_of_a_time`
and `export_prints_no_update_that_retired_keys_have_forged`.
