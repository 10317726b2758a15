//! A link of fixed bandwidth that connections share, also those of different processes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::scenario::BYTES_PER_MBIT;

pub const MAX_SEGMENT_SIZE: usize = 64 << 10;
const MIN_SEGMENT_SIZE: usize = 1500;

/// Idle time that a link may make up for. Without it, late timers would lower the rate.
const BURST_NS: u64 = 10_000_000;

/// A connection reserves one segment at a time, so busy connections are served round robin.
pub struct Link {
    bytes_per_s: f64,
    /// On the monotonic clock, which unlike an `Instant` means the same in every process.
    busy_until_ns: &'static AtomicU64,
}

impl Link {
    pub fn new(mbit_s: f64, busy_until_ns: &'static AtomicU64) -> Self {
        busy_until_ns.fetch_max(read_monotonic_ns(), Ordering::Relaxed);
        Self { bytes_per_s: mbit_s * BYTES_PER_MBIT, busy_until_ns }
    }

    /// About a millisecond of traffic, which bounds how long one connection delays another.
    pub fn get_segment_size(&self) -> usize {
        ((self.bytes_per_s / 1000.0) as usize).clamp(MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE)
    }

    /// Queues `byte_count` bytes, and returns the time at which the last has been transmitted, or
    /// `now` if that is later.
    pub fn reserve_bytes(&self, now: Instant, byte_count: usize) -> Instant {
        let now_ns = read_monotonic_ns();
        let duration_ns = (byte_count as f64 * 1e9 / self.bytes_per_s) as u64;
        self.busy_until_ns.fetch_max(now_ns.saturating_sub(BURST_NS), Ordering::Relaxed);
        let end_ns = self.busy_until_ns.fetch_add(duration_ns, Ordering::Relaxed) + duration_ns;
        now + Duration::from_nanos(end_ns.saturating_sub(now_ns))
    }
}

fn read_monotonic_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}
