# Baseline

The tag `baseline` is commit `c610b97cf01f8622de453a47759152cf8554b9ab`. Each figure is one run on an
otherwise idle 32-core AMD EPYC virtual machine with 128 GiB.

```sh
git checkout baseline
cargo build --release --workspace
target/release/quorumsync-harness bench catch-up --updates 12000000 --seed 11 \
    --source-cpus 0 --replica-cpus 2
target/release/quorumsync-harness run demo
```

| Catch-up on one core | 12 million updates | 1.2 million updates |
|---|---|---|
| Time | 12.65 s | 2.04 s |
| Updates/s | 948,000 | 589,000 |
| CPU ns per update: replica, source | 1,000, 768 | 1,592, 1,125 |
| Peak memory | 338 MiB | 301 MiB |
| Disk bytes per update byte | 1.106 | 1.096 |
| p99 of `as_of`, of update status | 1.09, 1.11 ms | 1.05, 1.16 ms |
| Restart | 0.51 s | 1.78 s |

The demo exited with status 0. Its slowest mirror was current after 5.35 s, and it checked 4,894 answers
and 10,852 receipts.

## Later commits

Commit `6170d45` took 12 million updates at 926,000 to 956,000/s in three runs on the same machine. The
baseline lies within that range, so the changes in [catch-up.md](catch-up.md) show no end-to-end gain at
this size. For 1.2 million it reached 730,000/s, in one run.

The demo of commit `901643a`, under `taskset -c 0,1`, was current after 8.78 s and checked 4,399 answers.
It exited with status 3: no promise was violated, but an expectation was missed or an attack took no
action. Which one was not recorded. The core counts differ, so the two demo times are not comparable.

## A failed attempt

The first runs had a timeout of 150 s, which every 12-million run of both commits exceeded, apparently
while generating history. For the figures above, nine histories were generated at once, in 283 s, and
then measured one at a time.
