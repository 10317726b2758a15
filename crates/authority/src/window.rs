//! Congestion control for this authority's stream.
//!
//! The streams' rates together may exceed what the committee can check and log. The excess would
//! queue at every receiver, ahead of the commitments that votes need. See journal/rate-limits.md.

use std::time::Duration;

/// Carries the default stream rate at a delay of 0.5 s, whatever queues other streams cause.
const MIN_UPDATE_COUNT: u64 = 512;
/// The queueing delay at which the window is steady.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// If replication stays late at the smallest window for this long, the path itself has become slower.
const BASE_DELAY_TIMEOUT: Duration = Duration::from_secs(10);

/// Limits the stream's updates in flight: those that no quorum has acknowledged yet.
pub(crate) struct CongestionWindow {
    update_count: u64,
    /// The shortest replication so far, which estimates the delay without queues.
    base_delay: Duration,
    late_since: Option<Duration>,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { update_count: u64::MAX, base_delay: Duration::MAX, late_since: None }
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
        now: Duration,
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
        let is_late_at_minimum = delay > target && self.update_count == MIN_UPDATE_COUNT;
        self.late_since = is_late_at_minimum.then(|| self.late_since.unwrap_or(now));
        if self.late_since.is_some_and(|time| time + BASE_DELAY_TIMEOUT <= now) {
            self.base_delay = delay;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn window_grows_again_on_a_path_that_stays_slower() {
        let mut window = CongestionWindow::default();
        let mut run_replications = |seconds: Range<u64>, delay_ms| {
            let delay = Duration::from_millis(delay_ms);
            for now in seconds.map(Duration::from_secs) {
                window.record_replication(now, 500, 500, delay, Duration::ZERO);
            }
            window.compute_free_count(0)
        };
        run_replications(0..1, 10);
        assert_eq!(run_replications(1..12, 400), MIN_UPDATE_COUNT);
        assert!(run_replications(12..16, 400) > 2 * MIN_UPDATE_COUNT);
    }
}
