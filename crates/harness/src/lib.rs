//! Scenarios, Byzantine nodes, the history checker and benchmarks.
