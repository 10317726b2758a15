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

use super::{context::Context, haves::Availability, replica::Replica};
use crate::{
    Action, CheckedCommitments, CommitmentCheck, Job, Limits, MAX_CUT_ENTRIES,
    authority_set::AuthoritySet,
    check::{CheckedUpdate, Fault, ReceivedCommitment},
    limits::RECEIVER_BACKLOG_SECONDS,
    pool::{Retention, get_position},
    pull::Puller,
};

/// 100,000 updates/s keep three to five threads busy, depending on how long they wait for a core.
const MAX_RUNNING_CHECKS: usize = 8;
/// A check takes commitments until it has this many signatures, which is about 10 ms of work.
const SIGNATURES_PER_CHECK: u64 = 512;
/// For each owner. Each has at most 32 KiB of digests.
const MAX_DROPPED_COMMITMENTS: usize = 16;

/// A commitment from its owner's stream or, with `claim`, from a pull.
pub(super) struct Delivered {
    pub sender: AuthorityIndex,
    pub batch: Arc<CommitmentBatch>,
    pub claim: Option<Box<SignedClaim>>,
    pub lease: Lease,
}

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
    /// The signatures in `unchecked`.
    signature_count: u64,
    /// When the next checks are due if they are not full, and if they are.
    next_check_times: [Duration; 2],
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
            signature_count: 0,
            next_check_times: [Duration::ZERO; 2],
        }
    }

    /// Drops the queue, whose size follows from the limits. Owners resend when a peer has entered.
    pub fn enter_era(&mut self, limits: &Limits) {
        let (running_check_count, suspects) = (self.running_check_count, self.suspects.clone());
        *self = Self { running_check_count, suspects, ..Self::new(limits) };
    }

    pub fn is_awaiting_check(&self, target: PullTarget) -> bool {
        self.awaiting_check.contains(&target)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.unchecked.is_empty() && self.running_check_count < MAX_RUNNING_CHECKS).then_some(
            self.next_check_times[usize::from(self.signature_count >= SIGNATURES_PER_CHECK)],
        )
    }

    /// Queues a commitment for its check, or drops it.
    pub fn receive_commitment(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        puller: &Puller,
        availability: &mut Availability,
        Delivered { sender, batch, claim, lease }: Delivered,
    ) {
        let (entry, is_pulled) = (batch.commitment.to_cut_entry(), claim.is_some());
        // A false claim is evidence by itself, even in a reply that is no longer needed.
        if let Some(&claim) = claim.as_deref()
            && claim.claim.is_contradictory()
        {
            context.report_evidence(Evidence::WrongUpdates { claim });
        }

        if !is_pulled {
            availability.repeat_acknowledgement(context, replica, entry.digest);
        }
        let target = PullTarget::Commitment(entry.digest);
        let is_expected = if is_pulled { puller.is_missing(target) } else { entry.owner == sender };
        // While no check can run, a queued commitment's lease would block its whole lane.
        let can_check =
            replica.heights.is_builder_loaded && replica.can_append_records(&context.limits);
        let body_byte_count: usize = batch.bodies.iter().map(|body| body.len()).sum();
        let is_well_formed = (1..=MAX_COMMITMENT_UPDATES).contains(&(entry.update_count as usize))
            && context.committee.contains(entry.owner);
        // Neither a size, a full cap nor a false `byte_count` or `expires_at_ms` may prevent a proof.
        let may_be_evidence = body_byte_count < entry.byte_count as usize
            || !context.limits.allows_commitment(&entry)
            || replica.pool.find_conflict(&batch.commitment).is_some()
            || (entry.expires_at_ms <= replica.heights.certified_time_ms
                && has_understated_expiry(&batch));
        let is_suspect = self.suspects.contains(sender);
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
            && !self.is_awaiting_check(target)
            && (may_be_evidence || choose_retention(context, replica, puller, &entry).is_some())
            && (self.unchecked)
                .push((sender, is_pulled), count_signatures(&entry), (received, lease))
                .is_ok();
        self.signature_count += count_signatures(&entry) * u64::from(is_queued);
        if is_queued && !is_suspect {
            self.awaiting_check.insert(target);
        }
        context.counters.commitments_dropped += u64::from(!is_queued);
        if is_expected && is_well_formed {
            self.compare_with_dropped(context, sender, &batch.commitment, is_queued);
        }
    }

    /// Finds a fork of which one side was not kept, because it had expired or exceeded a limit.
    fn compare_with_dropped(
        &mut self,
        context: &mut Context,
        sender: AuthorityIndex,
        commitment: &Signed<Commitment>,
        is_queued: bool,
    ) {
        let dropped = self.dropped.entry(commitment.signer).or_default();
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
            context.report_evidence(Evidence::ConflictingCommitments([other, commitment.clone()]));
        }
    }

    pub fn start_checks(&mut self, context: &mut Context, replica: &Replica, puller: &Puller) {
        let now = context.now.monotonic;
        // What a vote or a build is missing may be in the queue.
        let is_urgent = !puller.is_empty() && self.running_check_count == 0;
        if self.get_deadline().is_none_or(|deadline| now < deadline && !is_urgent) {
            return;
        }
        while self.get_deadline().is_some() {
            let (mut commitments, mut signature_count) = (Vec::new(), 0);
            while signature_count < SIGNATURES_PER_CHECK
                && let Some((_, (received, _lease))) = self.unchecked.pop()
            {
                signature_count += count_signatures(&received.entry);
                let is_attested = is_attested(context, replica, &received.entry);
                context.counters.commitments_attested += u64::from(is_attested);
                commitments.push(ReceivedCommitment { is_attested, ..received });
            }
            self.signature_count -= signature_count;
            self.running_check_count += 1;
            context
                .push_action(Action::Execute(Job::CheckCommitments(CommitmentCheck(commitments))));
        }
        self.next_check_times = [false, true].map(|are_full| {
            now + replica.pacing.get_check_interval(are_full) * u32::from(self.unchecked.is_empty())
        });
    }

    pub fn handle_checked(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        puller: &Puller,
        availability: &mut Availability,
        CheckedCommitments(verdicts): CheckedCommitments,
    ) {
        self.running_check_count -= 1;
        for (received, verdict) in verdicts {
            self.awaiting_check.remove(&PullTarget::Commitment(received.entry.digest));
            if verdict.is_err() {
                context.counters.commitments_dropped += 1;
                self.suspects.insert(received.sender);
            }
            match verdict {
                Ok(updates) => {
                    accept_commitment(context, replica, puller, availability, received, updates)
                }
                Err(Fault::Proven(evidence)) => context.report_verified_evidence(evidence),
                Err(Fault::Unproven(kind, error)) => {
                    context.report_incident(received.sender, kind, error)
                }
            }
        }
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

/// Returns `None` for a commitment that is already held, already built, oversized, or over its
/// owner's cap and not named by a proposal.
fn choose_retention(
    context: &Context,
    replica: &Replica,
    puller: &Puller,
    entry: &CutEntry,
) -> Option<Retention> {
    if replica.pool.get(&entry.digest).is_some() || !context.accepts_entry(entry) {
        None
    } else if let Some(number) = replica.chain.find_ordered(entry) {
        (number > replica.heights.built_through).then_some(Retention::Ordered(number))
    } else if entry.expires_at_ms > replica.heights.certified_time_ms
        && replica.pool.fits_owner_cap(entry)
    {
        Some(Retention::Unordered)
    } else {
        puller.is_missing(PullTarget::Commitment(entry.digest)).then_some(Retention::Proposed)
    }
}

/// Whether a quorum has acknowledged or ordered the commitment. The committee runs at the pace
/// of its fastest quorum, and the others keep up only because they need not repeat its work.
fn is_attested(context: &Context, replica: &Replica, entry: &CutEntry) -> bool {
    replica.pool.get_unmatched_holders(&entry.digest).len() >= context.committee.quorum()
        || replica.chain.find_ordered(entry).is_some()
}

fn accept_commitment(
    context: &mut Context,
    replica: &mut Replica,
    puller: &Puller,
    availability: &mut Availability,
    ReceivedCommitment { entry, batch, .. }: ReceivedCommitment,
    updates: Vec<CheckedUpdate>,
) {
    // Both sides of a fork are kept, since either may be ordered.
    if let Some(other) = replica.pool.find_conflict(&batch.commitment) {
        context.report_evidence(Evidence::ConflictingCommitments([
            other.clone(),
            batch.commitment.clone(),
        ]));
    }
    match choose_retention(context, replica, puller, &entry) {
        Some(retention) => {
            context.counters.commitments_accepted += 1;
            availability.hold_commitment(context, replica, batch, retention, updates);
        }
        None => context.counters.commitments_dropped += 1,
    }
}
