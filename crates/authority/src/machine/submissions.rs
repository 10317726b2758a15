//! From clients' updates, through their checks, into this authority's stream.

use std::{num::NonZeroUsize, time::Duration};

use bytes::Bytes;
use quorumsync_types::UpdateDigest;

use super::{context::Context, haves::Availability, replica::Replica, sending::StreamSender};
use crate::{
    Action, CheckedSubmissions, ClientId, Job, Limits, Rejection, SubmissionCheck, SubmissionId,
    budget::{Budget, Cost},
    check::CheckedUpdate,
    check_slots::{CheckSlots, Reservation},
    intake::Intake,
    pool::Retention,
};

const MAX_UPDATES_PER_CHECK: usize = 256;
/// The wait for further checks, unless a full one completes, so that signatures are verified in batches.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How often overdue updates are rejected while the stream is full.
const REJECTION_INTERVAL: Duration = Duration::from_millis(25);
/// How long intake relies on another authority's unordered commitment, at the usual pace of cuts.
const SUPPRESSION_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Submissions {
    intake: Intake,
    slots: CheckSlots,
    next_check_time: Duration,
    next_rejection_time: Duration,
}

/// What the stream could still take if every update in a check were valid.
struct StreamCapacity {
    budget: Budget,
    update_count: u64,
}

impl StreamCapacity {
    fn is_exhausted(&self, now: Duration) -> bool {
        self.update_count == 0 || !self.budget.is_ready(now)
    }

    fn charge(&mut self, now: Duration, cost: Cost) {
        self.budget.charge(now, cost);
        self.update_count = self.update_count.saturating_sub(cost.digest_count);
    }
}

impl Submissions {
    pub fn new(limits: &Limits, core_count: NonZeroUsize) -> Self {
        Self {
            intake: Intake::new(limits),
            slots: CheckSlots::new(core_count),
            next_check_time: Duration::ZERO,
            next_rejection_time: Duration::ZERO,
        }
    }

    pub fn set_limits(&mut self, limits: &Limits) {
        self.intake.set_limits(limits);
    }

    /// While intake `is_available`, an update that is pending in any stream is accepted at once.
    pub fn add_submission(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: &StreamSender,
        (id, client, bodies): (SubmissionId, ClientId, Vec<Bytes>),
        is_available: bool,
    ) {
        self.intake.add_submission(context.now.monotonic, id, client, bodies, |digest| {
            let is_pending = is_available && is_pending(context, replica, sender, digest);
            context.counters.updates_duplicate += u64::from(is_pending);
            is_pending
        });
    }

    pub fn poll_answer(&mut self, context: &mut Context) -> Option<Action> {
        let (id, results) = self.intake.pop_finished()?;
        for rejection in results.iter().filter_map(|result| result.as_ref().err()) {
            match rejection {
                Rejection::RateLimited => context.counters.updates_rate_limited += 1,
                _ => context.counters.updates_rejected += 1,
            }
        }
        Some(Action::AnswerSubmission(id, results))
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.intake.is_empty()).then_some(self.next_check_time)
    }

    pub fn is_check_running(&self) -> bool {
        self.slots.get_reserved_cost().digest_count > 0
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.slots.remove_expired(now);
    }

    /// Checks as many queued updates as the stream could take, as far as slots are free. Unless
    /// intake `is_available`, it rejects them all.
    pub fn start_checks(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: &StreamSender,
        is_available: bool,
    ) {
        let now = context.now.monotonic;
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if !is_available {
            return self.intake.reject_all(&Rejection::Unavailable);
        }
        let mut capacity = StreamCapacity {
            budget: sender.get_budget().clone(),
            update_count: sender.compute_free_count(context, replica),
        };
        capacity.charge(now, self.slots.get_reserved_cost());
        let is_stale = replica.heights.built_through < replica.heights.signed_through;
        let mut has_full_check = true;
        while has_full_check {
            let checks = self.fill_checks(now, &mut capacity, is_stale);
            has_full_check =
                checks.iter().any(|check| check.updates.len() == MAX_UPDATES_PER_CHECK);
            for check in checks.into_iter().filter(|check| !check.updates.is_empty()) {
                self.slots.reserve_slot(check.reservation);
                context.push_action(Action::Execute(Job::CheckSubmissions(check)));
            }
        }
        self.next_check_time = now + CHECK_INTERVAL;
        if capacity.is_exhausted(now) && self.next_rejection_time <= now {
            self.next_rejection_time = now + REJECTION_INTERVAL;
            self.intake.reject_overdue(now);
        }
    }

    /// Fills a check for the isolated clients and one for the others, until either is full.
    fn fill_checks(
        &mut self,
        now: Duration,
        capacity: &mut StreamCapacity,
        is_stale: bool,
    ) -> [SubmissionCheck; 2] {
        let mut checks = [false, true].map(|is_isolated| SubmissionCheck {
            reservation: Reservation { is_isolated, cost: Cost::default() },
            is_stale,
            updates: Vec::new(),
        });
        let slots = &self.slots;
        let mut queued =
            self.intake.drain_updates(|client| slots.has_free_slot(slots.is_isolated(now, client)));
        while !capacity.is_exhausted(now)
            && checks.iter().all(|check| check.updates.len() < MAX_UPDATES_PER_CHECK)
            && let Some((slot, digest, update)) = queued.next()
        {
            let cost = Cost::from_update(update.bytes());
            capacity.charge(now, cost);
            let check = &mut checks[usize::from(slots.is_isolated(now, &slot.client))];
            check.reservation.cost = check.reservation.cost + cost;
            check.updates.push((slot, digest, update));
        }
        checks
    }

    /// Only an update that enters the stream is charged to it.
    pub fn handle_checked(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: &mut StreamSender,
        availability: &mut Availability,
        CheckedSubmissions { reservation, verdicts }: CheckedSubmissions,
    ) {
        let now = context.now.monotonic;
        self.slots.release_slot(reservation);
        if verdicts.len() == MAX_UPDATES_PER_CHECK {
            self.next_check_time = now;
        }
        for (slot, verdict) in verdicts {
            let result = match verdict
                .and_then(|checked| select_new_update(context, replica, sender, checked))
            {
                Ok(Some(checked)) => {
                    sender.append_update(context, replica, availability, checked);
                    Ok(())
                }
                unused => {
                    context.counters.updates_duplicate += u64::from(unused.is_ok());
                    self.slots.penalize_client(now, slot.client, unused.as_ref().err());
                    unused.map(drop)
                }
            };
            self.intake.resolve_slot(slot, result);
        }
    }
}

/// Returns `Ok(None)` for an update that is saved or pending.
fn select_new_update(
    context: &Context,
    replica: &Replica,
    sender: &StreamSender,
    checked: Option<CheckedUpdate>,
) -> Result<Option<CheckedUpdate>, Rejection> {
    // This authority may have left the committee during the check.
    if !context.is_voter() {
        return Err(Rejection::Unavailable);
    }
    let new_update =
        checked.filter(|checked| !is_pending(context, replica, sender, &checked.digest));
    if let Some(checked) = &new_update {
        check_expiry(context, replica, checked.update.id().expires_at_ms)?;
    }
    Ok(new_update)
}

fn is_pending(
    context: &Context,
    replica: &Replica,
    sender: &StreamSender,
    digest: &UpdateDigest,
) -> bool {
    sender.contains_update(digest) || is_pending_elsewhere(context, replica, digest)
}

/// Whether another commitment to the update `digest` is ordered, or is about to be. A Byzantine
/// owner can delay its commitments by exhausting its allowance, and a client's resend must then count.
fn is_pending_elsewhere(context: &Context, replica: &Replica, digest: &UpdateDigest) -> bool {
    let Some((available_time, commitment)) = replica.recent_updates.find_update(digest) else {
        return false;
    };
    let Some(held) = replica.pool.get(&commitment) else { return false };
    let owner = held.entry.owner;
    let is_overdrawn = || {
        replica.chain.get_head().find_allowance(&context.eras, owner).is_some_and(|allowance| {
            let backlog = replica.pool.compute_unordered_cost(owner);
            backlog.digest_count > allowance.update_count
                || backlog.byte_count > allowance.byte_count
        })
    };
    let end_time = available_time + SUPPRESSION_PERIOD * replica.pacing.get_slowdown();
    matches!(held.retention, Retention::Ordered(_))
        || (context.now.monotonic < end_time && !is_overdrawn())
}

fn check_expiry(context: &Context, replica: &Replica, expires_at_ms: u64) -> Result<(), Rejection> {
    let certified_time_ms = replica.heights.certified_time_ms;
    let max_expires_at_ms = context.limits.compute_max_expiry(certified_time_ms);
    if expires_at_ms <= certified_time_ms {
        Err(Rejection::Expired { expires_at_ms, certified_time_ms })
    } else if expires_at_ms <= max_expires_at_ms {
        Ok(())
    } else if expires_at_ms <= context.limits.compute_max_expiry(context.now.unix_ms) {
        // The local clock only picks the error: certified time lags, so the client should retry.
        Err(Rejection::Unavailable)
    } else {
        Err(Rejection::ExpiryTooLate { expires_at_ms, max_expires_at_ms })
    }
}
