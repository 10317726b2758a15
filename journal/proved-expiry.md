# Proving that an update has expired

## Problem

An exchange signs a withdrawal again once its ID is `expired`. `update --verify` checked only that certified time had
passed the expiry. A mock mirror that dropped the record of an applied payment got exit status 0 and "it will never be
saved". bug-contradictory-replies.md had left this open, in the belief that a client would have to download all chunks of
180 s, which is 1.8 GB at 20,000 updates/s.

## Options

| Option | Trusts | Cost of one ID | Built |
|---|---|---|---|
| Download the 180 s | certificates | 1.8 GB, calculated | no |
| Ask f + 1 authorities | one of them is honest | 14 URLs and tokens, read traffic on authorities, and history that they may one day prune | no |
| A root of the duplicate filter in each header | certificates | a few KiB, but a new header format, and a sorted tree over 3.6 million IDs on every node | no |
| **One gap in each checkpoint that could admit the ID** | certificates | 3.6 MB | yes |

The earlier belief overlooked that every checkpoint, since the first release, lists its updates in ID order. Two neighbors
therefore exclude an ID, and the existing slice proofs reveal them. No format changes, it works for old history, and a client
needs only its mirror.

An ID sorts by its expiry first, and clients use one time to live, so in most checkpoints it lies before or after all updates.
The search tries the last chunk and then the first, and so usually reads one or two.

The proof comes in pages of 128 checkpoints, newest first. Each has one certificate, and parent digests cover its other headers.
A page must be full unless it is the last, and may hold only one expired checkpoint; otherwise a mirror could keep a client busy
with a million true pages.

## Measurement

One authority and 16,000 saved updates/s of 512 bytes, on a 32-core machine at a load average of 90: 6 pages, 3.6 MB of JSON, and
0.95, 0.69 and 0.73 s for the whole command. Fetching the pages alone took 0.46 s.

## The other claims

| Claim | Before | Now |
|---|---|---|
| `not_found` | exit status 0, with a note | the same proof through the reply's checkpoint, and a balance's limit on age |
| The checkpoint of a `saved` reply | unchecked if later than the update's | checked against its certificate |
| Outcome; unknown account | proven | unchanged |
| `current`, `bounded` | printed as "current, verified" | printed as not verified, with the checkpoint's age |
| A stream line without updates | accepted without proof, with any digest and time | proves its header |
| An unfiltered line | could omit updates | must have the header's `update_count` |
| An ID that expired before genesis | refused by honest mirrors only | refused by the client |

The deposit example needed no change: it takes everything from proofs, and never asks for an update's status.

## What remains

A mirror can still replay a balance for 10 s, and the command then exits with 0 and says so. A shorter limit would only trade
that for failures from clock skew; a nonce in the proof is the fix. A filtered stream can omit updates. An exchange with a
thousand expired IDs downloads the pages a thousand times, although most gaps are the same for all of them.

## Parallel reads within a page

Timing every route showed this one as the slowest: 34 to 49 ms for a page, where no other took 4 ms. Its groups of eight checkpoints were read one after another. Four now overlap.
Each still takes its turn in the fair queue.
