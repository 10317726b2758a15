# Reconciliation

**Problem.** A mirror that starts to download a checkpoint after its certificate pays a transfer and an
fsync for each hop from the authorities. If it downloads earlier, it holds a set that is only nearly
right, and must find the difference cheaply.

## Prefetch against pulling chunks

Simulated, with the real machine and store and no CPU cost: 4 authorities, 30 mirrors, 1 ms one-way
delay, 30 ms per commit, and a fiftieth of 20,000 updates/s on 1 Gbit/s. The time runs from the
certificate until the last mirror has stored; median of 21 checkpoints.
`cargo test --workspace --test sync -- --ignored --nocapture`

| design | time | bytes from authorities |
|---|---|---|
| no feed: pull chunks after the certificate | 423 ms | 97% |
| feed; a relay serves sketches once it has stored | 191 ms | 5% |
| feed; a relay serves sketches from memory (the product) | 68 ms | 5% |
| the same when the guess is exact | 38 ms | 5% |

The first row is the product's fallback, not a tuned pull tree, so it overstates what a feed gains over
the best pull design. The second was the first version. A difference at the root reaches every
descendant, and each level waited for its parent's fsync. `SketchOffer` removed that wait. The remaining
30 ms are one store job: the manifest's write is still running when the corrected payload is ready.

## Which summary

docs/sync.md has the table of `bench reconcile` at 1 Gbit/s. The first four points are from 100 Mbit/s.

- An IBLT plus pulls cost 1.35, 1.25 and 1.21 times the missing bytes at 100, 1,000 and 10,000 lost updates.
  A digest list costs 13.6 times at 100, and the same as the IBLT near half of the set.
- The design went from the largest sketch straight to chunks. At 12,000 of 20,000 that is 10.3 MB against
  7.2 MB with a list, so the product uses a list there.
- A hostile sketch added 27 to 69 ms to the 870 ms of the chunk path.
- **A miss:** when 8,000 updates are replaced by uncertified ones, the count shows no gap, the smallest
  sketch fails, and chunks take 1.85 times as long as a list would have. A second summary would also give
  a hostile peer a second exchange, so the fallback stayed immediate until "The pause after a failed sketch".
- At 1 Gbit/s, packing and writing start only when the set is complete, whereas chunks overlap them with the
  transfer. So the two break even near half of the set lost. The product switches when a summary saves less
  than a sixth of the bytes, which costs at most 1.2 times the time of chunks.
- **A wrong guess:** the root's hashing of 20,000 updates looked like the largest fixed cost. Hashing on all
  cores changed the medians of three alternating runs from 43, 80 and 101 ms to 41, 85 and 96 ms at 100,
  10,000 and 14,000 lost, which is noise. Commit `9677915` has that variant, and `14d0744` removes it.

## The pause after a failed sketch

With 640 processes, mirrors below a junk root paused for 1.1 to 1.3 s. We logged every message of such a mirror on one
machine, with all honest peers 50 ms away. The sketch and its decode took about 30 ms. The rest was:

| term | time |
|---|---|
| the checkpoint interval | 250 ms |
| after two failures the parent counted as unreliable, and the mirror waited for a mirror in its zone | 150 ms |
| it then asked a distant peer, and after each failure another, over a new connection | 190 ms, without slow start |
| it knew the holdings of three peers until its next review, and had three chunks in flight | up to 300 ms |
| each round of chunks opened new connections | 170 ms; over 400 ms with slow start |

A junk feed of about twice the real size was never replaced, because its score counted the updates in the guess.

**Simulated** (`tests/sync/fallback.rs`: 4 + 12 nodes, 50 ms round trips, handshakes but no slow start). The longest pause
in ms, over four seeds:

| change | 10,000 updates/s | 20,000 |
|---|---|---|
| before | 520-531 | 621-715 |
| A: failures count against the parent's feed, not its rank | 435-517 | 620-715 |
| A and B: 400 ms of the best rate in flight | 435-517 | 624-705 |
| A and C: holdings are requested at once | 555 | 665-715 |
| **A, B and C (kept)** | 433 | 538-539 |
| and a new parent sends its latest manifest (kept: traces showed waits of 280 and 330 ms for it) | 433 | 538-539 |
| and untried distant peers cost eight times as much (dropped) | 433 | 538-539 |
| and 100 ms of the live rate in flight per peer (dropped) | 428-433 | 584-639 |

We expected A to be the fix. But the first failure sets the longest pause, and B and C shorten that only together.

**Real processes,** development builds. The proxy has no slow start, so a temporary patch added a round trip per connection
and a window that starts at 14.6 kB. One chunk on a new connection then took 500 ms, while the nearby parent was idle.
D requests such a chunk again from a fast idle source. Pauses in ms, at load averages of 7 to 20 on eight cores:

| | 10,000 updates/s, 4 + 12 | 20,000, 4 + 8 |
|---|---|---|
| before | 652, 701, 700 | 1,199, 777, 767, 760 |
| A to C | | 862, 835, 750 |
| A to D | 700, 599, 601 | 1,007 (overloaded; the largest sketch never failed), 499, 400, 402 |

The first three runs of A to D at 20,000 did not alternate with the old build. At 10,000 the gain is within the noise, though
the longest time to visibility fell from 1.2-1.4 s to 0.7-1.0 s. A mirror that has just dropped its parent has no fast source,
so nine round trips remain: one for holdings, three for handshakes and five for slow start. Opening connections in advance
would save three, and was not tried. Twenty more runs of both builds, mostly at load averages of 20 to 58, gave 0.5 to 3.7 s and say nothing.

`reconciliation-blowup` passed at a load of 11, with a pause of 0.35 s. At loads of 30 to 52 it missed twice with each build.

**Replaced updates.** The variance of a failed sketch's cell counts estimates the difference. If that shows a gain of 1 MiB, a
digest list now follows. For 8,000 replaced, three alternating runs went from 132, 119 and 118 ms to 97, 93 and 87, with half the
bytes. The estimate also sizes the next sketch, so 200 hidden differences cost one failure instead of two.

**Hostile sketches: not fixed.** We suspected a timer or a delayed acknowledgement. The trace shows the root hashing 20,000
updates for about 30 ms, of which 13 to 18 follow the request. At gaps of 10 and 100 a hostile sketch added 4 to 34 ms before and
1 to 32 ms after; a steady 40 ms did not reproduce. Passing the commitments' digests from the builder to sync would remove the hashing.

**A bug that the new test found.** Each relay below a poor root reported the loss again for its own poor score, which raised its
children's. Four levels down, a mirror so dropped an honest parent.

**Herds** (simulated, 10 + 160, 300 s, 1,280 KiB chunks, one seed), before and after A to C: zone 1.00, 0.99; all 2.22, 2.18;
drip 1.17, 1.21; flood 1.06, 1.08; waves 1.11, 1.11; wrong data 1.30, 1.13; mixed links 1.23, 1.19; sources die 0.99, 1.01.
With D: zone 0.98, drip 1.19, flood 1.05, waves 1.09. After a 10 s outage, four seeds took 2.2-2.4 s before and 2.3-2.6 s after.

**A junk root that also delays its replies** was suspected of using up the timeouts of a sketch and of the pulls, which grow with
their bytes. In `junk_root_that_delays_its_replies_is_replaced_without_a_stall` it is replaced, and the mirror pauses for less than 1 s.

## Faulty sources

Simulated by the same command: 10 MB from 40 authorities over a 1 MB/s link, relative to the time with
13 of them stopped; three seeds.

| the 13 | time |
|---|---|
| are silent | 1.00 |
| delay by 0.19, 1 or 7.5 s | 0.98 to 1.05 |
| sign wrong bytes | 1.00 to 1.03 |
| send unsigned garbage, first back-off 250 ms | 1.31 to 1.36 |
| send unsigned garbage, first back-off 15 s (the product) | 1.01 to 1.03 |

Garbage cannot be proved, so nobody is banned, and every retry wastes the receiver's link.

## What went wrong

- One request pulled all missing updates, and its reply could exceed the frame limit. A request that
  repeated one digest could also make a server encode 64 MB. Pulls now name at most 512 digests.
- A failed decode put the peer in back-off, although the cause may be the mirror's own guess and the
  peer its only source of chunks. The peer now only loses rank.
- The first manifest window was full-sized, with a timeout of 800 ms. A peer that withheld it made a
  5.3 s catch-up take 6.0 s. The first window is now short, with a fixed timeout.
- Starvation was judged against a live rate estimated from pending manifests. A peer that sent one
  manifest per request left none pending, so any rate looked sufficient. Found by reading.
- A retry near the latest checkpoint always went to an authority. With 13 attacking authorities in one
  zone, on separate machines, the worst mirror answered 90% of its reads as current. That retry rule is a
  suspected cause, as is a zone that follows only its own members. Retries now go to the fastest peer of
  either role, and every mirror follows one outside its zone. The changes were not measured apart.
- The scrub started a new pass only if no checkpoint had arrived since its last step, which never
  happens on a live ledger. Runs under random faults found damaged chunks that stayed unrepaired.

## The benchmark's digest-list variant

`bench reconcile` once forced a digest list by answering a request for a sketch with one. Since a mirror may ask several peers in turn, it accepts only the kind of summary that it requested.
So that variant timed a timeout and then chunks, and was removed. Commit c8a83d6 has it, and [past-runs.md](past-runs.md#reconciliation) its figures.

## A wait for refills that nobody could give

At fef7fb80, `bench reconcile` took 239 to 290 ms for 1,000 to 15,500 lost updates, where chunks alone took 75. By reading, the mirror waited 200 ms for other peers to refill the gap, although it had none.
At eeee5dad, after the changes for fast idle links and on another machine, the same gaps took 34 to 78 ms, against 72 for chunks.
