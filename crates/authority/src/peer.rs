//! What an authority tracks about each other authority.

use std::time::Duration;

use quorumsync_types::{
    AuthorityProgress, CheckpointNumber, CheckpointVote, ConsensusMessage, NewestVotes, Signed,
};

use crate::{Limits, budget::Budget, limits::OWNER_BACKLOG_SECONDS, pull::PULL_RATE_MULTIPLE};

/// First sends and resends together stay below what the receiver allows, so that resending never
/// delays new commitments.
const SEND_RATE_PERCENT: u64 = 115;
/// Far above the size of any real vote.
const MAX_VOTE_BYTES: usize = 512;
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
    /// Unverified. They come from the peer itself, which can only harm its own start check with them.
    pub newest_votes: NewestVotes,
    /// Whether `newest_votes` changed since it was last appended to the log.
    pub has_unlogged_votes: bool,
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
            pull_budget: Budget::new(
                stream_rate.multiply(PULL_RATE_MULTIPLE),
                authority_count as u64,
            ),
            next_incident_time: Duration::ZERO,
            next_relay_time: Duration::ZERO,
            newest_votes: NewestVotes::default(),
            has_unlogged_votes: false,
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

    /// The newest checkpoint for which the peer has sent a vote.
    pub fn get_signed_through(&self) -> CheckpointNumber {
        self.newest_votes.checkpoint.map(|vote| vote.body.number).unwrap_or_default()
    }

    pub fn record_consensus_message(&mut self, message: &ConsensusMessage) {
        let newest_round =
            self.newest_votes.consensus.as_ref().and_then(ConsensusMessage::get_vote_round);
        if message.get_vote_round() > newest_round && message.payload.len() <= MAX_VOTE_BYTES {
            self.newest_votes.consensus = Some(message.clone());
            self.has_unlogged_votes = true;
        }
    }

    pub fn record_checkpoint_vote(&mut self, vote: Signed<CheckpointVote>) {
        if self.newest_votes.checkpoint.is_none_or(|newest| vote.body.number > newest.body.number) {
            self.newest_votes.checkpoint = Some(vote);
            self.has_unlogged_votes = true;
        }
    }
}
