//! The time input of the sans-IO state machines.

use std::time::{Duration, SystemTime};

/// One reading of both local clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never steps, and it counts suspension.
    pub monotonic: Duration,
    /// The wall clock, which may be wrong and may step in either direction.
    pub unix_ms: u64,
}

/// Reads the wall clock. State machines take a [`Now`] instead.
pub fn read_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
