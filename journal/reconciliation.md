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
  a hostile peer a second exchange, so the fallback stays immediate.
- At 1 Gbit/s, packing and writing start only when the set is complete, whereas chunks overlap them with the
  transfer. So the two break even near half of the set lost. The product switches when a summary saves less
  than a sixth of the bytes, which costs at most 1.2 times the time of chunks.
- **A wrong guess:** the root's hashing of 20,000 updates looked like the largest fixed cost. Hashing on all
  cores changed the medians of three alternating runs from 43, 80 and 101 ms to 41, 85 and 96 ms at 100,
  10,000 and 14,000 lost, which is noise. Commit `9677915` has that variant, and `14d0744` removes it.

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
