# Scenarios that failed in some runs

**Found by** the developers (models), in runs whose logs are gone.

**`herd/faulty-sources` took 3.37 times as long as with honest sources.** The figure is no download time. A mirror counts as current only after 10 s without a failed read,
and the next phase kills it 24 s after its start. So one failed read after 14 s makes the metric end in the next phase, 26 s later: (26 + 11) / 11 is 3.36.
The simulator showed such a read with dripping sources, in 5 of 24 seeds and once as late as that. The mirror had caught up, and then hedged a withheld window only after 1.9 s.
That is [fixed](bug-head-window-waits-for-budget.md). The scenario itself has not run since.

**`overload/pause-all` recorded an incident against an honest peer.** See [bug-honest-sketch-draws-incident.md](bug-honest-sketch-draws-incident.md).

**`false_receipt` and `combined` of `make attacks` missed their limit at 40 authorities.** Their scenarios now passed, once each, in a release build on eight cores of which
one was busy. They also passed with 16 authorities at a load average of over 70. At 40, the honest nodes' mean CPU time comes to about six cores for the cluster, and
`combined` ran its load 0.9 s late. So the likely cause is a lack of CPU, together with the [client's choice of authorities](bug-slow-failure-escapes-suspicion.md). Neither is proven,
and `make attacks` uses a slower build.

**`commitment-replay` missed its 5%.** That is 0.5 s, and [runs without an attack differ by as much](rate-limits.md). No other cause was found, and it was not run again.

**`reconciliation-blowup`** has run only on a busy machine since its attack changed. Its four missed time limits are not traced.

## Reruns on a busy machine

Three scenarios then ran once each in a release build, on two cores of a machine with a load average of 30 to 85. Each cluster got about one core, so their times mean nothing, and each missed limits.
No answer was wrong, and no honest peer drew an incident. In `pause-all` the mirrors were behind even before the pause, downloaded half of their bytes twice, and had not recovered at the end.
`commitment-replay` saved every update, and memory was flat. `reconciliation-blowup` got a third of its load saved, too little for the largest sketch. `herd/faulty-sources` needs eight cores.

The herd simulator ran cases of the same shapes, without the attackers of `commitment-replay` and `reconciliation-blowup`:

| shape | seeds | result |
|---|---|---|
| `pause-all` | 12 | No incident. Every mirror recovers, the slowest after 10.0 to 17.8 s, which misses the target. |
| `commitment-replay` | 30 | The slowest mirror needs 11.4 to 14.9 s, against 11.6 to 13.9 s at `c4975ef`. Two reads a second add to that spread. |
| the returning mirror of `reconciliation-blowup` | 6 | 4.2 to 4.5 s, against 4.2 to 4.3 s at `c4975ef` and a limit of 7 s |
| `herd/faulty-sources` | 12 of each fault | Against honest sources, silent ones cost at most 2%, wrong bytes 8%, and dripping 29%. Two dripping seeds exceed 10%. None fails a read late enough for the factor of 3.37. |

## Reruns of version 0.2.0

Five scenarios ran once each in a release build of eeee5dad, under `taskset` on a nearly idle 32-core machine. Each met every expectation. `herd/faulty-sources` and `herd/adaptive` were not rerun.

| scenario | cores | result | limit |
|---|---|---|---|
| `commitment-replay` | 6 | catch-up took 1.013 and 1.019 times as long as with silent attackers | 1.05 |
| `reconciliation-blowup` | 8 | current after 3.0 s; pauses of 0.50 and 0.39 s | 7 s; 1 s |
| `overload/pause-all` | 8 | 1.5 x floor + 0.5 s, with 1.9% duplicates | + 3 s; 5% |
| `overload/load-burst` | 4 | 1.5 x floor - 1.9 s, with 4.7% duplicates | + 3 s; 5% |
| `overload/herd-short-of-cpu` | 4 | current after 13.3 s; the worst survivor answered 91% | 45 s; 50% |

The simulator's sweep went the other way. Of seeds 0 to 199 and 1000 to 1199, 151 miss a target, against 112 before the scheduler was simplified: 132 for duplicates (85 before) and 50 for time (43).
Seeds 115, 117, 1001, 1024, 1091 and 1186 end with mirrors behind, where only the last did. Their links carry 1.45 to 1.75 times the ledger's rate. None of this is traced.
