//! What each other authority has reported about itself.

use std::time::Duration;

use quorumsync_types::{AuthorityProgress, CheckpointNumber};

/// A peer sends at least two `Have`s a second.
pub(crate) const RESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Peer {
    /// The progress in the peer's last `Have`, with its arrival time.
    pub last_report: Option<(Duration, AuthorityProgress)>,
    /// The newest checkpoint for which the peer has sent a vote. Unverified.
    pub signed_through: CheckpointNumber,
    /// Set from this process's change of era until a `Have` shows that the peer has entered too.
    pub is_entry_pending: bool,
}

impl Peer {
    /// Returns the peer's progress, unless it has stopped reporting.
    pub fn get_recent_progress(&self, now: Duration) -> Option<AuthorityProgress> {
        self.get_progress_within(now, RESPONSIVE_TIMEOUT)
    }

    pub fn get_progress_within(
        &self,
        now: Duration,
        timeout: Duration,
    ) -> Option<AuthorityProgress> {
        let (arrival_time, progress) = self.last_report?;
        (now < arrival_time + timeout).then_some(progress)
    }
}
