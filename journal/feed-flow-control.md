# Flow control, priority and fair slots for the feed

## The problem

Mirrors on links of less than about twice the ledger's rate `L` stayed behind after an overload, and a herd under adaptive
attackers never became current. Of sweep seeds 0 to 47, 23 missed a limit, and 9 ended with mirrors behind.

The chunk path cannot replace the feed there. With the feed turned off, the median mirror trailed by about 13 checkpoints at 62% of a
link, and by 3 or 4 at 19%. So the feed has to survive an overload, and every honest mirror needs one. A striped feed and a mesh
of pulled batches were considered, but not built.

## What each step gained

**Simulated**, `sweep --seed 0 --count 48`, one run each. Rows are cumulative, include concurrent changes to the
scheduler, and count a run that did not end within its wall-clock limit as behind.

| step | seeds that miss a limit | with mirrors behind |
|---|---|---|
| before | 23 | 9 |
| acknowledged markers, a second slot only after a measurement, chains up to 16 deep, preemption | 20 | 4 |
| downloads shrink in proportion to the feed's delay | 16 | 5 |
| a limit that halves and grows instead, and binds the deficit too; loss probes; authorities before deep parents | 14 | 4 |
| chunks from the parent on narrow links, lower bounds as link rates, no score for an overtaken push | 9 | 2 |

Alone, on the code of the last row:

| mechanism | without | with |
|---|---|---|
| Chunks from the parent | seeds 4 and 24: 20 and 20 of 24 mirrors behind | 3 and 0 |
| No score for a complete guess whose push is late | 24 and 23 behind | 3 and 0 |

Under adaptive attackers (the thin herd of [scheduler.md](scheduler.md), floor 18.5 s, three or four seeds), the slowest mirror was never
current with preemption alone. It took 40 to 79 s once replies also measured the uplink, since an attacker in the first slot had
hidden the second. It took 30 to 48 s once late children could no longer close the upload window, and 33 to 35 s with the rest.

A mirror weighs requests for recent chunks like windows. That raised the survivors' `current` share under a flood from 99.56% to 100%
in one seed. A deep pipeline asks other zones only below two thirds of its limit, which brought one herd in waves back from 40.4%
of cross-zone bytes to under 40%. Seeds of that case range from 22% to 40%, so this gain may be noise.

## What lost

| option | result |
|---|---|
| Requests of a deficit do not count against the link | One request at each authority starved the feed, which kept the deficit. |
| Link rates from the estimator | It overestimates thin links. Relays took two children, and mirrors hedged. |
| Uploads ignore a suspended child | The uploads kept it suspended. |
| Uploads always sample the parent's delay too | At 60,000 updates/s, uploads starved the feed after the roots failed: a lag of 2.5 s. |
| No hedge for 8 s after the feed beats one | A parent that delays everything by 200 ms was never replaced. |
| Suspension after 1.5 s instead of 0.5 s | duplicates of 11 to 14% against 7 to 8% |
| A minimum upload rate of `L / 8` | no clear change |
| Subscribing at a lag of 40 instead of 20 | no clear change |

Wrong guess: we tuned thresholds for two rounds while thin relays had two children each. One line of state per node showed that
at once.

A review found that a parent with false timestamps could hold downloads back without a bound, or become the only source and offer
nothing. Both now end by a timer. No harness behavior forges markers yet, so neither fix has a test.

## What still misses

[docs/performance.md](../docs/performance.md#herds) has the figures. Small changes move which thin seeds recover in time. Most of
those that do not have loss or long paths between zones. Duplicates come from slow links, slow CPUs and bursts, where a mirror
hedges before it has seen that it is the bottleneck itself.
