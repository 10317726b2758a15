# The transport's CPU time

TLS, sockets and their wake-ups cost a mirror 1.17 us per update in a herd. We expected copies to dominate, since rustls makes
three on the way in. In a profile of a herd of 20 on 200 Mbit/s links, all of `memmove` was 4% of a mirror's time and AES 2%,
while `epoll_wait` and `futex` with their context switches were 18%. So the aim became fewer wake-ups.

## Method

    cargo build --release --example throughput
    unshare --net sh -c 'ip link set lo up mtu 60000; tc qdisc add dev lo root tbf rate 1gbit burst 64k limit 30mb
        target/release/examples/throughput 230000 1000 16'

Sixteen senders share a link of 1 Gbit/s to one receiver. The uncapped case has no `tc` and four senders. Figures are us of CPU
time per chunk of 230,000 bytes, kernel included: the median and range of three alternating runs, on an AMD EPYC virtual machine
at a load of 80 to 130 on 32 cores. A chunk holds 508 updates.

| | 1 Gbit/s: receive | wake-ups per chunk | uncapped: send | receive | Gbit/s |
|---|---|---|---|---|---|
| before | 284 (268 to 311) | 4.0 | 112 (105 to 122) | 88 (85 to 104) | 9.6 |
| `SO_RCVLOWAT` | 202 (175 to 217) | 1.1 | 100 (98 to 108) | 80 (79 to 89) | 9.9 |
| and a whole chunk per write | 195 (174 to 197) | 1.1 | 78 (75 to 84) | 69 (66 to 74) | 12.6 |

Over 4,000 chunks the capped link carried 970 to 981 Mbit/s before, and 974 to 978 after.

- **`SO_RCVLOWAT`** is the rest of the frame less one TLS record, which rustls may already hold, so it never delays a frame. A
  timer lowers it after 100 ms, because arrival reports and the stall detector must see a sender that trickles. No crate in use
  wraps the option, hence the one `unsafe` call. Unread bytes might slow the growth of the receive window. Over a TUN device with
  a round trip of 50 ms, a plain BBR socket with this rule got its first 200 chunks in 1.12 to 1.21 s, and 1.13 to 1.19 s without. With an MTU of 1,500 the shaper's own work hid everything else.
  The first version kept the threshold of the first pending read, although tokio-rustls had filled a part of that read's buffer.
  The last frame of a burst then waited for the timer. The benchmark, whose links never idle, did not show it; a test did.
- **A whole chunk per write** replaces four system calls by one. [tls-records.md](tls-records.md) found no gain from this, with
  both sides on one thread, where a write wakes nobody.

## In a herd

Twenty mirrors on 200 Mbit/s links fetched 440,000 updates, half of them with the threshold switched off, at a load of 60 to 77.
The median mirror of each half, in us per update for the whole process:

| run | without `SO_RCVLOWAT` | with it |
|---|---|---|
| 1 | 4.93 | 4.41 |
| 2 | 5.09 | 4.49 |
| 3 | 4.26 | 3.88 |

Both halves took the same time. One tokio worker instead of three, compared in the same way before verification left the sync task,
saved 9% and 11% (and 22% in a run on a saturated machine). It was not adopted, since it caps a mirror at one core's rate.

## No gain

With messages of 200 bytes, sending and receiving one took 9.9 us (9.1 to 9.9), most of it in the kernel.

| tried | us per message |
|---|---|
| a thread-local read buffer instead of an allocation per wake-up | 10.7 (9.3 to 11.9) |
| and one heartbeat timer that is postponed, instead of one per write | 9.4 (8.8 to 9.6) |

Both are within the noise, and were dropped. Small messages get cheaper only by being fewer.

rustls's unbuffered interface, as read in version 0.23.49, still copies each decrypted record, so it would save one cached copy of three.
Kernel TLS is not available on these machines.

## What remains

A received feed frame is decoded into one allocation per update. Freeing and cloning those is roughly 4% of a live mirror's profile.
Slices of the frame would avoid that, but the feed's pool would then have to count whole frames, or a faulty root could pin
megabytes with one update.
