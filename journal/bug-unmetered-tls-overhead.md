# A node read TLS padding without a limit

**Found by** a code review (by a model).

**Cause.** Leases and rate limits count plaintext. A peer that pads each byte to a full record makes a node receive and
decrypt 16,000 times as much as those limits admit.

**Fix.** A connection pauses while the bytes on its socket exceed twice its plaintext by more than a token bucket allows.
Closing the connection instead was rejected, because any split of frames into records is valid.

**Test.** `tls_overhead_is_read_at_a_limited_rate` sends records of one byte, since rustls cannot pad. It fails without the fix.

**Cost.** None for honest peers, whose overhead is 22 bytes for each batch of frames or 16 KiB.
