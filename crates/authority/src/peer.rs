//! What an authority tracks about each other authority.

use std::time::Duration;

use quorumsync_types::{AuthorityProgress, CheckpointNumber};

use crate::{Limits, budget::Budget, limits::OWNER_BACKLOG_SECONDS, pull::create_reply_budget};

/// First sends and resends together stay below what the receiver allows, so that resending never
/// delays new commitments.
const SEND_RATE_PERCENT: u64 = 115;
/// A peer sends at least two `Have`s a second.
pub(crate) const RESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Peer {
    /// The progress in the peer's last `Have`, with its arrival time.
    pub last_report: Option<(Duration, AuthorityProgress)>,
    /// Set when the control lane reconnects, since earlier `Have`s may have been lost.
    pub needs_haves: bool,
    /// This authority's stream, as sent to the peer.
    pub stream_budget: Budget,
    pub next_resend_time: Duration,
    /// A commitment sent by this time is no longer in flight: the peer has acknowledged a later
    /// one, or the connection is newer.
    pub delivered_through: Duration,
    /// When all the commitments that the peer had lost were last resent.
    pub last_repair_time: Duration,
    /// The replies to the peer's pulls.
    pub pull_budget: Budget,
    pub next_incident_time: Duration,
    /// When the peer's next vote for an uncertified header may be relayed.
    pub next_relay_time: Duration,
    /// The newest checkpoint for which the peer has sent a vote. Unverified.
    pub signed_through: CheckpointNumber,
}

impl Peer {
    pub fn new(limits: &Limits, authority_count: usize) -> Self {
        let stream_rate = limits.compute_stream_cost();
        Self {
            last_report: None,
            needs_haves: false,
            stream_budget: Budget::new(
                stream_rate.scale_percent(SEND_RATE_PERCENT),
                OWNER_BACKLOG_SECONDS,
            ),
            next_resend_time: Duration::ZERO,
            delivered_through: Duration::ZERO,
            last_repair_time: Duration::ZERO,
            pull_budget: create_reply_budget(stream_rate, authority_count as u64),
            next_incident_time: Duration::ZERO,
            next_relay_time: Duration::ZERO,
            signed_through: CheckpointNumber::GENESIS,
        }
    }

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
