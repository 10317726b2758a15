//! Detects a peer that requests windows and summaries which it cannot need.

use std::mem;

use quorumsync_types::{CheckpointNumber, DataRequest};

/// An honest peer requests earlier checkpoints only to repair damage. After this many such requests a
/// peer counts as flooding.
const FLOOD_REGRESSION_COUNT: u32 = 3;

/// The highest checkpoints for which a connected peer has requested a window and a summary.
#[derive(Debug, Default)]
pub(super) struct RequestMarks {
    window: CheckpointNumber,
    summary: CheckpointNumber,
    /// The requests at or below a mark, less one for each beyond it.
    regression_count: u32,
}

impl RequestMarks {
    pub fn is_flooding(&self) -> bool {
        self.regression_count >= FLOOD_REGRESSION_COUNT
    }

    /// Returns `false` if `request` is not beyond the earlier ones of its kind.
    pub fn record_request(&mut self, request: &DataRequest) -> bool {
        let (mark, number) = match *request {
            DataRequest::Window { first, .. } => (&mut self.window, first),
            DataRequest::Sketch { checkpoint, .. } | DataRequest::DigestList { checkpoint } => {
                (&mut self.summary, checkpoint)
            }
            _ => return true,
        };
        let is_new = mem::replace(mark, number.max(*mark)) < number;
        self.regression_count = self
            .regression_count
            .saturating_add_signed(if is_new { -1 } else { 1 })
            .min(2 * FLOOD_REGRESSION_COUNT);
        is_new
    }
}
