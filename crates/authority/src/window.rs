//! Congestion control for this authority's stream.
//!
//! The streams' rates together may exceed what the committee can check and log. The excess would
//! queue at every receiver, ahead of the commitments that votes need. See journal/rate-limits.md.

use std::time::Duration;

/// Carries the default stream rate at a delay of 0.5 s, whatever queues other streams cause.
const MIN_UPDATE_COUNT: u64 = 512;
/// The queueing delay at which the window is steady.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(200);

/// Limits the stream's updates in flight: those that no quorum has acknowledged yet.
pub(crate) struct CongestionWindow {
    update_count: u64,
    /// The shortest replication so far, which estimates the delay without queues.
    base_delay: Duration,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { update_count: u64::MAX, base_delay: Duration::MAX }
    }
}

impl CongestionWindow {
    pub fn compute_free_count(&self, in_flight_count: u64) -> u64 {
        self.update_count.saturating_sub(in_flight_count)
    }

    /// Records that `acknowledged_count` of `in_flight_count` updates reached a quorum after `delay`,
    /// of which the peers' pacing explains up to `pacing_delay`. Over one round trip, a delay above
    /// the target scales the window by target / delay, and one below it at most doubles the window.
    pub fn record_replication(
        &mut self,
        acknowledged_count: u64,
        in_flight_count: u64,
        delay: Duration,
        pacing_delay: Duration,
    ) {
        self.base_delay = self.base_delay.min(delay);
        let target = self.base_delay + pacing_delay + TARGET_QUEUE_DELAY;
        let error = delay.abs_diff(target).div_duration_f64(delay.max(target));
        let step = (acknowledged_count as f64 * error) as u64;
        self.update_count = if delay <= target {
            self.update_count.saturating_add(step)
        } else {
            self.update_count.min(in_flight_count).saturating_sub(step).max(MIN_UPDATE_COUNT)
        };
    }
}
