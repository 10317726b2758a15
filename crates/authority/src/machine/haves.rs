//! `Have`s, which make a durable commitment available to leaders and to the feed.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ClockReading, CommitmentBatch, CommitmentDigest, Have,
    IncidentKind, MAX_HAVE_DIGESTS,
};

use super::{context::Context, replica::Replica, sending::StreamSender};
use crate::{
    LogRecord, WriteId, check::CheckedUpdate, leaders::get_leader, pool::Retention,
    timings::Milestone,
};

#[derive(Default)]
pub(super) struct Availability {
    /// Commitments that wait for their write, or for certified time to reach their expiry's range.
    unacknowledged: Vec<(WriteId, CommitmentDigest)>,
    /// The digests of the next `Have`.
    unannounced: Vec<CommitmentDigest>,
    last_have_time: Duration,
    /// The peers whose control lane has reconnected, so that earlier `Have`s may have been lost.
    reconnected_peers: BTreeSet<AuthorityIndex>,
}

impl Availability {
    /// Adds a verified commitment to the pool and the log. So once any later write is durable, the
    /// commitment is too.
    pub fn hold_commitment(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        batch: Arc<CommitmentBatch>,
        retention: Retention,
        updates: Vec<CheckedUpdate>,
    ) {
        let write = replica.log.writes.append_record(LogRecord::Commitment(batch.clone()));
        let digest = replica.pool.insert(context.now.monotonic, batch, retention, updates);
        match retention {
            Retention::Unordered => self.unacknowledged.push((write, digest)),
            Retention::Ordered(_) => replica.publish_to_feed(context, digest),
            Retention::Proposed => {}
        }
    }

    /// Adds a commitment from the log to the pool, over its owner's cap too: a vote may depend on
    /// it. Loading the ledger drops the ones that are ordered.
    pub fn restore_commitment(
        &mut self,
        now: Duration,
        replica: &mut Replica,
        batch: Arc<CommitmentBatch>,
    ) {
        if replica.pool.get(&batch.commitment.compute_digest()).is_none() {
            let digest = replica.pool.insert(now, batch, Retention::Unordered, Vec::new());
            self.unacknowledged.push((WriteId::default(), digest));
        }
    }

    /// Lists in the next `Have` each durable commitment whose expiry a cut could now accept.
    pub fn acknowledge_commitments(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: &mut StreamSender,
    ) {
        if !context.is_voter() {
            return self.unacknowledged.clear();
        }
        let max_expires_at_ms =
            context.limits.compute_max_expiry(replica.heights.certified_time_ms);
        let mut acknowledged = Vec::new();
        for (write, digest) in mem::take(&mut self.unacknowledged) {
            let Some(held) =
                replica.pool.get(&digest).filter(|held| held.retention == Retention::Unordered)
            else {
                continue;
            };
            if replica.log.writes.is_durable(write) && held.entry.expires_at_ms <= max_expires_at_ms
            {
                acknowledged.push(digest);
                record_holder(context, replica, sender, digest, context.index);
            } else {
                self.unacknowledged.push((write, digest));
            }
        }
        self.unannounced.extend(&acknowledged);
        if (1..=MAX_HAVE_DIGESTS).contains(&acknowledged.len()) {
            notify_next_leaders(context, replica, acknowledged);
        }
    }

    /// An owner resends a commitment when it lacks the `Have`, which others may have missed too.
    pub fn repeat_acknowledgement(
        &mut self,
        context: &Context,
        replica: &Replica,
        digest: CommitmentDigest,
    ) {
        if replica.pool.get(&digest).is_some_and(|held| held.holders.contains(context.index))
            && !self.unannounced.contains(&digest)
        {
            self.unannounced.push(digest);
        }
    }

    /// The time at which [`Self::broadcast_have`] is due.
    pub fn get_deadline(&self, replica: &Replica) -> Duration {
        self.last_have_time + replica.pacing.get_have_interval(self.unannounced.is_empty())
    }

    pub fn broadcast_have(&mut self, context: &mut Context, replica: &mut Replica) {
        self.last_have_time = context.now.monotonic;
        if !context.is_voter() {
            return self.unannounced.clear();
        }
        let digest_count = self.unannounced.len().min(MAX_HAVE_DIGESTS);
        let digests = self.unannounced.drain(..digest_count).collect();
        if compute_clock_reading(context, replica) != context.now.unix_ms {
            context.broadcast_message(AuthorityMessage::WallClock { unix_ms: context.now.unix_ms });
        }
        context.broadcast_message(create_have(context, replica, digests));
    }

    pub fn record_reconnection(&mut self, peer: AuthorityIndex) {
        self.reconnected_peers.insert(peer);
    }

    /// Lists the acknowledged, unordered commitments again for the peers that reconnected.
    pub fn repeat_haves(&mut self, context: &mut Context, replica: &mut Replica) {
        let recipients = mem::take(&mut self.reconnected_peers);
        if recipients.is_empty() || !context.is_voter() {
            return;
        }
        for digests in list_outstanding(context, replica).chunks(MAX_HAVE_DIGESTS) {
            let have = create_have(context, replica, digests.to_vec());
            for &recipient in &recipients {
                context.send_message(recipient, have.clone());
            }
        }
    }
}

/// Sends `peer` the acknowledged, unordered commitments, and a `Have` even if there are none.
pub(super) fn send_outstanding_haves(
    context: &mut Context,
    replica: &mut Replica,
    peer: AuthorityIndex,
) {
    let digests = list_outstanding(context, replica);
    for digests in digests.chunks(MAX_HAVE_DIGESTS).chain(digests.is_empty().then_some(&[][..])) {
        let have = create_have(context, replica, digests.to_vec());
        context.send_message(peer, have);
    }
}

/// Makes the commitments available whose holders already form the quorum of a smaller committee.
pub(super) fn recount_holders(
    context: &mut Context,
    replica: &mut Replica,
    sender: &mut StreamSender,
) {
    for digest in list_outstanding(context, replica) {
        record_holder(context, replica, sender, digest, context.index);
    }
}

fn list_outstanding(context: &Context, replica: &Replica) -> Vec<CommitmentDigest> {
    let outstanding = replica.pool.iter().filter(|held| {
        held.retention == Retention::Unordered && held.holders.contains(context.index)
    });
    outstanding.map(|held| held.entry.digest).collect()
}

/// Returns whether `have` is the first to show that `peer` has followed into this era.
pub(super) fn receive_have(
    context: &mut Context,
    replica: &mut Replica,
    sender: &mut StreamSender,
    peer: AuthorityIndex,
    have: Have,
) -> bool {
    if have.clock.signer != peer || have.digests.len() > MAX_HAVE_DIGESTS {
        let detail = format!(
            "Have has {} digests and the clock of authority {}",
            have.digests.len(),
            have.clock.signer
        );
        context.report_incident(peer, IncidentKind::InvalidMessage, detail);
        return false;
    }
    let report = (context.now.monotonic, have.progress);
    let previous = replica.peers.get_mut(&peer).and_then(|peer| peer.last_report.replace(report));
    replica.clock_readings.record_reading(context.now, have.clock);
    for digest in have.digests {
        if let Some(held) =
            replica.pool.get(&digest).filter(|held| held.entry.owner == context.index)
        {
            sender.record_delivery(peer, held.arrival_time);
        }
        record_holder(context, replica, sender, digest, peer);
    }
    if previous.is_some_and(|(_, progress)| progress.is_syncing) && !have.progress.is_syncing {
        sender.send_unacknowledged(context, replica, peer);
    }
    have.progress.finalized_round.get_era() == context.era
        && replica.peers.get_mut(&peer).is_some_and(|peer| mem::take(&mut peer.is_entry_pending))
}

fn record_holder(
    context: &mut Context,
    replica: &mut Replica,
    sender: &mut StreamSender,
    digest: CommitmentDigest,
    holder: AuthorityIndex,
) {
    if replica.pool.add_holder(context.now.monotonic, digest, holder) {
        context.timings.record_milestone(context.now.monotonic, &digest, Milestone::Available);
        sender.record_replication(context, replica, &digest);
        replica.publish_to_feed(context, digest);
    }
}

/// Only a leader that is about to propose gains by not waiting for the next broadcast.
fn notify_next_leaders(
    context: &mut Context,
    replica: &mut Replica,
    digests: Vec<CommitmentDigest>,
) {
    let head = replica.chain.get_head();
    let Some(schedule) = context.compute_schedule(head.get_child_epoch(), &head.penalties) else {
        return;
    };
    let next_view = if head.ends_epoch { 1 } else { head.view + 1 };
    let have = create_have(context, replica, digests);
    for leader in [next_view, next_view + 1].map(|view| get_leader(&schedule, view)) {
        if leader != context.index {
            context.send_message(leader, have.clone());
        }
    }
}

fn compute_clock_reading(context: &Context, replica: &mut Replica) -> u64 {
    let time_ms = replica.chain.get_head().timestamp_ms;
    replica.clock_readings.compute_own_reading(
        context.now,
        &context.committee,
        context.index,
        time_ms,
    )
}

fn create_have(
    context: &Context,
    replica: &mut Replica,
    digests: Vec<CommitmentDigest>,
) -> AuthorityMessage {
    let unix_ms = compute_clock_reading(context, replica);
    let clock = context.sign(ClockReading { unix_ms, number: replica.chain.get_head().number });
    replica.clock_readings.record_reading(context.now, clock);
    AuthorityMessage::Have(Have { digests, clock, progress: replica.get_progress() })
}
