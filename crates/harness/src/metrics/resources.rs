//! Metrics of memory and traffic, from periodic samples of counters.

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_types::NodeId;

use super::{Metrics, Scope, compute_ratio, find_max};
use crate::record::{ReceivedBytes, Record, ResourceSample, ResourceUsage, StatusSample};
use crate::scenario::{Action, BYTES_PER_MBIT};

/// Pairs each sample with the previous one of the same node.
fn pair_samples<'a, T: 'a>(
    samples: impl IntoIterator<Item = &'a T>,
    get_node: fn(&T) -> NodeId,
) -> impl Iterator<Item = (Option<&'a T>, &'a T)> {
    let mut latest = BTreeMap::new();
    samples.into_iter().map(move |sample| (latest.insert(get_node(sample), sample), sample))
}

/// For each status sample, the bytes that its node received since the previous one.
pub fn list_received_increments(
    record: &Record,
) -> impl Iterator<Item = (&StatusSample, ReceivedBytes)> {
    list_increments(record, record.statuses.iter())
}

pub(super) fn list_increments<'a>(
    record: &Record,
    statuses: impl Iterator<Item = &'a StatusSample>,
) -> impl Iterator<Item = (&'a StatusSample, ReceivedBytes)> {
    pair_samples(statuses, |status| status.node).map(|(previous, status)| {
        let is_same_process = |previous: &&StatusSample| {
            let has_restarted = record.faults.iter().any(|event| {
                event.action == Action::Restart
                    && (previous.replied_s..status.sent_s).contains(&event.at_s)
                    && event.affects(status.node)
            });
            !has_restarted && previous.received.total <= status.received.total
        };
        let base =
            previous.filter(is_same_process).map(|previous| previous.received).unwrap_or_default();
        let received = status.received;
        let increment = ReceivedBytes {
            total: received.total - base.total,
            from_authorities: received.from_authorities.saturating_sub(base.from_authorities),
            from_other_zones: received.from_other_zones.saturating_sub(base.from_other_zones),
            from_archive: received.from_archive.saturating_sub(base.from_archive),
            by_audit: received.by_audit.saturating_sub(base.by_audit),
        };
        (status, increment)
    })
}

pub(super) fn compute_byte_share(
    record: &Record,
    scope: &Scope,
    get_part: fn(&ReceivedBytes) -> u64,
) -> Option<f64> {
    compute_ratio(
        list_received_increments(record)
            .filter(|(status, _)| scope.mirrors.contains(&status.node))
            .filter(|(status, _)| scope.contains_time(status.replied_s))
            .map(|(_, increment)| (get_part(&increment) as f64, increment.total as f64)),
    )
}

impl Metrics<'_> {
    /// The share of the received update bytes, audits apart, that exceeds what the mirrors stored.
    pub(super) fn compute_duplicate_share(&self, scope: &Scope) -> Option<f64> {
        let (mut heights, mut totals) = (BTreeMap::new(), BTreeMap::<_, (f64, f64)>::new());
        for (status, increment) in list_received_increments(self.checker.record) {
            let previous_height = heights.insert(status.node, status.stored_through);
            if scope.mirrors.contains(&status.node) && scope.contains_time(status.replied_s) {
                let (stored, received) = totals.entry(status.node).or_default();
                let after = previous_height.unwrap_or_default();
                *stored += self.measure_history(after, status.stored_through).byte_count;
                *received += increment.total.saturating_sub(increment.by_audit) as f64;
            }
        }
        compute_ratio(
            totals.into_values().map(|(stored, received)| ((received - stored).max(0.0), received)),
        )
    }
}

pub(super) fn get_egress_mbit(usage: &ResourceUsage) -> Option<f64> {
    Some(usage.egress_bytes? as f64 / BYTES_PER_MBIT)
}

pub(super) fn get_ingress_mbit(usage: &ResourceUsage) -> Option<f64> {
    Some(usage.ingress_bytes? as f64 / BYTES_PER_MBIT)
}

pub(super) fn get_cpu_s(usage: &ResourceUsage) -> Option<f64> {
    Some(usage.cpu_s)
}

/// For each of `nodes` that has samples, the mean increase per second of a counter.
pub(super) fn list_rates(
    record: &Record,
    scope: &Scope,
    nodes: &BTreeSet<NodeId>,
    get_counter: fn(&ResourceUsage) -> Option<f64>,
) -> impl Iterator<Item = f64> {
    let mut intervals: BTreeMap<NodeId, Vec<(f64, f64)>> = BTreeMap::new();
    let samples = record.resources.iter().filter(|sample| get_counter(&sample.usage).is_some());
    for (previous, sample) in pair_samples(samples, |sample| sample.node) {
        if let Some(previous) = previous
            && let Some((earlier, later)) =
                get_counter(&previous.usage).zip(get_counter(&sample.usage))
            && nodes.contains(&sample.node)
            && scope.contains_time(previous.time_s.midpoint(sample.time_s))
        {
            // A counter restarts with its process or its host.
            let increase = if later >= earlier { later - earlier } else { later };
            let interval = (increase, sample.time_s - previous.time_s);
            intervals.entry(sample.node).or_default().push(interval);
        }
    }
    intervals.into_values().filter_map(|intervals| compute_ratio(intervals.into_iter()))
}

/// For each sample of a running node, its highest known resident memory since the previous one.
/// A change of the kernel's high-water mark reveals a peak between two samples.
pub fn list_rss_peaks(record: &Record) -> impl Iterator<Item = (&ResourceSample, f64)> {
    pair_samples(record.resources.iter(), |sample| sample.node).filter_map(|(previous, sample)| {
        let usage = sample.usage;
        let has_new_peak =
            previous.is_none_or(|previous| previous.usage.peak_rss_mib != usage.peak_rss_mib);
        let rss_mib = if has_new_peak { usage.peak_rss_mib } else { usage.rss_mib };
        (rss_mib > 0.0).then_some((sample, rss_mib))
    })
}

pub(super) fn compute_max_rss(
    record: &Record,
    scope: &Scope,
    nodes: &BTreeSet<NodeId>,
) -> Option<f64> {
    find_max(
        list_rss_peaks(record)
            .filter(|(sample, _)| {
                nodes.contains(&sample.node) && scope.contains_time(sample.time_s)
            })
            .map(|(_, rss_mib)| rss_mib),
    )
}
