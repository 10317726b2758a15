//! Tells whether a burst may be why the feed is late. It fills the links and CPUs of all mirrors, so fetching a
//! stripe elsewhere would only add to the load.

use std::time::Duration;

use crate::{meter::Meter, state::State, tuning::TUNING};

#[derive(Debug)]
pub(super) struct BurstDetector {
    /// The bytes of new frames.
    received_bytes: Meter,
    /// When a certified checkpoint last lacked most of its updates.
    mostly_late_at: Option<Duration>,
}

impl BurstDetector {
    pub fn new() -> Self {
        Self { received_bytes: Meter::new(TUNING.probe_timeout / 2), mostly_late_at: None }
    }

    pub fn record_frame(&mut self, byte_count: usize, now: Duration) {
        self.received_bytes.add_amount(byte_count as f64, now);
    }

    pub fn record_mostly_late_checkpoint(&mut self, now: Duration) {
        self.mostly_late_at = Some(now);
    }

    /// Returns the recent rate of frames as a multiple of the ledger's long-term rate.
    pub fn measure_pace(&self, state: &State) -> f64 {
        self.received_bytes.get_rate(state.now()) / state.progress.get_ledger_rate().max(1.0)
    }

    /// That is so if most stripes are late although frames arrive faster than the ledger used to grow.
    pub fn is_overloaded(&self, state: &State) -> bool {
        self.mostly_late_at.is_some_and(|time| state.now() < time + TUNING.probe_timeout)
            && self.measure_pace(state) > TUNING.required_pace
    }
}
