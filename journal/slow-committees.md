# Timeouts in a uniformly slow committee

## Problem

With 100 ms added to every fsync, each checkpoint ended an epoch and suspended an honest leader. A view waits for a
log write and a journal commit at the leader and again at the voters, each possibly behind another. The fixed timeouts
doubled only after more than f failures in a row, and each epoch change reset that count. The margins for complaints and
refusals were fixed too, although a proposal leaves its leader two writes after its cut was chosen.

## Options

Only the last two were built.

| option | verdict |
|---|---|
| Longer fixed timeouts, or doubling after one failure | Each of f faulty leaders in a row would stall the ledger for longer. |
| A median over recent views | Faulty leaders can hold most views once honest ones are suspended. |
| Each leader's last time from proposal to finalization, at the median and at least rank f + 1 | Chosen. It covers disks, CPUs and links, but needs half a rotation. |
| The authority's own fsync time | Chosen too, because it reacts after two fsyncs. |

The second has a cost: while f authorities abstain, every honest vote is needed to skip a view, so one honest slow disk
lengthens each failed view. It slows every successful view then, too.

## Measurements

`quorumsync testnet --authorities 7 --mirrors 1 --load 20`, debug builds on a shared eight-core machine. A preloaded
library starts to delay every fsync 9 s after the start. One run each; the two estimates were not measured apart. The
figures are checkpoints per second / epoch changes.

| delay | code | first 10 s | next 30 s |
|---|---|---|---|
| 100 ms | before | 0.5 / 5 | 0.53 / 16 |
| 100 ms | after | 1.1 / 1 | 1.37 / 0 |
| 300 ms | before | 0.2 / 1 | 0.23 / 3 |
| 300 ms | after | 0.3 / 1 | 0.50 / 0 |

## Suspensions that remain

The onset still suspended one honest leader in each run. No local measurement can prevent that. If disks slow down
while a leader paces, it syncs its cut and its vote before any voter syncs anything. Its proposal then arrives
at 450 ms, when the view is about to expire, and the voters have seen exactly what a slow leader shows them. This
is derived from the timeouts, and was not traced.

| option | verdict |
|---|---|
| Measure the log's fsyncs too, or react to a single one | It narrows the interval, and leaves the case above. Not built. |
| Forgive a leader's first failed view | Each of f faulty leaders could fail twice as many views. A record of the failure in the cut would end the epoch all the same. Not built. |
| Accept it | Chosen. The failed view is lost either way. The suspension adds two epoch changes, and takes no vote or rate from anyone. |

Suspensions right after a start had two causes. One was a bug: a restarted authority had no signature from any peer,
so at its first finalization it accused all of them of not signing the last nine checkpoints. Absence now counts from
the complainer's first vote.

The other is a view that really fails. The first guess was that the start check's 500 ms retry spreads the first
votes, but seven authorities that restarted together usually voted within 60 ms of each other, also in a run with a
suspension. The length of the outage decides: the view that was open at the stop fails, and a gap of up to 4 s does not count as an outage. These
counts are from seven debug builds on a machine with a load average of 25 to 60, after the fix.

| start | runs | with a suspension |
|---|---|---|
| new ledger | 24 | 1 |
| restart at once | 12 | 3 |
| restart after 4.5 s | 12 | 0 |

## Rejected proposals

`SkipPolicy::Disabled` also disables the library's early skip of a rejected proposal. Enabling it with a very long
timeout does not help: a new engine treats a leader that it has never heard from as inactive, whatever the timeout. So
`Consensus` expires the view itself on a negative verdict, as it does for its own deadline.

## Can faulty leaders keep the timeouts long?

A tester (a model) saw about 3 checkpoints in 20 s on an overloaded machine, with 4 of 13 authorities faulty, just after short pauses and slow fsyncs. The nodes' logs are gone.
Faulty leaders can use up a raised multiplier once: f views of that many seconds each, which is 16 s at a multiplier of 4, and no view of over 2 s is penalized.
They cannot keep it, since three fast views halve it and a slow one cancels only one of those (`slow_leaders_in_a_row_cannot_keep_the_timeouts_long`,
`longest_timeouts_shrink_again_beside_a_leader_that_never_proposes`).
