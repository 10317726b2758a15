//! The scheduling clock, which stands still while this process does.
//!
//! All timeouts and measurements of peers use it, so a pause or a starved CPU is never blamed on a
//! peer. Freshness and rate limits use the monotonic clock instead.

use std::time::Duration;

use quorumsync_types::Now;

use crate::tuning::TUNING;

#[derive(Debug)]
pub(crate) struct Clock {
    pub reading: Now,
    /// The sum of all pauses.
    pub paused_time: Duration,
    /// The scheduling time at which the last pause ended.
    pub resumed_at: Duration,
}

impl Clock {
    pub fn new(reading: Now) -> Self {
        Self { reading, paused_time: Duration::ZERO, resumed_at: Duration::ZERO }
    }

    pub fn now(&self) -> Duration {
        self.reading.monotonic - self.paused_time
    }

    /// Advances to `reading`. If that is well after the scheduling time `deadline`, at which the
    /// driver should have called, the process was paused at some time since the last reading.
    pub fn set_reading(&mut self, reading: Now, deadline: Duration) {
        let (previous, tolerance) = (self.now(), TUNING.timeout_margin / 2);
        self.reading = reading;
        if self.now() > deadline.max(previous).saturating_add(tolerance) {
            self.resumed_at = previous + tolerance;
            self.paused_time = reading.monotonic - self.resumed_at;
        }
    }
}
