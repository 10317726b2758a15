//! A sliding window of measured durations.

use std::{collections::VecDeque, time::Duration};

/// The last `CAPACITY` samples.
#[derive(Debug, Default)]
pub struct Samples<const CAPACITY: usize>(VecDeque<Duration>);

impl<const CAPACITY: usize> Samples<CAPACITY> {
    pub fn add_sample(&mut self, sample: Duration) {
        if self.0.len() == CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    pub fn count_samples(&self) -> usize {
        self.0.len()
    }

    /// Returns zero if there is no sample. `percent` must be below 100.
    pub fn compute_percentile(&self, percent: usize) -> Duration {
        if self.0.is_empty() {
            return Duration::ZERO;
        }
        *Vec::from(self.0.clone()).select_nth_unstable(self.0.len() * percent / 100).1
    }
}
