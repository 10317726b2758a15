# Resends filled a slow link between authorities

**Found by** an independent tester (a model). Two sites shared 1 Mbit/s, of which the load used 64%. After one burst of
1,000 updates, or a pause of one site, under 10 updates/s were saved and the ledger did not recover.

**Cause.** A peer that had not acknowledged the newest commitment got it again every 1.5 s, although earlier copies were still
in flight. The next commitment waited behind them, and so was resent even more often.

**Fix.** The owner sends a small marker behind its commitments, and resends only 0.5 s after the marker's reply.
Exponential backoff was rejected by calculation: each commitment still costs about four copies, and recovery from a
full disk would wait for the longest delay. Send leases do not see the buffers of the kernel and of proxies.

**Test.** `slow_replication_stops_intake_and_only_a_loss_causes_many_resends` allows no resend while a copy is in flight.
The tester's script now saves all updates, with no resend: the backlog is gone after 30 s (burst) and 50 s (pause).

**Cost.** Peer protocol 6. A commitment that a connected peer dropped is first resent after 3 s instead of 1.5 s.
