//! Detects requests that contradict the same peer's earlier ones.

use quorumsync_types::{CheckpointNumber, DataRequest};

use crate::progress::is_recent;

/// An honest peer requests earlier checkpoints only to repair damage. After this many such requests a
/// peer counts as flooding.
const FLOOD_REGRESSION_COUNT: u32 = 3;

/// The highest checkpoint in a peer's requests of one kind.
#[derive(Debug, Default)]
struct Mark {
    number: CheckpointNumber,
    /// The requests at or below `number`, less one for each beyond it.
    regression_count: u32,
}

impl Mark {
    /// Returns whether `number` is beyond the mark.
    fn record_number(&mut self, number: CheckpointNumber) -> bool {
        let is_new = number > self.number;
        self.number = self.number.max(number);
        let count = self.regression_count.saturating_add_signed(if is_new { -1 } else { 1 });
        self.regression_count = count.min(2 * FLOOD_REGRESSION_COUNT);
        is_new
    }
}

#[derive(Debug, Default)]
pub(super) struct RequestMarks {
    window: Mark,
    summary: Mark,
}

impl RequestMarks {
    pub fn is_flooding(&self) -> bool {
        self.window.regression_count.max(self.summary.regression_count) >= FLOOD_REGRESSION_COUNT
    }

    /// Returns `false` if the earlier requests show that the peer has what `request` names.
    pub fn record_request(&mut self, request: &DataRequest) -> bool {
        match *request {
            DataRequest::Window { first, .. } => self.window.record_number(first),
            DataRequest::Sketch { checkpoint, .. } | DataRequest::DigestList { checkpoint } => {
                self.summary.record_number(checkpoint)
            }
            // Audits ask for old chunks too, so these do not count toward flooding.
            DataRequest::Chunk(position) => is_recent(position.checkpoint, self.summary.number),
            _ => true,
        }
    }
}
