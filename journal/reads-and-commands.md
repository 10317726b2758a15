# Reads and commands, timed and tried as a user would

All figures are from a quiet 32-core AMD EPYC machine without AVX-512. The first section's are of f8e38450, and the second's of 571480a2.

## Freshness

Three runs each, alternating with `c8a83d6`. The scenario is `scenarios/latency/proved-reads.toml` and the variants that its comment names: 40 authorities,
12 mirrors with 25 reads a second each, and 4,000 updates/s. It is scaled down. Every read was answered and checked.

| `current` read | p99, ms | Target |
|---|---|---|
| Plain, one zone, `c8a83d6` | 67, 69, 60 | |
| Plain, one zone | 64, 66, 61 | no slower |
| Plain, one zone, relays forced | 96, 99, 93 | no slower, **missed** by 30 ms |
| With a nonce, one zone | 102, 95, 96 | 150 |
| With a nonce, three zones | 174, 174, 162 | 300 |

| `bench probes --mirrors 200,2000 --seconds 8` | 200 stand-ins | 2,000 | Rise |
|---|---|---|---|
| The authority's cores | 0.357, 0.365, 0.358 | 0.546, 0.519, 0.503 | 0.19, 0.15, 0.15 |
| Its Mbit/s sent | 19.1, 19.3, 18.9 | 36.6, 36.5, 36.3 | 17.5, 17.3, 17.4 |
| Answer: median; p99 | 22; 39 to 40 ms | 23 to 24; 47 to 50 ms | |

The fixed cost is 0.03 cores above that of the run before [statements went out at once](freshness-proofs.md), and the median 16 ms lower.

`bench proved-reads --readers 1600 --seconds 8` served 30,200, 30,000 and 30,300 verified reads a second on 2.5 to 2.6 of four cores, with a p99 of 85 to 87 ms.
The mirror refused 393, 56 and 1 of about 240,000. `scripts/measure_streams.py --seconds 15` kept all 256 streams live on 2.0 cores, in one run.

## Routes and commands

`scripts/measure_reads.py target/release/quorumsync --seconds 40 --accounts N` ran once for each size: a mirror on four cores, under 20,000 updates/s, with 800,000 updates on disk.
Cells are the median and the p99 in ms. About 4 ms of each p99 is common to all routes, probably from waiting for a core beside sync.

| Route | 10 accounts | 10,000 | 10 million |
|---|---|---|---|
| Balance: `bounded` | 0.3, 4.3 | 0.3, 4.3 | 0.3, 4.3 |
| `current`, back to back, so paced | 12, 59 | 13, 60 | 12, 62 |
| The same with a nonce | 14, 58 | 15, 56 | 16, 69 |
| With a proof | 0.4, 3.9 | 0.4, 5.8 | 0.4, 4.7 |
| `as_of` | 0.4, 3.4 | 0.4, 4.5 | 1.0, 5.2 |
| `at` | 0.4, 4.0 | 0.5, 4.2 | 1.2, 4.9 |
| `as_of` with a proof, at a new checkpoint each time | 7.2, 15 | 7.6, 15 | 43, 89 |
| 1,000 balances: latest | 0.7, 3.6 | 0.8, 4.3 | 0.9, 5.1 |
| `as_of` | 0.9, 3.1 | 3.5, 8.3 | 7.4, 19 |
| With a proof | 0.7, 1.6 | 1.1, 4.1 | 6.1, 11 |
| With a proof, at one past checkpoint | 0.7, 1.9 | 1.0, 4.0 | 6.3, 14 |
| Update with its proof | 0.6, 3.0 | 0.7, 4.3 | 0.7, 4.5 |
| One page of an absence proof, 600 kB | 20, 44 | 20, 41 | 20, 44 |
| History page | 1.2, 5.4 | **16**, 36 | 1.0, 4.7 |
| With `order=desc` | 1.1, 4.4 | **15**, 40 | 0.5, 3.9 |
| With proofs | 1.7, 6.0 | 4.8, 12 | 1.0, 5.1 |
| Checkpoint, chunk, outcomes, window, headers, state part: the slowest | 0.5, 3.9 | 0.7, 6.2 | 0.7, 5.8 |
| `bounded` reads a second by `wrk`; p99 | 141,800; 3.7 | 123,100; 4.7 | 127,600; 4.8 |
| The same at `c8a83d6`, after 10 s of load | 138,900; 3.8 | 135,400; 4.4 | 181,300; 4.4 |

A history page has 100 neighboring entries with 10 accounts, about 70 that each lie in another chunk with 10,000, and mostly none with 10 million. The scattered page takes 13 times as long
as the dense one here, which **misses** the aim of under ten. [With cached data and AVX-512](shared-lines-and-history-pages.md#history-pages) it took 4 to 6 times the CPU time.
Most of the rest is the disk, since such a page makes 70 random reads in turn. On a second machine, with AVX-512, it took 2.3 ms from a RAM disk and 8.3 ms from a real one (eeee5dad, one run each).
Reading a page's updates in parallel, or ending a page sooner, would close the gap; neither was built. That machine served 274,000 and 297,000 `bounded` reads a second.
The rate of `bounded` reads is 2% higher, and 9 and 30% lower, than at `c8a83d6`. Those are single pairs, and the difference was not traced.

| Command, in seconds | 10 accounts | 10,000 | 10 million |
|---|---|---|---|
| `balance`, `update` of a saved ID, `history`, with `--verify` | 0.02 to 0.03 | 0.02 to 0.03 | 0.02 to 0.04 |
| `update --verify` of an expired ID, over about 60 s of history | 0.11 | 0.09 | 0.11 |
| `balance 0-N --verify --as-of` | 0.01 | 0.02 | 6.2 |
| `export balances URL --proof` | 0.07 | 0.09 | 0.54 |
| `verify` of that file | 0.02 | 0.02 | 0.45, on 11 cores |
| `export statement --proof`; about 150,000 entries with 10 accounts | 4.3 | 0.18 | 0.09 |
| `verify` of that file | 0.32, on 8 cores | 0.03 | 0.03 |
| `export updates URL` | 0.46 | 0.45 | 0.76 |
| `verify URL`; the mirror that serves it has four cores | 0.62, on 18 cores | 0.85, on 16 | 1.2, on 15 |

## A trial from the docs

A model that had written none of the client used it on a test network under load: about 250 commands, requests and Python calls with bad input, and 1,100 altered replies and proof files.

| Found | Now |
|---|---|
| [A history page could claim to be current](bug-history-page-claims-current.md) | Refused |
| A time with an offset was refused, although a quarter closes in local time | Any RFC 3339 time |
| `export balances URL --at` the present failed, since it did not wait for the next checkpoint as `balance` does | It waits |
| A statement could not open between genesis and checkpoint 1, which on a test network is a year | It opens at checkpoint 1 |
| `stream` printed nothing, for ever, without a mirror, and exited 0 on a reversed range | A warning after 2 s; an error |
| `submit --signed` reads a file of any size | Unchanged |

With the first of three mirrors stopped by SIGSTOP, 1,290 verified reads, statements and stream lines through Python and the command line had no failure, and the slowest took 0.52 s.
With two stopped, and the third stopped 1.5 s after the first had resumed, none failed either. The slowest balance then took 0.93 s, and the slowest command 1.8 s.
Twelve withdrawals, each killed at random points and run twice at once, were each paid once.
