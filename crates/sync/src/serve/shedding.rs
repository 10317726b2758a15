//! Puts a mirror's own reads before other mirrors' catch-ups, which have other sources.
//!
//! The upload window cannot do that. It ignores the delay that remains without replies, such as that of a
//! saturated host, and a lagging mirror without children has no live traffic to measure.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, DataRequest};

use crate::{progress::Mode, state::State, tuning::TUNING};

#[derive(Debug, Default)]
pub(super) struct LoadShedder {
    /// Whether the mirror has been current since its last catch-up. Until then it trades with its herd.
    was_current: bool,
    shedding_until: Duration,
}

impl LoadShedder {
    /// Sheds once the mirror falls behind for lack of CPU time. One that was current also sheds once a read would
    /// time out with one more late checkpoint, whatever the cause.
    pub fn review_delay(&mut self, state: &State) {
        let is_at_risk = estimate_read_delay(state) + CUT_INTERVAL >= TUNING.probe_timeout;
        self.was_current =
            state.progress.mode != Mode::CatchingUp && (self.was_current || !is_at_risk);
        let is_starved = state.clock.is_starved() && state.progress.is_falling_behind();
        // An authority is the source of last resort.
        if !state.is_authority() && (is_starved || is_at_risk && self.was_current) {
            self.shedding_until = state.now() + TUNING.short_period;
        }
    }

    /// Tells whether to decline a mirror's `request`: one of a flood, or for data beyond the feed's horizon.
    pub fn is_shed(&self, state: &State, request: &DataRequest, is_flood: bool) -> bool {
        let oldest = state.progress.stored.number.0.saturating_sub(TUNING.feed_horizon);
        state.now() < self.shedding_until
            && (is_flood
                || matches!(request, DataRequest::SnapshotPart { .. })
                || request.get_history_checkpoint().is_some_and(|number| number.0 < oldest))
    }
}

/// Adds the age of the oldest checkpoint that is not stored to the delays of a probe, a manifest and its frames.
/// The upload window already limits what this mirror's own replies add to those.
fn estimate_read_delay(state: &State) -> Duration {
    let later_count = state.progress.target.0.saturating_sub(state.progress.stored.number.next().0);
    CUT_INTERVAL.mul_f64(later_count as f64) + 3 * state.peers.get_background_delay()
}
