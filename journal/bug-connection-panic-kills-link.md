# A panic in a connection's task cut a link off for good

**Found by** a code review (by a model). No input is known that causes such a panic.

**Cause.** Nobody awaited the transport's tasks. After a panic the link still listed the dead connection, so it queued
frames for it, reported no disconnect, and never dialed again.

**Fix.** A panic while dialing or exchanging frames is an error of that connection. Exiting was rejected: one message
that reaches a bug in a decoder would then stop every node.

**Test.** `link_reconnects_after_a_panic_on_a_received_message` times out without the fix.

**Cost.** None.
