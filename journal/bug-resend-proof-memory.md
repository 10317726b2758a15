# Resends took over a gigabyte on an authority

**Found by** an independent tester (a model). 300 requests of 48 KB, each with saved updates of 250 checkpoints, added
1.2 to 1.4 GiB.

**Cause.** A reply was charged to its client only once all its proofs were built. The unused capacity of its JSON buffer,
up to its length again, was never charged.

**Fix.** Each proof is charged before the next is read, together with its Base64 copy in the reply, and a charged buffer is shrunk to its length.

**Tests.** `no_proof_is_read_beyond_the_share_of_its_client` and `shrunk_json_reply_has_no_unused_capacity`, unit tests of the new functions.

**Cost.** Such a client gets 429 sooner.

**Measurements.** Growth of peak resident memory under the same load, one run each of a development build on a busy machine.
Immediate purging is `_RJEM_MALLOC_CONF=dirty_decay_ms:0,muzzy_decay_ms:0,thp:never`.

| Build | Allocator | Growth | Requests that ended with 503 |
|---|---|---|---|
| Proofs charged | Default | 504 MiB | 0 |
| Proofs charged | Immediate purging | 370 MiB | 103 |
| Buffers also shrunk | Immediate purging | 384 MiB | 81 |
| Base64 copies also charged | Default | 260 MiB | 22, at a load average of about 40 |

So what exceeded a client's 384 MiB appears to be freed memory and huge pages that jemalloc keeps, although the runs with
purging completed fewer requests. Shrinking made no measurable difference here. In the third run, this load could be charged at most 269 MiB, so over
100 MiB of the growth is uncharged. It was not attributed; candidates are the store's bounded caches, connection buffers,
each request's parsed results, and one JSON copy per HTTP thread.
