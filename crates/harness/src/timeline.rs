//! The clock of a run.

use std::time::Duration;

use quorumsync_types::read_unix_ms;
use tokio::time::Instant;

/// Monotonic seconds from the start of the load, negative before it.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    pub start_unix_ms: u64,
    created: Instant,
    created_s: f64,
}

impl Timeline {
    pub fn new(start_unix_ms: u64) -> Self {
        let created_s = (read_unix_ms() as f64 - start_unix_ms as f64) / 1000.0;
        Self { start_unix_ms, created: Instant::now(), created_s }
    }

    pub fn read_time_s(&self) -> f64 {
        self.created_s + self.created.elapsed().as_secs_f64()
    }

    pub fn convert_unix_ms(&self, unix_ms: u64) -> f64 {
        (unix_ms as f64 - self.start_unix_ms as f64) / 1000.0
    }

    pub async fn sleep_until(&self, time_s: f64) {
        let remaining_s = time_s - self.read_time_s();
        if remaining_s > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(remaining_s)).await;
        }
    }
}
