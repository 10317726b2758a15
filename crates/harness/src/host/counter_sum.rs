//! The total of counters that appear and disappear, such as those of sockets and threads.

use std::collections::HashMap;

/// What a counter gains after its last sample is missed.
#[derive(Default)]
pub struct CounterSum {
    total: u64,
    previous: HashMap<u64, u64>,
}

impl CounterSum {
    /// Takes the value of each existing counter by its ID, and returns the new total.
    pub fn add_sample(&mut self, values: HashMap<u64, u64>) -> u64 {
        for (id, value) in &values {
            self.total += value.saturating_sub(self.previous.get(id).copied().unwrap_or(0));
        }
        self.previous = values;
        self.total
    }
}
