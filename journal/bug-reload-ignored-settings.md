# A reload reported revocations that it had not read

**Found by** an independent tester (a model). An operator added the `revocations` setting and sent SIGHUP. The log
reported success, and the revoked mirror stayed connected. A code review (by a model) had noted that an empty tokens
file and an expired certificate also reloaded silently.

**Cause.** The reload used the paths from the start, and checked only that the files parse.

**Fix.** It reads the settings again, applies `revocations`, `http.tokens` and `http.tls`, and warns of other changes.
It readmits a mirror that the list has dropped, which another tester had found to stay revoked. It refuses an empty
tokens file and a certificate outside its validity period.

Refusing every file without a token would keep the last token valid after a leak, so a file of only comments is applied,
with a warning. A start only logs both defects: an expired HTTP certificate must not keep an authority from voting after
a reboot.

**Test.** The two reload tests in `crates/cli/tests/cli/signals.rs`, and `test_reload_refuses_an_expired_certificate` in
`tests/test_access.py`.

**Cost.** An invalid settings file now fails a reload.

**A failed attempt.** The first fix also applied the removal of a setting. A tester (a model) showed that a truncated
settings file then turned off authentication. A removal now needs a restart, which the test of the tokens setting
checks.

That tester also showed that a certificate which expired in use blocked every revocation. Only a new defect now fails a
reload; see `test_expired_certificate_in_use_stops_neither_a_start_nor_a_reload`.
