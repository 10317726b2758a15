//! The intervals at which streams batch their work.
//!
//! Commitments and `Have`s cost the committee a number of messages that grows with the square of
//! its size, whether or not cuts keep up. Batching much finer than cuts gains no latency, so when
//! cuts slow down these intervals stretch with them, which leaves the CPU to consensus.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, Samples};

use crate::Limits;

const OVERLOAD_SLOWDOWN: u32 = 3;
const MAX_SLOWDOWN: u32 = 5;
const CHECK_INTERVAL_PER_AUTHORITY: Duration = Duration::from_micros(1250);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// What each unit of `timeout_slowdown` may add between the creation of a cut and its arrival.
const PROPOSAL_DELAY_UNIT: Duration = Duration::from_millis(300);

pub(crate) struct Pacing {
    batch_interval: Duration,
    check_interval: Duration,
    last_finalization_time: Duration,
    finalization_intervals: Samples<9>,
    slowdown: u32,
    /// The factor by which consensus stretches its timeouts.
    pub timeout_slowdown: u32,
}

impl Pacing {
    pub fn new(now: Duration, limits: &Limits, authority_count: usize) -> Self {
        Self {
            batch_interval: limits.batch_interval,
            check_interval: MAX_CHECK_INTERVAL
                .min(CHECK_INTERVAL_PER_AUTHORITY * authority_count as u32),
            last_finalization_time: now,
            finalization_intervals: Samples::default(),
            slowdown: 1,
            timeout_slowdown: 1,
        }
    }

    /// Takes the intervals of another era, and keeps the measurements.
    pub fn enter_era(&mut self, now: Duration, limits: &Limits, authority_count: usize) {
        let Self { batch_interval, check_interval, .. } = Self::new(now, limits, authority_count);
        (self.batch_interval, self.check_interval) = (batch_interval, check_interval);
        // A standby has seen no finalization, which must not count as a stall.
        self.last_finalization_time = now;
        self.update_slowdown(now);
    }

    pub fn record_finalization(&mut self, now: Duration) {
        self.finalization_intervals.add_sample(now - self.last_finalization_time);
        self.last_finalization_time = now;
        self.update_slowdown(now);
    }

    /// Follows the median interval between finalizations, or a stall of more than a failed view.
    pub fn update_slowdown(&mut self, now: Duration) {
        let stall = self.get_stall_duration(now);
        let interval = self.finalization_intervals.compute_percentile(50).max(stall / 4);
        self.slowdown = (interval.div_duration_f64(CUT_INTERVAL) as u32).clamp(1, MAX_SLOWDOWN);
    }

    /// The time since the last finalization.
    pub fn get_stall_duration(&self, now: Duration) -> Duration {
        now - self.last_finalization_time
    }

    /// The factor by which cuts are slower than usual.
    pub fn get_slowdown(&self) -> u32 {
        self.slowdown
    }

    /// How much later than usual an honest leader's proposal may arrive. Unlike `slowdown`, faulty
    /// leaders cannot raise it.
    pub fn get_proposal_tolerance(&self) -> Duration {
        PROPOSAL_DELAY_UNIT * self.timeout_slowdown.saturating_sub(1)
    }

    /// Whether most cuts take three times as long as usual, or none was finalized for 3 s.
    pub fn is_overloaded(&self) -> bool {
        self.slowdown >= OVERLOAD_SLOWDOWN
    }

    /// The least time between this authority's commitments, unless one is large.
    pub fn get_batch_interval(&self) -> Duration {
        self.batch_interval * self.slowdown
    }

    /// The least time between checks of peers' commitments, and so between their fsyncs.
    /// Checks that `are_full` gain little from more batching.
    pub fn get_check_interval(&self, are_full: bool) -> Duration {
        self.check_interval * self.slowdown / if are_full { 4 } else { 1 }
    }

    /// The time between broadcast `Have`s. An empty one carries only a clock reading and progress.
    pub fn get_have_interval(&self, is_empty: bool) -> Duration {
        let interval = 2 * self.get_check_interval(false);
        if is_empty { interval.max(CUT_INTERVAL) } else { interval }
    }
}
