//! A link of fixed bandwidth that connections share.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scenario::BYTES_PER_MBIT;

pub const MAX_SEGMENT_SIZE: usize = 64 << 10;
const MIN_SEGMENT_SIZE: usize = 1500;

/// Idle time that a link may make up for. Without it, late timers would lower the rate.
const BURST: Duration = Duration::from_millis(10);

/// A connection reserves one segment at a time, so busy connections are served round robin.
pub struct Link {
    bytes_per_s: f64,
    busy_until: Mutex<Instant>,
}

impl Link {
    pub fn new(mbit_s: f64) -> Self {
        Self { bytes_per_s: mbit_s * BYTES_PER_MBIT, busy_until: Mutex::new(Instant::now()) }
    }

    /// About a millisecond of traffic, which bounds how long one connection delays another.
    pub fn get_segment_size(&self) -> usize {
        ((self.bytes_per_s / 1000.0) as usize).clamp(MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE)
    }

    /// Queues `byte_count` bytes, and returns the time at which the last has been transmitted.
    pub fn reserve_bytes(&self, now: Instant, byte_count: usize) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let start = (*busy_until).max(now - BURST);
        *busy_until = start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
        *busy_until
    }
}
