# The start and the end of a distant herd, and starved sources

## The problem

A herd that returns 200 ms from every source should take 1.2 times its floor + 2 s. In the simulator, 30 mirrors with a floor of 16.1 s took 24.2 s at the median and 25.8 s at worst,
although their links were full from the seventh second on. A trace of one member's requests showed where the rest went.

| seconds after the start | what it waited for |
|---|---|
| 0 to 0.8 | the control connections and the first polls |
| 0.8 to 2.1 | the first window: three round trips of handshakes, and 3.5 of slow start |
| 2.1 to 5 | imports. Its share allowed requests to two of its ten remote sources, so only those left slow start. A later window went to a new connection, and took 2.2 s. |
| the last 2 to 3 | the feed. A herd fetches in random order, so its lag fell from 186 checkpoints to 4 within a second. Only then did it subscribe. |

## What each change gained

**Simulated** with `sweep`: 35 of 60 mirrors return after 100 s to a zone of their own, 200 ms from 10 authorities. The floor is 8.9 s. Cells give the median and the slowest time for seeds 1 and 2.
Rows within a group compare builds that differ in that change alone.

| change | seconds | across zones |
|---|---|---|
| none | 17.8/19.2, 18.1/20.4 | 5.3% |
| four times the imports while the link is idle | 16.8/18.9, 16.9/18.1 | 6.5% |
| a share that grows with the round trip | 16.6/18.4, 16.6/18.4 | 6.6% |
| up to half of the pipeline while the link is idle (see below) | 15.5/17.8, 16.4/16.9 | 6.8% |
| *with one authority among the first window's three sources:* | | |
| **requests beyond the share to connections that have carried under 4 MiB** (kept, as twice the ledger's bytes per round trip) | 16.8/17.8, 17.3/19.9, against 20.8/22.7, 19.6/21.7 | 7.2% |
| *with that:* | 16.6/19.5, 17.3/19.3 | 6.8% |
| **subscribing once 60 checkpoints' worth of chunks is missing** (kept) | 15.7/18.2, 16.2/18.6 | 6.1% |

At 50 ms these changes moved no median by more than 0.2 s. Subscribing at 90 checkpoints cost one seed's slowest mirror 3.6 s there. Taking the first windows from an authority
with an open lane is kept too, although it showed no clear gain by itself.

Asking three authorities for the first window would triple the term that grows fastest with [2,000 mirrors](two-thousand-mirrors.md), so the other two sources are mirrors.

**Not built:** dialing the live lane together with the control lane would save three round trips. The first chunks could then not start much earlier, since remote mirrors are known only after nine.

On separate machines, **before these changes**, 100 mirrors with a floor of 16.1 s took 28.5 s at the median and 34.8 s at worst. Their links carried under 150 Mbit/s for six seconds, and then only 800,
with uplinks as idle. So imports were the limit there for the whole catch-up, which the simulator had not shown.

That rule only warmed connections. It has been replaced by one that lets an idle link import up to 8 MiB; see [herd-stragglers.md](herd-stragglers.md).

## Starved sources

In a [zone outage on separate machines](hard-cases-on-separate-machines.md), survivors on saturated hosts uploaded about 150 Mbit/s to the herd and to attackers while their own reads failed. Some never recovered.
The upload window did not see that: it takes a wait for the CPU for distance, on purpose.

A mirror whose timers are late, and whose store is three checkpoints behind, now answers `Busy` for 2 s to floods and to requests for data older than the feed's horizon.
Either condition alone would be wrong. A starved mirror that keeps up is a useful source, and a stall of the whole ledger would stop all imports at once. Authorities are always served. Only a unit test covers this rule; its effect on real machines is not measured.

## The slowest machines

The two mirrors that took over 90 s in the [herd of 300](herd-on-separate-machines.md) were runnable or stolen for 78% of their three cores, and got 0.8 cores in all. They uploaded nothing.
Their rate followed their CPU time, so a better schedule could have gained a quarter at most. They needed 3.6 and 4.0 us per update, against 2.5 at the median. How much of that is due to their
connections and small requests is not known: the simulator does not model a tunnel's cost per packet, and fewer sources were not tried on real machines.
