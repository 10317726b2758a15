//! The replica's state machine: feed, reconciliation, ranges, peers and freshness.
