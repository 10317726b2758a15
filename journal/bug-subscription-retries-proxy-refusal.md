# A subscription retried a proxy's refusal for ever

**Found by** an independent tester (a model). Through nginx with default settings, a `Subscription` to 1,000 six-digit accounts yielded no checkpoint and no error.

**Cause.** The client escaped each comma, which made the request line 9 KB, and nginx answered 414. Every HTTP error without the API's body counted as transient.

**Fix.** Commas are sent as they are. A status from 400 to 499 is returned to the caller, except 404, 408 and 429, which a proxy may answer while a node restarts.
Longer account numbers still exceed 8 KiB; the error now shows that, and the API's page names the nginx setting.

**Tests.** `subscription_to_a_thousand_accounts_fits_a_request_line_of_8_kib` and `subscription_reports_a_lasting_refusal_by_a_proxy_and_retries_others` fail without the fix.

**Cost.** A caller that wants to outlast a proxy's 401 or 403 must call `receive_checkpoint` again.
