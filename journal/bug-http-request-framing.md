# Chunked requests got 429, and half-closed ones no reply

**Found by** a code review (by a model). One client could have only 21 small chunked requests in progress. A client that
shut down its sending side got no reply.

**Cause.** A body without a declared length was charged as the largest, 6 MB. By default, hyper takes the end of input
for a closed connection.

**Fix.** A chunked body is charged as its buffer grows, and the server allows half-closed connections.

**Test.** `crates/cli/tests/cli/http_framing.rs`, whose first two tests failed before.

**Cost.** The request of a client that has disconnected runs until its reply is written, and counts against that client
meanwhile.

**A regression.** A tester (a model) then got 429 for streams that it had closed, since each kept its permit until a
write failed. TCP does not tell a close from a half-close, so a stream now ends at either; see
`a_stream_ends_when_its_client_closes_and_not_at_a_failed_write`.
