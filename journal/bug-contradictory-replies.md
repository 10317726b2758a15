# `--verify` accepted contradictory replies

**Found by** an independent tester (a model). A mock mirror answered `expired` two minutes early, and also next to a
valid proof of the saved update. `update --verify` exited with 0, so an exchange would have paid again. `balance
--verify` took a replayed, 15 s old proof for `current`.

**Cause.** The client verified the proof of a reply, but did not compare the unsigned fields with it, with the request
or with a clock.

**Fix.** Only `saved` may come with an update or a proof. The label and the checkpoint must fit the request. For
`expired`, the client fetches the checkpoint's certificate and compares its timestamp with the expiry; the reply's own
`timestamp_ms` is unsigned, and the local clock says nothing about certified time. A `current` or `bounded` balance
fails as `behind` if it is over 10 s older than allowed. `Subscription` had the same mistake: it accepted updates of
other accounts, and an empty list next to a proof.

**Test.** `crates/client/tests/contradictory_replies.rs`; five of its six tests failed before, and the sixth guards
honest pruned mirrors. The mock of `expiry_from_a_mirror_of_another_ledger_is_rejected` now also serves a certificate
and the right label.

**Cost.** One more request for `expired`. Verified `current` balances fail during a stall of over 10 s, or with a client
clock that far ahead.

**What remains.** After the expiry, a mirror can still withhold the proof of a saved update. The format has no proof of
absence, so a client would have to search the chunks of every checkpoint in the 180 s before the expiry. That was not
built. The command says that absence is unverified, now also with `--json`. A balance that is replayed within 10 s
passes too.
