//! Decides whether mirrors should use relays. Those cost a fixed number of messages and add a few batch
//! intervals to a read, so they pay only once direct probes would cost more.

use std::{mem, time::Duration};

/// Covers the interval of idle probes.
const PERIOD: Duration = Duration::from_secs(2);

/// Counts the probes of all mirrors, direct or through any relay, so its result does not depend on their
/// choice. A faulty node can raise the count, which only makes mirrors use relays.
pub(in crate::machine) struct ProbeDemand {
    max_direct_count: u64,
    period_end: Duration,
    count: u64,
    previous_count: u64,
}

impl ProbeDemand {
    pub fn new(max_direct_probes_per_s: u32) -> Self {
        Self {
            max_direct_count: u64::from(max_direct_probes_per_s) * PERIOD.as_secs(),
            period_end: Duration::ZERO,
            count: 0,
            previous_count: 0,
        }
    }

    pub fn add_probes(&mut self, now: Duration, probe_count: u64) {
        if self.period_end <= now {
            self.previous_count = mem::take(&mut self.count);
            self.period_end = now + PERIOD;
        }
        self.count += probe_count;
    }

    pub fn prefers_relays(&self) -> bool {
        self.count.max(self.previous_count) > self.max_direct_count
    }
}
