//! From clients' updates to this authority's commitments, which it sends until they are ordered.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CommitmentBatch, CommitmentDigest, Now, UpdateDigest,
};

use super::Authority;
use crate::{
    Action, CheckedSubmissions, ClientId, Job, Rejection, SubmissionCheck, SubmissionId,
    budget::Cost, check::CheckedUpdate, check_slots::Reservation, limits::OWNER_BACKLOG_SECONDS,
    pool::Retention, timings::Milestone,
};

const MAX_UPDATES_PER_CHECK: usize = 256;
/// The wait for further checks, unless a full one completes, so that signatures are verified in batches.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How often overdue updates are rejected while the stream is full.
const REJECTION_INTERVAL: Duration = Duration::from_millis(25);
/// The time for a commitment to reach a quorum, apart from the peers' pacing, that stops intake.
const MAX_REPLICATION_DELAY: Duration = Duration::from_millis(500);
/// With more finalized cuts than this between consensus and the store, intake stops.
const MAX_UNSETTLED_CUTS: u64 = 2;
/// How long intake relies on another authority's unordered commitment, at the usual pace of cuts.
const SUPPRESSION_PERIOD: Duration = Duration::from_secs(1);
/// A peer that has not acknowledged a commitment for this long gets it again.
const RESEND_DELAY: Duration = Duration::from_millis(1500);
/// The time that a peer gets to check, store and acknowledge a commitment that has arrived.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
/// A peer that has not signed this many certified checkpoints gets markers.
const MAX_SIGNING_LAG: u64 = 4;
/// Such a peer gets no new commitments while its stream is this late. It allows for the 2 s between markers.
const MAX_STREAM_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct IntakeSchedule {
    next_check_time: Duration,
    next_rejection_time: Duration,
    deliveries: BTreeMap<AuthorityIndex, Delivery>,
}

/// Whether commitments for one peer may still be in flight.
#[derive(Default)]
struct Delivery {
    last_resend_time: Duration,
    /// When the newest marker to which the peer has replied was sent.
    arrived_through: Duration,
    /// Since when the peer has been responsive and beyond [`MAX_SIGNING_LAG`].
    lag_start_time: Option<Duration>,
}

impl Authority {
    /// Takes encoded updates from a client. Exactly one [`Action::AnswerSubmission`] follows, in
    /// which `Ok` means that the update is pending or that its ID is already saved.
    pub fn handle_submission(
        &mut self,
        now: Now,
        id: SubmissionId,
        client: ClientId,
        bodies: Vec<Bytes>,
    ) {
        self.now = now;
        let is_available = self.is_intake_available();
        self.intake.add_submission(now.monotonic, id, client, bodies, |body| {
            let is_pending = is_available && self.stream.contains_update(body);
            self.counters.updates_duplicate += u64::from(is_pending);
            is_pending
        });
        self.start_jobs();
    }

    fn is_intake_available(&self) -> bool {
        self.is_active() && self.heights.is_ledger_current() && self.can_append_records()
    }

    pub(super) fn poll_submission_answer(&mut self) -> Option<Action> {
        let (id, results) = self.intake.pop_finished()?;
        for rejection in results.iter().filter_map(|result| result.as_ref().err()) {
            match rejection {
                Rejection::RateLimited => self.counters.updates_rate_limited += 1,
                _ => self.counters.updates_rejected += 1,
            }
        }
        Some(Action::AnswerSubmission(id, results))
    }

    pub(super) fn get_intake_deadline(&self) -> Option<Duration> {
        (!self.intake.is_empty()).then_some(self.intake_schedule.next_check_time)
    }

    /// Checks as many queued updates as the stream could take, as far as slots are free.
    pub(super) fn start_submission_checks(&mut self) {
        let now = self.now.monotonic;
        if self.get_intake_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if !self.is_intake_available() {
            return self.intake.reject_all(&Rejection::Unavailable);
        }
        let reserved_cost = self.check_slots.get_reserved_cost();
        let mut free_count = match self.has_backlog_capacity() {
            true => self
                .window
                .compute_free_count(self.count_updates_in_flight() + reserved_cost.digest_count),
            false => 0,
        };
        let mut budget = self.stream.get_budget().clone();
        budget.charge(now, reserved_cost);
        let is_stale = self.heights.built_through < self.heights.signed_through;
        let mut has_full_check = true;
        while has_full_check {
            let mut checks = [false, true].map(|is_isolated| SubmissionCheck {
                reservation: Reservation { is_isolated, cost: Cost::default() },
                is_stale,
                updates: Vec::new(),
            });
            has_full_check = false;
            let slots = &self.check_slots;
            let mut queued = self
                .intake
                .drain_updates(|client| slots.has_free_slot(slots.is_isolated(now, client)));
            while !has_full_check
                && free_count > 0
                && budget.is_ready(now)
                && let Some((slot, update)) = queued.next()
            {
                let cost = Cost::from_update(update.bytes());
                budget.charge(now, cost);
                free_count -= 1;
                let check = &mut checks[usize::from(slots.is_isolated(now, &slot.client))];
                check.reservation.cost = check.reservation.cost + cost;
                check.updates.push((slot, update));
                has_full_check = check.updates.len() == MAX_UPDATES_PER_CHECK;
            }
            drop(queued);
            for check in checks.into_iter().filter(|check| !check.updates.is_empty()) {
                self.check_slots.reserve_slot(check.reservation);
                self.actions.push_back(Action::Execute(Job::CheckSubmissions(check)));
            }
        }
        let schedule = &mut self.intake_schedule;
        schedule.next_check_time = now + CHECK_INTERVAL;
        let is_stream_full = free_count == 0 || !budget.is_ready(now);
        if is_stream_full && schedule.next_rejection_time <= now {
            schedule.next_rejection_time = now + REJECTION_INTERVAL;
            self.intake.reject_overdue(now);
        }
    }

    fn count_updates_in_flight(&self) -> u64 {
        let unacknowledged =
            self.pool.iter_unordered(self.index).filter(|held| held.available_time.is_none());
        unacknowledged.map(|held| u64::from(held.entry.update_count)).sum::<u64>()
            + self.stream.count_open_updates()
    }

    /// Adjusts the window if the commitment `digest`, which has just become available, is this stream's.
    pub(super) fn record_replication(&mut self, digest: &CommitmentDigest) {
        if let Some(held) = self.pool.get(digest).filter(|held| held.entry.owner == self.index) {
            let update_count = u64::from(held.entry.update_count);
            self.window.record_replication(
                self.now.monotonic,
                update_count,
                update_count + self.count_updates_in_flight(),
                self.now.monotonic - held.arrival_time,
                self.pacing.get_have_interval(false),
            );
        }
    }

    /// The stream's rate may exceed what the network, the processors or the disks can take.
    /// Replication or checkpoints then fall behind, and refusing updates keeps their queues short.
    fn has_backlog_capacity(&self) -> bool {
        let max_delay = MAX_REPLICATION_DELAY + 2 * self.pacing.get_have_interval(false);
        let is_congested = self.pool.iter_unordered(self.index).any(|held| {
            held.available_time.is_none() && held.arrival_time + max_delay < self.now.monotonic
        });
        let cap = self.limits.compute_stream_cost().multiply(OWNER_BACKLOG_SECONDS);
        let is_lagging = self.chain.get_head().number.0
            > self.heights.get_settled_through().0 + MAX_UNSETTLED_CUTS;
        !is_congested && !is_lagging && self.pool.compute_unordered_cost(self.index).is_within(cap)
    }

    pub(super) fn handle_checked_submissions(
        &mut self,
        CheckedSubmissions { reservation, verdicts }: CheckedSubmissions,
    ) {
        let now = self.now.monotonic;
        self.check_slots.release_slot(reservation);
        if verdicts.len() == MAX_UPDATES_PER_CHECK {
            self.intake_schedule.next_check_time = now;
        }
        for (slot, verdict) in verdicts {
            let is_committed = verdict.and_then(|checked| self.commit_update(checked));
            if is_committed != Ok(true) {
                self.check_slots.penalize_client(now, slot.client, is_committed.as_ref().err());
            }
            self.intake.resolve_slot(slot, is_committed.map(drop));
        }
    }

    /// Returns `false` for a duplicate. Only an update that enters the stream is charged to it.
    fn commit_update(&mut self, checked: Option<CheckedUpdate>) -> Result<bool, Rejection> {
        let now = self.now.monotonic;
        let is_pending = |checked: &CheckedUpdate| {
            self.stream.contains_update(checked.update.bytes())
                || self.is_pending_elsewhere(&checked.digest)
        };
        let Some(checked) = checked.filter(|checked| !is_pending(checked)) else {
            self.counters.updates_duplicate += 1;
            return Ok(false);
        };
        self.check_expiry(checked.update.id().expires_at_ms)?;
        if !self.stream.has_capacity(checked.update.bytes().len()) {
            self.publish_commitment();
        }
        self.stream.append_update(now, checked);
        self.counters.updates_committed += 1;
        Ok(true)
    }

    /// Whether another commitment to the update `digest` is ordered, or is about to be. A Byzantine
    /// owner can delay its commitments by exhausting its allowance, and a client's resend must then count.
    fn is_pending_elsewhere(&self, digest: &UpdateDigest) -> bool {
        let Some((available_time, commitment)) = self.recent_updates.find_update(digest) else {
            return false;
        };
        let Some(held) = self.pool.get(&commitment) else { return false };
        let owner = held.entry.owner;
        let is_overdrawn = || {
            self.chain.get_head().allowances.get(owner.as_usize()).is_some_and(|allowance| {
                let backlog = self.pool.compute_unordered_cost(owner);
                backlog.digest_count > allowance.update_count
                    || backlog.byte_count > allowance.byte_count
            })
        };
        let end_time = available_time + SUPPRESSION_PERIOD * self.pacing.get_slowdown();
        matches!(held.retention, Retention::Ordered(_))
            || (self.now.monotonic < end_time && !is_overdrawn())
    }

    fn check_expiry(&self, expires_at_ms: u64) -> Result<(), Rejection> {
        let certified_time_ms = self.heights.certified_time_ms;
        let max_expires_at_ms = self.limits.compute_max_expiry(certified_time_ms);
        if expires_at_ms <= certified_time_ms {
            Err(Rejection::Expired { expires_at_ms, certified_time_ms })
        } else if expires_at_ms <= max_expires_at_ms {
            Ok(())
        } else if expires_at_ms <= self.limits.compute_max_expiry(self.now.unix_ms) {
            // The local clock only picks the error: certified time lags, so the client should retry.
            Err(Rejection::Unavailable)
        } else {
            Err(Rejection::ExpiryTooLate { expires_at_ms, max_expires_at_ms })
        }
    }

    /// Signs and broadcasts the open commitment. No fsync precedes this, because a restart begins a
    /// new incarnation and so cannot sign at the same position again.
    pub(super) fn publish_commitment(&mut self) {
        let (commitment, updates) =
            self.stream.close_commitment(self.now.monotonic + self.pacing.get_batch_interval());
        let bodies = updates.iter().map(|checked| checked.update.bytes().clone()).collect();
        let batch = Arc::new(CommitmentBatch { commitment: self.sign(commitment), bodies });
        let entry = batch.commitment.to_cut_entry();
        self.timings.start_trace(self.stream.get_open_time(), entry.digest);
        self.timings.record_milestone(self.now.monotonic, &entry.digest, Milestone::Published);
        let cost = Cost::from_entry(&entry);
        for peer in self.peers.values_mut() {
            peer.stream_budget.charge(self.now.monotonic, cost);
        }
        let message = AuthorityMessage::Commitment(batch.clone());
        let recipients =
            Vec::from_iter(self.peers.keys().copied().filter(|&index| !self.is_stream_late(index)));
        if recipients.len() == self.peers.len() {
            self.broadcast_message(message);
        } else {
            recipients.into_iter().for_each(|index| self.send_message(index, message.clone()));
        }
        self.hold_commitment(batch, Retention::Unordered, updates);
    }

    /// Whether a new commitment would reach the peer `index` only after it has pulled or synced a
    /// copy. If it stays unordered without that peer, it is resent.
    fn is_stream_late(&self, index: AuthorityIndex) -> bool {
        self.intake_schedule.deliveries.get(&index).is_some_and(|delivery| {
            let delivered_through =
                delivery.arrived_through.max(self.peers[&index].delivered_through);
            (delivery.lag_start_time).is_some_and(|time| {
                time.max(delivered_through) + MAX_STREAM_DELAY < self.now.monotonic
            })
        })
    }

    /// Sends each responsive peer the unordered commitments that it has not acknowledged, of earlier
    /// incarnations too. This covers reconnects, restarts and commitments that a peer had to drop.
    ///
    /// A peer that may only be slow gets a marker. Once its reply shows that no copy is in flight,
    /// it gets just the newest, whose acknowledgement shows what it lost. Earlier resends would
    /// multiply the traffic on a link that is already congested.
    pub(super) fn resend_commitments(&mut self) {
        let now = self.now.monotonic;
        let overdue: Vec<_> = self
            .pool
            .iter_unordered(self.index)
            .filter(|held| held.arrival_time + RESEND_DELAY <= now)
            .collect();
        let (mut messages, certified_through) = (Vec::new(), self.heights.get_certified_through());
        for (&index, peer) in &mut self.peers {
            let is_responsive = peer.get_recent_progress(now).is_some();
            let is_lagging = is_responsive
                && certified_through.0.saturating_sub(peer.signed_through.0) > MAX_SIGNING_LAG;
            let delivery = self.intake_schedule.deliveries.entry(index).or_default();
            delivery.lag_start_time = delivery.lag_start_time.or(Some(now)).filter(|_| is_lagging);
            if !is_responsive || now < peer.next_resend_time || !peer.stream_budget.is_ready(now) {
                continue;
            }
            let mut unacknowledged = overdue.iter().filter(|held| !held.holders.contains(index));
            let mut selected: Vec<_> = (unacknowledged.clone())
                .filter(|held| {
                    held.arrival_time.max(peer.last_repair_time) <= peer.delivered_through
                })
                .collect();
            let newest = unacknowledged.next_back();
            if newest.is_none() && !is_lagging {
                continue;
            }
            if !selected.is_empty() {
                peer.last_repair_time = now;
            } else if let Some(newest) = newest
                && newest.arrival_time.max(delivery.last_resend_time) <= delivery.arrived_through
            {
                selected.push(newest);
            }
            for held in selected {
                if peer.stream_budget.is_ready(now) {
                    peer.stream_budget.charge(now, Cost::from_entry(&held.entry));
                    delivery.last_resend_time = now;
                    self.counters.commitments_resent += 1;
                    messages.push((index, AuthorityMessage::Commitment(held.batch.clone())));
                }
            }
            peer.next_resend_time = now + RESEND_DELAY;
            let sent_at_ns = now.as_nanos() as u64;
            messages.push((index, AuthorityMessage::StreamMarker { sent_at_ns }));
        }
        for (recipient, message) in messages {
            self.send_message(recipient, message);
        }
    }

    /// A false `sent_at_ns` affects only the resends to `sender`, which its `stream_budget` bounds.
    pub(super) fn receive_marker_reply(&mut self, sender: AuthorityIndex, sent_at_ns: u64) {
        let (now, sent_at) = (self.now.monotonic, Duration::from_nanos(sent_at_ns));
        let delivery = self.intake_schedule.deliveries.entry(sender).or_default();
        if let Some(peer) = self.peers.get_mut(&sender)
            && (delivery.arrived_through..=now).contains(&sent_at)
        {
            delivery.arrived_through = sent_at;
            peer.next_resend_time = peer.next_resend_time.max(now + ACKNOWLEDGEMENT_DELAY);
        }
    }
}
