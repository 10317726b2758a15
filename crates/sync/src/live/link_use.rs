//! Tells whether a mirror's own link or CPU may be why its feed is late. Fetching a stripe elsewhere would
//! then only add to the load.

use std::time::Duration;

use crate::{meter::Meter, state::State, tuning::TUNING};

#[derive(Debug)]
pub(super) struct LinkUse {
    /// The bytes of new frames.
    received_bytes: Meter,
    /// When a certified checkpoint last lacked most of its updates.
    mostly_late_at: Option<Duration>,
}

impl LinkUse {
    pub fn new() -> Self {
        Self { received_bytes: Meter::new(TUNING.feed_timeout / 2), mostly_late_at: None }
    }

    pub fn record_frame(&mut self, byte_count: usize, now: Duration) {
        self.received_bytes.add_amount(byte_count as f64, now);
    }

    pub fn record_mostly_late_checkpoint(&mut self, now: Duration) {
        self.mostly_late_at = Some(now);
    }

    /// Tells whether frames arrive faster than the ledger used to grow.
    pub fn is_bursting(&self, state: &State) -> bool {
        self.received_bytes.get_rate(state.now())
            > TUNING.required_pace * state.progress.get_ledger_rate()
    }

    /// That is so after a pause, and if most stripes are late although frames
    /// arrive faster than the ledger used to grow.
    pub fn is_busy(&self, state: &State) -> bool {
        let (now, resumed_at) = (state.now(), state.clock.resumed_at);
        let is_recent = |time: Duration| now < time + TUNING.feed_timeout;
        !resumed_at.is_zero() && is_recent(resumed_at)
            || self.mostly_late_at.is_some_and(is_recent) && self.is_bursting(state)
    }
}
