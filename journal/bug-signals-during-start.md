# Signals during the start

**Found by** a code review (by a model). An early SIGHUP or SIGTERM killed a node, and a later SIGTERM waited until the
store had opened.

**Cause.** The handlers were installed after the settings had loaded, and the thread that polled them also ran the
blocking start.

**Fix.** They are installed before any file is read, and the node runs on another thread. An exit in the middle of a
start is a crash, which storage already survives. No program can handle a signal that arrives before it has installed a
handler, so that much of the window remains.

**Test.** Two tests in `crates/cli/tests/cli/signals.rs` hold the start at a FIFO. Both failed before.

**Cost.** One thread.
