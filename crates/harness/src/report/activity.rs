//! Where the mirrors' time went: in the whole run, and in each return of mirrors from an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quorumsync_types::{Bottleneck, NodeId};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;

use crate::checker::Checker;
use crate::metrics::{
    CatchUp, Gauge, Limit, Metrics, Phase, Scope, compute_mean, compute_quantile, find_max,
};
use crate::scenario::{Action, Metric};

/// Catch-ups whose starts follow each other within this time form one herd.
const MAX_START_GAP_S: f64 = 2.0;

/// These bound the report's size. Beyond them, a point covers several seconds.
const MAX_RUN_POINT_COUNT: f64 = 40_000.0;
const MAX_HERD_POINT_COUNT: f64 = 120_000.0;

/// The bytes on the link are counted for this long after a catch-up, so that a sample covers its end.
const LINK_SAMPLE_MARGIN_S: f64 = 4.0;

/// Mirrors that return together.
#[derive(Debug, Serialize)]
pub struct Herd {
    pub from_s: f64,
    /// That of the mirror with the median floor.
    pub limit: Limit,
    pub phases: BTreeMap<Phase, PhaseTimes>,
    /// The mean of the mirrors, each until it or 90% of the herd was current.
    pub gauges: Gauges,
    /// The median of the mirrors.
    pub cpu_us_per_update: Option<f64>,
    pub link_byte_share: Option<f64>,
    /// From the first to be current to the last.
    pub mirrors: Vec<HerdMember>,
    /// The honest mirrors that had no outage until the last of the herd was current.
    pub survivors: Group,
}

/// The seconds after which half of the mirrors, 90% and the last had finished a phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PhaseTimes {
    pub half_s: f64,
    pub p90_s: f64,
    pub last_s: f64,
}

#[derive(Debug, Serialize)]
pub struct HerdMember {
    pub phases: BTreeMap<Phase, f64>,
    pub limit: Limit,
    #[serde(flatten)]
    pub activity: MirrorActivity,
}

/// Mirrors within one period.
#[derive(Debug, Serialize)]
pub struct Group {
    /// The mean of the mirrors.
    pub gauges: Gauges,
    pub current_share: Option<f64>,
    pub current_read_median_ms: Option<f64>,
    pub current_read_p99_ms: Option<f64>,
    /// From the highest `current_share` to the lowest; equal ones by their wait for a core.
    pub mirrors: Vec<MirrorActivity>,
}

/// One mirror within one period.
#[derive(Debug, Serialize)]
pub struct MirrorActivity {
    pub mirror: NodeId,
    pub host_index: Option<usize>,
    pub core_count: Option<usize>,
    pub from_s: f64,
    pub until_s: f64,
    pub current_share: Option<f64>,
    pub cpu_s: Option<f64>,
    pub cpu_us_per_update: Option<f64>,
    pub run_queue_wait_s: Option<f64>,
    pub stolen_s: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    /// With the share of the time for which status named each, the highest first.
    pub bottlenecks: Vec<(Bottleneck, f64)>,
    pub gauges: Gauges,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub series: Option<TimeSeries>,
}

/// Omits the gauges without samples.
pub type Gauges = BTreeMap<Gauge, f64>;

/// Element i of each list covers the interval that starts at `from_s` + i x `interval_s`.
#[derive(Debug, Serialize)]
pub struct TimeSeries {
    pub interval_s: f64,
    #[serde(flatten)]
    pub gauges: BTreeMap<Gauge, Vec<Option<f64>>>,
    pub rss_mib: Vec<Option<f64>>,
    pub stored_through: Vec<Option<u64>>,
    pub bottleneck: Vec<Option<Bottleneck>>,
}

pub(super) struct ActivityReporter<'a> {
    checker: &'a Checker<'a>,
    metrics: &'a Metrics<'a>,
    whole_run: Scope,
}

impl<'a> ActivityReporter<'a> {
    pub fn new(checker: &'a Checker<'a>, metrics: &'a Metrics<'a>) -> Self {
        Self { checker, metrics, whole_run: Scope::for_whole_run(checker.scenario) }
    }

    pub fn describe_run(&self) -> Group {
        let (mirrors, duration_s) = (&self.whole_run.mirrors, self.checker.scenario.duration_s);
        let interval_s = (mirrors.len() as f64 * duration_s / MAX_RUN_POINT_COUNT).ceil();
        self.describe_group(mirrors.clone(), 0.0..duration_s, Some(interval_s))
    }

    pub fn describe_herds(&self) -> Vec<Herd> {
        let mut catch_ups: Vec<_> = (self.whole_run.mirrors.par_iter())
            .flat_map(|&mirror| self.metrics.list_catch_ups(mirror, &self.whole_run))
            .collect();
        catch_ups.sort_by(|left, right| left.uptime.start.total_cmp(&right.uptime.start));
        let periods = catch_ups.iter().map(CatchUp::get_period);
        let total_s: f64 = periods.map(|period| period.end - period.start).sum();
        let interval_s = (total_s / MAX_HERD_POINT_COUNT).ceil().max(1.0);
        catch_ups
            .chunk_by(|earlier, later| later.uptime.start - earlier.uptime.start <= MAX_START_GAP_S)
            .map(|catch_ups| self.describe_herd(catch_ups, interval_s))
            .collect()
    }

    /// `catch_ups` is not empty.
    fn describe_herd(&self, catch_ups: &[CatchUp], interval_s: f64) -> Herd {
        let summarize_phase = |&phase: &Phase| {
            let [half_s, p90_s, last_s] = [0.5, 0.9, 1.0].map(|quantile| {
                let times_s = catch_ups.iter().map(|catch_up| catch_up.get_time_s(phase));
                compute_quantile(times_s, quantile).unwrap_or(f64::INFINITY)
            });
            (phase, PhaseTimes { half_s, p90_s, last_s })
        };
        let phases: BTreeMap<_, _> = Phase::VARIANTS.iter().map(summarize_phase).collect();
        let early_gauges: Vec<_> = (catch_ups.iter())
            .map(|catch_up| {
                let Range { start, end } = catch_up.get_period();
                let period = start..end.min(start + phases[&Phase::Current].p90_s);
                self.compute_gauges(catch_up.mirror, &period)
            })
            .collect();
        let link_periods = catch_ups.iter().map(|catch_up| {
            let Range { start, end } = catch_up.get_period();
            (catch_up.mirror, catch_up.truncate_uptime(end - start + LINK_SAMPLE_MARGIN_S))
        });

        let mut mirrors: Vec<_> = catch_ups
            .par_iter()
            .map(|catch_up| self.describe_member(catch_up, interval_s))
            .collect();
        let get_duration_s = |member: &HerdMember| member.activity.until_s - member.activity.from_s;
        mirrors.sort_by(|left, right| {
            (left.phases[&Phase::Current].total_cmp(&right.phases[&Phase::Current]))
                .then(get_duration_s(left).total_cmp(&get_duration_s(right)))
        });
        let mut limits: Vec<_> = catch_ups.iter().map(|catch_up| catch_up.limit).collect();
        let get_limit_key = |limit: &Limit| limit.floor_s.unwrap_or(limit.missing_bytes);
        limits.sort_by(|left, right| get_limit_key(left).total_cmp(&get_limit_key(right)));
        let costs_us = mirrors.iter().filter_map(|member| member.activity.cpu_us_per_update);
        let from_s = catch_ups[0].uptime.start;
        let until_s = mirrors.iter().map(|member| member.activity.until_s).fold(from_s, f64::max);
        Herd {
            from_s,
            limit: limits[(limits.len() - 1) / 2],
            phases,
            gauges: average_gauges(early_gauges.iter()),
            cpu_us_per_update: compute_quantile(costs_us, 0.5),
            link_byte_share: self.metrics.compute_link_byte_share(link_periods),
            survivors: self.describe_group(
                self.list_survivors(from_s, until_s),
                from_s..until_s,
                None,
            ),
            mirrors,
        }
    }

    fn describe_member(&self, catch_up: &CatchUp, interval_s: f64) -> HerdMember {
        HerdMember {
            phases: Phase::VARIANTS.iter().copied().zip(catch_up.phase_times_s).collect(),
            limit: catch_up.limit,
            activity: self.describe_mirror(
                catch_up.mirror,
                catch_up.get_period(),
                Some(interval_s),
            ),
        }
    }

    fn list_survivors(&self, from_s: f64, until_s: f64) -> BTreeSet<NodeId> {
        let is_survivor = |&mirror: &NodeId| {
            let events = self.checker.record.faults.iter().filter(|event| event.affects(mirror));
            let last_outage_event = (events.clone().filter(|event| event.at_s < from_s))
                .rfind(|event| event.action.starts_outage() || event.action.ends_outage());
            let is_hit = (events.filter(|event| (from_s..until_s).contains(&event.at_s)))
                .any(|event| event.action.starts_outage() || event.action == Action::Restart);
            !is_hit && last_outage_event.is_none_or(|event| event.action.ends_outage())
        };
        self.whole_run.mirrors.iter().copied().filter(is_survivor).collect()
    }

    fn describe_group(
        &self,
        mirrors: BTreeSet<NodeId>,
        period: Range<f64>,
        interval_s: Option<f64>,
    ) -> Group {
        let scope = Scope::for_mirrors(mirrors, &period);
        let mut mirrors: Vec<_> = (scope.mirrors.par_iter())
            .map(|&mirror| self.describe_mirror(mirror, period.clone(), interval_s))
            .collect();
        let get_rank = |mirror: &MirrorActivity| {
            (-mirror.current_share.unwrap_or(1.0), mirror.run_queue_wait_s.unwrap_or(0.0))
        };
        mirrors.sort_by(|left, right| {
            let (left, right) = (get_rank(left), get_rank(right));
            left.0.total_cmp(&right.0).then(left.1.total_cmp(&right.1))
        });
        let latencies_ms =
            self.metrics.list_current_reads(&scope).map(|read| read.get_latency_ms());
        Group {
            gauges: average_gauges(mirrors.iter().map(|mirror| &mirror.gauges)),
            current_share: self.metrics.compute_metric(Metric::CurrentShare, &scope),
            current_read_median_ms: compute_quantile(latencies_ms, 0.5),
            current_read_p99_ms: self.metrics.compute_metric(Metric::CurrentReadP99Ms, &scope),
            mirrors,
        }
    }

    fn describe_mirror(
        &self,
        mirror: NodeId,
        period: Range<f64>,
        interval_s: Option<f64>,
    ) -> MirrorActivity {
        let (metrics, scope) = (self.metrics, Scope::for_mirrors([mirror].into(), &period));
        let compute_total = |gauge| metrics.compute_total(mirror, gauge, &period).map(round_value);
        MirrorActivity {
            mirror,
            host_index: self.checker.record.host_indexes.get(&mirror).copied(),
            core_count: metrics.find_core_count(mirror),
            from_s: period.start,
            until_s: period.end,
            current_share: metrics.compute_metric(Metric::CurrentShare, &scope),
            cpu_s: compute_total(Gauge::CpuCores),
            cpu_us_per_update: metrics.compute_cpu_us_per_update(mirror, &period).map(round_value),
            run_queue_wait_s: compute_total(Gauge::RunQueueThreads),
            stolen_s: compute_total(Gauge::StolenCores),
            peak_rss_mib: metrics.find_peak_rss_mib(mirror, &period).map(round_value),
            bottlenecks: metrics.list_bottlenecks(mirror, &period),
            gauges: self.compute_gauges(mirror, &period),
            series: interval_s.map(|interval_s| self.create_series(mirror, &period, interval_s)),
        }
    }

    fn compute_gauges(&self, mirror: NodeId, period: &Range<f64>) -> Gauges {
        let compute_gauge = |&gauge: &Gauge| {
            Some((gauge, round_value(self.metrics.compute_gauge(mirror, gauge, period)?)))
        };
        Gauge::VARIANTS.iter().filter_map(compute_gauge).collect()
    }

    fn create_series(&self, mirror: NodeId, period: &Range<f64>, interval_s: f64) -> TimeSeries {
        let metrics = self.metrics;
        let intervals = (0..((period.end - period.start) / interval_s).ceil() as u32)
            .map(|index| period.start + f64::from(index) * interval_s)
            .map(|from_s| from_s..from_s + interval_s);
        let list_values = |&gauge: &Gauge| {
            let values = (intervals.clone())
                .map(|interval| metrics.compute_gauge(mirror, gauge, &interval).map(round_value));
            (gauge, values.collect())
        };
        let last_statuses =
            intervals.clone().map(|interval| metrics.list_statuses(mirror, &interval).last());
        let gauges = Gauge::VARIANTS.iter().filter(|gauge| !gauge.is_share_of_capacity());
        TimeSeries {
            interval_s,
            gauges: gauges.map(list_values).collect(),
            rss_mib: (intervals.clone())
                .map(|interval| {
                    find_max(
                        metrics.list_usages(mirror, &interval).map(|usage| usage.rss_mib.round()),
                    )
                })
                .collect(),
            stored_through: last_statuses
                .clone()
                .map(|status| Some(status?.stored_through.0))
                .collect(),
            bottleneck: last_statuses.map(|status| status?.bottleneck).collect(),
        }
    }
}

fn average_gauges<'a>(mirrors: impl Iterator<Item = &'a Gauges> + Clone) -> Gauges {
    let average_gauge = |gauge: &Gauge| {
        let values = mirrors.clone().filter_map(|gauges| gauges.get(gauge).copied());
        Some((*gauge, round_value(compute_mean(values)?)))
    };
    Gauge::VARIANTS.iter().filter_map(average_gauge).collect()
}

/// Keeps the digits that sampling can resolve, since the others would triple the report's size.
fn round_value(value: f64) -> f64 {
    let scale = if value < 100.0 { 100.0 } else { 1.0 };
    (value * scale).round() / scale
}
