//! Where a mirror's time goes: how much it computes, transfers and waits within any period.

use std::collections::BTreeMap;
use std::ops::Range;

use quorumsync_types::{Bottleneck, NodeId};
use serde::Serialize;
use strum::VariantArray;

use super::curve::Curve;
use super::resources::{get_cpu_s, get_egress_mbit, get_ingress_mbit, list_increments};
use super::{HistorySize, Metrics, compute_ratio, find_max};
use crate::record::{Record, ResourceSample, ResourceUsage, StatusSample, ThreadUsage};
use crate::scenario::BYTES_PER_MBIT;

/// A mean over a period. `docs/scenarios.md` defines each.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Gauge {
    UpdateMbitS,
    ReceivedMbitS,
    SentMbitS,
    CpuCores,
    RunQueueThreads,
    StolenCores,
    MachineCpuCores,
    DiskWriteMbS,
    DiskBusyShare,
    CoreWaitShare,
    DiskWaitShare,
    PeerWaitShare,
    ComputingShare,
    ReceivingShare,
    SendingShare,
}

impl Gauge {
    pub fn is_share_of_capacity(self) -> bool {
        matches!(self, Self::ComputingShare | Self::ReceivingShare | Self::SendingShare)
    }
}

/// The samples of one mirror.
pub(super) struct Activity<'a> {
    resources: Vec<&'a ResourceSample>,
    /// The integral over time of each gauge that is not a share of a capacity.
    curves: BTreeMap<Gauge, Curve>,
}

impl<'a> Activity<'a> {
    pub fn new(
        record: &Record,
        mirror: NodeId,
        resources: Vec<&'a ResourceSample>,
        statuses: &[&StatusSample],
    ) -> Self {
        let start_times_s: Vec<_> = (record.faults.iter())
            .filter(|event| event.action.ends_outage() && event.nodes.contains(&mirror))
            .map(|event| event.at_s)
            .collect();
        let list_values = |get_value: fn(&ResourceUsage) -> Option<f64>| {
            (resources.iter())
                .filter_map(move |sample| Some((sample.time_s, get_value(&sample.usage)?)))
        };
        let of_process = |get_value| Curve::from_counter(list_values(get_value), &start_times_s);
        let of_machine = |get_value| Curve::from_counter(list_values(get_value), &[]);
        let of_threads = |get_flag: fn(ThreadUsage) -> bool| {
            let flags = (resources.iter())
                .filter_map(|sample| Some((sample.time_s, get_flag(sample.usage.threads?))));
            Curve::from_flags(flags)
        };
        let update_mbit = list_increments(record, statuses.iter().copied())
            .map(|(status, bytes)| (status.replied_s, bytes.total as f64 / BYTES_PER_MBIT));
        let curves = BTreeMap::from([
            (Gauge::UpdateMbitS, Curve::from_increments(update_mbit, &start_times_s)),
            (Gauge::ReceivedMbitS, of_process(get_ingress_mbit)),
            (Gauge::SentMbitS, of_process(get_egress_mbit)),
            (Gauge::CpuCores, of_process(get_cpu_s)),
            (Gauge::RunQueueThreads, of_process(|usage| Some(usage.threads?.run_queue_s))),
            (Gauge::DiskWriteMbS, of_process(|usage| Some(usage.disk_write_bytes as f64 / 1e6))),
            (Gauge::StolenCores, of_machine(|usage| Some(usage.machine.stolen_s))),
            (Gauge::MachineCpuCores, of_machine(|usage| Some(usage.machine.cpu_s))),
            (Gauge::DiskBusyShare, of_machine(|usage| usage.machine.disk_busy_s)),
            (Gauge::CoreWaitShare, of_machine(|usage| usage.machine.core_wait_s)),
            (Gauge::DiskWaitShare, of_threads(|threads| threads.awaits_disk)),
            (Gauge::PeerWaitShare, of_threads(ThreadUsage::is_idle)),
        ]);
        Self { resources, curves }
    }
}

impl Metrics<'_> {
    pub fn compute_gauge(&self, mirror: NodeId, gauge: Gauge, period: &Range<f64>) -> Option<f64> {
        let activity = self.activities.get(&mirror)?;
        let (gauge, capacity) = match gauge {
            Gauge::ComputingShare => (Gauge::CpuCores, self.find_core_count(mirror)? as f64),
            Gauge::ReceivingShare => (Gauge::ReceivedMbitS, self.find_link_mbit_s(mirror)?),
            Gauge::SendingShare => (Gauge::SentMbitS, self.find_link_mbit_s(mirror)?),
            _ => (gauge, 1.0),
        };
        Some(activity.curves[&gauge].compute_rate(period.start, period.end)? / capacity)
    }

    /// The integral of `gauge` over `period`, such as the CPU seconds for `CpuCores`.
    pub fn compute_total(&self, mirror: NodeId, gauge: Gauge, period: &Range<f64>) -> Option<f64> {
        self.activities.get(&mirror)?.curves.get(&gauge)?.compute_increase(period.start, period.end)
    }

    pub fn find_core_count(&self, mirror: NodeId) -> Option<usize> {
        Some(self.activities.get(&mirror)?.resources.last()?.usage.machine.core_count)
    }

    /// The process's high-water mark at the end of `period`.
    pub fn find_peak_rss_mib(&self, mirror: NodeId, period: &Range<f64>) -> Option<f64> {
        find_max(self.list_usages(mirror, period).map(|usage| usage.peak_rss_mib))
    }

    pub fn list_usages(
        &self,
        mirror: NodeId,
        period: &Range<f64>,
    ) -> impl Iterator<Item = &ResourceUsage> {
        let samples = self.activities.get(&mirror).map_or(&[][..], |activity| &activity.resources);
        let [start, end] = [period.start, period.end]
            .map(|time_s| samples.partition_point(|sample| sample.time_s < time_s));
        samples[start..end.max(start)].iter().map(|sample| &sample.usage)
    }

    /// Each bottleneck that `mirror` reported, with its share of the status samples in `period`.
    pub fn list_bottlenecks(&self, mirror: NodeId, period: &Range<f64>) -> Vec<(Bottleneck, f64)> {
        let statuses = self.list_statuses(mirror, period);
        let mut shares: Vec<(Bottleneck, f64)> = Vec::new();
        for bottleneck in statuses.iter().filter_map(|status| status.bottleneck) {
            match shares.iter_mut().find(|(other, _)| *other == bottleneck) {
                Some((_, count)) => *count += 1.0,
                None => shares.push((bottleneck, 1.0)),
            }
        }
        shares.iter_mut().for_each(|(_, count)| *count /= statuses.len() as f64);
        shares.sort_by(|left, right| right.1.total_cmp(&left.1));
        shares
    }

    pub fn compute_cpu_us_per_update(&self, mirror: NodeId, period: &Range<f64>) -> Option<f64> {
        let cpu_us = self.compute_total(mirror, Gauge::CpuCores, period)? * 1e6;
        compute_ratio([(cpu_us, self.compute_stored_size(mirror, period).update_count)].into_iter())
    }

    /// The bytes that the mirrors' peer connections received, over those of the updates stored.
    pub fn compute_link_byte_share(
        &self,
        periods: impl Iterator<Item = (NodeId, Range<f64>)>,
    ) -> Option<f64> {
        compute_ratio(periods.filter_map(|(mirror, period)| {
            let received_mbit = self.compute_total(mirror, Gauge::ReceivedMbitS, &period)?;
            let stored_bytes = self.compute_stored_size(mirror, &period).byte_count;
            Some((received_mbit * BYTES_PER_MBIT, stored_bytes))
        }))
    }

    fn compute_stored_size(&self, mirror: NodeId, period: &Range<f64>) -> HistorySize {
        // An answer that arrives exactly at the end of the period belongs to it.
        let [after, through] = [period.start, period.end.next_up()]
            .map(|time_s| self.find_disk_height(mirror, time_s));
        self.measure_history(after, through)
    }
}
