//! The `authority` part of a node's status.

use quorumsync_types::{AuthorityStatus, BusyTimes};

use super::{context::Context, era_change::EraChanges, recovery::Recovery, replica::Replica};
use crate::MAX_CLOCK_OFFSET_MS;

/// Certified time may lag by `max_ttl_ms` over this divisor: half of what default expiries allow.
const CERTIFIED_TIME_LAG_DIVISOR: u64 = 6;

pub(super) fn create_status(
    context: &Context,
    replica: &Replica,
    recovery: &Recovery,
    era_changes: &EraChanges,
) -> AuthorityStatus {
    let clock_offset_ms = replica.clock_readings.compute_offset_ms(context.now);
    let unordered_costs =
        context.committee.indexes().map(|owner| replica.pool.compute_unordered_cost(owner));
    let head = replica.chain.get_head();
    let certified_time_offset_ms = replica
        .clock_readings
        .compute_certified_time_offset_ms(context.now, &context.committee, head.timestamp_ms)
        .unwrap_or(0);
    // Time that is ahead stands still, and so refills no stream's allowance.
    let max_offset_ms = match certified_time_offset_ms {
        0.. => MAX_CLOCK_OFFSET_MS,
        _ => MAX_CLOCK_OFFSET_MS.max(context.limits.max_ttl_ms / CERTIFIED_TIME_LAG_DIVISOR),
    };
    let suspensions = head.penalties.iter().filter(|penalty| penalty.is_suspended);
    let exclusions = head.penalties.iter().filter(|penalty| penalty.is_exclusion());
    AuthorityStatus {
        phase: recovery.get_phase(context),
        recovery_step: recovery.find_recovery_step(context, replica),
        is_in_handover: recovery.is_in_handover(context, replica),
        era: context.era,
        era_change: era_changes.get_status(context.now.monotonic),
        epoch: head.get_child_epoch().saturating_sub(context.era.to_first_epoch()),
        suspended_leaders: suspensions.map(|penalty| penalty.leader).collect(),
        excluded_leaders: exclusions.map(|penalty| penalty.leader).collect(),
        finalized_view: replica.log.get_finalized_round().view,
        finalized_through: head.number,
        built_through: replica.heights.built_through,
        signed_through: replica.heights.signed_through,
        certified_through: replica.heights.get_certified_through(),
        unordered_bytes: unordered_costs.map(|cost| cost.byte_count).sum(),
        is_disk_full: replica.log.writes.is_disk_full(),
        clock_offset_ms,
        is_clock_skewed: clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS,
        ignored_clock_step_ms: replica.clock_readings.get_ignored_step_ms(),
        certified_time_offset_ms,
        is_certified_time_skewed: certified_time_offset_ms.unsigned_abs() > max_offset_ms,
        latencies: context.timings.compute_latencies(),
        // Only the driver can measure these.
        busy_ms: BusyTimes::default(),
        counters: context.counters.clone(),
    }
}
