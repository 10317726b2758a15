//! The peers whose messages are arriving slowly, to which a further request would add only a copy.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{AuthorityIndex, Lane};

/// Covers the gap between the last report of one message and the first report of the next.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);

/// When each peer's stream and replies were last reported as incomplete. A faulty peer can cause
/// such reports, but only about itself.
#[derive(Default)]
pub(crate) struct SlowArrivals {
    report_times: BTreeMap<(AuthorityIndex, Lane), Duration>,
}

impl SlowArrivals {
    pub fn record_report(&mut self, now: Duration, sender: AuthorityIndex, lane: Lane) {
        self.report_times.insert((sender, lane), now);
    }

    pub fn is_stream_arriving(&self, now: Duration, owner: AuthorityIndex) -> bool {
        self.is_arriving(now, owner, Lane::Live)
    }

    pub fn is_reply_arriving(&self, now: Duration, sender: AuthorityIndex) -> bool {
        self.is_arriving(now, sender, Lane::Bulk)
    }

    /// Counts the peers whose slow message may be, or may precede, a commitment of `owner`.
    pub fn count_senders(&self, now: Duration, owner: AuthorityIndex) -> usize {
        let repliers = self.report_times.keys().filter(|&&(sender, lane)| {
            lane == Lane::Bulk && sender != owner && self.is_reply_arriving(now, sender)
        });
        let is_owner_sending =
            self.is_stream_arriving(now, owner) || self.is_reply_arriving(now, owner);
        repliers.count() + usize::from(is_owner_sending)
    }

    fn is_arriving(&self, now: Duration, sender: AuthorityIndex, lane: Lane) -> bool {
        self.report_times.get(&(sender, lane)).is_some_and(|&time| now < time + REPORT_LIFETIME)
    }
}
