//! Decides which mirrors should use relays. Those cost a fixed number of messages and add a batch interval
//! to a read, so they pay only once direct probes would cost more.

use std::{collections::BTreeSet, mem, time::Duration};

use quorumsync_types::NodeId;

/// Covers the interval of idle probes.
const PERIOD: Duration = Duration::from_secs(2);

/// Counts the probes of all mirrors, direct or through any relay, so its result does not depend on their
/// choice. A faulty node can raise the count, which only makes the busier mirrors use relays.
pub(in crate::machine) struct ProbeDemand {
    max_direct_count: u64,
    period_end: Duration,
    count: u64,
    previous_count: u64,
    /// The senders of this period's direct probes.
    mirrors: BTreeSet<NodeId>,
    previous_mirror_count: usize,
}

impl ProbeDemand {
    pub fn new(max_direct_probes_per_s: u32) -> Self {
        Self {
            max_direct_count: u64::from(max_direct_probes_per_s) * PERIOD.as_secs(),
            period_end: Duration::ZERO,
            count: 0,
            previous_count: 0,
            mirrors: BTreeSet::new(),
            previous_mirror_count: 0,
        }
    }

    pub fn add_probes(&mut self, now: Duration, probe_count: u64) {
        if self.period_end <= now {
            self.previous_count = mem::take(&mut self.count);
            self.previous_mirror_count = mem::take(&mut self.mirrors).len();
            self.period_end = now + PERIOD;
        }
        self.count += probe_count;
    }

    pub fn add_direct_probe(&mut self, now: Duration, mirror: NodeId) {
        self.add_probes(now, 1);
        self.mirrors.insert(mirror);
    }

    pub fn prefers_relays(&self) -> bool {
        self.count.max(self.previous_count) > self.max_direct_count
    }

    /// Returns the interval that gives each mirror an equal share of the direct probes, or 0 while the
    /// demand is within the limit.
    pub fn compute_direct_interval_ms(&self) -> u16 {
        if !self.prefers_relays() {
            return 0;
        }
        let mirror_count = self.mirrors.len().max(self.previous_mirror_count) as u64;
        (PERIOD.as_millis() as u64 * mirror_count)
            .checked_div(self.max_direct_count)
            .and_then(|interval_ms| interval_ms.max(1).try_into().ok())
            .unwrap_or(u16::MAX)
    }
}
