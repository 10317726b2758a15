//! Request limits and deadlines that adapt to the link, from 1 Mbit/s to many Gbit/s.

use std::{ops::RangeInclusive, time::Duration};

use quorumsync_types::Samples;

const SAMPLE_COUNT: usize = 15;
const INITIAL_LATENCY: Duration = Duration::from_millis(200);
/// Absorbs scheduling noise when replies are small and fast.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_DOUBLINGS: u32 = 2;

/// An overdue request is abandoned this long after its deadline. Until then its reply is accepted.
pub(super) const ABANDON_DELAY: Duration = Duration::from_secs(8);

/// Derives a timeout from recent reply latencies.
///
/// It uses their median: slow peers deliver few replies, so they cannot stretch the timeout by
/// answering just in time, as they could with a mean and a variance.
#[derive(Debug)]
pub(super) struct TimeoutEstimator {
    samples: Samples<SAMPLE_COUNT>,
    /// Cached, because every scheduling decision reads it.
    median: Duration,
    doubling_count: u32,
    doubled_at: Duration,
}

impl Default for TimeoutEstimator {
    fn default() -> Self {
        Self {
            samples: Samples::default(),
            median: INITIAL_LATENCY,
            doubling_count: 0,
            doubled_at: Duration::ZERO,
        }
    }
}

impl TimeoutEstimator {
    pub fn median(&self) -> Duration {
        self.median
    }

    pub fn has_samples(&self) -> bool {
        self.samples.count_samples() > 0
    }

    /// Doubles with each timeout since the last reply.
    pub fn get_back_off_factor(&self) -> u32 {
        1 << self.doubling_count
    }

    pub fn compute_timeout(&self) -> Duration {
        (self.compute_base_timeout() * self.get_back_off_factor()).min(MAX_TIMEOUT)
    }

    /// The timeout while reads wait for the data. Only replies raise it, so silent peers cannot.
    pub fn compute_live_timeout(&self) -> Duration {
        if self.has_samples() {
            self.compute_base_timeout()
        } else {
            INITIAL_LATENCY + TIMEOUT_MARGIN
        }
    }

    fn compute_base_timeout(&self) -> Duration {
        self.median * 3 + TIMEOUT_MARGIN
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.samples.add_sample(latency);
        self.median = self.samples.compute_percentile(50);
        self.doubling_count = 0;
    }

    /// Doubles the timeout, once for all requests that were sent under the same one.
    pub fn record_timeout(&mut self, sent_at: Duration, now: Duration) {
        if sent_at >= self.doubled_at {
            self.doubling_count = MAX_DOUBLINGS.min(self.doubling_count + 1);
            self.doubled_at = now;
        }
    }
}

/// A delay-based limit on the bytes in flight. It doubles each round trip while replies are prompt
/// and the limit is in use, and halves each round trip while they are not.
#[derive(Debug)]
pub(super) struct ByteLimit {
    bounds: RangeInclusive<u64>,
    /// A least `limit` that overrides `bounds`.
    floor: u64,
    limit: u64,
    in_flight: u64,
}

impl ByteLimit {
    pub fn new(bounds: RangeInclusive<u64>) -> Self {
        Self { limit: *bounds.start(), bounds, floor: 0, in_flight: 0 }
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    pub fn has_capacity(&self) -> bool {
        self.in_flight < self.limit
    }

    pub fn is_in_use(&self) -> bool {
        self.in_flight > 0
    }

    pub fn acquire_bytes(&mut self, byte_count: u64) {
        self.in_flight += byte_count;
    }

    pub fn release_bytes(&mut self, byte_count: u64) {
        self.in_flight -= byte_count;
    }

    pub fn set_floor(&mut self, floor: u64) {
        (self.floor, self.limit) = (floor, self.limit.max(floor));
    }

    /// Adapts the limit to a reply of `byte_count` bytes, before those are released.
    pub fn record_reply(&mut self, byte_count: u64, is_prompt: bool) {
        if !is_prompt {
            self.limit = self.limit.saturating_sub(byte_count / 2);
        } else if self.in_flight * 2 >= self.limit {
            self.limit += byte_count;
        }
        self.limit = self.limit.clamp(*self.bounds.start(), *self.bounds.end()).max(self.floor);
    }
}
