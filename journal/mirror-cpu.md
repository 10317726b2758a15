# A mirror's CPU time

## Problem

On [separate machines](herd-on-separate-machines.md) a herd's member used 2.05 us per update at full rate, and 2.4 CPU s more in its first five seconds. One whose host took half of its cores
used about 4 us, out of a single core that it shared with the network tunnel. A survivor used 12 us.

## What the profiles showed

Profiles of `562d5078`, from those machines and from `bench catch-up-herd` with four mirrors of three cores on a loaded 32-core virtual machine:

| Cost | Size |
|---|---|
| First touches of memory | 1.1 to 1.6 us per update over 2 million updates; none after the first 5 s |
| Futexes, `epoll_wait` and their context switches, with three workers | 0.2 to 0.3 us per update, and less under load, where waiting threads batch their work |
| Decoding into cold buffers, from payloads that had left the cache | 0.26 us |
| On survivors, filling the page cache with the chunks that they served | about a quarter of their samples |
| Heartbeats | 200 connections, each with a packet and a wake-up per second in both directions |

A scratch program read 400 random chunks of a cold file: 330 us of CPU time each through the page cache, 265 with `RWF_DONTCACHE`, and 75 by direct I/O.

## Changes

| Change | Reason |
|---|---|
| A mirror's runtime has a worker for every second core | With one worker, a batch of inputs costs one wake-up. |
| Up to 12 chunks are verified on the sync task if it runs on time | They are still in its cache, and are announced 10 ms earlier. |
| A write starts as soon as the last one has ended | Buffers live for milliseconds instead of 70 ms. It also removed six of the store's ten settings. |
| A job executes only if the next checkpoint got a chunk | Otherwise each small write would cost a second job. |
| Old chunks skip the store's cache, and their buffers come from a stack | The next chunk is decoded into warm memory. |
| A commit exchanges the two copies of the state | Writes and status reads waited for the copy of all balances under the lock. |
| Chunks for peers are read by direct I/O, unless the peer takes over 2.5 Gbit/s | See above. A fast peer needs readahead. |
| jemalloc keeps free pages for 60 s, and has no separate arena for large buffers | A live node purged its index buffers between two runs, and touched them again. |
| Idle connections send a fifth of the heartbeats, and all heartbeats share wake-ups | See [connections.md](connections.md#idle-connections). |
| The genesis keys load after the state, and genesis balances stay out of the page cache | With a cold cache both competed for the first 0.57 s. |
