//! Detects a flood by requests that contradict the same peer's earlier ones.
//!
//! A peer that restarts on an older disk repeats once and then ascends, and it requests no summaries
//! while it is far behind.

use std::{mem, time::Duration};

use quorumsync_types::{CheckpointNumber, DataRequest};

use crate::{meter::Meter, tuning::TUNING};

#[derive(Debug)]
pub(super) struct RequestHistory {
    /// The first checkpoint of the last requested window.
    last_window: CheckpointNumber,
    highest_summary: CheckpointNumber,
    summary_requested_at: Duration,
    repeats: Meter,
}

impl RequestHistory {
    pub fn new() -> Self {
        let (last_window, highest_summary, summary_requested_at) = Default::default();
        Self {
            last_window,
            highest_summary,
            summary_requested_at,
            repeats: Meter::new(TUNING.long_period),
        }
    }

    pub fn is_flooding(&self, now: Duration) -> bool {
        self.repeats.get_sum(now).round() >= TUNING.tolerance_factor.into()
    }

    /// Lets the peer retry a window that it was not sent.
    pub fn record_cancellation(&mut self) {
        self.last_window = self.last_window.previous();
    }

    pub fn record_request(&mut self, request: &DataRequest, now: Duration) {
        let is_repeat = match *request {
            DataRequest::Window { first, .. } => {
                first <= mem::replace(&mut self.last_window, first)
            }
            DataRequest::Sketch { checkpoint, .. } => {
                let previous = self.highest_summary;
                (self.highest_summary, self.summary_requested_at) = (previous.max(checkpoint), now);
                checkpoint <= previous
            }
            DataRequest::Chunk(position)
                if now < self.summary_requested_at + TUNING.short_period
                    && position.checkpoint.0.saturating_add(2 * TUNING.feed_horizon)
                        < self.highest_summary.0 =>
            {
                true
            }
            _ => return,
        };
        // Concurrent reconciliations may be out of order, so progress makes up for a part of a repeat.
        let excess = self.repeats.get_sum(now) - f64::from(2 * TUNING.tolerance_factor - 1);
        // An audit requests an old chunk too, but too rarely to reach the threshold at this weight.
        let weight = if matches!(request, DataRequest::Chunk(_)) { 0.2 } else { 1.0 };
        self.repeats.add_amount(if is_repeat { (-excess).min(weight) } else { -0.1 }, now);
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::ChunkPosition;

    use super::*;

    #[test]
    fn audits_between_sketches_are_no_flood() {
        let mut history = RequestHistory::new();
        for index in 0..100 {
            let (now, checkpoint) =
                (TUNING.request_expiry * index, CheckpointNumber(1000 + u64::from(index)));
            history.record_request(&DataRequest::Sketch { checkpoint, cell_count: 64 }, now);
            let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
            history.record_request(&DataRequest::Chunk(position), now);
            assert!(!history.is_flooding(now), "audit {index}");
        }
    }
}
