//! A sum whose terms decay exponentially.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Meter {
    time_constant: Duration,
    sum: f64,
    updated_at: Duration,
}

impl Meter {
    pub fn new(time_constant: Duration) -> Self {
        Self { time_constant, sum: 0.0, updated_at: Duration::ZERO }
    }

    pub fn add_amount(&mut self, amount: f64, now: Duration) {
        (self.sum, self.updated_at) = ((self.get_sum(now) + amount).max(0.0), now);
    }

    /// Raises the sum to at least `value`, which makes it a decaying maximum.
    pub fn raise_sum(&mut self, value: f64, now: Duration) {
        (self.sum, self.updated_at) = (self.get_sum(now).max(value), now);
    }

    pub fn get_sum(&self, now: Duration) -> f64 {
        if self.sum == 0.0 {
            return 0.0;
        }
        self.sum * (-now.saturating_sub(self.updated_at).div_duration_f64(self.time_constant)).exp()
    }

    /// Returns the amount per second.
    pub fn get_rate(&self, now: Duration) -> f64 {
        self.get_sum(now) / self.time_constant.as_secs_f64()
    }
}
