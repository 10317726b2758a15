# The committee at the peak

**Problem.** With 40 authorities on 1 Gbit/s links, 150,000 offered updates/s gave 141,000 saved, visibility p99 at 100,000/s was 1.6 s, and 13 returning authorities slowed
the rest to 90,000/s. [peak-on-separate-machines.md](peak-on-separate-machines.md) has the runs. Each is a single run, and several changes went into each, so the gains below are
told apart by the stage or counter that each change affects, not by runs of their own. One machine cannot show any of this: a scaled-down ramp beside other work got a fifth of a core per node.

## The limit is the uplink

An owner sends each update to 39 peers, 480 bytes each with its digest. Links that are capped at 1,000 Mbit/s carry about 880.

| Mbit/s of an authority's uplink | stream | feed, with 3 to 4 of 8 stripes | receipts, estimated | sum |
|---|---|---|---|---|
| mean at 100,000/s | 375 | 160 | 25 | 560 |
| the busiest at 100,000/s, which is offered 5,460 | 820 | 160 | 55 | over the link |
| mean at 150,000/s | 560 | 235 | 40 | 835 |

We had blamed duplicates, which were half of what an authority committed. Most were no resends, but requests for the receipts of a partly refused batch, which never cost a check.
The committed updates of all authorities added up to about the saved ones, so next to nothing was streamed twice.

## Clients

| cause | evidence | change |
|---|---|---|
| One late checkpoint made each client avoid up to 13 honest authorities for 300 s, since only a receipt cleared a suspect and no request went there. 27 streams carry 135,000/s | One authority had committed 50,000 updates when the median had 166,000, and none was down | A stall blames nobody. A suspect is probed after 512 requests, and after four times as many for each further timeout |
| Resends after a fixed second | Duplicates rose where the median latency passed 0.9 s | 1.5 times the (f + 1)-th largest recent latency, which faulty authorities cannot raise |
| A resend cost a signature check, and then isolated its client on a quarter of the cores | by reading | An update that is available in any stream is recognized by its digest |
| Every batch went first to an authority that had just refused one | by reading | It is tried after the others for a second |

The probe interval counts requests, not seconds. That bounds the share of requests that droppers can delay, and a client with few requests keeps the old 300 s.
The count of timeouts survives a served probe, or a dropper would serve exactly those.

## Stages

Milliseconds on the median authority at 100,000/s, as p50 / p99.

| stage | before | after | change |
|---|---|---|---|
| batching | 63 / 100 | 0 / 40 | A commitment of 128 updates leaves at once, within the rate of commitments that receivers admit. One that is due waits 10 ms for running checks |
| replication | 160 / 301 | 148 / 195 | Full checks start after a quarter of the check interval |
| proposal | 128 / 322 | 102 / 261 | A leader paced from the previous proposal's arrival, so across zones cuts came every 300 ms. It now paces from when that was due |
| all | 544 / 846 | 420 / 606 | |

The harness was a suspect too. Its first host signed every other host's updates to learn their digests, and ran 18 s late. It now signs them after the run, and is 0.02 s late.
Its traces of single samples then showed the rest of the tail: in `peak-105.toml` the eight slowest samples, and in the ramp seven of eight, went to the three busiest authorities.
The mirror added 50 to 80 ms at the median.

## Bursts

Those changes **lowered the limit from 145,000 to 124,000**. Sockets showed why. All copies of a commitment left at once, and early closes and larger retries made that 10 to 30 MB. Every connection
then had 30 to 40 ms of queue at the median, 5 to 7% of the streams' bytes were retransmitted, and agreement took 185 ms instead of 56. The congestion window took a burst's own transmission for a
standing queue, and left the link idle between bursts.

| design | verdict |
|---|---|
| Smaller commitments at a steady rate | Not built. It triples the commitments, `Have` digests, feed batches and cut entries |
| Pace at the stream's rate | Not built. With default rates, a burst of 1,000 updates would take a second instead of 0.2 s |
| Pace by the congestion window | Not built. The window is unlimited until the first congestion |
| Send the copies one after another, 1 MiB at a time | Built. The rate is a constant that fits 1 Gbit/s, or the stream's if that is more. Slower links get no pacing. Intake stops beyond 50 ms of backlog |

With pacing, and with feeds that take two stripes of an authority instead of three, **148,900 of 150,000 were saved**. Retransmissions of the streams fell to at most 0.6%, and agreement to 98 ms. At 190,000, 145,000 were saved.

## The tail was the client's window

We took the slow samples at 100,000/s for the busiest authorities' uplinks. But with pacing p99 was still 1.22 s, and **the same seven samples** were among the slowest eight in both runs, at about twice the usual time. So the
workload chose them. A request holds 160 KiB, or 320 of these updates, and only the busiest authorities' batches are larger. Each submission began with a window of one request, so its second waited for the receipts of its first.
At 150,000/s the mean batch is that large, and p90 was 1.45 s.

A submission now starts with as many bytes as the client has had sent and saved within the last resend delay. A new or idle client still starts with one request. This has not run on separate machines.
On one machine, four authorities with batches of 400 updates had a visibility p90 of 448 and 404 ms before, and 321 and 317 after (alternating runs; p99 553 and 546, against 512 and 380).
With so few authorities the estimate is at times a single request, since it counts only each one's newest.

## Returning authorities

| cause | change |
|---|---|
| They fetched all history from authorities, each of which serves half the ledger's rate at any delay | They take mirrors as peers while they lag |
| They also received every stream, which took 40% of their link and which they could not use. Each paused peer had a send queue of up to 32 MiB at every owner | A `Have` says that its sender syncs. Such a peer, and one that is silent and disconnected, gets no commitments |
| After ten minutes, six had stored everything in about 65 s and signed after 113 s. One thread read and hashed the history again for the builder, at 85 MB/s | It is read on up to eight threads |

With the first two, `peak-105.toml` saved 101,600/s from 5 s after the pause, against 89,600, and 100,400 in a later run. Six that returned beside a herd after 120 s signed after 23.2 s, where twice the floor is 22.
The outage of 600 s has not run again.

Letting the builder skip to the store's state would avoid most of that reading. It was not built: its duplicate filter would be incomplete for `max_ttl_ms`, and a build in that time would fork the node.

The faster cuts exposed an older fault in a test. A marker's reply shared the lane of votes, so a peer whose votes were throttled looked like one whose streams are late, and lost them.

## A committee of 100

`bench leaders --zones 3 --mirrors 0 --stream-rate 400 --duration-s 1`, 500 updates/s, took 38 ms of CPU per authority and simulated second with 40 members, and 113 ms with 100, the simulator included.
**The fastest-growing term is the digests in `Have`s**: n peers list n streams, so each authority looks up n² of them ten times a second. Those look-ups grew from 10% to 21% of the profile, or 6.7 times
for 2.5 times the members. They prevent nothing: on separate machines, 100 authorities saved 20,000 updates/s with 0.84 cores each, and visibility p99 was 0.68 s.

## Goodput past the limit

At 190,000 offered updates/s the landed build saved 140,800, against 151,400 at 150,000. The status samples of that run, for the median authority and per second:

| seconds of the run | 80 to 85 (150,000 offered) | 85 to 90 | 90 to 95 | 95 to 100 |
|---|---|---|---|---|
| updates committed | 3,520 | 4,280 | 3,820 | 2,390 |
| updates refused as `rate_limited` | 0 | 150 | 11,560 | 17,580 |
| duplicates | 40 | 400 | 1,040 | 1,080 |
| HTTP requests | 21 | 24 | 88 | 116 |
| cores in signature checks | 0.85 | 1.02 | 0.82 | 0.75 |
| replication p99 of recent commitments at the end, ms | 237 | 244 | 428 | 475 |

So the loss begins with the refusals, not with the load. It is not the CPU, and 2,390 is under half of both the stream's rate and the pacing's. Two causes fit, and the samples cannot separate them.
Refused updates are uploaded again, seven for each committed one, which adds about 100 Mbit/s to each authority's downlink and 1 Gbit/s to each client machine's uplink.
And the stream's congestion window at its minimum, 512 updates per replication of 0.2 s, gives about that rate; status does not report the window.

**Nothing was changed.** One machine does not show the fall: with four authorities and twice the streams' rate offered, the ledger saves the full rate. The next run should sample the window and the clients' links.
