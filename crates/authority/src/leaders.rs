//! Who leads in which order, as a function of the chain of cuts.
//!
//! Each cut carries the penalties in force after it. A cut that changes them ends its epoch, so a
//! committee without faults stays in one epoch.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, Committee, Complaint, Cut, Penalty, ProposalContext, Signed,
};

/// The length of a first suspension in cuts: about 30 s.
const BASE_SUSPENSION: u64 = 128;
/// Each further fault makes a suspension four times as long, up to about half an hour.
const MAX_FAULT_COUNT: u8 = 4;
/// A penalty is forgotten this many lengths of its suspension after its last fault. Until then
/// its leader has no neighbor in the schedule that has failed too.
const PENALTY_LIFETIME_FACTOR: u64 = 32;
/// The cuts from the return of one leader to that of the next, for each member: two full schedules.
const RETURN_SPACING_PER_MEMBER: u64 = 2;
/// Twice the base timeout of a view. Failed views that took longer show an outage or an overload.
const MAX_VIEW_MS: u64 = 2000;

/// Returns the leaders of `epoch`, given the `penalties` of the cut that precedes any of its cuts.
/// The leader of view `v` is at index `v % len`.
///
/// Authorities that fail together are usually one range of indexes, or one range in each zone. A
/// stride near the golden section of the committee separates both, where a stride of f would line up
/// the first third of each of three zones.
/// Leaders that have failed before are spread evenly among the rest.
pub fn compute_leader_schedule(
    committee: &Committee,
    epoch: u64,
    penalties: &[Penalty],
) -> Vec<AuthorityIndex> {
    let size = committee.size();
    let is_permutation =
        |stride: &usize| (1..size).all(|step| !(step * stride).is_multiple_of(size));
    let stride = ((size * 2 / 5).max(1)..).find(is_permutation).unwrap_or(1);
    let first_step = (epoch % size as u64) as usize;
    let mut leaders: Vec<_> = (first_step..first_step + size)
        .filter_map(|step| committee.get_index(step * stride % size))
        .filter(|&leader| !is_suspended(penalties, leader))
        .collect();

    let mut suspects: Vec<_> = penalties.iter().filter(|penalty| !penalty.is_suspended).collect();
    suspects.sort_by_key(|penalty| Reverse(penalty.fault_count));
    let leader_count = leaders.len();
    suspects.truncate(leader_count / 2);
    leaders.retain(|&leader| suspects.iter().all(|suspect| suspect.leader != leader));
    for (rank, suspect) in suspects.iter().enumerate() {
        leaders.insert(rank * leader_count / suspects.len(), suspect.leader);
    }
    leaders
}

pub(crate) fn get_leader(schedule: &[AuthorityIndex], view: u64) -> AuthorityIndex {
    schedule[(view % schedule.len() as u64) as usize]
}

/// Whether a fault that was observed when cut `number` was the newest can still be penalized.
pub(crate) fn can_penalize(
    penalties: &[Penalty],
    leader: AuthorityIndex,
    number: CheckpointNumber,
) -> bool {
    find_penalty(penalties, leader)
        .is_none_or(|penalty| !penalty.is_suspended && penalty.penalized_at <= number)
}

/// Returns the leaders that a majority of `complaints` names. The signers must be distinct.
pub(crate) fn collect_accused_leaders(
    committee: &Committee,
    penalties: &[Penalty],
    complaints: &[Signed<Complaint>],
) -> BTreeSet<AuthorityIndex> {
    let is_accused = |leader: &AuthorityIndex| {
        let accusers = complaints.iter().filter(|Signed { body, .. }| {
            body.leaders.contains(leader) && can_penalize(penalties, *leader, body.number)
        });
        accusers.count() >= committee.majority()
    };
    committee.indexes().filter(is_accused).collect()
}

/// Returns the penalties of the child of `parent` in `context` with these two fields.
pub(crate) fn compute_penalties(
    committee: &Committee,
    parent: &Cut,
    context: ProposalContext,
    timestamp_ms: u64,
    complaints: &[Signed<Complaint>],
) -> Vec<Penalty> {
    let number = parent.number.next();
    let mut offenders = collect_accused_leaders(committee, &parent.penalties, complaints);
    let failed_views = context.parent_view + 1..context.round.view;
    let failed_count = failed_views.end.saturating_sub(failed_views.start);
    // A longer run of failed views had an honest leader, so the network was at fault.
    if (1..=committee.max_faulty() as u64).contains(&failed_count)
        && timestamp_ms - parent.timestamp_ms <= (failed_count + 1) * MAX_VIEW_MS
    {
        let schedule = compute_leader_schedule(committee, context.round.epoch, &parent.penalties);
        offenders.extend(failed_views.map(|view| get_leader(&schedule, view)));
    }
    let returning_leader = select_returning_leader(committee, &parent.penalties, number);
    if offenders.is_empty() && returning_leader.is_none() {
        return parent.penalties.clone();
    }

    let mut penalties: BTreeMap<_, _> = (parent.penalties.iter())
        .filter(|penalty| {
            penalty.is_suspended || compute_end(penalty, PENALTY_LIFETIME_FACTOR) > number
        })
        .map(|&penalty| (penalty.leader, penalty))
        .collect();
    if let Some(penalty) = returning_leader.and_then(|leader| penalties.get_mut(&leader)) {
        // Its suspension so ends at this cut, however long it has waited for its turn.
        penalty.penalized_at.0 += number.0 - compute_end(penalty, 1).0;
        penalty.is_suspended = false;
    }
    for leader in offenders {
        let previous_count = penalties.get(&leader).map_or(0, |penalty| penalty.fault_count);
        let fault_count = (previous_count + 1).min(MAX_FAULT_COUNT);
        let penalty = Penalty { leader, fault_count, penalized_at: number, is_suspended: true };
        penalties.insert(leader, penalty);
    }
    let mut penalties = Vec::from_iter(penalties.into_values());
    limit_suspensions(committee, &mut penalties);
    penalties
}

/// Returns the leader whose suspension ends in the cut `number`. Leaders return one at a time, so
/// that those which fail again cost single views, far apart.
fn select_returning_leader(
    committee: &Committee,
    penalties: &[Penalty],
    number: CheckpointNumber,
) -> Option<AuthorityIndex> {
    let spacing = RETURN_SPACING_PER_MEMBER * committee.size() as u64;
    let is_recent = |other: CheckpointNumber| other <= number && number.0 < other.0 + spacing;
    let has_recent_return = penalties.iter().any(|penalty| match penalty.is_suspended {
        false => is_recent(compute_end(penalty, 1)),
        true => penalty.fault_count > 1 && is_recent(penalty.penalized_at),
    });
    let suspended = penalties.iter().filter(|penalty| penalty.is_suspended);
    let first = suspended.min_by_key(|penalty| compute_end(penalty, 1))?;
    (!has_recent_return && compute_end(first, 1) <= number).then_some(first.leader)
}

/// Whether `offender` is a member that can still be excluded. At most f are, since more would show
/// that the proofs or the accusers are beyond the fault model.
pub(crate) fn can_exclude(
    committee: &Committee,
    penalties: &[Penalty],
    offender: AuthorityIndex,
) -> bool {
    let mut exclusions = penalties.iter().filter(|penalty| penalty.is_exclusion());
    committee.contains(offender)
        && exclusions.clone().count() < committee.max_faulty()
        && exclusions.all(|exclusion| exclusion.leader != offender)
}

/// Suspends `leader` for good, in the cut `penalized_at`.
pub(crate) fn add_exclusion(
    committee: &Committee,
    penalties: &mut Vec<Penalty>,
    leader: AuthorityIndex,
    penalized_at: CheckpointNumber,
) {
    penalties.retain(|penalty| penalty.leader != leader);
    penalties.push(Penalty {
        leader,
        fault_count: Penalty::EXCLUSION,
        penalized_at,
        is_suspended: true,
    });
    penalties.sort_by_key(|penalty| penalty.leader);
    limit_suspensions(committee, penalties);
}

/// Makes the `penalties` of a closing cut those of the `next` committee, whose f may be lower.
pub(crate) fn adapt_penalties(next: &Committee, penalties: &mut Vec<Penalty>) {
    let mut exclusion_count = 0;
    penalties.retain(|penalty| next.contains(penalty.leader));
    penalties.retain(|penalty| {
        exclusion_count += usize::from(penalty.is_exclusion());
        !penalty.is_exclusion() || exclusion_count <= next.max_faulty()
    });
    limit_suspensions(next, penalties);
}

/// A majority keeps leading, so that some leaders are honest whoever was penalized. The suspensions
/// that would end first are lifted, and so never an exclusion.
fn limit_suspensions(committee: &Committee, penalties: &mut [Penalty]) {
    let mut suspended: Vec<_> =
        penalties.iter_mut().filter(|penalty| penalty.is_suspended).collect();
    suspended.sort_by_key(|penalty| Reverse(compute_end(penalty, 1)));
    for penalty in suspended.into_iter().skip(committee.size() - committee.majority()) {
        penalty.is_suspended = false;
    }
}

/// Returns the cut that follows the last fault by `factor` lengths of the suspension.
fn compute_end(penalty: &Penalty, factor: u64) -> CheckpointNumber {
    if penalty.is_exclusion() {
        return CheckpointNumber(u64::MAX);
    }
    let length = BASE_SUSPENSION << (2 * (penalty.fault_count - 1));
    CheckpointNumber(penalty.penalized_at.0 + factor * length)
}

fn find_penalty(penalties: &[Penalty], leader: AuthorityIndex) -> Option<&Penalty> {
    penalties.iter().find(|penalty| penalty.leader == leader)
}

fn is_suspended(penalties: &[Penalty], leader: AuthorityIndex) -> bool {
    find_penalty(penalties, leader).is_some_and(|penalty| penalty.is_suspended)
}
