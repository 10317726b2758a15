//! Keeps a lagging mirror's uplink for the peers that supply it.
//!
//! Ordering the replies is not enough: they leave through one connection per peer, and connections
//! share a link equally. So the mirror takes its best download rate for its link's capacity, and
//! gives other peers only what its suppliers leave of that.

use std::time::Duration;

use crate::context::{Clock, Context};

/// How far the use of the link is averaged, into the past and into the future.
const HORIZON: Duration = Duration::from_millis(250);
/// Other peers get at least one reply in this many.
const MIN_SHARE_PERIOD: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct UplinkSurplus {
    /// When the link will have carried the replies so far, at the estimated capacity.
    busy_until: Duration,
    priority_reply_count: u32,
}

impl UplinkSurplus {
    /// Tells whether a request without priority may be served now.
    pub fn is_available(&self, clock: &mut Clock) -> bool {
        self.priority_reply_count + 1 >= MIN_SHARE_PERIOD || clock.is_due(self.busy_until)
    }

    pub fn record_reply(&mut self, context: &Context, byte_count: u64, has_priority: bool) {
        let (now, progress) = (context.clock.now, &context.progress);
        self.priority_reply_count =
            if has_priority { self.priority_reply_count.saturating_add(1) } else { 0 };
        if progress.is_lagging()
            && let Some(micros) =
                (byte_count * 1_000_000).checked_div(progress.peak_bytes_per_second)
        {
            let start = self.busy_until.clamp(now.saturating_sub(HORIZON), now + HORIZON);
            self.busy_until = start + Duration::from_micros(micros).min(HORIZON);
        }
    }
}
