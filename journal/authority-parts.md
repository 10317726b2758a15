# Splitting `Authority`

**Problem.** `Authority` had 43 fields, and its methods were spread over 15 files, any of which could change any field. A change of
committee has to say which state survives and which starts again, and nothing showed that.

**Design.** It now has 18 fields, and methods in three files that only route: timers and completions, network messages, and the
order from consensus to the store.

| layer | holds | at a change of era |
|---|---|---|
| `Context` | identity, committee, limits, time, outputs, counters | gets the new committee and limits |
| `Replica` | the data on which several parts decide: pool, chain, heights, log, peers' reports, clock readings, pacing | chain, heights and log stay |
| parts | private state: `Submissions`, `StreamSender`, `Reception`, `Availability`, `PullServer`, `Engine`, `Proposals`, `Inclusion`, `LeaderMonitor`, `PeerFinalizations`, `Checkpoints`, `Recovery`, `ProbeResponder` | each is built again from the `Context`, or takes its new limits; see [eras.md](eras.md) |

A method's parameters show what it reads and changes. `Peer` had ten fields of five concerns; each part now keeps its own state per peer.

**Rejected.** Events between the parts would remove the longer parameter lists, but would reorder the outputs, and the safety arguments depend on
which write precedes which message. Passing the pool, the chain and the log one by one gave up to nine parameters. `Replica` is the compromise, and its
fields are open to every part.

**Check.** The simulator's `trace_hash` and totals were equal before and after, over 300 seeds with 4 to 7 authorities and two with 16. No test changed.
