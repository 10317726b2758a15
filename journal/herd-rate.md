# The rate of a herd, and its tail

## The problem

On [separate machines](herd-on-separate-machines.md), 100 mirrors took 53.8, 59.4 and 86.9 s for half, 90% and the last, against a limit of 46.7 s.
The samples of each second show three groups.

| mirrors | their machines | what they did |
|---|---|---|
| 81, current by 55.3 s | 2.1 of 3 cores busy, 0.2 to 0.3 stolen | They received 930 to 950 Mbit/s, with full uplinks. |
| 16, from 58 to 63 s | 2.3 busy and 0.5 stolen, or 1.9 and 0.7 | They received 800 to 900 Mbit/s, and kept uploading 500 to 900 while they fell 5 s behind. |
| 3, from 70 s | slow cores, or 1.2 stolen and more | They uploaded almost nothing, and received what their CPU time allowed. |

The mirror that fell from 960 to between 200 and 550 Mbit/s did so in the second in which its host began to steal 1.5 to 1.9 cores instead of 0.2. Its whole machine then got
0.8 cores, and its rate followed the stolen time up and down. So the scheduler did not hold it there. Only less CPU time per byte helps that group.

From machines that uploaded little or much, sending a byte costs about 35% of receiving and storing one. `bench herd --cases busy-hosts` models that: a fifth of the
herd shares a capacity of 100 to 125% of its link between both directions.

## Method

Figures are **simulated**, with one seed, 7 authorities and zone links of three node links, unless they say otherwise. "70" is a herd of 70 that returns from 150 s, with a floor of
13.4 s. "50" is a herd of 50 that returns from 400 s, with a floor of 35.7 s. TCP's headers add 5% to both, and the start-up 0.55 s. We logged every member's pipeline, first gap
and uploads four times a second. Most changes were measured in groups.

## What the traces showed

1. **The whole herd waited at one checkpoint for over 4 s,** while it ran 350 MB ahead. Ranks differ between peer sets, so some chunks have no owner. Members preferred any chunk
   of their own to those, and a growing lookahead kept supplying such chunks. Imports are now ordered by position, with one pipeline added for each step from the owner.
2. **Full links looked idle.** The boost raised the limit to 96 MiB, of which the sources' own limits let a member use 70. That was under three quarters, so every member
   imported four times its share, asked other zones for what its own offered, and grew its lookahead. Slow members then skipped ahead to rare chunks, and so
   kept uploading. The boost of a deep pipeline no longer counts in that share.
3. **The third window of manifests came 2.8 s after the start,** and the links were idle for 0.7 s before it. It waited for its importer, and then for a fiftieth of that mirror's uplink.
   A bulk download now takes windows from current mirrors at once. Doing so on thin links too made two overload tests fail.
4. **The last chunks were never hedged early** on a live ledger. The rule required that no chunk was unrequested, which the newest checkpoint always is.

| 70, `busy-hosts` | median | 90% | slowest | across zones |
|---|---|---|---|---|
| before | 16.4 | 17.6 | 18.6 | 4.5% |
| 1 | 16.5 | 17.6 | 18.7 | 5.1% |
| 1 and 3 | 16.3 | 17.7 | 19.5 | 4.9% |
| 1 to 4, with a boost by lag (below) | 16.8 | 16.9 | 17.0 | 4.3% |

With a short lookahead, a member that trails by a second has little that others lack. So it stops uploading by itself, and all finish together. That costs the median
what the slow members no longer upload. With 300 of 600 mirrors and equal machines, the median link carried 950 Mbit/s instead of 890 to 920, and 3% crossed zones instead of 4 to 6%.

## What lost

| option | result |
|---|---|
| A rate limit on the uploads of a member that trails, down to 15% | 70: 16.8, 16.9, 17.0, the same as without. Requests then queue at that member. |
| Such a member requests its oldest chunks only | 70: the same as without |
| A boost by the lag behind the median member, which holdings would report, instead of by the shortfall against the peak | 50: 41.9, 42.0, 42.1 against 41.7, 41.9, 42.6, and 41.6, 42.5, 43.3 without either. It would have removed the peak, but thin herds need that. |
| Leaving the boost out of a shallow pipeline's limit too | 15 mirrors at 24 Mbit/s, means of four seeds: the slowest of `waves` 19.6 s against 17.6, and of `all` 23.3 against 21.6 |
| Three further chunks in a herd's pipeline instead | the same times, but 24% across zones in `waves`, against 15% |
| Narrowing the choice of rare chunks near the end | The first gap stayed 55 checkpoints back. That is the latency of the slowest requests. |
| Hedging the last chunks below half of the pipeline, and without the margin | 70: no gain, and twice the duplicates |
| Pushing holdings three times as often while the pipeline has space | 70: 0.1 s, which is noise |

**Wrong guess:** that the second group needed an explicit throttle. We built two before we saw that the scheduler's own signal was false.

## Other zones' share

A herd's rate is the mean of its uploads plus its imports. Each member now takes 4.5% of its bytes from other zones, counting the imports that it needs anyway.
At 50, 3.9% took 42.1 s, 4.9% took 41.6 to 41.9 s, and 6.2% took 41.5 s, with different boosts. That is about what the arithmetic gives. Giving trailing members up to 18% gained nothing more.

## Holdings

While its pipeline is three quarters full, a member pushes its holdings every 340 ms to 56 followers, instead of every 150. Otherwise, as at the start and the end, it does so every 84 ms.
At 70, halving the rate changed no time by more than 0.1 s.

## Wake-ups

The driver already handled its inputs in batches, but each arriving message still woke a worker for its connection. Now an idle worker sleeps until the batch ends, before it polls the sockets.
That halved the context switches. `bench catch-up-herd` ran 16 mirrors at 700 Mbit/s with 1.5 million updates, alternating, on a quiet 32-core machine:

| | us per update | median, s |
|---|---|---|
| workers wake at once | 6.83 (the machine's first run), 2.87, 2.91 | 8.7, 8.3, 8.2 |
| **workers sleep until the batch ends (kept)** | 2.57, 2.61, 2.63 | 8.3, 8.3, 8.2 |

On a machine at a load of 120, with half of each herd switched off, three runs showed no difference. Threads that wait for a core batch their work anyway, so a starved mirror may gain little.

## Real processes

One run each on that quiet machine, without the sleep above.

- `scenarios/herd/zone-outage.toml`, with an outage of 100 s instead of 170, met every expectation: the slowest mirror took 10.4 s, or 1.3 x floor - 1.2 s, the two authorities signed after 10.8 s, and survivors answered
  every read. At a load of 150 the whole ledger slowed to one checkpoint a second, and the run missed three expectations; we did not separate the proxy's delay from the nodes'.
- `scenarios/herd/straggler.toml` gave **1.91**, against a target of 1.1. The straggler uploaded nothing after 10 s, its status named `cpu`, and 3 to 7 of its threads waited for a core throughout. It used 2.86 us per update, and 0.4 of
  the 0.6 cores that it was left. With all of them it would have taken 1.27 times the median, so the target needs under 2.4 us per update and threads that never share a core.

Simulated with 50 mirrors in the zone and 160 s, `zone-outage` took 19.9 s at the median and 20.8 s at worst, and **misses** 1.3 times its floor of 14.3 s. Under `adaptive` the herd took about 23 s. Both lose 2.5 s at the start,
where attackers hold the first window and fill the authorities' uplinks, and then run at 800 to 860 Mbit/s, since a fifth of the zone uploads nothing.

## Three reports that we followed up

- **Sweep seed 182** had an authority at 108% of its budget over five seconds. Its mean rate was right, and the seconds above it were about one long window above. A server with a budget now shortens a window to a fifth of
  a second of it, or to one chunk's size, and the seed keeps to 105%. It still downloads 11.8% twice.
- **Sweep seed 1186** ends with 16 of 24 mirrors behind. Its links have 1.45 times the ledger's rate and lose 1% of their packets. We did not trace it.
- **A mirror with a slow disk** took 57% of its bytes from authorities at one commit with the feed tree. With stripes, 24 seeds took 0.2 to 1.2%. The cause was not found.

## Which mechanisms the tests need

We switched off one at a time, and ran the unit tests of `sync` and the simulator's `sync` tests, apart from the random ones and the 13 faulty sources. All but the first row also ran the overload tests that are no sweep seeds.

| without | failed tests |
|---|---|
| the exclusion of slow remote sources | one unit test; the simulator's tests did not finish in the time given |
| probes of a link that seems full | three in `slow_links` |
| one chunk for each of many slow sources | one in `remote_sources` |
| treating seeds as scarce after a deficit | none |
| the second hedge of the first window | none |
| avoiding a window's source whose set-up is long | none |
| the uplink's peak in the boost | none |

We removed none of the last four. The herd tests, the sweep and `bench herd` did not run without them, and each was added for a measured case. `Tuning` has 65 fields, against a target of 28.
