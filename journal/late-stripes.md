# Late stripes, and why survivors failed reads

## The problem

In the [full-size herd](herd-on-separate-machines.md), survivors answered 98.7% of `current` reads, and in the first zone outage 53%, often with nearly all behind at once.
At the peak, roots supplied 29% of the mirrors' bytes. The "old" code below is that of commit `562d5078`.

## What the traces showed

**We guessed that stalled ancestors were the cause. The simulator refutes that.** With 40 authorities of which 13 drip, 200 mirrors that each stall for 0.1 to 2 s
about every 15 s, and then a tenth of them at once for 2 s, the old code failed no read of a running mirror in four seeds. With 150 mirrors of which 40% stall every second,
and up to 20 ms of waiting at each wake-up, it failed 1.1% and the new code 0.8%, one run each. 600 mirrors were not simulated, for lack of CPU time.

The reports of the real runs showed other causes.

| observation | cause | change |
|---|---|---|
| Before the return, the median survivor failed no read. Most failures were on about 20 mirrors, in pairs that shared a machine. | Probably stalls of those machines, which also lost more CPU time than most. | None; no feed helps a mirror that does not run. |
| 10 to 14% of the checkpoints needed a sketch, on all mirrors at once. | A replaying authority's copy of an update was ordered before the original, and a root publishes each update once. The herd simulation has no duplicates, so it never showed this. | The next two rows. |
| Mirrors replaced 35 to 127 parents in ten minutes. | A commitment of duplicates has no batch. Whenever the guess was short, that looked like a withheld stripe: it was refilled from a mirror and an authority in vain, and counted against the parent. The counter also included moves to shallower parents. | Only a gap of over 1/32 of the certified count, which no expected batch can close, is refilled or blamed. |
| In the zone outage, mirrors fell back from a sketch to chunks 15 times at the median, and up to 59 times. | A sketch had one peer and about 320 ms. On starved machines it timed out, and all mirrors then fetched the checkpoint from peers that did not have it yet, or dripped. This chain is inferred from counters. | A small sketch or pull is repeated at up to two further peers, and every reply counts. |
| Authorities had 3 or 4 children from the first second on. | Mirrors that started before they knew each other took roots, and never left them. | A root's child leaves unless it is a home relay of that stripe. |
| In a simulated herd, one zone lost a stripe for 3 s. | **A loop.** Ranks were checked only for mirrors with children. A leaf that had seen a later marker took a parent behind it, and so outranked its own ancestors, one of which then subscribed to it. | Every subscription states a rank. |

A short zone outage on separate machines ran an intermediate commit. It had no collapse of all survivors any more, 2 to 9 fallbacks to chunks, and a median of one child per authority, at most three,
two minutes after the start. Survivors answered 88%, on saturated machines. Its counters also showed nine futile refills per checkpoint: the duplicates of marked stripes were
still requested while any other stripe was a few milliseconds late. That is fixed, but has not run on those machines.

## The design

- Refills cover the three oldest checkpoints instead of one, with state per batch. One scheduler serves them and the deficit's requests.
- A refill is free if nothing can be in flight: the parent has marked the checkpoint, is gone, or answers no poll. Otherwise it draws on the retry budget.
- Only offers of the missing checkpoint, or newer than the search, count. That replaces voiding all offers after a failure, and the liveness states.
- One score replaces those for failure and delay. One search that widens with time replaces five kinds of urgency.
- A move from a timely parent takes only a free slot, and must gain two levels.
- An authority answers a refill with exactly the requested batches. Whole frames made parallel requests overlap.

## What lost

All are **simulated**. "Thin" is the share of failed reads in the 24 s after a quarter of the uplinks drop to `L / 2`. Numbers name seeds of the sweep, with the seconds until the last mirror is current.
Each figure is a mean or a range over two to four seeds, on the code of that moment. **These cases are chaotic,** so differences below a factor of two mean little. The old code had thin 5.4%, 4: 40 s, and 229: 6 s.

| attempt | result |
|---|---|
| No polls: any stripe that is quiet for 150 to 300 ms is refilled, sooner near the root | A silent quarter failed 0.4 to 3.4% of the reads. Whole subtrees asked the authorities, whose children then fell behind. Only a poll tells an orphan from its descendants. |
| Mirrors up to `1.3 L` before authorities | 4: 86 s and never, instead of 51 to 74 s. On links of `1.55 L` such relays hardly gain. |
| Free refills from a parent that answers polls but is quiet for 400 ms | 229: 8 s to never, instead of 5 to 13 s. On full links that is normal. |
| No refills beside a parent that answers | 229: 7 s instead of 16, but thin 12% instead of 5%, and 4.7% instead of 1.4% while slots are taken. Kept. |
| Moves and refills charged to one budget | Refills used it up, and a zone stayed below a thin relay for 20 s. A move is now free while most stripes are timely. |
| Markers that trail by two checkpoints count as late | A mirror on a link of 16 kB/s kept changing parents. |
| The rate of all useful bytes as the sign of a burst | It stays high for seconds after a catch-up, and disabled refills just then. |
| No detection of bursts | With relays short of CPU, 6% duplicates instead of 0.1%. |
| Replacing a late parent after one checkpoint instead of three | Thin: 2.4% instead of 4.1%. Kept, with one more checkpoint for each level. |
| A relay with late children offers only what it has measured | Thin in seconds 12 to 24: 0.02% over four seeds, where single runs had failed up to 2.4%. Kept. |
| Waiting for offers of checkpoints that precede the subscription | Each took 400 ms in turn, and held up the chunks of all later ones at the end of a herd's catch-up. |
| A first search that widens after 300 ms instead of 400 | The last of a herd of 30 took 23.1 s, over its test's limit of 22.2. That is within the spread between seeds, so restoring 400 ms proves nothing. |

## Removing mechanisms

Each was switched off alone in the final code, and 34 simulated tests of overloads, floods, thin uplinks and resumption were run once. All pass with none switched off.
The sweep's seeds 283 and 323 also fail after unrelated changes of timing, so they prove little.

| without | failing tests |
|---|---|
| `serve/live_delay.rs` | 6: a burst, seed 283, the survivors of a flood, and three on the window and the minimum rate |
| the relay's review of its load | 4: a burst, thin uplinks, seeds 283 and 323 |
| `trial.rs` | 2: a burst with slow checkpoints, seed 283 |
| `late.rs` | 2: its own |
| `serve/spare_uplink.rs` | 1: seed 323. The bound on catching up also counts on it, in tests that were not run. |
| a lagging relay that keeps its children | 1: seed 283 |
| `burst.rs`, for refills and scores | none |
| moves from a timely parent | none. They are what frees the authorities' uplinks, which no test requires. |

None was removed for this. `burst.rs`, `late.rs` and the lagging relay are the next candidates, to be judged over several seeds.

## What remains

- `sync` has 28 settings, where `c8a83d6` had 57. But `live/` has not shrunk, and still has about 4,200 lines.
- A sudden loss of uplink capacity still fails reads. The thin mirrors' own probes wait behind the frames in their send queues.
- Recovery on links of `1.5 L` is slower than with the old code.
- Several simulated tests pass or fail with any change of timing, since their limits lie within the spread between seeds. Of five nearly equal variants of the last commit,
  four failed one to three of them. The first search's step of 400 ms, and 150 ms for offers before the subscription's start, are the variant that passed.
- A root could spare all mirrors the sketch, by publishing the updates that a checkpoint admits through another commitment than the one it published them with.
- Single updates are still hashed in every stripe. In a profile of a survivors' machine, hashing took under 1%, and the network tunnel and the kernel's copies most of the rest.
