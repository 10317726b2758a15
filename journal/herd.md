# The herd

300 mirrors that return together need 1.84 TB, and the links into their zone carry a fifteenth of the
rate that they can receive. To stay within 1.25 x floor, every mirror must download at over 80% of its
link, so on average every uplink must be used as well.

All ratios are (time to current - 2 s) / floor, simulated with `bench herd`, one seed each. "Medium" is
the size of the table in docs/performance.md. Most changes were measured in groups; a gain of one change
alone is stated only where it was measured.

## The simulation

It had to run the product's scheduling, not a copy. Manifests certify a nominal size for chunks of one
or a few real updates, so hashes, evidence, the feed and sketches are all real. That took three small
changes to the product: rates are counted in certified sizes, the executor reports a reply's size, and
a guess is packed along the certified chunk boundaries.

Wrong guess: about 40 us of CPU per chunk transfer, and tens of seconds per case. It was about 135 us
on a loaded machine, with a flat profile apart from the sets of advertised chunks (a quarter). Full size
has 8 million transfers. Hence `--chunk-kib`, and the medium size at about a CPU-minute per case.

No full-size herd ran to its end. `--cases zone --chunk-kib 1280` (40 + 600, 600 s of outage) was stopped
at 46 s of virtual time. Its mirrors were then downloading at 956 Mbit/s or more, and the slowest was 569
checkpoints behind and gaining about 43 a second.

## Steps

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
- With those changes, the run at a quarter of the rates in `docs/performance.md` did not collapse. Its
  mirrors took 2 to 4 s to start, and a sampled machine of the herd was 88% busy, more than a core of it
  for its network tunnel. A 30 s outage earlier in the same run took 9.6 s to recover. Ordering paused for
  up to 7.4 s, and went through 28 epochs in the first 2.5 minutes.

## Unsolved

- **Request floods.** With a fifth of the mirrors flooding, the herd's rate fell to the live rate after
  40 s, and it was still behind at 127 s. Flooders keep many connections to other zones busy, and a
  shared link is divided per connection. The model's large segments probably exaggerate the delay. Not
  tried: a small budget on each server for history sent to other zones.
- **All mirrors return** (1.45; 1.32 with 9 honest authorities at 300 Mbit/s). The authorities supply 2.7
  links in all, three zones draw from them independently, and rates stay low for the first 10 s.
- **Mixed links** (1.38). The 2 Gbit/s mirrors get about 1.7, because slower ones soon have nothing to give.
- **Feeds beside bulk traffic.** A current mirror shares its uplink equally between its feed children and
  mirrors that download history. On 8 Mbit/s links, survivors in the herd's zone were behind for 1 to 2 s.
- **The authorities' budget is a constant.** It protects nothing on links of about 100 Mbit/s or less.
