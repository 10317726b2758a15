# Ending a view early also expired requests for certificates

**Symptom.** Found by reading, then shown by `early_end_of_a_view_expires_no_request_for_a_certificate`: a request with a timeout of
500 ms and a retry delay of 100 ms was repeated after 385 ms. In a run of faulty leaders, views end every 30 ms or so. An authority
that lacked certificates could then drop each request before a distant peer could reply.

**Cause.** The consensus library has no call that ends a view, so `expire_view` advanced the engine's clock by 1 s. All of the
engine's actors shared that clock.

**Fix.** The runtime gives the actor labelled `voter` its own clock, and only that one jumps. No message between the actors
holds a time. The label is the library's, whose version is pinned; if it changed, no view would end early, and the same test would fail.
