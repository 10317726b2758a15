//! Peers' commitments from arrival to acknowledgement: fair queueing, checks, fsync and `Have`s.

use std::{mem, sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ClockReading, CommitmentBatch, CommitmentDigest, CutEntry,
    DataClaim, Evidence, FairQueue, FairQueueLimits, Have, IncidentKind, Lease, MAX_HAVE_DIGESTS,
    PullTarget, SignedClaim,
};

use super::Authority;
use crate::{
    Action, CheckedCommitments, CommitmentCheck, Job, Limits, LogRecord, MAX_CUT_ENTRIES, WriteId,
    check::{CheckedUpdate, Fault, ReceivedCommitment},
    limits::RECEIVER_BACKLOG_SECONDS,
    pool::Retention,
    timings::Milestone,
};

const MAX_RUNNING_CHECKS: usize = 4;
/// A check takes commitments until it has this many signatures, which is about 10 ms of work.
const SIGNATURES_PER_CHECK: u64 = 512;
/// The longest time between `Have`s.
const HAVE_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between checks, and so between their fsyncs, per committee member. The number of
/// messages grows with the square of the committee, so a larger one trades latency for batching.
const CHECK_SPACING_PER_AUTHORITY: Duration = Duration::from_micros(1250);

/// The second rate-limit layer: deficit round robin over senders, by signature count.
pub(super) struct Reception {
    /// By sender and whether the commitment was pulled, so that a pull never waits behind a stream.
    unchecked: FairQueue<(AuthorityIndex, bool), (ReceivedCommitment, Lease)>,
    running_check_count: usize,
    next_check_time: Duration,
    /// Commitments that wait for their write, or for certified time to reach their expiry's range.
    unacknowledged: Vec<(WriteId, CommitmentDigest)>,
    /// The digests of the next `Have`.
    unannounced: Vec<CommitmentDigest>,
    last_have_time: Duration,
}

impl Reception {
    pub fn new(limits: &Limits) -> Self {
        // Holds a whole cut, or a stream's whole backlog. Beyond that a commitment is dropped, and is
        // resent or pulled again.
        let max_cost =
            (MAX_CUT_ENTRIES as u64 + limits.stream_rate.update_count) * RECEIVER_BACKLOG_SECONDS;
        Self {
            unchecked: FairQueue::new(FairQueueLimits {
                max_items: MAX_CUT_ENTRIES,
                max_cost,
                quantum: 64,
            }),
            running_check_count: 0,
            next_check_time: Duration::ZERO,
            unacknowledged: Vec::new(),
            unannounced: Vec::new(),
            last_have_time: Duration::ZERO,
        }
    }

    pub fn await_write(&mut self, write: WriteId, digest: CommitmentDigest) {
        self.unacknowledged.push((write, digest));
    }

    pub fn get_check_deadline(&self) -> Option<Duration> {
        (!self.unchecked.is_empty() && self.running_check_count < MAX_RUNNING_CHECKS)
            .then_some(self.next_check_time)
    }
}

fn count_signatures(entry: &CutEntry) -> u64 {
    u64::from(entry.update_count) + 1
}

impl Authority {
    /// Queues a commitment from its owner's stream or, with `claim`, from a pull.
    pub(super) fn receive_commitment(
        &mut self,
        sender: AuthorityIndex,
        batch: Arc<CommitmentBatch>,
        claim: Option<Box<SignedClaim>>,
        lease: Lease,
    ) {
        let (entry, is_pulled) = (batch.commitment.to_cut_entry(), claim.is_some());
        // A false claim is evidence by itself, even in a reply that is no longer needed.
        if let Some(&claim) = claim.as_deref()
            && matches!(claim.claim, DataClaim::Updates { named, served } if named != served)
        {
            self.report_evidence(Evidence::WrongUpdates { claim });
        }
        if !is_pulled {
            self.repeat_acknowledgement(entry.digest);
        }
        let is_expected = if is_pulled {
            self.puller.is_missing(PullTarget::Commitment(entry.digest))
        } else {
            entry.owner == sender
        };
        // While no check can run, a queued commitment's lease would block its whole lane.
        let can_check = self.heights.is_builder_loaded() && !self.writes.is_disk_full();
        let is_valid_size =
            self.limits.allows_commitment(&entry) && self.committee.get_key(entry.owner).is_ok();
        let is_queued = is_expected
            && can_check
            && is_valid_size
            && self.choose_retention(&entry).is_some()
            && {
                let received = ReceivedCommitment { sender, entry, batch, claim };
                self.reception
                    .unchecked
                    .push((sender, is_pulled), count_signatures(&entry), (received, lease))
                    .is_ok()
            };
        self.counters.commitments_dropped += u64::from(!is_queued);
    }

    /// An owner resends a commitment when it lacks the `Have`, which others may have missed too.
    fn repeat_acknowledgement(&mut self, digest: CommitmentDigest) {
        if self.pool.get(&digest).is_some_and(|held| held.holders.contains(self.index))
            && !self.reception.unannounced.contains(&digest)
        {
            self.reception.unannounced.push(digest);
        }
    }

    /// Returns `None` for a commitment that is already held, already built, or over its owner's cap
    /// and not named by a proposal.
    fn choose_retention(&self, entry: &CutEntry) -> Option<Retention> {
        if self.pool.get(&entry.digest).is_some() {
            None
        } else if let Some(number) = self.chain.find_ordered(entry) {
            (number > self.heights.built_through).then_some(Retention::Ordered(number))
        } else if entry.expires_at_ms > self.heights.certified_time_ms
            && self.pool.fits_owner_cap(entry)
        {
            Some(Retention::Unordered)
        } else {
            self.puller
                .is_missing(PullTarget::Commitment(entry.digest))
                .then_some(Retention::Proposed)
        }
    }

    pub(super) fn start_commitment_checks(&mut self) {
        let now = self.now.monotonic;
        // What a vote or a build is missing may be in the queue.
        let is_urgent = !self.puller.is_empty() && self.reception.running_check_count == 0;
        if self.reception.get_check_deadline().is_none_or(|deadline| now < deadline && !is_urgent) {
            return;
        }
        while self.reception.get_check_deadline().is_some() {
            let (mut commitments, mut signature_count) = (Vec::new(), 0);
            while signature_count < SIGNATURES_PER_CHECK
                && let Some((_, (received, _lease))) = self.reception.unchecked.pop()
            {
                signature_count += count_signatures(&received.entry);
                commitments.push(received);
            }
            self.reception.running_check_count += 1;
            self.actions
                .push_back(Action::Execute(Job::CheckCommitments(CommitmentCheck(commitments))));
        }
        let spacing = if self.reception.unchecked.is_empty() {
            self.compute_check_spacing()
        } else {
            Duration::ZERO
        };
        self.reception.next_check_time = now + spacing;
    }

    fn compute_check_spacing(&self) -> Duration {
        (CHECK_SPACING_PER_AUTHORITY * self.committee.size() as u32).min(HAVE_INTERVAL / 2)
    }

    pub(super) fn handle_checked_commitments(
        &mut self,
        CheckedCommitments(verdicts): CheckedCommitments,
    ) {
        self.reception.running_check_count -= 1;
        for (received, verdict) in verdicts {
            self.counters.commitments_dropped += u64::from(verdict.is_err());
            match verdict {
                Ok(updates) => self.accept_commitment(received, updates),
                Err(Fault::Proven(evidence)) => self.report_verified_evidence(evidence),
                Err(Fault::Unproven(kind, error)) => {
                    self.report_incident(received.sender, kind, error)
                }
            }
        }
    }

    fn accept_commitment(
        &mut self,
        ReceivedCommitment { entry, batch, .. }: ReceivedCommitment,
        updates: Vec<CheckedUpdate>,
    ) {
        // Both sides of a fork are kept, since either may be ordered.
        if let Some(other) = self.pool.find_conflict(&batch.commitment) {
            self.report_evidence(Evidence::ConflictingCommitments([
                other.clone(),
                batch.commitment.clone(),
            ]));
        }
        match self.choose_retention(&entry) {
            Some(retention) => {
                self.counters.commitments_accepted += 1;
                self.hold_commitment(batch, retention, updates);
            }
            None => self.counters.commitments_dropped += 1,
        }
    }

    /// Adds a verified commitment to the pool and the log. So once any later write is durable, the
    /// commitment is too.
    pub(super) fn hold_commitment(
        &mut self,
        batch: Arc<CommitmentBatch>,
        retention: Retention,
        updates: Vec<CheckedUpdate>,
    ) {
        let write = self.writes.append_record(LogRecord::Commitment(batch.clone()));
        let digest = self.pool.insert(self.now.monotonic, batch, retention, updates);
        match retention {
            Retention::Unordered => self.reception.await_write(write, digest),
            Retention::Ordered(_) => self.publish_to_feed(digest),
            Retention::Proposed => {}
        }
    }

    /// Lists in the next `Have` each durable commitment whose expiry a cut could now accept.
    pub(super) fn acknowledge_commitments(&mut self) {
        let max_expires_at_ms = self.limits.compute_max_expiry(self.heights.certified_time_ms);
        for (write, digest) in mem::take(&mut self.reception.unacknowledged) {
            let Some(held) =
                self.pool.get(&digest).filter(|held| held.retention == Retention::Unordered)
            else {
                continue;
            };
            if self.writes.is_durable(write) && held.entry.expires_at_ms <= max_expires_at_ms {
                self.reception.unannounced.push(digest);
                self.record_holder(digest, self.index);
            } else {
                self.reception.await_write(write, digest);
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
        self.clock_readings.record_reading(self.now.unix_ms, have.clock);
        for digest in have.digests {
            self.record_holder(digest, sender);
        }
    }

    fn record_holder(&mut self, digest: CommitmentDigest, holder: AuthorityIndex) {
        if self.pool.add_holder(self.now.monotonic, digest, holder) {
            self.timings.record_milestone(self.now.monotonic, &digest, Milestone::Available);
            self.publish_to_feed(digest);
        }
    }

    /// Publishes the updates of a commitment that is likely to be ordered, each at most once.
    pub(super) fn publish_to_feed(&mut self, digest: CommitmentDigest) {
        let unpublished = self.pool.take_unpublished_updates(&digest).into_iter();
        let new_updates = unpublished
            .filter(|checked| self.recent_updates.insert(self.now.monotonic, checked.digest));
        let updates: Vec<_> = new_updates.map(|checked| checked.update).collect();
        if !updates.is_empty() {
            self.actions.push_back(Action::PublishFeed(digest, updates));
        }
    }

    pub(super) fn get_have_deadline(&self) -> Duration {
        let spacing = if self.reception.unannounced.is_empty() {
            HAVE_INTERVAL
        } else {
            self.compute_check_spacing()
        };
        self.reception.last_have_time + spacing
    }

    pub(super) fn broadcast_have(&mut self) {
        self.reception.last_have_time = self.now.monotonic;
        let digest_count = self.reception.unannounced.len().min(MAX_HAVE_DIGESTS);
        let digests = self.reception.unannounced.drain(..digest_count).collect();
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

    fn create_have(&mut self, digests: Vec<CommitmentDigest>) -> AuthorityMessage {
        let clock = self.sign(ClockReading { unix_ms: self.now.unix_ms });
        self.clock_readings.record_reading(self.now.unix_ms, clock);
        AuthorityMessage::Have(Have { digests, clock, progress: self.get_progress() })
    }
}
