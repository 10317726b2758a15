# Back to rustls's record layer

The transport took the traffic keys from rustls and ran its own record layer on ring's AES-GCM, to save copies in a lone
mirror's catch-up ([catch-up.md](catch-up.md)). It had no key update, and was cryptographic code of our own, for speed
that a herd on 1 Gbit/s links does not need. The parent of the commit that adds this file still has it.

    cargo run --release --example throughput -- 262144 3000

(The example has since gained a third argument and another output; see [transport-cpu.md](transport-cpu.md).)

This gives the CPU time of both sides on one thread, kernel included. The figures are from a development build with the
transport at `opt-level = 3`, on an AMD EPYC virtual machine with AVX-512 and no instruction counters. Each is the median
and range of five alternating runs, in ns per byte.

| otherwise idle machine | own layer | rustls |
|---|---|---|
| chunks of 256 KiB | 1.39 (1.35 to 1.47) | 0.87 (0.78 to 1.00) |
| the same with AVX-512 masked off, `OPENSSL_ia32cap=":~0xC0230000"` | 1.33 (1.23 to 1.52) | 1.77 (1.58 to 2.30) |
| chunks of 16 KiB | 1.37 (1.27 to 1.43) | 1.05 (0.96 to 1.19) |
| chunks of 200 bytes | 17.7 (16.6 to 18.0) | 15.4 (15.0 to 15.8) |

The last three rows had a write buffer of 256 KiB, which made no difference in the first: 0.93 (0.74 to 1.18). So
rustls's default of 64 KiB stays. rustls reads 4 KiB at a time, so the socket below it has a read buffer, which is freed
whenever the connection is idle:

| read buffer, at a load of 18 | chunks of 256 KiB |
|---|---|
| none | 1.34 (1.21 to 1.43) |
| 64 KiB, kept for the control and live lanes | 1.26 (1.14 to 1.39) |
| 256 KiB, kept for the bulk lane | 0.95 (0.78 to 1.09) |

We expected the three extra copies to make rustls slower everywhere. The cipher matters more: aws-lc's is the faster with
AVX-512 and the slower without. There rustls costs 0.44 ns more per byte, or 5.5% of a core for a mirror that sends and
receives 1 Gbit/s. ring as rustls's provider might recover that, and was not tried.

Two more costs were not measured. A connection no longer encrypts on a second thread, which lowers the peak rate from a
single source. And rustls accepts padded records and session tickets, so an authenticated peer can make a node decrypt
bytes that no lease or message limit counts, at the cost of its own bandwidth.

This benchmark says nothing about a herd's time, which must be compared with the parent commit separately.

## ring where aws-lc has no vector AES

aws-lc 0.48 has AES-GCM for AVX-512 and for 128-bit registers, and ring 0.17 for AVX2 and for 128-bit registers. So a CPU with VAES but without AVX-512, such as Zen 3, now gets ring's
implementation of the same cipher suite, through rustls. There, the source of a lone catch-up fell from 555 to 700 ns per update to 432 to 439, and the replica from 700 to 770 to 603 to 657. Those are different machines of one type,
and no other change of [that pass](mirror-cpu.md#second-pass) touches the source's path.

A record layer of our own was considered again, and not built. In a profile of that replica, rustls's three copies were 37 ns per update, of which one has to stay.
