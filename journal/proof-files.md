# Audits from a mirror's URL, and files that verify offline

## Problem

An auditor needed a node's disk to prove a quarter's closing balances, and had nothing to hand to a third party but a CSV file.

## All balances

| Option | Cost at 10 million accounts | Built |
|---|---|---|
| 10,000 requests of 1,000 proven balances | 12.6 s, and a certificate for each | existed |
| One streamed reply | Holds a rebuilt state for as long as the slowest client reads, and cannot resume on another mirror | no |
| **The snapshot format of peers, in parts of 256 KiB** | 0.6 s as CSV | yes |

`SnapshotAssembler` already verified such parts, so the client has no new verification code, and a lying mirror costs one part. With a
route for manifest windows, a mirror became a third `History` beside directories and archives. `verify`, both exports and `--from` so
work on all three, and a test compares their output byte for byte.

The file needs no proof per account: its first line is a `BalanceProof` of no account, and the rows hash to that proof's root.

## Statements

A stream has one line per checkpoint, which is 31 million for a quarter. So a statement uses the history index, whose pages gained proofs.

Two proven balances and proven entries do not exclude a deposit and a withdrawal that cancel. No header commits to an account's history.

| Option | Why not |
|---|---|
| A balance proof at every checkpoint | As large as the stream, and entries can cancel within one checkpoint. |
| All chunks of the period in the file | 1 TB a day. |
| A history digest per account in the state | The right fix, but a new state root, five times the state's size, and nothing for past checkpoints. |
| **Say that it is not proven, and prove it on request from a history** | Chosen, and the only one built. |

A payer knows its own payments, and with those complete the sum excludes any omitted deposit above zero. The sums are checked inside each
page's read, so a mirror that only drops an entry causes a failover. One that also falsifies `balance_after` is caught at the closing balance, when
lines are already written, and the export fails.

## Downloads

At first each step of a download used the 250 ms after which a read also asks the next mirror. By reading, a download that its own link limits
would then run on every mirror, so those steps wait 5 s. Read-ahead also followed the core count, with up to 512 chunks in flight on 32 cores.
A limit of 64 took `export updates` from 3.4 and 4.0 s to 2.7 and 3.0 s, and its memory from 1.35 to 1.0 GB.

## Measurement

One authority and one mirror on a 32-core machine at a load average of 60 to 130, one run each unless several are listed.

| 10 million accounts, under 20,000 updates/s | Time | CPU time |
|---|---|---|
| `export balances URL --proof`, 589 MB | 2.5, 1.2 and 1.1 s | 1.8 to 2.1 s |
| `verify` of that file | 1.1, 1.3 and 0.9 s | 2.8 to 3.1 s |
| The same on one core | 2.8 s | 2.8 s |
| `export balances URL` as CSV; `balance 0-9999999 --verify` | 0.6 s; 10.9 s | 1.0 s; 8.2 s |
| `verify URL --from`, 41 checkpoints and the 59 before them | 2.0 s | 4.0 s |
| The route `state`, at first and again; a part; `window`; `outcomes` | 74 and 1.2 ms; 1.6 ms; 11 ms; 9 ms | |

| 10,000 accounts, 904,000 updates | Time | CPU time |
|---|---|---|
| `verify` of the URL; of the directory | 2.6 s; 1.8 s | 7.9 s; 7.4 s |
| `export updates` from the URL; from the directory | 2.7 s; 1.3 s | 6.5 s; 3.6 s |
| `export statement --proof` with 166 entries; `verify` of its 1.1 MB | 0.17 s; 0.05 s | 0.06 s; 0.08 s |
| The same with 100,166 entries and 151 MB | 2.8 s; 0.5 s | 1.5 s; 1.2 s |
| `verify URL --statement` | 1.3 s | 2.9 s |
| `stream --verify --accounts`, 160 checkpoints; with `--complete` | 0.11 s; 1.2 s | 0.07 s; 1.1 s |
| `stream --verify` of those checkpoints, unfiltered | 23 and 24 s | 17 and 18 s |

The last was the worst: at 22 us per update, a client had barely twice the ledger's speed. We expected Base64 and hashing. Half of the profile was
the count of JSON tokens that bounds a reply's memory, whose branches and overflow check kept it scalar. Vectorized, the command takes 9.4 and 9.9 s, with 7.2 s of CPU time.

## What remains

A mirror keeps two rebuilt states, so three exports at different checkpoints evict each other's. A stream is verified on one core. Nothing was timed over a slow or long link.
