//! The log of a herd's state in each second.

use std::time::Duration;

use quorumsync_types::SyncStatus;
use tracing::Level;

use super::{HERD_WARM_UP, ReplicaReport, Traffic, script::HerdSimulation};

/// At `info` it has one line per second, and at `debug` one more for each node.
pub const TRACE_TARGET: &str = "herd_trace";
const BYTES_PER_MBIT: u64 = 125_000;

struct NodeSample<'a> {
    report: &'a ReplicaReport,
    status: SyncStatus,
    /// In checkpoints.
    lag: u64,
    traffic: Traffic,
}

/// Logs the second that ends at `time`.
pub(super) fn log_second(simulation: &HerdSimulation, time: Duration) {
    if !tracing::enabled!(target: TRACE_TARGET, Level::INFO) {
        return;
    }
    let (workload, second) = (&simulation.workload, time.as_secs() as usize);
    let certified = workload.chain.get_certified_through(HERD_WARM_UP + time);
    let (mut mirrors, mut authority_traffic) = (Vec::new(), Traffic::default());
    for (index, host) in workload.plan.hosts.iter().enumerate() {
        let Some(process) = &simulation.hosts[index].process else { continue };
        let (report, status) =
            (&workload.measurements[index].report, process.sync.machine.get_status());
        let traffic = report.traffic_by_second.get(second.wrapping_sub(1));
        let (traffic, lag) =
            (traffic.copied().unwrap_or_default(), certified.0 - status.stored_through.0);
        tracing::debug!(
            target: TRACE_TARGET,
            "{second:>4} s {} in zone {}: lag {lag}, behind {:?}, parents {}, {} children, {traffic:?}",
            host.plan.node, host.plan.zone, status.behind, describe_parents(&status), status.feed_child_count,
        );
        if host.plan.node.is_authority() {
            authority_traffic = authority_traffic + traffic;
        } else if workload.plan.get_catch_up_start(host).is_some() {
            mirrors.push(NodeSample { report, status, lag, traffic });
        }
    }
    let sum_values = |get_value: fn(&NodeSample) -> u64| mirrors.iter().map(get_value).sum::<u64>();
    // The minimum, the median and the maximum.
    let list_quantiles = |get_value: fn(&NodeSample) -> u64| {
        let mut values = Vec::from_iter(mirrors.iter().map(get_value));
        values.sort_unstable();
        let last = values.len().saturating_sub(1);
        [0, last / 2, last].map(|index| values.get(index).copied().unwrap_or(0))
    };
    let received = sum_values(|node| node.traffic.received).max(1);
    tracing::info!(
        target: TRACE_TARGET,
        mirrors = mirrors.len(),
        current = sum_values(|node| node.report.reads.last().is_some_and(|read| read.1).into()),
        fed = sum_values(|node| node.status.feed_parents.iter().all(Option::is_some).into()),
        lag = ?list_quantiles(|node| node.lag),
        in_mbit_s = ?list_quantiles(|node| node.traffic.received / BYTES_PER_MBIT),
        out_mbit_s = ?list_quantiles(|node| node.traffic.sent / BYTES_PER_MBIT),
        peers = ?list_quantiles(|node| node.status.usable_peer_count),
        duplicate_percent = 100 * sum_values(|node| node.traffic.duplicate) / received,
        remote_percent = 100 * sum_values(|node| node.traffic.from_other_zones) / received,
        authority_mbit_s = authority_traffic.sent / BYTES_PER_MBIT,
        retries = sum_values(|node| node.report.retry_count),
        penalties = sum_values(|node| node.report.honest_penalty_count),
        "{second:>4} s",
    );
}

fn describe_parents(status: &SyncStatus) -> String {
    let names =
        status.feed_parents.iter().map(|parent| parent.map_or("-".into(), |id| id.to_string()));
    Vec::from_iter(names).join(" ")
}
