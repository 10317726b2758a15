//! Sizes a batch's resends while authorities refuse updates as `rate_limited`.
//!
//! A client gets its fair share of a stream only while it has updates queued there, so it needs
//! many requests. They are therefore kept small instead of rare.

use crate::api::MAX_UPDATES_PER_REQUEST;

const MIN_UPDATE_COUNT: usize = 8;
/// A request is wasteful if it carries more than this many updates for each accepted one.
const MAX_SENT_PER_ACCEPTED: usize = 4;

#[derive(Debug, Default)]
pub(super) struct OverloadState {
    /// The numbers of consecutive replies that refused any update, and of wasteful requests. One of
    /// either may be due to a single authority.
    refusal_count: u32,
    wasteful_count: u32,
    max_update_count: Option<usize>,
}

impl OverloadState {
    /// Records that `refused_count` of a request's `sent_count` updates were `rate_limited`.
    pub fn record_reply(&mut self, sent_count: usize, refused_count: usize) {
        let accepted_count = sent_count.saturating_sub(refused_count);
        let is_wasteful = sent_count > MAX_SENT_PER_ACCEPTED * accepted_count;
        self.wasteful_count = if is_wasteful { self.wasteful_count + 1 } else { 0 };
        self.refusal_count = if refused_count > 0 { self.refusal_count + 1 } else { 0 };
        if refused_count == 0 {
            self.max_update_count = (self.max_update_count.map(|count| 4 * count))
                .filter(|&count| count < MAX_UPDATES_PER_REQUEST);
        } else if self.refusal_count > 1 && accepted_count > 0 {
            self.max_update_count = Some((2 * accepted_count).max(MIN_UPDATE_COUNT));
        }
    }

    pub fn get_max_update_count(&self) -> usize {
        self.max_update_count.unwrap_or(MAX_UPDATES_PER_REQUEST)
    }

    /// Whether the next resend draws on the retry budget.
    pub fn needs_budget(&self) -> bool {
        self.wasteful_count > 1
    }
}
