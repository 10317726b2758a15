//! How far beyond its first gap a herd's member requests chunks.
//!
//! Members that fetch the same range can upload to each other from memory, and execute what they have
//! received. But a member that is faster than its peers, or started earlier, must not wait for them.

use std::{mem, time::Duration};

use crate::tuning::TUNING;

/// Multiples of the link's rate. The limit grows while the pipeline has space, and shrinks otherwise.
const GROWTH_FACTOR: f64 = 2.0;
const DECAY_FACTOR: f64 = 0.25;

#[derive(Debug, Default)]
pub(super) struct Lookahead {
    extra_bytes: f64,
    updated_at: Duration,
}

impl Lookahead {
    pub fn get_limit(&self) -> u64 {
        TUNING.herd_lookahead_bytes + self.extra_bytes as u64
    }

    pub fn update_limit(&mut self, is_pipeline_full: bool, bytes_per_second: f64, now: Duration) {
        let elapsed = now - mem::replace(&mut self.updated_at, now);
        let factor = if is_pipeline_full { -DECAY_FACTOR } else { GROWTH_FACTOR };
        let max_bytes = (TUNING.reorder_window_bytes - TUNING.herd_lookahead_bytes) as f64;
        let change = factor * bytes_per_second * elapsed.as_secs_f64();
        self.extra_bytes = (self.extra_bytes + change).clamp(0.0, max_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_grows_only_while_the_pipeline_has_space() {
        let mut lookahead = Lookahead::default();
        let limits = [(true, 1), (false, 2), (false, 60), (true, 120)].map(|(is_full, time_s)| {
            lookahead.update_limit(is_full, (100 << 20) as f64, Duration::from_secs(time_s));
            lookahead.get_limit() >> 20
        });
        assert_eq!(limits, [384, 584, 1024, 384]);
    }
}
