# Reads must not cost a mirror its freshness, or another client its share

All runs were on a 32-core machine at a load average of 100 to 350, one each, so only the large differences mean anything.

## Large replies

One client asked for 1,000 proven balances on each of 800 connections, within its share. The fair queue ordered the proofs, but
the event loops then encoded 1.4 MB for each reply, in arrival order. Replies are now encoded in the job that reads them, and a
batch of over 64 balances goes through that queue even without a proof. On a mirror with two cores:

| | `/livez`: median, worst | Another client's `current` read | The batches |
|---|---|---|---|
| `c8a83d6` | 3.7 s, 4.0 s | 4.5 s, 8.0 s | 302/s |
| now | under 0.01 s, 0.02 s | under 0.01 s, 0.04 s | 426/s |

The batches' gain includes the cheaper balance proofs of another change.

The regression test then failed in a third of its runs, with `/livez` at 0.4 to 1.2 s. Our first guess, the growth of the descriptor
table, was wrong. A profile showed the event loop in the kernel's page allocator: the test's client reads nothing, each socket took
its whole reply, and this virtual machine is slow to provide fresh pages. `TCP_NOTSENT_LOWAT` now limits that to 128 KiB.

## More threads than cores

A mirror that sees 32 cores has 32 event loops and 33 read workers. If it gets one core, the kernel gives its few protocol threads
1/70 of that each.

| Option | Why not |
|---|---|
| Few HTTP threads by default | Wastes a real 32-core machine, and four loops with five workers still outnumber sync. It exists as `http.max_threads`. |
| A higher nice value for HTTP threads | Nice also ranks them below every other process of the machine. A starved reader can hold the lock that a commit needs. |
| Normal priority for the first threads only | A connection stays on its loop, so some clients would be starved by chance. |
| Measure the time that threads wait for a core | Linux only, and it cannot tell whether sync needs more. |
| **Take turns while the mirror lags** | Chosen, and the only one built. The signal is the promise itself. |

While the newest known checkpoint is two ahead of the store, an event loop must hold one mutex to poll a connection, and only two
workers read. The other threads then sleep, and weigh nothing. The throttle outlasts the lag by 1 s, and four times as long each
time that the lag returns within 5 s, up to 64 s. A slow fsync so costs a second at one loop's rate, and a lasting overload lets the
mirror lag briefly once a minute. At first every lag renewed the whole period, so after one overload a slow fsync a minute kept the
throttle on for ever. A lag under the throttle now extends it only to 1 s after that lag.

A mirror started on 32 cores, was confined to one, and followed 10,000 updates/s. `wrk` ran on 256 connections for 25 s, beside a loop
of two status requests, a `current` read and a pause of 0.2 s.

| Load | `c8a83d6`: `current` answered; worst lag; `wrk` | Now |
|---|---|---|
| Single balances | 26 of 32; 6 checkpoints; 42,800/s | 80 of 80; 1 checkpoint; 29,700/s |
| 1,000 proven balances | 4 of 5, since each round took 5 s; not measurable; 172/s | 80 of 80; 1 checkpoint; 218/s |

## Stopping

After SIGTERM the protocol tasks run on, since a receipt or a `current` read needs them. Closing idle connections at once would
lose a request that the kernel holds and no thread has seen, so for 250 ms the server works as before, but each reply closes its
connection. Of 40 reads and 40 submissions in flight, all now get a reply.

## The cost of light reading

A mirror with 10 million accounts used 0.121 cores to follow a load of 20,000 updates/s. With 123 `bounded` reads a second it used 0.145
and 0.150, and with 89 `current` ones 0.163 and 0.170, probes included. That is 0.2 ms for a read that takes 0.02 ms under full load.
In the profile, hyper, axum and serde together have 3.8% of the samples and no function over 0.2%, so there is no hot spot to remove.
We attribute the rest to waking an idle thread with cold caches, and changed nothing.

## What remains

The event loops still parse request bodies and write to sockets in arrival order. Authorities are not throttled.
