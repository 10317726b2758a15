//! `Have`s, which make a durable commitment available to leaders and to the feed.

use std::{mem, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ClockReading, CommitmentDigest, FeedBatch, Have,
    IncidentKind, MAX_HAVE_DIGESTS,
};

use super::Authority;
use crate::{
    Action, WriteId,
    leaders::{compute_leader_schedule, get_leader},
    pool::Retention,
    timings::Milestone,
};

#[derive(Default)]
pub(super) struct HaveQueue {
    /// Commitments that wait for their write, or for certified time to reach their expiry's range.
    unacknowledged: Vec<(WriteId, CommitmentDigest)>,
    /// The digests of the next `Have`.
    unannounced: Vec<CommitmentDigest>,
    last_have_time: Duration,
}

impl HaveQueue {
    pub fn await_write(&mut self, write: WriteId, digest: CommitmentDigest) {
        self.unacknowledged.push((write, digest));
    }
}

impl Authority {
    /// Lists in the next `Have` each durable commitment whose expiry a cut could now accept.
    pub(super) fn acknowledge_commitments(&mut self) {
        let max_expires_at_ms = self.limits.compute_max_expiry(self.heights.certified_time_ms);
        let mut acknowledged = Vec::new();
        for (write, digest) in mem::take(&mut self.haves.unacknowledged) {
            let Some(held) =
                self.pool.get(&digest).filter(|held| held.retention == Retention::Unordered)
            else {
                continue;
            };
            if self.writes.is_durable(write) && held.entry.expires_at_ms <= max_expires_at_ms {
                acknowledged.push(digest);
                self.record_holder(digest, self.index);
            } else {
                self.haves.await_write(write, digest);
            }
        }
        self.haves.unannounced.extend(&acknowledged);
        if (1..=MAX_HAVE_DIGESTS).contains(&acknowledged.len()) {
            self.notify_next_leaders(acknowledged);
        }
    }

    /// Only a leader that is about to propose gains by not waiting for the next broadcast.
    fn notify_next_leaders(&mut self, digests: Vec<CommitmentDigest>) {
        let head = self.chain.get_head();
        let schedule =
            compute_leader_schedule(&self.committee, head.get_child_epoch(), &head.penalties);
        let next_view = if head.ends_epoch { 1 } else { head.view + 1 };
        let have = self.create_have(digests);
        for leader in [next_view, next_view + 1].map(|view| get_leader(&schedule, view)) {
            if leader != self.index {
                self.send_message(leader, have.clone());
            }
        }
    }

    pub(super) fn receive_have(&mut self, sender: AuthorityIndex, have: Have) {
        if have.clock.signer != sender || have.digests.len() > MAX_HAVE_DIGESTS {
            let detail = format!(
                "Have has {} digests and the clock of authority {}",
                have.digests.len(),
                have.clock.signer
            );
            return self.report_incident(sender, IncidentKind::InvalidMessage, detail);
        }
        self.peers
            .entry(sender)
            .and_modify(|peer| peer.last_report = Some((self.now.monotonic, have.progress)));
        self.clock_readings.record_reading(self.now, have.clock);
        for digest in have.digests {
            if let Some(held) = self.pool.get(&digest).filter(|held| held.entry.owner == self.index)
                && let Some(peer) = self.peers.get_mut(&sender)
            {
                peer.delivered_through = peer.delivered_through.max(held.arrival_time);
            }
            self.record_holder(digest, sender);
        }
    }

    fn record_holder(&mut self, digest: CommitmentDigest, holder: AuthorityIndex) {
        if self.pool.add_holder(self.now.monotonic, digest, holder) {
            self.timings.record_milestone(self.now.monotonic, &digest, Milestone::Available);
            self.record_replication(&digest);
            self.publish_to_feed(digest);
        }
    }

    /// Publishes the updates of a commitment that is likely to be ordered, each at most once.
    pub(super) fn publish_to_feed(&mut self, digest: CommitmentDigest) {
        let unpublished = self.pool.take_unpublished_updates(&digest).into_iter();
        let new_updates = unpublished.filter(|checked| {
            self.recent_updates.insert(self.now.monotonic, checked.digest, digest)
        });
        let updates = Vec::from_iter(new_updates.map(|checked| (checked.digest, checked.update)));
        if let Some(held) = self.pool.get(&digest).filter(|_| !updates.is_empty()) {
            let batch = FeedBatch::new(held.entry.owner, &held.batch.commitment.body, updates);
            self.actions.push_back(Action::PublishFeed(batch));
        }
    }

    pub(super) fn get_have_deadline(&self) -> Duration {
        self.haves.last_have_time + self.pacing.get_have_interval(self.haves.unannounced.is_empty())
    }

    pub(super) fn broadcast_have(&mut self) {
        self.haves.last_have_time = self.now.monotonic;
        let digest_count = self.haves.unannounced.len().min(MAX_HAVE_DIGESTS);
        let digests = self.haves.unannounced.drain(..digest_count).collect();
        if self.compute_clock_reading() != self.now.unix_ms {
            self.broadcast_message(AuthorityMessage::WallClock { unix_ms: self.now.unix_ms });
        }
        let have = self.create_have(digests);
        self.broadcast_message(have);
    }

    /// Lists the acknowledged, unordered commitments again for the peers that reconnected.
    pub(super) fn repeat_haves(&mut self) {
        let reconnected = self
            .peers
            .iter_mut()
            .filter_map(|(&index, peer)| mem::take(&mut peer.needs_haves).then_some(index));
        let recipients: Vec<_> = reconnected.collect();
        if recipients.is_empty() {
            return;
        }
        let outstanding = self.pool.iter().filter(|held| {
            held.retention == Retention::Unordered && held.holders.contains(self.index)
        });
        let digests: Vec<_> = outstanding.map(|held| held.entry.digest).collect();
        for digests in digests.chunks(MAX_HAVE_DIGESTS) {
            let have = self.create_have(digests.to_vec());
            for &recipient in &recipients {
                self.send_message(recipient, have.clone());
            }
        }
    }

    fn compute_clock_reading(&mut self) -> u64 {
        let time_ms = self.chain.get_head().timestamp_ms;
        self.clock_readings.compute_own_reading(self.now, &self.committee, self.index, time_ms)
    }

    fn create_have(&mut self, digests: Vec<CommitmentDigest>) -> AuthorityMessage {
        let unix_ms = self.compute_clock_reading();
        let clock = self.sign(ClockReading { unix_ms, number: self.chain.get_head().number });
        self.clock_readings.record_reading(self.now, clock);
        AuthorityMessage::Have(Have { digests, clock, progress: self.get_progress() })
    }

    /// An owner resends a commitment when it lacks the `Have`, which others may have missed too.
    pub(super) fn repeat_acknowledgement(&mut self, digest: CommitmentDigest) {
        if self.pool.get(&digest).is_some_and(|held| held.holders.contains(self.index))
            && !self.haves.unannounced.contains(&digest)
        {
            self.haves.unannounced.push(digest);
        }
    }
}
