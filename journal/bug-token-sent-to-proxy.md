# Tokens went to a proxy, and plain HTTP needed certificates

**Found by** a code review (by a model). With `http_proxy` set, even loopback requests went to the proxy with their
token. Without system certificates, `http://` URLs failed.

**Cause.** One HTTP client configuration, with the library's defaults, served both schemes. The example had the same
proxy default.

**Fix.** An `http` URL uses no proxy and loads no certificates. An `https` URL keeps the environment's proxy, which sees
only a tunnel.

**Test.** `crates/cli/tests/cli/client_environment.rs`, which failed before, and `test_token_goes_only_to_the_mirror` in
`tests/test_bounded_http.py`.

**Cost.** A node that is reachable only through a proxy needs TLS.
