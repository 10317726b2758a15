//! Peers' commitments from arrival to the pool: fair queueing, checks and owners' caps.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, Commitment, CommitmentBatch, CutEntry, Evidence, FairQueue, FairQueueLimits,
    Lease, MAX_COMMITMENT_UPDATES, PullTarget, Signed, SignedClaim, UpdateView,
};

use super::Authority;
use crate::{
    Action, CheckedCommitments, CommitmentCheck, Job, Limits, LogRecord, MAX_CUT_ENTRIES,
    authority_set::AuthoritySet,
    check::{CheckedUpdate, Fault, ReceivedCommitment},
    limits::RECEIVER_BACKLOG_SECONDS,
    pool::{Retention, get_position},
};

/// 100,000 updates/s keep three to five threads busy, depending on how long they wait for a core.
const MAX_RUNNING_CHECKS: usize = 8;
/// A check takes commitments until it has this many signatures, which is about 10 ms of work.
const SIGNATURES_PER_CHECK: u64 = 512;
/// For each owner. Each has at most 32 KiB of digests.
const MAX_DROPPED_COMMITMENTS: usize = 16;

/// The second rate-limit layer: fair queueing over senders, by signature count.
pub(super) struct Reception {
    /// By sender and whether the commitment was pulled, so that a pull never waits behind a stream.
    unchecked: FairQueue<(AuthorityIndex, bool), (ReceivedCommitment, Lease)>,
    /// The commitments in `unchecked` or in a running check, apart from those of `suspects`.
    awaiting_check: BTreeSet<PullTarget>,
    /// The senders of commitments that failed their check.
    suspects: AuthoritySet,
    /// By owner, the last commitments that were dropped unchecked, newest first.
    dropped: BTreeMap<AuthorityIndex, VecDeque<Signed<Commitment>>>,
    running_check_count: usize,
    next_check_time: Duration,
}

impl Reception {
    pub fn new(limits: &Limits) -> Self {
        // Holds a whole cut, or a stream's whole backlog. Beyond that a commitment is dropped, and is
        // resent or pulled again.
        let max_cost =
            (MAX_CUT_ENTRIES as u64 + limits.stream_rate.update_count) * RECEIVER_BACKLOG_SECONDS;
        Self {
            unchecked: FairQueue::new(FairQueueLimits { max_items: MAX_CUT_ENTRIES, max_cost }),
            awaiting_check: BTreeSet::new(),
            suspects: AuthoritySet::default(),
            dropped: BTreeMap::new(),
            running_check_count: 0,
            next_check_time: Duration::ZERO,
        }
    }

    pub fn is_awaiting_check(&self, target: PullTarget) -> bool {
        self.awaiting_check.contains(&target)
    }

    pub fn get_check_deadline(&self) -> Option<Duration> {
        (!self.unchecked.is_empty() && self.running_check_count < MAX_RUNNING_CHECKS)
            .then_some(self.next_check_time)
    }
}

fn count_signatures(entry: &CutEntry) -> u64 {
    u64::from(entry.update_count) + 1
}

fn has_understated_expiry(batch: &CommitmentBatch) -> bool {
    let expires_at_ms = batch.commitment.body.expires_at_ms;
    !batch.bodies.iter().all(|body| {
        UpdateView::parse(body).is_ok_and(|view| view.id.expires_at_ms <= expires_at_ms)
    })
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
            && claim.claim.is_contradictory()
        {
            self.report_evidence(Evidence::WrongUpdates { claim });
        }
        if !is_pulled {
            self.repeat_acknowledgement(entry.digest);
        }
        let target = PullTarget::Commitment(entry.digest);
        let is_expected =
            if is_pulled { self.puller.is_missing(target) } else { entry.owner == sender };
        // While no check can run, a queued commitment's lease would block its whole lane.
        let can_check = self.heights.is_builder_loaded() && self.can_append_records();
        let body_byte_count: usize = batch.bodies.iter().map(|body| body.len()).sum();
        let is_well_formed = (1..=MAX_COMMITMENT_UPDATES).contains(&(entry.update_count as usize))
            && self.committee.get_key(entry.owner).is_ok();
        // Neither a size, a full cap nor a false `byte_count` or `expires_at_ms` may prevent a proof.
        let may_be_evidence = body_byte_count < entry.byte_count as usize
            || !self.limits.allows_commitment(&entry)
            || self.pool.find_conflict(&batch.commitment).is_some()
            || (entry.expires_at_ms <= self.heights.certified_time_ms
                && has_understated_expiry(&batch));
        let is_suspect = self.reception.suspects.contains(sender);
        let received = ReceivedCommitment {
            sender,
            entry,
            batch: batch.clone(),
            claim,
            is_suspect,
            is_attested: false,
        };
        let is_queued = is_expected
            && can_check
            && is_well_formed
            && !self.reception.is_awaiting_check(target)
            && (may_be_evidence || self.choose_retention(&entry).is_some())
            && (self.reception.unchecked)
                .push((sender, is_pulled), count_signatures(&entry), (received, lease))
                .is_ok();
        if is_queued && !is_suspect {
            self.reception.awaiting_check.insert(target);
        }
        self.counters.commitments_dropped += u64::from(!is_queued);
        if is_expected && is_well_formed {
            self.compare_with_dropped(sender, &batch.commitment, is_queued);
        }
    }

    /// Finds a fork of which one side was not kept, because it had expired or exceeded a limit.
    fn compare_with_dropped(
        &mut self,
        sender: AuthorityIndex,
        commitment: &Signed<Commitment>,
        is_queued: bool,
    ) {
        let dropped = self.reception.dropped.entry(commitment.signer).or_default();
        let conflict = dropped
            .iter()
            .position(|other| {
                get_position(other) == get_position(commitment) && other != commitment
            })
            .and_then(|index| dropped.remove(index));
        // It is unverified, so only its owner may supply it.
        if !is_queued && sender == commitment.signer && !dropped.contains(commitment) {
            dropped.truncate(MAX_DROPPED_COMMITMENTS - 1);
            dropped.push_front(commitment.clone());
        }
        if let Some(other) = conflict {
            self.report_evidence(Evidence::ConflictingCommitments([other, commitment.clone()]));
        }
    }

    /// False on a full or hung disk, where every new record would stay in memory.
    pub(super) fn can_append_records(&self) -> bool {
        !self.writes.is_disk_full() && !self.writes.is_backlogged(&self.limits)
    }

    /// Returns `None` for a commitment that is already held, already built, oversized, or over its
    /// owner's cap and not named by a proposal.
    fn choose_retention(&self, entry: &CutEntry) -> Option<Retention> {
        if self.pool.get(&entry.digest).is_some() || !self.limits.allows_commitment(entry) {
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

    /// Whether a quorum has acknowledged or ordered the commitment. The committee runs at the pace
    /// of its fastest quorum, and the others keep up only because they need not repeat its work.
    fn is_attested(&self, entry: &CutEntry) -> bool {
        self.pool.get_unmatched_holders(&entry.digest).len() >= self.committee.quorum()
            || self.chain.find_ordered(entry).is_some()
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
                let is_attested = self.is_attested(&received.entry);
                self.counters.commitments_attested += u64::from(is_attested);
                commitments.push(ReceivedCommitment { is_attested, ..received });
            }
            self.reception.running_check_count += 1;
            self.actions
                .push_back(Action::Execute(Job::CheckCommitments(CommitmentCheck(commitments))));
        }
        let spacing = if self.reception.unchecked.is_empty() {
            self.pacing.get_check_interval()
        } else {
            Duration::ZERO
        };
        self.reception.next_check_time = now + spacing;
    }

    pub(super) fn handle_checked_commitments(
        &mut self,
        CheckedCommitments(verdicts): CheckedCommitments,
    ) {
        self.reception.running_check_count -= 1;
        for (received, verdict) in verdicts {
            self.reception.awaiting_check.remove(&PullTarget::Commitment(received.entry.digest));
            if verdict.is_err() {
                self.counters.commitments_dropped += 1;
                self.reception.suspects.insert(received.sender);
            }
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
            Retention::Unordered => self.haves.await_write(write, digest),
            Retention::Ordered(_) => self.publish_to_feed(digest),
            Retention::Proposed => {}
        }
    }
}
