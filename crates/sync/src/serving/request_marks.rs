//! Detects requests that contradict the same peer's earlier ones.
//!
//! The marks outlive connections, so they must allow for a peer that restarts on an older disk: its
//! windows regress once and then ascend, and it requests no summaries while it lags.

use std::{cmp::Ordering, mem, time::Duration};

use quorumsync_types::{CheckpointNumber, DataRequest};

use crate::progress::is_recent;

/// After this many regressions a peer counts as flooding.
const FLOOD_REGRESSION_COUNT: u32 = 3;
const MAX_REGRESSION_COUNT: u32 = 6;
/// One regression is forgotten in this time.
const DECAY_INTERVAL: Duration = Duration::from_secs(20);
/// How long a request for a summary shows that its sender needs no old chunks.
const SUMMARY_RETENTION: Duration = Duration::from_secs(10);

/// A leaky bucket of the requests that went backward.
#[derive(Debug, Default)]
struct Regressions {
    empty_at: Duration,
}

impl Regressions {
    fn increment(&mut self, now: Duration) {
        let limit = now + DECAY_INTERVAL * MAX_REGRESSION_COUNT;
        self.empty_at = (self.empty_at.max(now) + DECAY_INTERVAL).min(limit);
    }

    fn decrement(&mut self) {
        self.empty_at = self.empty_at.saturating_sub(DECAY_INTERVAL);
    }

    fn is_flood(&self, now: Duration) -> bool {
        self.empty_at > now + DECAY_INTERVAL * (FLOOD_REGRESSION_COUNT - 1)
    }
}

#[derive(Debug, Default)]
pub(super) struct RequestMarks {
    /// The first checkpoint of the last requested window.
    last_window: CheckpointNumber,
    window_regressions: Regressions,
    highest_summary: CheckpointNumber,
    summary_expires_at: Duration,
    /// Concurrent reconciliations may be out of order, so each new summary cancels one.
    summary_regressions: Regressions,
}

impl RequestMarks {
    pub fn is_flooding(&self, now: Duration) -> bool {
        self.window_regressions.is_flood(now) || self.summary_regressions.is_flood(now)
    }

    /// Returns `false` if the earlier requests show that the peer has what `request` names.
    pub fn record_request(&mut self, request: &DataRequest, now: Duration) -> bool {
        match *request {
            DataRequest::Window { first, .. } => self.record_window(first, now),
            DataRequest::Sketch { checkpoint, .. } | DataRequest::DigestList { checkpoint } => {
                self.record_summary(checkpoint, now)
            }
            // Audits ask for old chunks too, so these do not count toward flooding.
            DataRequest::Chunk(position) => {
                self.summary_expires_at <= now
                    || is_recent(position.checkpoint, self.highest_summary)
            }
            _ => true,
        }
    }

    fn record_window(&mut self, first: CheckpointNumber, now: Duration) -> bool {
        let order = first.cmp(&mem::replace(&mut self.last_window, first));
        if order == Ordering::Less {
            self.window_regressions.increment(now);
        }
        order == Ordering::Greater
    }

    fn record_summary(&mut self, number: CheckpointNumber, now: Duration) -> bool {
        self.summary_expires_at = now + SUMMARY_RETENTION;
        let is_new = number > self.highest_summary;
        if is_new {
            self.highest_summary = number;
            self.summary_regressions.decrement();
        } else {
            self.summary_regressions.increment(now);
        }
        is_new
    }
}
