# Anchoring closed eras

**Problem.** A checkpoint of a closed era was accepted on its own certificate. Whoever collects that era's quorum of retired keys could lead a
catch-up onto a false branch, supply a false snapshot or repair, and forge a balance or an absence for a client that knew the later era.
In the simulator, a mirror that verified by certificate stored 100 false manifests, and started from a false snapshot.

## Options

| Option | Cost for a checkpoint D before the end | Verdict |
|---|---|---|
| Headers backward from the closing header | 246 to 290 bytes x D | Chosen. No new signature or format, any source serves them, and it covers the history of earlier releases |
| Whole windows backward | About 8 KiB x D, twice | Thirty times the bytes before the first chunk |
| f + 1 members of the newest era vouch for a digest | f + 1 requests per window | A herd would load every authority, and could not catch up from mirrors or an archive alone. Clients cannot authenticate authorities |
| A Merkle root over the era's headers in the closing cut | log D | The right end state, and the only one that protects offline receipts. Every authority would have to hash all old headers before a change, and every server keep the tree. Not built |
| Skip links in each header | log D | Does nothing for history that exists |

The digests are in the `EraTable`, so sync, the archive's refill and a client's mirrors share what any of them has verified. Each 256th is kept for
good, and 65,536 others until that cache is full. A catch-up of up to four hours so fetches each header once, and a longer one twice.

A window is requested only when every checkpoint at which it can end has its anchor.
Ranges are items of the fetcher, and so get its timeouts, hedges and takeover by authorities. Sixteen are in flight, each
at another source, because new connections start slowly.

Clients anchor by default, since a forged `expired` makes an exchange pay twice. A limit on the distance would not help: the forger chooses the number.

## Measurements

Simulated: `quorumsync-harness bench herd --mirrors 60 --accounts 1000000 --chunk-kib 1280 --reads-per-s 10 --era-change-s T`, seed 1, 40 authorities,
an outage of 600 s. The slowest mirror's time to `current`, in seconds; the floor is 53.5 s, and 0.4 s for `snapshot`.

| Case | No change of era | It closes 1 s before the return | 10 s after it |
|---|---|---|---|
| `zone` | 58.9 | 58.8 | 58.9 |
| `all` | 61.7 | 59.7 | 61.9 |
| `single` | 56.6 | 56.8 | 56.6 |
| `drip` | 64.7 | 66.4 | 64.5 |
| `drip`, seeds 2 and 3 | 66.0, 65.2 | 66.7, 67.8 | |
| `silent-sources` | 56.5 | 56.6 | 56.6 |
| `dripping-sources` | 57.2 | 57.7 | 57.9 |
| `snapshot` | 1.9 | 2.3 | 1.9 |

We blamed the loss in `drip` on ranges that wait for a dripping source. A trace of seed 3 showed every mirror with all 2,395 headers after at most 50 ms, so that was wrong.
We then blamed the first window, which by that time goes to a dripping mirror instead of an authority. Requesting it at once, and holding it until its anchor arrived,
gained nothing: on a later build, the median of seeds 1 and 2 was 65.4 and 65.7 s before and 65.6 and 65.5 s after, against 64.5 and 65.3 s without a change of era. It was not kept.

## What else the work found

- `SnapshotAssembler::new` overflowed on a forged `account_count`, and indexed an empty list for a count of 0. It runs before the anchor is checked.
- A later absence page could start below the requested checkpoint if its header claimed to be expired. The digest link ends that too.
- A node on a false branch used to stay behind without a reason. An anchored window now proves the contradiction, so it reports a fork.
- The archive's scrub does not anchor: at one object per 32 checkpoints, a year would block the archiver for a day. It compares each segment with its successor.
- At first no anchor was saved. A mirror that was restarted more often than its era's headers took then made no progress, and each command fetched them all. Every 4,096th is now saved.

## Receipts and proof files

These were first left out, because they are checked offline. So retired keys could forge one for a verifier that knew the later era, and a retired
authority could answer `submit` with a false receipt for an update that was signed up to `max_ttl_ms` after the era's end.

| Option | Verdict |
|---|---|
| Put the headers up to the era's end into the file | 100 MB per day, and a file that was written before the end cannot have them |
| The Merkle root above | It helps no file that was written before the end either: its path has to be fetched later |
| Print a warning, and exit with 0 | Scripts read the exit status |
| Fail as `unconfirmed`, unless a source supplies the headers or the user trusts closed eras | Chosen. The rule is that of reads, and no format changes |

The report of a file is reachable only through `CertifiedFile`, which keeps every header on which it rests: one for balances, the last of a stream, and one per line of a statement.
Eras that the file itself proves count too. A forger would omit them, so this protects nobody who has only genesis, but one rule gives the same verdict on a second check.

**Cost.** A file of a closed era no longer verifies offline by default. A receipt that arrives just after a handover can take one more request to the same authority.

## What a review of that change found

Tried on a test network with two changes of era, through the commands and both libraries.

| Finding | Fix |
|---|---|
| The `verify` methods of all six replies accepted a forgery by retired keys although the table had the later era. Four return no header, so the documented `verify_anchor` could not follow | They require the anchor |
| A file with its `eras` removed printed the same `verified` for a verifier with only genesis, as did `--trust-closed-eras` | That cannot be detected offline. The report ends with the eras whose keys it trusts |
| `--proof-file` failed on a genuine stream of a later era, although the source had that era | The source's eras are read first |
| `--proof-file` refused an authority's URL, the only one left once mirrors have pruned | It needs only the routes for eras and headers |
| A source that lacked the headers gave "does not lead to", as for a forgery | "cannot be linked to" |
| `submit` had no `--trust-closed-eras` | Added |
| A hedged read or a resent update downloaded the headers once per node: 1,576 requests for 400 ranges with four downloads, on mocks | An overtaken download pauses for eight times the duration of its batch: 544 requests. A lock would let one slow node hold up the others |

Across both handovers, 24 submitting threads got 1,117 receipts, the slowest after 0.47 s. The 8 timeouts were of clients whose only URL had retired, and none of those updates was saved.
