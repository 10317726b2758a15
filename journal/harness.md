# The harness and its adversaries

Unless stated otherwise, runs were on a shared 8-core AMD EPYC VM at a load of 20 to 200, where the
cluster got 0.6 to 2 cores. They show correctness, not speed.

## Where Byzantine behavior lives

| option | result |
|---|---|
| Switches in the product | Rejected: the shipped binary must contain no attack. |
| A separate lying implementation | Rejected: it would have to follow consensus to be dangerous. |
| A sans-IO layer between the real node and its transport | Chosen. Real processes and the simulator share it. |

The price is that the node behind the layer does not know what was sent in its name. It pulls its own
flood commitments from peers, and the layer must hide the replies to a request flood from it.

Each behavior counts its actions by kind, because a single total hides a weak attack:

- A lying server is harmless until it is asked, and a leaf of the feed tree is never asked. Liars now
  advertise the next checkpoint and thin their feed. The same observation made mirrors audit other
  mirrors, not only authorities.
- In one 25 s run, `bad_sketch` altered 4 requested sketches and pushed 1,002 unrequested ones. Both
  count as actions, so a run in which no peer asks for a sketch passes; its report shows that.
- In 600 simulator seeds no cut was ever rejected, since no behavior attacked the validity rules.
  Flooding authorities now also propose cuts that break exactly one rule.
- `drip` first only delayed replies. Serving the shortest valid window is worse, because it trips no
  timeout. Review found that, not a run.

The P5 validator needs to know which offences must be proven. The adversary counts those that it
sent at once in reply to a request, and forked checkpoint votes. Three require a proof, since a fault may
drop one or two.

## Planted bugs

All eight are caught by the intended validator. Two needed more than expected:

- With the chunk digest and the state root unchecked, no wrong answer appeared. The store compares the
  digest a second time, so the mirrors stalled, which P4 and P5 reported. The patch now removes all three
  checks, and P1 reports a balance that is off by one.
- A premature watermark lasts only as long as a small catch-up. The scenario restarts
  the wiped mirror inside a partition, where it lasts for seconds.

The first real run of the fault scenarios found one product bug: an authority reported a watermark,
which fell after a wipe.

## Error replies, account histories and the stream

A review found three gaps in the checker. Every error was recorded like `behind`, no scenario read a history page
or a stream line, and a run that ended without a quorum claimed all promises although checks were skipped.

- **Errors.** We expected that `corrupt_disk` would need an exemption for 404 or 500. It does not: storage reports a
  missing, short or altered file as damage, which becomes `behind`. Six runs with 77,229 checked answers had no
  other error than the two that are allowed. Four damaged files under running and stopped mirrors, and two applied
  random faults. The first two damage runs hit no index file, because one covers 128 MiB, so three of the six
  used a build with 512 KiB.
- **Rate.** New kinds in `mix` would change what `time_to_current_max_s` counts, and a file with its own `mix` would
  never send them. A rate per mirror would grow with the herd, and a stream that starts at an old checkpoint reads
  seven more ahead. So one process for the whole cluster sends at most five reads a second, and streams start at
  the second-latest checkpoint. Their effect on the metrics was not measured.
- **Record.** A page is recorded as its length and a hash, so a violation names the query but not the wrong field.

With three temporary bugs in the mirror, `kill-and-pause` reported violations of P1: 67 for `behind` sent as 404,
31 for a `balance_after` that was one too high, and 6 for a stream line without its last update.

## The clients can cause the collapse that they measure

The first soak got 0.7 cores and certified 106 checkpoints in 430 s. The harness used half a core on
retries, and one authority refused 697,000 updates when 130,000 existed. Two causes:

- After a round of refusals the client library waited 2 to 4 s and then asked all n authorities again.
  It now pauses between attempts after the first round.
- The harness sent 400 requests/s whatever the load. It now sends one batch per authority every 100 ms,
  and larger ones as more are unanswered.

The next soak also had about 2 cores, so the gain of these changes alone was not measured. Reports now
warn when the load itself ran late. Running eight test clusters at once on one core failed two tests,
so the tests run two at a time. With a 10 s wait for updates in flight, `saved_share = 1` was also an
assertion on speed: an overloaded attack test saved 84%. Those tests now wait up to 100 s.

## Egress

Counting in the proxy forced all traffic through it, even on a real network. The kernel's per-socket
counters need no proxy. They miss what a socket sends in the last half second before it closes.

## The demo on two cores

Pinned to two shared cores, with 200 updates/s of 512 bytes on 8 Mbit/s links, the demo got 1.6 cores
and did not recover before the load ended. With 25 updates/s of 4 KiB it passed on 1.4 cores, so most of
its cost does not depend on the load. Survivors still answered `behind` for a moment during the catch-up
(99.4% current), probably because catch-up flows crowd out the feed on so slow a link. At 16 Mbit/s they
were 100% current, the time to current was 3.6 s, and the run used 1.1 cores. That hides the symptom
and leaves its cause, so the first version stays as `scenarios/slow-links.toml`.

## Tests that failed by chance

- The combined attack failed because `junk_feed` had no action. It pushed frames only after an offence that
  the adversary had counted, and its authority was banned for conflicting commitments, which are not counted.
  Attacks now learn of a ban from their peers' poll replies.
- The runbook's restart of an authority found its port in use. A test network's ports come from the ephemeral
  range, where any outgoing connection from 127.0.0.1 can take them. Such networks now listen on 127.0.0.2.
- The combined attack failed again, because `false_receipt` had no action. The client avoided its authority after
  39 updates, and the random draws gave all of them to other behaviors. Each attack now answers one submission first.

## The combined attack needs the whole machine

At commit `d1e59b5`, `combined::at_40_authorities` saved 99.72% of its updates within the drain timeout, and so failed, while
low-priority simulations shared its eight cores. No promise was violated. To tell load from a regression, its scenario then
ran alone, alternating with `c65446b`. All runs saved every update, with a visibility p99 of 13, 23, 10 and 20 s against 21 and 14 s.
Its 60 processes saturate that machine.

## A junk feed that reached no honest mirror

`junk_feed::at_10_authorities` failed once with "no action", and a shortened copy did so in 1 of 9 runs with each of
`c65446b` and `d1e59b5`. We first assumed that no mirror had chosen a faulty root, and then that mirrors chose before they
knew the authorities' zones. Both were wrong. The mirrors' status showed a faulty root whose only child was a Byzantine
mirror, with all others below it. Colluders give each other true data, and only a root forged frames, so nobody got junk.

A colluding relay now forges the frames with its root's key. The test's scenario and limits are unchanged.

## Measuring where a mirror's time goes

A mirror receives, sends, computes and writes at once, so its time has no exclusive split. The report gives each resource's
own share, from counters that need no root:

| question | source | rejected |
|---|---|---|
| waiting for a core | each thread's `schedstat` | the process's own file, which covers only its main thread |
| waiting for the disk, or for peers | the states of its threads, twice a second | delay accounting, which is off unless root enables it |
| bytes on the link | `sock_diag` for its peer sockets | the machine's IP counters, which count a tunnel's bytes twice; the proxy, which a real network lacks |

Samples used to get the time at which host 0 received them. On a saturated link that can be late by a varying amount, which would
distort rates by the second, so hosts now date them. Adding a host index to each mirror showed that `client_host` had
always held the counters of host 1.

## Taking CPU without root

| option | result |
|---|---|
| SIGSTOP in bursts | Not built. All threads stop together, so no hand-off waits for another core, and the node's run queue shows nothing. |
| `SCHED_FIFO` spinners | The first reproduction did this. It needs `CAP_SYS_NICE`. |
| The node under `SCHED_IDLE`, and ordinary spinners | Chosen. With `stolen_share = 0.5` on three cores, the spinners used 1.3 to 1.7 cores in each second. Any other program on those cores also preempts the node, so CI does not run it. |

The first run with a slow disk found a wrong status: at 3 MB/s, a mirror whose disk was 96% busy named `peers` in 94% of the samples.

There is no fault that limits memory. `RLIMIT_DATA` counts address space that the allocator merely retains, and the product
would not see it; a control group needs a privilege.

## The proxy's file descriptors

Each connection takes two, and one process may have 20,000. Running several hosts on one machine divides the nodes among
processes, but a connection then passes two or three of them, which multiplies both descriptors and copies. Instead, identical
processes now accept from the same ports, and keep each link's next free time in a shared mapping. That mapping is the
harness's only `unsafe` code; a locked file would cost three system calls per link and segment.

We first allowed for 64 connections from a mirror to others. With 300 mirrors and 10 authorities on a starved machine,
three processes held 30,000 to 36,000 descriptors, and ran out when the cluster began to reconnect. The estimate is now 160. With it, 260 mirrors got five processes,
which held 38,600 descriptors in the last of four samples, and ran for 140 s without an error. That machine was busy with other work, and its mirrors did not stay current in either
run, so no run of this size has passed yet.

## CI took 21 minutes

Each test ran once as its own process, on a loaded 32-core machine. All Rust tests together need about 1,500 s of CPU, which is
under a minute of that machine. The rest was waiting in sequence:

| step | time | change |
|---|---|---|
| clippy, the Python environment, and the build of the tests | not timed apart; the environment takes 28 s | all three at once, clippy in its own target directory |
| scenarios on real processes | about 20 s each at up to one core, two at a time; the suite's tests add up to 483 s | one for every four cores: 42 s for the suite |
| the Python tests | 300 s at 0.85 cores | with 16 cores or more, beside the Rust tests, which run at a lower priority |

With up to 11 cores, the tests run as before. cargo-nextest would also overlap the test binaries, but a fresh clone lacks it, and it would put
simulations that take every core beside tests with real-time limits.
