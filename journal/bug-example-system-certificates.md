# The example ignored the system's certificates

**Found by** a code review (by a model). A private certificate authority worked with the command line only.

**Cause and fix.** httpx defaults to a bundle of its own. The example now passes Python's default context.

**Test.** `test_system_certificates_are_trusted`, which failed before. Since the example uses the Rust client,
`test_client_trusts_only_the_certificates_of_the_system` replaces it.

**Cost.** An `https` URL needs system certificates or `SSL_CERT_FILE`.
