# The herd

300 mirrors that return together need 1.84 TB, and the links into their zone carry a fifteenth of the
rate that they can receive. To stay within 1.25 x floor, every mirror must download at over 80% of its
link, so on average every uplink must be used as well.

All ratios are (time to current - 2 s) / floor, simulated with `bench herd`, one seed each. "Medium" is
13 authorities and 160 mirrors, of which 80 return from a 300 s outage.
Most changes were measured in groups; a gain of one change
alone is stated only where it was measured.

## The simulation

It had to run the product's scheduling, not a copy. Manifests certify a nominal size for chunks of one
or a few real updates, so hashes, evidence, the feed and sketches are all real. That took three small
changes to the product: rates are counted in certified sizes, the executor reports a reply's size, and
a guess is packed along the certified chunk boundaries.

Wrong guess: about 40 us of CPU per chunk transfer, and tens of seconds per case. It was about 135 us
on a loaded machine, with a flat profile apart from the sets of advertised chunks (a quarter). Full size
has 8 million transfers. Hence `--chunk-kib`, and the medium size at about a CPU-minute per case.

Advertised chunks moved from ordered sets to bitmaps (`chunk_set.rs`), after which the profile was flat.
A wrong turn: cuts were scaled with the committee for a while, to 205 bytes per authority. That made every
small simulation easier and hid a flood of manifest windows (step 14). Figures marked * are from then.

## First policy

| step | size | result |
|---|---|---|
| first policy | 120 mirrors, 100 Mbit/s, 2,000 updates/s, 300 s, zone links of 10 | zone 1.10, mixed links 1.11, waves 1.30 (20% across zones), drip 1.60 |
| 1. inbound peers, credit, the surplus rule, draws that avoid what the zone has | medium | staggered 1.17, drip 1.38, mixed links 1.36 |
| 2. draws biased to old chunks, overdue peers' offers ignored, a 1 GiB window | medium | drip 1.23, mixed links 1.38 |
| the same without the surplus rule | medium | drip 1.33 |
| 3. at most 1 request in 16 leaves the zone; 1 s least timeout | 600 mirrors, 500 Mbit/s, 60 s | zone 1.34, with a relapse at the end |
| 4. live chunks are traded; timeouts and ranks per kind of peer | the same, 25 s | zone 1.12, no relapse; medium drip 1.23 (median 1.12) |
| 5. the request limit stays above 250 ms of the best rate | medium | drip 1.23 (median 1.09) |

**Dripping mirrors cost capacity, not timeouts.** They download at full speed and upload nothing, which
leaves everyone 83% of a link at best. The server's weighted classes did not help, for two reasons. Peer
choice was one-way, so the class for a server's own peers was nearly empty. And each reply goes straight
into its own connection, after which the link is shared per connection whatever the order was. So links
became two-way, and peers without credit now wait for a surplus over the server's best download rate.

**A uniform draw leaves gaps at the head.** The lag fell in steps of a whole window: the last old chunks
entered the zone only when nothing else was left to draw. Step 1 probably made this worse, since it
skipped chunks that only a dripping peer offered.

**Catching up is not the end.** With 300 mirrors, all were within 4 checkpoints at 13 s, fell back to 8,
lost their feeds (216 subscribed, then 33) and were current only at 18 s. Until the feed tree has formed,
each fetched every new checkpoint by itself from outside the zone or from authorities, whose queues
stretched the timeouts. Herds of 50 and 60 did not relapse.

## From real machines

- 39 returning mirrors on uncapped zone links took 19% of their bytes from other zones, with about 370
  overdue requests each. That led to step 3.
- A run with 600 mirrors on 500 Mbit/s links collapsed when the herd returned: checkpoints slowed to one
  in 5 s. An authority could then send 300 Mbit/s of replies and three feeds of 82, more than its link. The
  defaults are now 100 Mbit/s and two feeds, and a starved mirror resamples its peers only after 10 s.
  The simulation has no consensus, so it neither reproduces the collapse nor confirms this cause. That run was at 20,000
  updates/s on 340 machines, with a 60 s outage; it had not recovered when it was stopped 100 s later.
- With those changes, a run at a quarter of the rates did not collapse: 72.0 s, survivors 99.4% current. Its
  mirrors took 2 to 4 s to start, and a sampled machine of the herd was 88% busy, more than a core of it
  for its network tunnel. A 30 s outage earlier in the same run took 9.6 s to recover. Ordering paused for
  up to 7.4 s, and went through 28 epochs in the first 2.5 minutes.
- With pacing (step 12) and a 150 s outage, the same 640 processes took 22.8 s against a target of 19.1, and
  survivors stayed current. Processes started in 1.2 s, downlinks were 98% full after 6 s, and they carried 9%
  more than the update bytes.
- The run in [past-runs.md](past-runs.md#herds) took 71.8 s. So pacing protected the survivors and gained no time. We had
  blamed the herd's CPUs, but more cores on its machines did not help.
- In that run a lone mirror, 3 million updates behind, took 23.7 s with one pause of 2.0 s. It had most of its
  machine's 750 Mbit/s, so this says little about the bound for one link.
- `scenarios/herd/` at `97cbe0b`, one run each, on two-core machines with one per zone. Every promise held and
  every time target was missed: sources die 1.31, flood 1.62, all 1.67, waves 1.68, mixed links 2.24. Under drip,
  wrong data and thin links, the last mirrors were not current for 10 s by the end of the run.
- On an idle eight-core machine at that commit, `restart-herd` (1.14) and `reconciliation-blowup` passed.
  `commitment-replay` missed its 5%: 10.4 s when silent, and 1.16 and 1.36 times that under replay.

### One returning mirror

Every run of `reconciliation-blowup` on separate machines, in order, at `77c88d8`. Only the returning mirror's
link was capped.

| processes, load, outage | result |
|---|---|
| 640 on 20 machines, 5,000/s, 150 s | **Failed**, with no report. The mirror's status was current after 14.9 s (floor 13.4 s). The sketch phase, at 13,000/s, overloaded the machines. Then 296 mirrors stayed behind, very probably because 38 of them filled each disk. |
| 640 on 41 machines, 5,000/s, 70 s | It ended in time, but we lost its report. |
| 640 on 20 machines, 1,000/s, 600 s | 63.8 s, or 1.15. The machines were 80 to 95% busy: ordering paused for up to 3.4 s, the mirror once stored nothing for 5.4 s, and survivors were 98.4% current. |
| 4 + 3, 20,000/s, 600 s | **122 s**. We stopped the checker before its report. The cause is unknown, and the next two runs did not reproduce it. |
| 4 + 3, the same bytes in 4 KiB updates, 80 s | 10.8 s, or 1.23, at 880 Mbit/s. `iperf3` carried 511 Mbit/s on that path with one connection, and 915 with two. |
| 4 + 3, 20,000/s, 600 s | 70.4 s, or **1.32**, at 790 Mbit/s. The authorities' machines were overloaded, and 1.6% of the updates were unsaved when the run ended. |

In the last three, the mirror had only two mirrors as sources, both 50 ms away. We first suspected the servers'
congestion window. But the kernel reported both connections as limited by their 4 MiB send buffers for 62% of the
time. We assumed that `SO_SNDBUF` would not help, since `net.core.wmem_max` caps it. That was wrong, and the buffers
were only one of two causes: see "Few distant sources".

The sketch phase then ran alone at `c65446b`, with 640 processes on 41 machines and 10,000 updates/s. Each of three
mirrors shared its zone only with a junk root. The largest sketch failed 7, 8 and 4 times, and their longest pauses were
1.11, 1.21 and 1.27 s, which **miss** 1 s. With 4 + 3 processes on one machine, at `77c88d8`, the pause was 0.78 s.

## Pacing

With a fifth of the mirrors flooding requests, a herd was still behind at 127 s. Replies all entered their
sockets at once, so each flooder held a connection's share of a zone link at every server, whatever the
server's order. The same cause starved feeds on slow links. Steps 1 and 2 had only worked around it.

Two options were dropped on arithmetic. A byte budget per identity cannot tell the two apart: an honest
mirror takes about L/13 from each remote peer, and flooders fill a zone link at L/8 each. Pacing by
round-trip time alone sees no queue on a link with fair queueing, where a feed starves nonetheless.

"Slow" below is `--authorities 4 --mirrors 30 --outage-s 100 --link-mbit-s 24 --updates-per-s 640`, three
seeds. "600" is 40 + 600 at a quarter of the rates, with 40 s of outage. "Thin" is `--authorities 7
--mirrors 32 --outage-s 120 --link-mbit-s 100 --updates-per-s 2000 --zone-link-multiple 1`. The worst
mirror's ratio moves by 0.1 or more with any change, so smaller differences mean little.

| step | result |
|---|---|
| 6. acknowledged replies, one delay-based window and fair queueing on every server | flood converges: 2.02; drip 1.40 |
| 7. no credit; a peer loses weight only on evidence | flood 1.49*; zone 1.27*, drip 1.44* |
| 8. a lagging mirror does not pace its herd | zone 1.13*, drip 1.23*; flood never current* |
| 9. delayed flows without preference pause | flood 1.23* |
| 10. peers that are well ahead cost 3, later 8 times as much | waves 1.46* to 1.24*; mixed links 1.72* to 1.45* |
| 11. ties go by arrival, window retries alternate, the first 2 s are not judged | 600: 25.0 s to 14.3 s (5.7 s without pacing) |
| 12. preference by queue depth, not bytes; no authority while a mirror has the chunk | 600: 6.4 s |
| 13. a late chunk is not requested twice at once | slow, mixed links: 1.19-1.40* to 1.10-1.26* |
| 12 chunks in flight, up to 3 from other zones | slow, drip: 1.23-2.00* to 1.30-1.32* |
| an authority without feeds keeps 1, 4, 8, 12 flows | slow, all: about 2.2*, 2.0*, 1.43*, 1.37* |
| 14. loss timeouts and pauses grow with the reply's size | thin, flood: 4.1-4.4 to 2.3-2.4 (4.5 without pacing) |

**Pacing a herd's own trade lost.** A lagging mirror's downlink is full, so acknowledgements reach it late.
Its window closed, it uploaded a third of what others did, and some of its peers got 600 Mbit/s. One-way
delays might fix that; exempting the trade was simpler.

**Credit lost.** A mirror that falls behind has nothing to trade, so it lost credit and fell further.
Counting the bytes served to strangers lost too: it demoted honest mirrors just as they caught up.

**The flood's damage came after the download.** At step 8 the herd had the history at 31 s and then never
kept a feed: one reply per server still overloaded the zone link. Hence the pauses.

**Pacing exposed a stampede.** Mirrors were judged starved while they opened connections, and every retry
went to an authority. With authorities now yielding, their queues passed 8 s. This may also have caused the
collapse on real machines; that is not confirmed.

**Late acknowledgements were a new attack,** found in review. Eight peers that acknowledged tiny replies
after 1 s left an honest mirror 155 kB of 5.2 MB in 10 s. It now gets all, and 3.7 MB at the worst delay, 50 ms.

No measurable gain: judging deep feed parents later (removed); random instead of oldest chunks inside the
zone (removed); expiry of a peer's rating after 2 s, and requesting a slow authority's chunk locally too
(both kept, for stalls seen in single runs).

### What pacing gained and cost

With the 8 KiB cuts on both sides. Most of the starred gains on slow links came from the smaller cuts.

| case | medium, before | after | slow, before | after |
|---|---|---|---|---|
| flood | never | 1.17 | 1.47-1.66 | 1.52-1.58 |
| zone | | 1.13 | 1.28-1.37 | 1.34-1.41 |
| drip | 1.23 | 1.23 | 1.43-1.57 | 1.47-1.58 |
| waves | 1.26 | 1.27 | 1.46-1.56 | 1.54-1.61 |
| sources die | 1.05 | 1.16 | | |
| wrong data | 1.20 | **1.36** | | |
| mixed links | 1.38 | **1.74** | 1.42-1.77 | 1.40-1.78 |
| all | 1.45 | 1.39 | 5.3 or never | 5.3 or never |

So pacing fixed the flood and protects survivors, and made two cases slower. The likely reason is that a
server's window also shrinks for queues in its clients' downlinks, which harm nobody else. An
acknowledgement that reports the client's own queueing delay would separate the two; it was not tried.

### All 600 return

At full size with 1,280 KiB chunks, the median mirror downloaded 20 Mbit/s at 26 s and was not gaining.
Without pacing the rate decayed too, more slowly: 209 Mbit/s at 26 s, and 5 for the slowest tenth. With
real chunks and a 60 s outage, the rate reached 830 Mbit/s after 13 s. None of the three ran to its end.

We suspected the authorities' queues of chunk requests. The cause was manifests: see the second pass.

## Real processes on one machine

The machine was shared. Runs during which the harness warned of overload failed, and say nothing.

| scenario | before pacing | after |
|---|---|---|
| `slow-links` | 17.2 s, survivors 89.9% current | 5.3 s, 100% (step 10) |
| `restart-herd` | not current, on 16 Mbit/s | passed on 24 Mbit/s: 1.24 (step 6), 1.20 (step 13); one run of step 6 failed at about 33 s |
| `reconciliation-blowup` | the largest sketch never failed | passed: 4.3 s, 24 failed sketches, longest pause 0.65 s |
| `herd/flood`, `herd/all`, `herd/drip` | | 1.45, passed; 1.30 and 1.37, missed (step 13) |

**`restart-herd` was resized.** Its live rate is 4.9 Mbit/s. An honest authority sends a third of that to
each of three others and all of it to two feed children: 14.7 of 16 Mbit/s before framing, votes and resent
updates. It sent 15 Mbit/s before the herd returned, and the old file still failed with pacing, in two runs
on a busy machine. Links are now 24 Mbit/s, and the outage is 72 s for the same floor and limits. That also
gives mirrors more headroom, so `herd/thin-links` keeps them at 16 Mbit/s and raises only the authorities'.
It failed in three runs on an overloaded machine, so it is not shown that their links were the only cause.

**`reconciliation-blowup` could not work.** A mirror requests the 721 kB sketch only for a checkpoint larger
than that, and it fails only beyond about 12,700 differences. Checkpoints had 1,500 updates; they now have 4,500.

## Second pass

"Half" is 40 + 300 and "medium" 10 + 160 here, both with a 300 s outage and 1,280 KiB chunks. We counted each
second's bytes by kind, and printed the state of the slowest mirror. Ranges are the worst mirror over three seeds.

### What capacity allows

If 60 of the 300 upload nothing but download at full speed, 240 uplinks and 20 links' worth of imports give
each mirror 87% of a link: 1.17 x floor. If they are refused service, 1.0. Waves and mixed links have enough
uplink in each group for 1.0, provided that the groups ahead do not supply those behind. When all return, 27
authorities send 2.7 links' worth, so at most 63% of their bytes may be duplicates or manifests.

### Causes

- **All return.** From the second to the seventh second, about three quarters of the authorities' bytes were
  manifest windows, and a tenth were new chunks. Each mirror fetched each 2 MB window from an authority, with retries.
- **Wrong data.** The slowest mirrors counted 30 to 43 of about 45 peers as withholding. A busy honest mirror
  answered late, lost its preference, was answered late in turn, and so marked the other as well.
- **The simulator.** Each small frame took a whole round of a busy link, so control messages queued without limit on a
  mirror with a full uplink. Segments now span frames, as in TCP. This changes the model, so part of the gain at full size
  is not the product's. The table below has the old product on the corrected model.

| change | its own result |
|---|---|
| the congestion window follows the live lane's delay; requests can be withdrawn (one step) | half, all: trade in the third second 6 to 33 GB/s |
| overdue requests to mirrors are withdrawn | medium, wrong data: 1.15-1.25 without any withdrawal, 1.12-1.26 with; median 1.04-1.06 to 1.01-1.04 |
| a random wait before asking an authority for a window; windows of 16, 64 and 256 | slow, all: 2.95 to 2.5-3.1, no clear gain. With 1.2 kB cuts, growth by 4 instead of 2: 1.6-1.7 to 1.2-1.4 |
| leaders are defined by checkpoint offset, not by offered chunks | one seed: wrong data 1.28 to 1.12, drip 1.30 to 1.19, with withholders asked last. Stragglers had avoided all peers but each other |
| no leaders at all (dropped) | mixed links 1.57 |
| that offset from 512 to 256 MiB | waves 1.20-1.21 to 1.06-1.08; mixed links 1.33-1.53 to 1.30-1.33 |
| peers beyond the offset are replaced (at 512 MiB) | waves 1.23-1.29 to 1.20-1.21; mixed links **worse**, 1.31-1.36 to 1.33-1.53 |
| withholding is remembered after a peer is replaced | drip 1.25-1.27 to 1.17-1.23 |
| withholders are asked last | drip 1.20-1.24 to 1.17-1.23 |
| chunk requests use the control lane, not the queue of the sender's own replies | slow, zone 1.26-1.29 to 1.21-1.26; none at medium |
| 96 MiB in flight (dropped) | mixed links 1.19-1.22, but waves 1.33-1.39 |
| flooders are recognized by requests that go backward, and dropped as feed parents | thin, flood: survivors at 100% in 1 of 4 seeds, then 6 of 6 |

We did not build the acknowledgement that reports the client's queue: a client cannot tell its own queue from
a slow server, and a liar could open the window with it. No gain, and dropped: uniform draws of imports, short
windows for flooders, a longer wait for slow windows, and the wait for windows from other zones too.

| medium | old | new, at the 512 MiB offset |
|---|---|---|
| zone; sources die | 1.00-1.01 | 0.98-1.00 |
| drip | 1.16-1.19 | 1.17-1.23 |
| wrong data | 1.23-1.40 | 1.12-1.26 |
| waves | 1.18-1.23 | 1.20-1.21 |
| mixed links | 1.29-1.34 | 1.33-1.53 |
| flood | 1.14-1.24 | **never**; 1.01 and 1.08 after the fix below |

**The new window broke the flood case.** The herd reached the last 8 checkpoints and stayed there. Five guesses
failed: a larger first window, a smaller share of imports for starved mirrors, a longer pause for flooders, a random wait
before imports, and leaving flooders' bytes out of the window. None had a measured gain of its own, and the
third pass removed four. A trace then showed flooders taking 408 chunks a second across zones, against the herd's 125, all with preference. Spread
over 60 servers, the flood looked moderate to each; the old window had hidden that by shrinking on any delay. An old chunk
after a recent sketch is now needless. We should have traced first.

### Full size

One seed each. The first column used the uncorrected simulator.

| case | before | at the 512 MiB offset, before the flood fix | final |
|---|---|---|---|
| zone | 1.13 | | 1.01 |
| waves | 1.38 | 1.05 | 1.04 |
| wrong data | 1.65 | | 1.19 |
| mixed links | 1.60 | 1.22 | **1.32** |
| drip | 1.29 | 1.21 | **1.34** |
| all | stalled | 1.25, just missed | 1.23 |
| flood | 1.33 | | 1.17 |
| sources die | 1.15 | | 1.01 |

The medians of mixed links and drip did not get worse, only the slowest mirror. Whether that is chance or the smaller
offset, which makes a straggler treat more peers as leaders, is not known.

### Real processes

`scenarios/herd/`, all eight at once beside simulations on a 32-core machine, old and new alternately. The outages
were 40 s shorter than in the files, except in `thin-links`. "New" precedes the 256 MiB offset and the flood fix.

| scenario | old | new |
|---|---|---|
| all | 1.48, 1.17, 1.16 | 1.32, 1.20, 1.26 |
| drip | 1.31, 1.46, 1.28 | 1.18, 1.18, 1.20 |
| flood | 1.49, 1.32, 1.16 | 1.12, 1.08, 1.09 |
| mixed links | 1.43, 1.23, 1.20 | 1.27, 1.01, 1.23 |
| sources die | 1.13, 1.11, 1.12 | 1.07, 1.05, 1.05 |
| thin links | 1.48, 1.20, 1.28 | 1.22, 1.11, 1.09 |
| thin links, survivors current | 99.83, 98.67, 98.34% | 100, 100, 99.83% |
| waves | 1.23, 1.23, 1.17 | 1.07, 1.05, 1.05 |
| wrong data | 1.83, 1.20, 1.31 | 1.10, 1.13, 1.14 |

At `77c88d8`, one run each on an eight-core machine, the three shipped scenarios passed: `restart-herd` at 1.02 (1.14
before), `reconciliation-blowup` in 4.2 s, and `commitment-replay` at 0.98 times the silent phase at both rates.

Three runs of `thin-links` and `drip` on an overloaded eight-core machine never became current.

## Third pass: stragglers

"Half" is now 10 + 300 with a 400 s outage and 1,280 KiB chunks, one seed. The medium size did not show the misses.
We logged each mirror's rates, peers and open requests every 2 s.

- **Drip.** A withheld chunk held a mirror's stored checkpoint back, so most peers counted as leaders. It avoided them,
  and they replaced it. The slowest mirror went from 54 peers in the zone to 23, and uploaded 1,000 Mbit/s while it got 465.
- **Mixed links.** Every mirror had 48 MiB in flight, whatever its link. Busy uplinks are shared per open request, so
  the 2 Gbit/s mirrors uploaded 2,000 Mbit/s and got 1,400 to 1,800.

| half size, worst mirror | drip | mixed links | waves |
|---|---|---|---|
| before | 1.30 | 1.25 | 1.08 |
| A: a mirror that uploads more than it downloads has no leaders | 1.22 | 1.29 | 1.10 |
| **A, and 400 ms of the best rate in flight, up to 96 MiB (kept)** | 1.19 | 1.14 | |
| the same with the removals and the sharding below | 1.20 | 1.14 | 1.10 |
| the limit shrinks above 250 ms of latency; with A | 1.39; 1.25 | 1.03; 1.02 | 1.08 |
| offset of 512 MiB | 1.22 | 1.21 | 1.17 |
| distant peers are not replaced | 1.27 | 1.33 | 1.20 |
| that, and no leaders | 1.24 | 1.66 | 1.50 |
| leaders cost 2 instead of 8 | 1.25 | 1.32 | |
| leaders are asked for the oldest chunk | 1.31 | 1.28 | |
| withholding after 0.5 s; remembered for 90 s | 1.28; 1.31 | 1.26; 1.25 | |

Wrong guess: keeping inbound peers that had left would help stragglers. At medium size it raised drip's median from 1.14 to 1.20.

### Each heuristic's own effect

Mean and worst of six seeds, with one removed at a time. "Slow" has 1.2 kB cuts here. Differences under 0.1 are noise.

| without | slow, all | thin, flood | decision |
|---|---|---|---|
| nothing | 1.38, 1.55 | 2.04, 2.61 | |
| the larger first congestion window | 1.38, 1.55 | 2.10, 2.20; survivors below 100% in one seed | removed |
| fewer requests to authorities when a starved mirror lacks little | 1.38, 1.55 | 2.04, 2.61 | removed |
| the random wait before importing a recent chunk | 1.38, 1.51 | 2.03, 2.62 | removed |
| leaving flooders' bytes out of the window | 1.38, 1.55 | 2.02, 2.12 | removed |
| the ban on duplicates from authorities | 1.34, 1.53 | 2.07, 2.61 | removed |
| a separate latency guess for untried authorities | 1.35, 1.40 | 2.04, 2.24 | removed |
| the longer pause for flooders | 1.38, 1.55 | 2.17, 2.89 | kept |
| requesting a slow authority's chunk in the zone too | 1.51, 1.66 | 2.10, 2.21 | kept |
| 12 chunks in flight | 1.38, 1.53 | 2.21, 2.49 | kept |
| 36 imports per herd | 1.41, 1.53 | 2.14, 2.73 | kept |
| asking a feed parent that is an authority | 1.37, 1.55 | 2.27, 2.76 | kept |
| expiry of a peer's rating | 1.38, 1.51 | 2.06, 2.66 | kept: a refusing peer must be asked again to be marked |
| at most one import in 16 | 1.34, 1.48 | 2.04, 2.64 | kept: its reason came from real machines |
| treating a zone's few current mirrors as scarce | 1.36, 1.50 | 2.12, 2.39 | kept: for one-zone clusters, which no case simulates |

### Duplicate imports

The thin case took 2.09 with no flood at all, so the flood was not its cause. Sharding imports by rank among the peers
took thin, flood from 2.15 to 1.94 and slow, all from 1.31 to 1.21 (means of four seeds). Waiting before asking another
zone for a long window, dropped in the second pass, now took slow, all with 8 KiB cuts from 3.25 to 2.80 (four seeds).

### Bugs

- A request that repeated an overtaken one to the same peer leaked its bytes in flight for good. Found in review.
- Flood marks now survive reconnects and decay. A window is compared with the previous one, not the highest, so a
  restart on an old disk costs one mark. Repeated refusals on withdrawal count as withholding. A relay that delivered
  the feed but reported no root closed its subtree to new children indefinitely; it is now replaced.
- Two tests failed when these changes reordered random draws, and showed three older faults. The wait for a push added
  to each trickled window: 430 ms per checkpoint. Replies that another peer had beaten raised the timeout of recent chunks,
  and that of long windows to 53 s. Slow, all went from 2.8-3.5 to 2.3-3.3 with the last fix and the wait above.

### Results

Before the leak, the timeouts and the wait for windows were changed, full size gave drip 1.27 and 1.22, mixed links
1.22, waves 1.22 and wrong data 1.09; flood and all did not finish in the time given. Real processes then gave, twice each,
with five scenarios at once: all 1.26 (missed), thin links 1.11-1.13, mixed links 1.04-1.05, drip 1.13-1.14, flood 1.13-1.14.
Three runs on an eight-core machine at a load of 40 never became current.

The final code was better in simulation, and at first **worse with real processes**: drip 1.20-1.33, wrong data
1.25-1.30, all 1.31-1.39. Nine scenarios
ran at once on a busier host, and each needs two cores or more while its mirrors catch up. On eight cores, with development
builds, three or four at once missed widely with the old code as with the new. Started 40 s apart, one run each:

| scenario | before this pass | after |
|---|---|---|
| drip | 1.41 | 1.33 |
| wrong data | 1.12 | 1.15 |
| all | 1.26 | 1.30 |

So this pass shows neither a gain nor a loss with real processes. Their backlog of 33 MB is too small to have leaders.
The wrong-bytes phase of `faulty-sources` missed in all four runs, each on a busy machine, and the old code was not run
beside it. Simulated at that size, it takes 13.0 s now and 13.0-13.3 s before, against 12.5 s from honest sources.
With cores of its own it passed three times of three (1.04-1.05, against 1.15-1.24), and `drip` and `all` missed only in
the round in which the host was contended. `restart-herd` (1.02), `commitment-replay` and `reconciliation-blowup` passed.

### After the changes to the fallback and to feed corrections

Commit `d1e59b5`, on eight cores. Every answer was right. The first runs shared the machine with three other scenarios and
four simulations; the later ones with two scenarios.

| Scenario | First run | Later runs | `c65446b` beside those |
|---|---|---|---|
| `restart-herd`, `waves`, `sources-die`, `mixed-links` | 1.09, 1.07, 1.05, 1.03 | | |
| `drip`, `wrong-data`, `flood` | 1.15, 1.12, 1.26 | | |
| `all` | **1.50** | **1.26**, 1.22, **1.30** | 1.16, **1.28**, **1.30** |
| `commitment-replay`: the worse rate over the silent phase | **1.08** | 1.01, **1.09** | not run |

The replay's three catch-ups take about 10 s each, and the silent one alone varied by 6% between runs.
Simulated at full size with seed 71: `zone` 1.01, `wrong-data` 1.11, `flood` 1.14, `mixed-links` 1.17, `drip` 1.24 and `all` 1.25.

## Few distant sources

The harness's proxy terminates TCP, so we used two network namespaces. The kernel had no netem; a throwaway relay between
two TUN devices gave 1 Gbit/s, a 50 ms round trip and a 25 ms drop-tail queue. With BBR, `iperf3` carried 503 Mbit/s on one
connection and 939 on two, as on the real machines. An empty mirror then took the 2 million updates (1.04 GB) of
`bench catch-up --generate-only`, with mock authorities and no live load. The target is 12.2 s. Sources were development builds.

| seconds to the first watermark | one source | two sources |
|---|---|---|
| before | 21.4, 22.7, 22.2 | 12.8, 12.9, 12.8 |
| `tcp_wmem` at 16 MiB alone | 15.9 | 13.7 |
| A: `SO_SNDBUF`, which gave 8 MiB | 18.6, 18.9, 16.3 | 13.6, 13.8, 13.8 |
| B: a lone flow shrinks instead of draining | 19.0 | 10.2 |
| **A and B (kept)**, alternating with "before" | 11.6, **12.6**, 11.0 | 10.2, 10.6, 10.5 |
| B, and `tcp_wmem` at 16 MiB | 11.4 | 10.5 |
| A and B at `00c09a8` | **12.7** | 11.0 |

**The advice to raise `tcp_wmem` gained nothing with two sources.** With a larger buffer, `ss` showed the socket empty but
for one chunk, several times a second. A client outside the server's peer table loses preference when it queues requests.
Any delay of 40 ms, also in the server's own send queue, then stopped the flow until all of it was acknowledged.

`SO_SNDBUF` is capped at twice `wmem_max`, which was 4 MiB here and is 208 KiB on older kernels. So it is set only where it
beats autotuning, and such older hosts get row B until the operator raises the limit. Several connections per peer would not
need that, but they reorder acknowledgements and give one identity several shares of a link; we did not build them.
The cost of A is loss in a short queue: with two sources, 7 to 11% of the segments were retransmitted, against under 1%.
One source sometimes stays at 590 Mbit/s for up to 7 s. The cause is unknown.

## All mirrors return: the stragglers

We logged every request and reply of `scenarios/herd/all.toml`. The two small zones imported over three copies of each chunk,
largely from the large zone's uplinks. That zone's slowest members had filled their limits with local requests, so they imported
little and had little to trade; they ran at 80% of their links. Once that was evened out, authorities were not asked for
seconds, because some peer had the oldest chunk.

Simulated with `--cases all --authorities 4 --mirrors 24 --outage-s 102 --link-mbit-s 24 --updates-per-s 640`, patched to
1.2 kB cuts and, in the first column, to no faulty authority. Means of the worst mirror over six or eight seeds; 0.03 is noise.

| change | 4 honest authorities | 3 |
|---|---|---|
| before | 1.19 | 1.24 |
| P: imports have priority after half the herd's size in local requests | 1.14 | |
| N: no import of a chunk that a cheaper peer has | | 1.21 |
| N for authorities only | 1.19 | |
| **P, N, and authorities are asked for any unoffered chunk** | 1.02 | 1.15 |
| the same, ignoring offers that are twice as slow as the source | 1.14 | 1.13 |
| **the same, four times as slow (kept)** | 1.02 | 1.15 |
| R: the rarest of a local peer's 16 oldest chunks | 1.14 | |
| W: windows are queued at their measured size | 1.16 | |
| P, R and W | 1.07 | 1.20 |
| R and W on top of the first bold row | | 1.14 |
| shards that count overdue peers | 1.16 | |
| 24 chunks in flight | 1.12 | 1.20 |
| at most 3 imports per member | | 1.21 |
| windows of at most 64; of at most 500 ms | 1.22; 1.18 | |
| random first chunks; a 1 s timeout from 32 chunks on; holdings every 30 ms | 1.19; 1.18; 1.18 | |

P, R and W gave 1.38 with real processes, on a busy machine; that trace showed the unasked authorities. Review found that N let one
slow peer that advertises everything hold a mirror just above starvation, hence the rule for slow offers. Only a unit test covers that attack.

That rule made `all_mirrors_catch_up_from_few_authorities` fail at 3.58, through an older fault. One mirror idled for 21 s, waiting for
a window from its first holder while nearly all peers had it. Asking a second mirror took six seeds from 2.49-3.58 to 2.30-2.80.

| `all.toml`, development builds on eight shared cores | old | new |
|---|---|---|
| four clusters, started 30 s apart, at `84be6a1` | **1.41**, **1.25** | 1.13, 1.22 |
| the same on a busier machine | **1.71**, **1.33** | **1.59**, **1.29** |
| two clusters, at `00c09a8` | 1.20 | 1.09, 1.11, 1.12 |

At a load of 58 to 245, two runs of old and two of new code never became current.

Other simulated cases, old to new. At `84be6a1`: `all` with 40 + 300, 1.24 to 1.19; with 40 + 160, 1.33-1.47 to 1.23-1.37; with
10 + 80, 2.11 to 2.10; thin, flood unchanged at 1.97. At `00c09a8`, with 10 + 80, a 120 s outage and one seed: zone 0.94 to 0.97,
drip 1.16 both, flood 1.16 to 1.05, waves 1.28 to 1.30, wrong data 1.09 to 1.08, sources die 0.97 to 0.93. **Mixed links may be
worse:** 1.01-1.16 to 1.07-1.30 over four seeds, with the same median. That commit also has the feed's replay.

Release builds, with (time - 2 s) / floor of the worst mirror. At `c65446b` the real processes shared a 32-core machine, and at
`00c09a8` an eight-core one, so only the simulations compare directly.

| case | simulated at full size: `c65446b`, seeds from 71 | `00c09a8`, seed 71 | real: `c65446b` | `00c09a8` |
|---|---|---|---|---|
| zone | 1.02, 1.01, 1.01 | 1.01 | | |
| waves | 1.04, 1.06, 1.07 | 1.04 | 1.10, 1.07, 1.10 | 1.15 |
| sources die | 1.01, 1.00, 1.00 | 1.01 | 1.22, 1.05, 1.07 | 1.06 |
| flood | 1.08, 1.06 | 1.10 | 1.31, 1.30, 1.26 | 1.11 |
| wrong data | 1.10, 1.09, 1.10 | 1.10 | 1.14, 1.17, 1.09 | 1.11 |
| mixed links | 1.14, 1.12, 1.17 | 1.24 | **1.45**, 1.19, 1.04 | 1.02, 1.19 |
| drip | 1.24, 1.20, 1.24 | 1.22 | 1.13, **1.27**, 1.18 | 1.18 |
| all | **1.32**, 1.22 | 1.22 | 1.14, **1.30**, 1.16 | **1.30**, 1.13, 1.19 |
| thin links | | | 1.10 with survivors **89%** current, **1.31**, 1.09 | 1.18 |

Mixed links' slowest mirror got worse at full size too, from 1.17 at `d1e59b5`; we have not found which change did that.
`restart-herd` took 1.18 on the busy machine. Side by side with `d1e59b5`, it then took 1.04 against 1.14.

## Unsolved

- **All mirrors return.** Real processes sometimes miss on a busy machine.
  With 3 honest authorities on 24 Mbit/s and 8 KiB cuts, 30 mirrors take 2.3 to 2.8 x floor, mostly waiting for manifests.
- **Thin zone links** take 1.8 to 2.2 x floor under a flood.
- **Attackers that adapt.** No behavior poses as a lagging mirror, or uploads just enough to avoid a mark.
