//! The figures of one simulated case.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use quorumsync_simulator::{HerdHost, HerdPlan, ReplicaReport, Role};
use quorumsync_types::SyncCounters;
use serde::Serialize;

use super::HerdCase;
use crate::metrics::{
    START_UP_ALLOWANCE_S, compute_quantile, compute_ratio, compute_share, find_max,
};
use crate::scenario::BYTES_PER_MBIT;

/// All are of honest nodes that run to the end. `None` means that there are no samples.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HerdFigures {
    pub case: HerdCase,
    pub seed: u64,
    pub time_to_current_max_s: Option<f64>,
    /// The worst (time to current - 2 s) / floor, each mirror against its own floor.
    pub floor_ratio_max: Option<f64>,
    pub floor_ratio_median: Option<f64>,
    pub authority_byte_share: Option<f64>,
    pub cross_zone_byte_share: Option<f64>,
    /// This figure and those below it cover the time until the slowest mirror is current.
    pub survivor_current_share: Option<f64>,
    pub worst_survivor_current_share: Option<f64>,
    /// From certification to storage on survivors: before the mirrors return, and afterwards.
    pub survivor_lag_p99_ms: [Option<f64>; 2],
    /// The same two periods. It includes one live rate for the commitment streams.
    pub authority_egress_max_mbit_s: [Option<f64>; 2],
}

/// The least time in which a link can carry the backlog of `outage` beside the live rate.
pub(super) fn compute_floor(outage: Duration, link_rate: u64, live_rate: u64) -> Duration {
    outage.mul_f64(live_rate as f64 / (link_rate - live_rate) as f64)
}

impl HerdFigures {
    pub(super) const TABLE_HEADER: &str = "\
case             seed  slowest     x floor        byte share %    survivors current %   lag p99 ms   authority Mbit/s
                             s    max median  authority  zones        all     worst   before  after    before  after";

    pub(super) fn new(case: HerdCase, plan: &HerdPlan, reports: &[ReplicaReport]) -> Self {
        let nodes = (plan.hosts.iter().zip(reports))
            .filter(|(host, _)| host.plan.role == Role::Honest && host.loses_power_at.is_none());
        let select_reports = |is_selected: fn(&HerdHost) -> bool| {
            nodes.clone().filter(move |(host, _)| is_selected(host)).map(|(_, report)| report)
        };
        let herd = select_reports(|host| host.returns_at.is_some());
        let authorities = select_reports(|host| host.plan.node.is_authority());
        let survivors =
            select_reports(|host| host.returns_at.is_none() && !host.plan.node.is_authority());

        let (times_s, ratios): (Vec<_>, Vec<_>) =
            nodes.clone().filter_map(|(host, report)| measure_catch_up(plan, host, report)).unzip();
        let end = herd.clone().map(|report| report.current_at.unwrap_or(plan.time_limit)).max();
        let end = end.unwrap_or_default();
        let compute_byte_share = |get_part: fn(&SyncCounters) -> u64| {
            let counters = herd.clone().map(|report| &report.counters);
            compute_ratio(
                counters.map(|counters| (get_part(counters) as f64, counters.update_bytes as f64)),
            )
        };
        let reads = survivors.clone().map(|report| list_until(&report.reads, end));
        let steady_lags = survivors.clone().flat_map(|report| report.steady_lags.clone()).collect();
        let lags = survivors.flat_map(|report| list_until(&report.lags, end)).collect();
        let steady_rates = authorities.clone().map(|report| report.steady_sent_bytes_per_second);
        let second_count = end.as_secs() as usize + 1;
        let rates = authorities.map(|report| {
            report.sent_bytes_by_second.iter().take(second_count).sum::<u64>() as f64
                / second_count as f64
        });
        Self {
            case,
            seed: plan.seed,
            time_to_current_max_s: find_max(times_s.into_iter()),
            floor_ratio_max: find_max(ratios.iter().copied()),
            floor_ratio_median: compute_quantile(ratios, 0.5),
            authority_byte_share: compute_byte_share(|counters| {
                counters.update_bytes_from_authorities
            }),
            cross_zone_byte_share: compute_byte_share(|counters| {
                counters.update_bytes_from_other_zones
            }),
            survivor_current_share: compute_share(reads.clone().flatten()),
            worst_survivor_current_share: reads.filter_map(compute_share).reduce(f64::min),
            survivor_lag_p99_ms: [steady_lags, lags].map(|lags: Vec<Duration>| {
                compute_quantile(lags.iter().map(|lag| lag.as_secs_f64() * 1000.0), 0.99)
            }),
            authority_egress_max_mbit_s: [find_max(steady_rates), find_max(rates)]
                .map(|rate| Some((rate? + plan.live_bytes_per_second as f64) / BYTES_PER_MBIT)),
        }
    }
}

/// Returns the time to current in seconds and its ratio to the floor, if `host` had an outage.
fn measure_catch_up(
    plan: &HerdPlan,
    host: &HerdHost,
    report: &ReplicaReport,
) -> Option<(f64, f64)> {
    let start = host.returns_at?;
    let time_s = report.current_at.map_or(f64::INFINITY, |time| (time - start).as_secs_f64());
    let floor = compute_floor(
        plan.outage + start,
        host.plan.link_bytes_per_second,
        plan.live_bytes_per_second,
    );
    Some((time_s, (time_s - START_UP_ALLOWANCE_S) / floor.as_secs_f64()))
}

fn list_until<T: Copy>(samples: &[(Duration, T)], end: Duration) -> impl Iterator<Item = T> {
    samples.iter().take_while(move |&&(time, _)| time <= end).map(|&(_, value)| value)
}

impl Display for HerdFigures {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let to_percent = |share: Option<f64>| Some(share? * 100.0);
        write!(output, "{:<18}{:>3}", self.case, self.seed)?;
        for (value, width, precision) in [
            (self.time_to_current_max_s, 9, 1),
            (self.floor_ratio_max, 7, 2),
            (self.floor_ratio_median, 7, 2),
            (to_percent(self.authority_byte_share), 11, 1),
            (to_percent(self.cross_zone_byte_share), 7, 1),
            (to_percent(self.survivor_current_share), 11, 2),
            (to_percent(self.worst_survivor_current_share), 10, 1),
            (self.survivor_lag_p99_ms[0], 9, 0),
            (self.survivor_lag_p99_ms[1], 7, 0),
            (self.authority_egress_max_mbit_s[0], 10, 0),
            (self.authority_egress_max_mbit_s[1], 7, 0),
        ] {
            match value {
                Some(value) => write!(output, "{value:>width$.precision$}")?,
                None => write!(output, "{:>width$}", "-")?,
            }
        }
        let is_missed = self.floor_ratio_max > Some(self.case.get_target_ratio());
        output.write_str(if is_missed { "  time MISSED" } else { "" })
    }
}
