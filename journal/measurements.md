# What the harness's figures include

The figures here are from development builds on eight AMD EPYC cores at a load of 14, one run each.

## The load ran seconds late

Long runs at 20,000 updates/s sent their load up to 4.2 s late, and a longer one 8.2 s. Submissions were appended
to a `Vec` under the lock that every client task takes. jemalloc does not remap a large allocation, so each doubling
copied the list into new pages. Appending 18 million submissions of 96 bytes, in steps of 5,000:

| list | slowest step |
|---|---|
| `Vec` | 0.19 s at 2.1 million, 1.9 s at 4.2 million, 4.1 s at 8.4 million, 3.3 s at 16.8 million |
| `SegVec`, which adds a segment and moves nothing | 0.012 s |

Reserving the `Vec` was rejected by argument: the number of queries depends on the run. The delay used to be read in the
dispatcher, before the request's task had started. It is now read in that task, and includes the larger batches of a stall.

## The report took two minutes

The checker put every update into three hash tables with SipHash, and sorted all receipts to find when each checkpoint
was first seen. Update IDs begin with their expiry, so submissions, the history and the ID order nearly coincide. One sorted
list with binary search now replaces the tables, the frontier keeps one time per checkpoint, and validators and metrics
run in parallel. A synthetic record of 18 million updates on 10 million accounts, without queries, is checked and
reported in 5.6 s. The two minutes were measured on a real run, so the ratio is only approximate.

## Definitions that flattered or blurred

| figure | fault | now | rejected |
|---|---|---|---|
| time to current | ended with 10 s of right answers, whatever followed | ends after the window's last failure | a share over the window, which a long window dilutes |
| | 1 to 2 s late, as the slowest of hundreds of mirrors waited for its next Poisson query | a mirror that is behind is polled | more queries everywhere, which adds probes; the mirror's status, which is not an answer |
| floor ratio | a link below the live rate gave a negative floor, and the mirror was left out | infinite | |
| a x floor + b | the ratio fixed b at 2 s, and omits a mirror without a backlog | `floor_multiple` subtracts instead of dividing | |
| `current_share` | 100% on a stalled ledger | a read fails after 5 s without a checkpoint | 3 s, which the replacement of a stalled connection exceeds |
| visibility | sampled updates skipped their batch | they wait like all others, 50 ms on average, and are drawn at random gaps | |

Figures from before these changes are not comparable with later ones: times to current were longer, and visibility shorter.
