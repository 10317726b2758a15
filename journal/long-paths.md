# Round trips at the start of a catch-up

## The problem

At a round trip of 700 ms, a backlog with a floor of 10 s took 43 s, and the link was full only after 27 s. A herd that started
from a snapshot left its links idle for 1.5 s after the last part. A trace of one mirror's requests showed why:

- The first window took 6.8 round trips: 2.5 for handshakes, and 4 for TCP's slow start. Its source then looked slower than every
  untried one, so each window went to a new connection, timed out, and was hedged at another new connection.
- A poll reply does not name its poll. A reply to an earlier poll was timed against a later one, so some authorities had a round
  trip of zero for good, and every request to them timed out after 300 ms.
- Offers, parts, installation, manifests, chunks and the feed each waited for the step before, and three of them for handshakes too.

## Method

Figures are **simulated** times to current in seconds, unless they say otherwise. Ranges cover seeds 1 to 4.

| name | case | limit |
|---|---|---|
| far | `catch_up_time_has_no_discontinuity_in_the_round_trip`, at 760 ms | 33.2 |
| snapshot 300, 600 | `start_from_a_snapshot_takes_few_round_trips`, at those round trips | 9.3, 15.6 |
| herd 20 | `snapshot_spreads_through_a_herd_of_empty_mirrors`, the slowest | 8.1 |
| herd 50 | `bench herd --cases snapshot --authorities 7 --mirrors 100 --outage-s 100 --reads-per-s 5`, median/slowest | 7.3 |

## What each change gained

The first three rows were measured in this order. The others compare the code of that moment with and without the change.

| change | without | with |
|---|---|---|
| Path time counts slow start, and a source's samples leave it out | far at 700 ms, seed 1: 42.6 | 26.8; but 46.0 instead of 37.5 at 760 ms |
| Manifests load during the snapshot | herd 20: 8.2 to 9.5; snapshot 600, seed 1: 40.8 | 7.1 to 7.9; 18.0 |
| Poll replies are matched in order | far, seed 1: 46.0; snapshot 600: 18.0 | 53.1 and 37.3, with more relapses |
| A new window waits up to 150 ms for a peer with an open lane | far: 31.9 to 39.9 | 29.0 to 29.1 |
| Bulk lanes are dialed together with control lanes | snapshot 300: 7.6 to 8.5; far: 26.3 to 35.4 | 6.5 to 7.2; 29.0 to 29.1 |
| The lag counts from the chosen snapshot, so the feed starts early | snapshot 300: 7.1 to 13.0; 600: 12.1 to 12.2 | 6.5 to 7.2; 13.2 to 14.2 |
| Windows stay with an authority if a mirror's set-up takes over 1 s | far: 29.0 to 29.1 | 24.7, 24.9, 27.8 and 33.7 |
| Chunks are fetched during the installation | herd 50: 6.3/7.0, 7.3% from other zones | 6.1/6.4, 9.3% |
| Those chunks are served from memory | 6.1/6.4, 9.3% | 5.8/6.2, 7.2% |
| The first window is hedged at two sources | two dripping sources in a row cost 12% | under 10% |
| The minimum rate allows a round trip of bytes in flight | four congested authorities at 300 ms: 21% of that rate | over two thirds |
| A long download ranks sources without their set-up | `silent-sources`, 7 authorities, seeds 1 to 6: 22.9 to 44.4 | 22.9 to 23.1 |

The last row repairs the first, which had made an untried distant authority look slower than the queue of a near one.

## What lost

| option | result |
|---|---|
| Not scoring a new feed parent for eight round trips | No figure changed once windows preferred open lanes. |
| Starting the feed at up to 80 checkpoints after the snapshot, instead of 20 | herd 50 with `--outage-s 75`: 3.5/3.6, against 3.2/3.4 |
| Rarest first while the feed runs | the same case: 3.8/4.1, against 3.5/3.6 |
| Moving windows to a mirror once the pending chunks cover its set-up | No figure changed. The link's rate is still underestimated at that time. |

## Results

`bench herd --cases snapshot` has 300 empty mirrors among 600, and 10 million accounts. Seed 1:

| arguments | floor | limit | median/slowest |
|---|---|---|---|
| `--outage-s 100` | 3.8 | 7.3 | 5.9/8.1; on two earlier builds 5.9/7.1 and 6.0/7.0 |
| none: the snapshot is only 9 s old | 1.4 | 4.7 | 3.3/5.3 |
| `--reads-per-s 5` | 1.4 | 4.7 | 3.2/3.5 |

Only the first figure includes the ranking without set-up, and its slowest mirror is not traced. In the second row every mirror was within two checkpoints of the head after 4 s. A mirror counts as current only at its next
read, and reads arrive at random, twice a second.

On real processes, `scenarios/overload/distant-snapshot.toml` took 23 s, and 20.8 s with the first changes. On a machine short of
CPU it then never ended: the mirror got 1.2 MB/s of a ledger of 2.5 MB/s. That is about one chunk per round trip from each authority, which
was all that a server sent once scheduling delays had closed its window. With that limit raised it took 17.4 s, in one run on a
quieter machine. Its link was full after 4 s, and the gap closed after 15.4 s. The snapshot is 5 s older than the scenario assumes,
so the floor is about 11 s.

## What still misses

The far case's 33.7 s is a relapse. A new parent's frames arrive over 1 s apart during its slow start, so the mirror takes it for
silent, and starts again with another.
