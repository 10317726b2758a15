//! The scheduling clock, which stands still while this process does.
//!
//! All timeouts and measurements of peers use it, so a pause or a starved CPU is never blamed on a
//! peer. Freshness and rate limits use the monotonic clock instead.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, Now};

use crate::tuning::TUNING;

/// Timers are this late on an idle machine.
const TIMER_TOLERANCE: Duration = Duration::from_millis(4);
/// The mean lateness covers about this many timers.
const LATENESS_SAMPLE_COUNT: u32 = 16;

#[derive(Debug)]
pub(crate) struct Clock {
    pub reading: Now,
    /// The sum of all pauses.
    pub paused_time: Duration,
    /// The scheduling time at which the last pause ended.
    pub resumed_at: Duration,
    /// A moving average of the time from a deadline until the driver called.
    mean_lateness: Duration,
}

impl Clock {
    pub fn new(reading: Now) -> Self {
        let [paused_time, resumed_at, mean_lateness] = [Duration::ZERO; 3];
        Self { reading, paused_time, resumed_at, mean_lateness }
    }

    /// Tells whether this process waits for a core: it has just resumed, or its timers are late.
    pub fn is_starved(&self) -> bool {
        !self.resumed_at.is_zero() && self.now() < self.resumed_at + CUT_INTERVAL
            || self.mean_lateness > 2 * TIMER_TOLERANCE
    }

    pub fn now(&self) -> Duration {
        self.reading.monotonic - self.paused_time
    }

    /// Advances to `reading`. If that is well after the scheduling time `deadline`, at which the
    /// driver should have called, the process was paused at some time since the last reading.
    pub fn set_reading(&mut self, reading: Now, deadline: Duration) {
        let (previous, tolerance) = (self.now(), TUNING.timeout_margin / 2);
        self.reading = reading;
        if previous < deadline && deadline <= self.now() {
            // One long pause says little about the next round trip.
            let lateness = (self.now() - deadline).min(TUNING.timeout_margin);
            self.mean_lateness = (self.mean_lateness * (LATENESS_SAMPLE_COUNT - 1) + lateness)
                / LATENESS_SAMPLE_COUNT;
        }
        if self.now() > deadline.max(previous).saturating_add(tolerance) {
            self.resumed_at = previous + tolerance;
            self.paused_time = reading.monotonic - self.resumed_at;
        }
    }
}
