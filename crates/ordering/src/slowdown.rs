//! Estimates how much slower the committee is than the base timeouts assume.
//!
//! Slow disks, CPUs or links make single views fail long before more than f fail in a row, and each
//! such view suspends an honest leader. See journal/slow-committees.md.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use quorumsync_types::AuthorityIndex;

/// The time from a proposal to its finalization that counts as one unit of slowdown.
const FINALIZATION_TIME_UNIT: Duration = Duration::from_millis(150);
/// The same for one fsync. A view waits for up to twelve in a row.
const COMMIT_TIME_UNIT: Duration = Duration::from_millis(33);
const MAX_SLOWDOWN: u32 = 16;

#[derive(Default)]
pub(crate) struct SlowdownEstimator {
    pub max_faulty: usize,
    leaders: Vec<AuthorityIndex>,
    /// From the proposal to the finalization, in the last finalized view of each of `leaders`.
    finalization_times: BTreeMap<AuthorityIndex, Duration>,
    committee_slowdown: u32,
    last_commit_time: Duration,
    /// Reacts within one view, while `committee_slowdown` needs the views of half of the leaders.
    disk_slowdown: u32,
}

impl SlowdownEstimator {
    pub fn new(max_faulty: usize) -> Self {
        Self { max_faulty, ..Self::default() }
    }

    pub fn get_slowdown(&self) -> u32 {
        self.committee_slowdown.max(self.disk_slowdown).clamp(1, MAX_SLOWDOWN)
    }

    pub fn set_leaders(&mut self, leaders: Vec<AuthorityIndex>) {
        self.finalization_times.retain(|leader, _| leaders.contains(leader));
        self.leaders = leaders;
    }

    /// Takes the time that half of the leaders reach, and at least f + 1. So one of them is honest,
    /// however many views the faulty ones lead.
    pub fn record_finalization(&mut self, view: u64, duration: Duration) {
        let leader = self.leaders[(view % self.leaders.len() as u64) as usize];
        self.finalization_times.insert(leader, duration);
        let mut durations = Vec::from_iter(self.finalization_times.values().copied());
        durations.sort_unstable_by_key(|&duration| Reverse(duration));
        let index = (self.leaders.len() / 2).saturating_sub(1).max(self.max_faulty);
        let duration = durations.get(index).copied().unwrap_or_default();
        self.committee_slowdown = duration.div_duration_f64(FINALIZATION_TIME_UNIT) as u32;
    }

    /// One slow fsync has no effect.
    pub fn record_commit(&mut self, duration: Duration) {
        let sustained = std::mem::replace(&mut self.last_commit_time, duration).min(duration);
        self.disk_slowdown = sustained.div_duration_f64(COMMIT_TIME_UNIT) as u32;
    }
}
