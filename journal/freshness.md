# Freshness

**Problem.** A mirror that is cut off together with peers that agree with it sees nothing wrong. A
certificate proves that a checkpoint is complete, and nothing about later ones.

## Options

These were weighed by argument; only the last was built.

| option | why not |
|---|---|
| Compare the newest certified timestamp with the local clock | A wrong clock gives a wrong `current`, and at best the result is a staleness bound. |
| Ask peers for their heights | Any number of mirrors may lie. |
| Ask f + 1 authorities | The one honest authority among them need not have signed the latest certificate. |
| Wait for the highest of the first q replies | One liar that replies quickly with 2^60 blocks every read. |
| Wait until any q replies are at or below the store | Chosen. Safe by quorum intersection, and live on the honest replies alone. |

## Details that mattered

- **A reply to a later probe counts for earlier ones.** The machine keeps, per authority, the newest probe
  whose reply the store has reached, and takes the q-th newest. Lost replies need no bookkeeping, and
  the whole state that readers see is one time.
- **Reads do not queue in the sync task.** They raise one atomic "needed after" time. In virtual time,
  1,000 reads in one second cause 19 to 21 probes (`reads_share_probes`).
- **Replies are unsigned.** TLS authenticates them, and nobody else needs to be convinced.
- **The target is the (f + 1)-th highest reply,** so a false height sizes nothing and shows in no status.

## What went wrong

- **Slow peers could keep a mirror stale for ever.** Starvation was judged only beyond 8 checkpoints of
  lag, and timeouts follow the median latency. With all 12 mirror peers delaying each reply by 700 ms
  (virtual time), the mirror was still 5 checkpoints behind after 15 s, with no overdue request and no
  chunk from an authority. That is more than the second for which a read waits. A mirror that awaits
  peers 80% of the time without gaining is now starved too, and the timeout of a short window is fixed.
- **Silent peers raised the timeout for everybody.** Each timeout doubled an estimator that all peers
  share, up to 3.2 s, and the mirror fell 4 checkpoints behind. The first guess was that retries went to
  other silent mirrors. Sending them to authorities did not make the test pass by itself. Near the latest
  checkpoint only replies now raise the timeout. Both changes were kept.
- **Authorities reported their stored height as a watermark.** The corruption scenario saw one fall from
  17 to 4. An authority cannot tell that its disk is old without probing, so it now reports none.
