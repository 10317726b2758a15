//! The figures of one herd simulation.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use quorumsync_simulator::{
    CatchUp, HERD_WARM_UP, HerdHost, HerdPlan, ReplicaReport, Role, Traffic,
};
use serde::Serialize;

use crate::metrics::{compute_quantile, compute_ratio, compute_share, find_max};
use crate::scenario::BYTES_PER_MBIT;

/// The period over which an authority's replies are compared with its budget.
const BUDGET_PERIOD_S: usize = 5;

/// All are of honest nodes that run to the end. `None` means that there are no samples, and a time
/// is infinite for a mirror that is not current at the end.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HerdFigures {
    pub case: String,
    pub seed: u64,
    /// Start-up included, until the first answered read after which none fails.
    pub time_to_current_min_s: Option<f64>,
    pub time_to_current_median_s: Option<f64>,
    pub time_to_current_p90_s: Option<f64>,
    pub time_to_current_max_s: Option<f64>,
    pub floor_median_s: Option<f64>,
    /// The time to current over the floor, each mirror against its own.
    pub floor_ratio_max: Option<f64>,
    pub floor_ratio_median: Option<f64>,
    /// How often a mirror failed a read after it had answered one.
    pub relapse_count: u64,
    /// The mirrors, survivors included, whose last read failed.
    pub behind_at_end_count: usize,
    /// Withdrawn and repeated requests of the mirrors that catch up.
    pub retry_count: u64,
    /// Incidents and proofs against honest nodes.
    pub honest_penalty_count: u64,
    /// This figure and those below it cover the time until the slowest mirror is current.
    pub duplicate_byte_share: Option<f64>,
    pub authority_byte_share: Option<f64>,
    pub cross_zone_byte_share: Option<f64>,
    /// The most that an authority served in five seconds, as a share of its budget.
    pub authority_budget_share: Option<f64>,
    pub survivor_current_share: Option<f64>,
    pub worst_survivor_current_share: Option<f64>,
    /// From certification to storage on survivors: before the mirrors return, and afterwards.
    pub survivor_lag_p99_ms: [Option<f64>; 2],
    /// The same two periods. It includes one live rate for the commitment streams.
    pub authority_egress_max_mbit_s: [Option<f64>; 2],
    /// The time to current and the floor of each mirror.
    #[serde(skip)]
    times_and_floors_s: TimesAndFloors,
}

#[derive(Clone, PartialEq)]
struct TimesAndFloors(Vec<(f64, f64)>);

impl fmt::Debug for TimesAndFloors {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(output, "{} mirrors", self.0.len())
    }
}

impl HerdFigures {
    pub const TABLE_HEADER: &str = "\
case             seed            time to current s  floor     x floor  relap- penal-           byte share %  budget  survivors current %   lag p99 ms   authority Mbit/s
                      fastest median   90% slowest      s   max median    ses   ties   dup. authority zones       %        all     worst   before  after    before  after";

    pub fn new(case: String, plan: &HerdPlan, reports: &[ReplicaReport]) -> Self {
        let nodes = (plan.hosts.iter().zip(reports))
            .filter(|(host, _)| host.plan.role == Role::Honest && host.loses_power_at.is_none());
        let is_authority = |&(host, _): &(&HerdHost, _)| host.plan.node.is_authority();
        let authorities = nodes.clone().filter(is_authority);
        let mirrors = nodes.clone().filter(|node| !is_authority(node)).map(|(_, report)| report);
        let herd = mirrors.clone().filter(|report| report.catch_up.is_some());
        let survivors = mirrors.clone().filter(|report| report.catch_up.is_none());

        let catch_ups = herd.clone().filter_map(|report| report.catch_up);
        let times_and_floors_s = Vec::from_iter(catch_ups.clone().map(measure_catch_up));
        let (times_s, floors_s): (Vec<_>, Vec<_>) = times_and_floors_s.iter().copied().unzip();
        let ratios = (times_and_floors_s.iter())
            .map(|&(time_s, floor_s)| if time_s.is_finite() { time_s / floor_s } else { time_s });
        let ends = catch_ups.clone().map(|catch_up| catch_up.current_at.unwrap_or(plan.time_limit));
        let end = ends.max().unwrap_or_default();
        let second_count = end.as_secs() as usize + 1;
        let sum_traffic = |report: &ReplicaReport| -> Traffic {
            report.traffic_by_second.iter().take(second_count).copied().sum()
        };
        let traffic: Traffic = herd.clone().map(sum_traffic).sum();
        let compute_byte_share =
            |part: u64| compute_ratio([(part as f64, traffic.received as f64)].into_iter());

        let reads = survivors.clone().map(|report| list_until(&report.reads, end));
        let steady_lags = survivors.clone().flat_map(|report| report.steady_lags.clone()).collect();
        let lags = survivors.flat_map(|report| list_until(&report.lags, end)).collect();
        let steady_rates = (authorities.clone()).map(|(_, report)| {
            report.steady_traffic.sent as f64 / (HERD_WARM_UP / 2).as_secs_f64()
        });
        let rates = (authorities.clone())
            .map(|(_, report)| sum_traffic(report).sent as f64 / second_count as f64);
        Self {
            case,
            seed: plan.seed,
            time_to_current_min_s: times_s.iter().copied().reduce(f64::min),
            time_to_current_max_s: find_max(times_s.iter().copied()),
            time_to_current_p90_s: compute_quantile(times_s.iter().copied(), 0.9),
            time_to_current_median_s: compute_quantile(times_s, 0.5),
            floor_median_s: compute_quantile(floors_s, 0.5),
            floor_ratio_max: find_max(ratios.clone()),
            floor_ratio_median: compute_quantile(ratios, 0.5),
            relapse_count: catch_ups.map(|catch_up| catch_up.relapse_count).sum(),
            behind_at_end_count: mirrors
                .filter(|report| !report.reads.last().is_some_and(|read| read.1))
                .count(),
            retry_count: herd.map(|report| report.retry_count).sum(),
            honest_penalty_count: nodes.map(|(_, report)| report.honest_penalty_count).sum(),
            duplicate_byte_share: compute_byte_share(traffic.duplicate),
            authority_byte_share: compute_byte_share(traffic.from_authorities),
            cross_zone_byte_share: compute_byte_share(traffic.from_other_zones),
            authority_budget_share: find_max(authorities.filter_map(compute_budget_share)),
            survivor_current_share: compute_share(reads.clone().flatten()),
            worst_survivor_current_share: reads.filter_map(compute_share).reduce(f64::min),
            survivor_lag_p99_ms: [steady_lags, lags].map(|lags: Vec<Duration>| {
                compute_quantile(lags.iter().map(|lag| lag.as_secs_f64() * 1000.0), 0.99)
            }),
            authority_egress_max_mbit_s: [find_max(steady_rates), find_max(rates)]
                .map(|rate| Some((rate? + plan.live_bytes_per_second as f64) / BYTES_PER_MBIT)),
            times_and_floors_s: TimesAndFloors(times_and_floors_s),
        }
    }

    /// Tells whether every mirror is current within `floor_ratio` times its floor, plus `allowance_s`.
    pub fn meets_time_target(&self, floor_ratio: f64, allowance_s: f64) -> bool {
        let times_and_floors_s = &self.times_and_floors_s.0;
        !times_and_floors_s.is_empty()
            && times_and_floors_s.iter().all(|&(time_s, floor_s)| {
                time_s.is_finite() && time_s <= floor_ratio * floor_s + allowance_s
            })
    }
}

/// Returns the time to current and the floor, in seconds.
fn measure_catch_up(catch_up: CatchUp) -> (f64, f64) {
    let time = catch_up.current_at.map(|time| time - catch_up.started_at);
    [time, catch_up.floor].map(|time| time.map_or(f64::INFINITY, |time| time.as_secs_f64())).into()
}

fn compute_budget_share((host, report): (&HerdHost, &ReplicaReport)) -> Option<f64> {
    let budget = host.plan.served_bytes_per_second?.get() * BUDGET_PERIOD_S as u64;
    let periods = report.traffic_by_second.windows(BUDGET_PERIOD_S);
    let served = periods.map(|period| period.iter().map(|second| second.served).sum::<u64>());
    Some(served.max()? as f64 / budget as f64)
}

fn list_until<T: Copy>(samples: &[(Duration, T)], end: Duration) -> impl Iterator<Item = T> {
    samples.iter().take_while(move |&&(time, _)| time <= end).map(|&(_, value)| value)
}

impl Display for HerdFigures {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let to_percent = |share: Option<f64>| Some(share? * 100.0);
        write!(output, "{:<17}{:>4}", self.case, self.seed)?;
        for (value, width, precision) in [
            (self.time_to_current_min_s, 8, 1),
            (self.time_to_current_median_s, 7, 1),
            (self.time_to_current_p90_s, 6, 1),
            (self.time_to_current_max_s, 8, 1),
            (self.floor_median_s, 7, 1),
            (self.floor_ratio_max, 6, 2),
            (self.floor_ratio_median, 7, 2),
            (Some(self.relapse_count as f64), 7, 0),
            (Some(self.honest_penalty_count as f64), 7, 0),
            (to_percent(self.duplicate_byte_share), 7, 1),
            (to_percent(self.authority_byte_share), 10, 1),
            (to_percent(self.cross_zone_byte_share), 6, 1),
            (to_percent(self.authority_budget_share), 8, 0),
            (to_percent(self.survivor_current_share), 11, 2),
            (to_percent(self.worst_survivor_current_share), 10, 1),
            (self.survivor_lag_p99_ms[0], 9, 0),
            (self.survivor_lag_p99_ms[1], 7, 0),
            (self.authority_egress_max_mbit_s[0], 10, 0),
            (self.authority_egress_max_mbit_s[1], 7, 0),
        ] {
            let width = width - 1;
            match value {
                Some(value) => write!(output, " {value:>width$.precision$}")?,
                None => write!(output, " {:>width$}", "-")?,
            }
        }
        Ok(())
    }
}
