//! The least time of a catch-up, from the rates that the plan gives each resource.

use std::time::Duration;

use super::{HerdPlan, ReplicaReport};
use crate::{HostPlan, cpu_costs};

/// Sets the floor of every catch-up: the longest of the times that the mirror's own link, disk and
/// CPU, the nodes that hold its backlog, and all uplinks together need beside the live rate.
pub(super) fn compute_floors(plan: &HerdPlan, reports: &mut [ReplicaReport]) {
    let live_rate = plan.live_bytes_per_second as f64;
    let backlogs = Vec::from_iter(
        reports.iter().map(|report| report.catch_up.map_or(0, |catch_up| catch_up.backlog_bytes)),
    );
    let hosts = plan.hosts.iter().map(|host| &host.plan);
    let mirror_count = hosts.clone().filter(|host| !host.node.is_authority()).count();
    let total_upload_rate: f64 = hosts.clone().map(|host| get_upload_rate(plan, host)).sum();
    let total_s = backlogs.iter().sum::<u64>() as f64
        / (total_upload_rate - mirror_count as f64 * live_rate).max(0.0);
    for (host, report) in hosts.clone().zip(reports) {
        let Some(catch_up) = &mut report.catch_up else { continue };
        let sources = (plan.hosts.iter().zip(&backlogs))
            .filter(|&(source, &backlog)| {
                source.returns_at.is_none() && backlog <= catch_up.backlog_bytes / 2
            })
            .map(|(source, _)| &source.plan);
        let supply_rate = compute_supply_rate(plan, host.zone, sources);
        let spare_rate = compute_spare_rate(host, live_rate).min(supply_rate - live_rate);
        let own_s = catch_up.backlog_bytes as f64 / spare_rate.max(0.0);
        catch_up.floor = Duration::try_from_secs_f64(own_s.max(total_s)).ok();
    }
}

fn compute_spare_rate(host: &HostPlan, live_rate: f64) -> f64 {
    let rate = host.link_bytes_per_second.min(host.disk_bytes_per_second) as f64 - live_rate;
    host.cpu_cores.map_or(rate, |cores| rate.min(cpu_costs::compute_spare_rate(cores, live_rate)))
}

/// The feed does not count against the serving budget.
fn get_upload_rate(plan: &HerdPlan, host: &HostPlan) -> f64 {
    let budget = host.served_bytes_per_second.map(|rate| rate.get() + plan.live_bytes_per_second);
    host.link_bytes_per_second.min(budget.unwrap_or(u64::MAX)) as f64
}

/// Returns what `sources` can send into `zone`, each over one connection.
fn compute_supply_rate<'a>(
    plan: &HerdPlan,
    zone: usize,
    sources: impl Iterator<Item = &'a HostPlan>,
) -> f64 {
    let network = &plan.network;
    let tcp_rate = network.tcp.estimate_rate(2 * network.zone_delay, network.zone_loss_probability);
    let mut rates_by_zone = Vec::new();
    for source in sources {
        rates_by_zone.resize(rates_by_zone.len().max(source.zone + 1), 0.0);
        let (rate, total) = (get_upload_rate(plan, source), &mut rates_by_zone[source.zone]);
        *total = if source.zone == zone {
            *total + rate
        } else {
            (*total + rate.min(tcp_rate)).min(network.zone_bytes_per_second as f64)
        };
    }
    rates_by_zone.iter().sum()
}
