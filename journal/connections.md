# Stalled connections, duplicate mirrors and descriptors

Options without a measurement were rejected by argument.

## Stalls

A TCP proxy that stopped forwarding, but kept acknowledging, left a mirror without a redial for 90 s and halted a
ledger. Only keepalive and `TCP_USER_TIMEOUT` detected dead connections, and the proxy satisfies both.

| Option | Result |
|---|---|
| Each state machine times out its requests | Covers neither one-way traffic nor the listener, and repeats the logic per machine |
| Ping and reply | The ping waits behind data, so a slow link or backpressure looks like a stall |
| One-way heartbeats, and a timeout on each pending read | Chosen. Any byte counts, and a node that does not read runs no timer |

A proxy may also swallow the close. The sender of a one-way stall then learns of it only when the receiver's heartbeats
stop, after two timeouts. The 10 s goal therefore limits the timeout to less than 5 s; it is 4 s, with a heartbeat
after 1 s. That costs an authority with 1,900 idle connections 1,900 small writes and reads a second. Neither that cost
nor the rate of false timeouts on a saturated link has been measured at full scale.

Replacing the connection did not name the cause. When every connection from a mirror stalled toward the authority
after its handshake, the mirror reported it after 14.2 s, and not within 60 s if the proxy forwarded the close. An
authority reports no mirror. Counting every reset as a stall would also report restarts, and a new frame type cannot
interrupt a half-written frame. So the receiver sends TLS `close_notify`, which nothing else sends. In one run on loopback, with
either proxy, the connection was replaced after 4.1 s and the stall reported after 8.1 s.

In one run each of `scenarios/faults/stalled-connections.toml` (debug builds, 4 authorities, one machine), nodes of
`ab818bb` certified no further checkpoint and saved 11% of the updates. With heartbeats the ledger paused for 4.1 s and
saved all.

`TCP_USER_TIMEOUT` had to go, since it also expires on a zero window. Timeouts advance in steps of 1.5 s, because a plain
deadline expires during a pause of the whole host, when no peer could have sent a heartbeat. Heartbeats hold no lease,
so they need a rate limit of their own.

## Idle connections

A mirror in a zone of 100 held about 200 connections, and used few of them. Behind a network tunnel in user space, each of their heartbeats
cost two packets and a wake-up on both machines.

| Option | Result |
|---|---|
| A longer interval for all, with the same timeout | Leaves too little margin for a machine that is short of CPU |
| Close unused lanes | A close that crosses a message loses it, and the next pull would wait for a handshake |
| Heartbeats only as acknowledgements of messages | A receiver that awaits pushes would not notice a stall |
| Each side derives idleness from the messages that it has seen | The two sides disagree for as long as a message is queued on a slow link |
| Each side marks its heartbeats once it has sent no message for 10 s, and both slow down only if both do | Chosen. Any other received byte, even of an incomplete record, restores the short interval |

A stall of such a connection is noticed after 8 s, or 4 to 5 s after its next message. The simulator still uses 4 s for all.

## Two mirrors with one certificate

Each new connection replaced the other process's, and 37 of 41 reads on the first mirror failed.

| Option | Result |
|---|---|
| Serve both | Sync keeps its state per identity. Sending every frame to both doubles that identity's bandwidth |
| Keep whichever connected first | A simultaneous start can split the authorities, so that neither has a quorum |
| Keep whichever started first | Chosen. All nodes agree without coordination |

Authorities are exempt: a connection under backpressure does not time out, and could lock out a restarted authority.

## Descriptors

HTTP could take half of the limit and handshakes 512, so at 1,024 storage got `EMFILE` and the node exited. Smaller caps
alone are not enough, because both listeners counted an evicted connection as closed before its task had run. They now
wait for the close. Evicting from the address with the most handshakes also picked an authority's three lanes before
idle sockets with one address each, so three handshakes from each authority's address no longer count.

## Many mirrors at once

600 mirrors that return together open up to 1,800 connections to each authority. With room for 512 handshakes, the newest
evicted the oldest. The limit is now 2,048, still within a quarter of the shared descriptors. Redials had a fixed back-off
from the start of the attempt, so peers that timed out together retried together. A random delay now follows the end of
every attempt. Both faults were found by reading, and neither gain was measured.
