# One reply took gigabytes in a client

**Found by** an independent tester (a model). An unsigned reply of 63 MiB took about 3 GiB in `submit` and in `balance
--verify`.

**Cause.** Only encoded bytes were limited, with one limit for all routes. Reading every decoder found these cases; the
factors are calculated.

| Input | Growth | Bound now |
|---|---|---|
| `Parent` nodes of a `SliceProof` | 40 times | The decoder follows the tree's shape |
| Empty chunk slices of an `InclusionProof` | 9 times | No more than a manifest can list |
| Unknown JSON fields, which serde buffers for flattened and tagged types | 16 to 50 times | Tokens are counted before decoding |
| An unprintable string, which a parse error quotes | 6 times, in several copies | Such bytes count as tokens |
| One error message, copied for each of 1,000 updates | 1,000 times | 16 KiB |
| All chunks of a checkpoint at once, to number an opened account | 64 MiB each | 16 at a time, 256 KiB each |
| Any reply, line, list or compressed body in the example | unbounded | Limits from genesis and from the certified header |

Each request now has a byte limit that follows from what it asks for. A fixed limit cannot work for stream lines: by
calculation, an honest line of the largest checkpoint has 800 MiB, above the former 256 MiB. So `Subscription` fetches
the certified manifest once a line passes 8 MiB or 2^19 tokens, and allows what that checkpoint needs.

**Test.** Four tests in `crates/client/tests/reply_limits.rs`, which failed before, and `tests/test_bounded_http.py`. No
line above 256 MiB was run.

**Cost.** A further pass over each reply, and one more request for a very long line.
