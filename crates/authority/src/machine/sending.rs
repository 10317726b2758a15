//! This authority's commitments, which it sends until they are ordered.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CommitmentBatch, CommitmentDigest, Message, UpdateDigest,
};
use rand::RngExt;

use super::{context::Context, haves::Availability, replica::Replica};
use crate::{
    Action, Limits,
    budget::{Budget, Cost},
    check::CheckedUpdate,
    fan_out::{CopyGroup, FanOut},
    limits::OWNER_BACKLOG_SECONDS,
    pool::{HeldCommitment, Retention},
    stream::OwnStream,
    timings::Milestone,
    window::CongestionWindow,
};

/// First sends and resends together stay below what the receiver allows, so that resending never
/// delays new commitments.
const SEND_RATE_PERCENT: u64 = 115;
/// How long a commitment that is due waits for running checks. They may hold the rest of a request,
/// which would otherwise wait for a whole batch interval.
const CHECK_TIMEOUT: Duration = Duration::from_millis(10);
/// The time for a commitment to reach a quorum, apart from the peers' pacing, that stops intake.
const MAX_REPLICATION_DELAY: Duration = Duration::from_millis(500);
/// Beyond this wait for the uplink, an update is saved sooner through another authority.
const MAX_FAN_OUT_BACKLOG: Duration = Duration::from_millis(50);
/// With more finalized cuts than this between consensus and the store, intake stops.
const MAX_UNSETTLED_CUTS: u64 = 2;
/// A peer that has not acknowledged a commitment for this long gets it again.
const RESEND_DELAY: Duration = Duration::from_millis(1500);
/// The time that a peer gets to check, store and acknowledge a commitment that has arrived.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
/// A peer that has not signed this many certified checkpoints gets markers.
const MAX_SIGNING_LAG: u64 = 4;
/// Such a peer gets no new commitments while its stream is this late. It allows for the 2 s between markers.
const MAX_STREAM_DELAY: Duration = Duration::from_secs(4);

pub(super) struct StreamSender {
    stream: OwnStream,
    window: CongestionWindow,
    fan_out: FanOut,
    deliveries: BTreeMap<AuthorityIndex, Delivery>,
}

/// This authority's stream, as sent to one peer.
struct Delivery {
    budget: Budget,
    /// A commitment sent by this time is no longer in flight: the peer has acknowledged a later
    /// one, or the connection is newer.
    delivered_through: Duration,
    /// When the newest marker to which the peer has replied was sent.
    arrived_through: Duration,
    /// When all the commitments that the peer had lost were last resent.
    last_repair_time: Duration,
    last_resend_time: Duration,
    next_resend_time: Duration,
    /// Since when the peer has been responsive and beyond [`MAX_SIGNING_LAG`].
    lag_start_time: Option<Duration>,
}

impl Delivery {
    fn new(limits: &Limits) -> Self {
        let rate = limits.compute_stream_cost().scale_percent(SEND_RATE_PERCENT);
        Self {
            budget: Budget::new(rate, OWNER_BACKLOG_SECONDS),
            delivered_through: Duration::ZERO,
            arrived_through: Duration::ZERO,
            last_repair_time: Duration::ZERO,
            last_resend_time: Duration::ZERO,
            next_resend_time: Duration::ZERO,
            lag_start_time: None,
        }
    }

    /// Whether a new commitment would reach the peer only after it has pulled or synced a copy. If
    /// it stays unordered without that peer, it is resent.
    fn is_late(&self, now: Duration) -> bool {
        let delivered_through = self.arrived_through.max(self.delivered_through);
        self.lag_start_time.is_some_and(|time| time.max(delivered_through) + MAX_STREAM_DELAY < now)
    }

    /// Returns those of `unacknowledged` that the peer has lost.
    ///
    /// A peer that may only be slow gets a marker. Once its reply shows that no copy is in flight,
    /// it gets just the newest, whose acknowledgement shows what it lost. Earlier resends would
    /// multiply the traffic on a link that is already congested.
    fn select_resends<'a>(
        &mut self,
        now: Duration,
        unacknowledged: &[&'a HeldCommitment],
    ) -> Vec<&'a HeldCommitment> {
        let is_lost = |held: &&HeldCommitment| {
            held.arrival_time.max(self.last_repair_time) <= self.delivered_through
        };
        let mut selected = Vec::from_iter(unacknowledged.iter().copied().filter(is_lost));
        if !selected.is_empty() {
            self.last_repair_time = now;
        } else if let Some(newest) = unacknowledged.last()
            && newest.arrival_time.max(self.last_resend_time) <= self.arrived_through
        {
            selected.push(newest);
        }
        selected
    }
}

impl StreamSender {
    pub fn new(context: &mut Context) -> Self {
        Self {
            stream: OwnStream::new(context.limits, context.rng.random()),
            window: CongestionWindow::default(),
            fan_out: FanOut::default(),
            deliveries: context.create_peer_map(|| Delivery::new(&context.limits)),
        }
    }

    /// The open commitment must be empty.
    pub fn enter_era(&mut self, context: &Context) {
        self.stream.set_limits(context.limits);
        self.deliveries = context.create_peer_map(|| Delivery::new(&context.limits));
    }

    pub fn get_budget(&self) -> &Budget {
        self.stream.get_budget()
    }

    pub fn contains_update(&self, digest: &UpdateDigest) -> bool {
        self.stream.contains_update(digest)
    }

    /// The time at which [`Self::publish_commitment`] is due.
    pub fn get_deadline(&self, is_check_running: bool) -> Option<Duration> {
        Some(self.stream.get_deadline()? + CHECK_TIMEOUT * u32::from(is_check_running))
    }

    /// Returns how many more updates the committee can take from this stream now, whatever its rate.
    pub fn compute_free_count(&self, context: &Context, replica: &Replica) -> u64 {
        if !has_backlog_capacity(context, replica)
            || self.fan_out.get_backlog(context.now.monotonic) > MAX_FAN_OUT_BACKLOG
        {
            return 0;
        }
        self.window.compute_free_count(self.count_updates_in_flight(context, replica))
    }

    fn count_updates_in_flight(&self, context: &Context, replica: &Replica) -> u64 {
        let unacknowledged =
            replica.pool.iter_unordered(context.index).filter(|held| held.available_time.is_none());
        unacknowledged.map(|held| u64::from(held.entry.update_count)).sum::<u64>()
            + self.stream.count_open_updates()
    }

    pub fn append_update(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        availability: &mut Availability,
        checked: CheckedUpdate,
    ) {
        if !self.stream.has_capacity(checked.update.bytes().len()) {
            self.publish_commitment(context, replica, availability);
        }
        self.stream.append_update(context.now.monotonic, checked);
        context.counters.updates_committed += 1;
    }

    /// Signs and sends the open commitment. No fsync precedes this, because a restart begins a
    /// new incarnation and so cannot sign at the same position again.
    pub fn publish_commitment(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        availability: &mut Availability,
    ) {
        let now = context.now.monotonic;
        let (commitment, updates) =
            self.stream.close_commitment(now, replica.pacing.get_batch_interval());
        let bodies = updates.iter().map(|checked| checked.update.bytes().clone()).collect();
        let batch = Arc::new(CommitmentBatch { commitment: context.sign(commitment), bodies });
        let entry = batch.commitment.to_cut_entry();
        context.timings.start_trace(self.stream.get_open_time(), entry.digest);
        context.timings.record_milestone(now, &entry.digest, Milestone::Published);
        for delivery in self.deliveries.values_mut() {
            delivery.budget.charge(now, Cost::from_entry(&entry));
        }
        let recipients = self.deliveries.iter().filter(|(index, delivery)| {
            !delivery.is_late(now) && !is_syncing(now, replica, **index)
        });
        let recipients = recipients.map(|(&index, _)| index.into()).collect();
        self.fan_out.add_commitment(
            now,
            &context.limits,
            (&batch, &entry),
            recipients,
            &mut context.rng,
        );
        self.send_due_copies(context);
        availability.hold_commitment(context, replica, batch, Retention::Unordered, updates);
    }

    /// The time at which [`Self::send_due_copies`] is due.
    pub fn get_copy_deadline(&self) -> Option<Duration> {
        self.fan_out.get_deadline()
    }

    pub fn send_due_copies(&mut self, context: &mut Context) {
        while let Some(CopyGroup { recipients, batch, .. }) =
            self.fan_out.pop_due_group(context.now.monotonic)
        {
            let message = Message::Authority(AuthorityMessage::Commitment(batch));
            context.push_action(Action::Multicast(recipients, message));
        }
    }

    /// Adjusts the window if the commitment `digest`, which has just become available, is this stream's.
    pub fn record_replication(
        &mut self,
        context: &Context,
        replica: &Replica,
        digest: &CommitmentDigest,
    ) {
        if let Some(held) =
            replica.pool.get(digest).filter(|held| held.entry.owner == context.index)
        {
            let update_count = u64::from(held.entry.update_count);
            self.window.record_replication(
                context.now.monotonic,
                update_count,
                update_count + self.count_updates_in_flight(context, replica),
                context.now.monotonic - held.arrival_time,
                replica.pacing.get_have_interval(false),
            );
        }
    }

    /// Records that nothing which was sent to `peer` by `send_time` is still in flight.
    pub fn record_delivery(&mut self, peer: AuthorityIndex, send_time: Duration) {
        if let Some(delivery) = self.deliveries.get_mut(&peer) {
            delivery.delivered_through = delivery.delivered_through.max(send_time);
        }
    }

    /// Lets the updates of an ordered or expired commitment enter the stream again, if it is this stream's.
    pub fn release_commitment(&mut self, context: &mut Context, held: &HeldCommitment) {
        if held.entry.owner == context.index {
            self.stream.release_commitment(&held.batch);
            context.timings.finish_trace(&held.entry.digest);
        }
    }

    /// Sends each responsive peer the unordered commitments that it has not acknowledged, of earlier
    /// incarnations too. This covers reconnects, restarts and commitments that a peer had to drop.
    pub fn resend_commitments(&mut self, context: &mut Context, replica: &Replica) {
        let (now, certified_through) =
            (context.now.monotonic, replica.heights.get_certified_through());
        let unordered = replica.pool.iter_unordered(context.index);
        let overdue =
            Vec::from_iter(unordered.filter(|held| held.arrival_time + RESEND_DELAY <= now));
        for (&index, delivery) in &mut self.deliveries {
            let peer = &replica.peers[&index];
            let is_responsive = peer.get_recent_progress(now).is_some();
            let is_lagging = is_responsive
                && certified_through.0.saturating_sub(peer.signed_through.0) > MAX_SIGNING_LAG;
            delivery.lag_start_time = delivery.lag_start_time.or(Some(now)).filter(|_| is_lagging);
            if !is_responsive
                || is_syncing(now, replica, index)
                || now < delivery.next_resend_time
                || !delivery.budget.is_ready(now)
            {
                continue;
            }
            let unacknowledged = Vec::from_iter(
                overdue.iter().copied().filter(|held| !held.holders.contains(index)),
            );
            if unacknowledged.is_empty() && !is_lagging {
                continue;
            }
            for held in delivery.select_resends(now, &unacknowledged) {
                if delivery.budget.is_ready(now) {
                    delivery.budget.charge(now, Cost::from_entry(&held.entry));
                    delivery.last_resend_time = now;
                    context.counters.commitments_resent += 1;
                    context.send_message(index, AuthorityMessage::Commitment(held.batch.clone()));
                }
            }
            delivery.next_resend_time = now + RESEND_DELAY;
            let sent_at_ns = now.as_nanos() as u64;
            context.send_message(index, AuthorityMessage::StreamMarker { sent_at_ns });
        }
    }

    /// Sends `peer` at once the unordered commitments that it has not acknowledged.
    pub fn send_unacknowledged(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: AuthorityIndex,
    ) {
        let Some(delivery) = self.deliveries.get_mut(&peer) else { return };
        let now = context.now.monotonic;
        for held in replica.pool.iter_unordered(context.index) {
            if !held.holders.contains(peer) && delivery.budget.is_ready(now) {
                delivery.budget.charge(now, Cost::from_entry(&held.entry));
                context.counters.commitments_resent += 1;
                context.send_message(peer, AuthorityMessage::Commitment(held.batch.clone()));
            }
        }
    }

    /// A false `sent_at_ns` affects only the resends to `peer`, which its budget bounds.
    pub fn receive_marker_reply(&mut self, now: Duration, peer: AuthorityIndex, sent_at_ns: u64) {
        let sent_at = Duration::from_nanos(sent_at_ns);
        if let Some(delivery) = self.deliveries.get_mut(&peer)
            && (delivery.arrived_through..=now).contains(&sent_at)
        {
            delivery.arrived_through = sent_at;
            delivery.next_resend_time = delivery.next_resend_time.max(now + ACKNOWLEDGEMENT_DELAY);
        }
    }
}

/// Whether checkpoints are certified without the peer `index`, and it will fetch them as a mirror does. New
/// commitments would only take half of its link, or queue for it until it returns.
fn is_syncing(now: Duration, replica: &Replica, index: AuthorityIndex) -> bool {
    let peer = &replica.peers[&index];
    replica.heights.get_certified_through().0 > peer.signed_through.0 + MAX_SIGNING_LAG
        && peer.last_report.is_some_and(|(arrival_time, progress)| {
            let is_silent = arrival_time + MAX_STREAM_DELAY < now;
            progress.is_syncing || (is_silent && !replica.connected.contains(&index))
        })
}

/// The stream's rate may exceed what the network, the processors or the disks can take.
/// Replication or checkpoints then fall behind, and refusing updates keeps their queues short.
fn has_backlog_capacity(context: &Context, replica: &Replica) -> bool {
    let max_delay = MAX_REPLICATION_DELAY + 2 * replica.pacing.get_have_interval(false);
    let is_congested = replica.pool.iter_unordered(context.index).any(|held| {
        held.available_time.is_none() && held.arrival_time + max_delay < context.now.monotonic
    });
    let cap = context.limits.compute_stream_cost().multiply(OWNER_BACKLOG_SECONDS);
    let is_lagging = replica.chain.get_head().number.0
        > replica.heights.get_settled_through().0 + MAX_UNSETTLED_CUTS;
    !is_congested
        && !is_lagging
        && replica.pool.compute_unordered_cost(context.index).is_within(cap)
}
