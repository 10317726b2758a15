# Catching up and pruning on a small volume

## Chunks written ahead

Two mirrors with `retention_s = 5` on 480 MiB volumes, of which they used 263 MiB, stayed full for good after missing
0.9 GB. Chunks up to 1 GiB ahead took the space of the next one, and only execution lets a mirror prune.

| Option | Verdict |
|---|---|
| A smaller fixed reorder window | Any constant is too large for some volume, and herds need the large one. |
| Evict chunks when a write fails | Sync would have to withdraw advertisements and request the chunks again. Used only at a start, where it has no such state. |
| Limit the window to half of the free space, less a snapshot and an index run | Chosen. The window is contiguous, so all of it fits in any order. |

Only the last was built. A small window also needs a commit when a quarter of it is executed, or the 500 ms commit
timer sets the rate, and pruning at each commit instead of once a second.

The limit first started at zero, until the store's first report. An authority drops the chunks of checkpoints that are
not admitted, so 15 simulated tests, whose authorities store a whole history at time zero, stopped at checkpoint 1.
The machine now gets the limit when it is created.

## A new retention period

Pruning ended at a snapshot, and a node without `retention_s` keeps only the newest two.

| Option | Verdict |
|---|---|
| Replay to the start of the period, and write a snapshot | It reads all expired history, about 1 TB per day, and needs free space. |
| Derive that snapshot from the index, which holds earlier balances | It reads the index of the whole period first, and needs free space too. It could still be added afterwards. |
| A base with a header and no state | Chosen. No read needs the base's state, and a damaged base was handled already. |

The price is that, for up to one period, an index run before the oldest snapshot cannot be rebuilt, and exports
cannot start there.
