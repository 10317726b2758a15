//! Computes the metrics of a checked record. A value of `None` means that there are no samples;
//! an infinite value means that a request or a mirror never succeeded.

mod activity;
mod catch_up;
mod curve;
mod phases;
mod resources;
mod scope;
mod statistics;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Range};

use quorumsync_types::{CheckpointNumber, NodeId};
use rayon::prelude::*;

use self::activity::Activity;
pub use self::activity::Gauge;
pub use self::phases::{CatchUp, Limit, Phase};
use self::resources::{get_cpu_s, get_egress_mbit, list_rates};
pub use self::resources::{list_received_increments, list_rss_peaks};
pub use self::scope::{Scope, list_visibility_groups};
pub(crate) use self::statistics::{
    compute_mean, compute_quantile, compute_ratio, compute_share, find_max,
};
use crate::checker::Checker;
use crate::record::{Query, Record, StatusSample, Submission, SubmissionKind};
use crate::scenario::{Expectation, Metric};

/// A ledger certifies about four checkpoints a second, also when idle. After this long without one, its
/// mirrors have nothing to keep up with, so their answers do not count in the shares of current reads.
const MAX_STALL_S: f64 = 5.0;

/// A query of the scenario's mix, or one that polls for the end of a catch-up, with the checker's verdict.
#[derive(Clone, Copy)]
pub struct CheckedQuery<'a> {
    pub query: &'a Query,
    pub is_right: bool,
}

impl CheckedQuery<'_> {
    pub fn get_latency_ms(&self) -> f64 {
        let latency_ms = (self.query.replied_s - self.query.scheduled_s) * 1000.0;
        if self.is_right { latency_ms } else { f64::INFINITY }
    }
}

#[derive(Clone, Copy, Default)]
struct HistorySize {
    update_count: f64,
    byte_count: f64,
}

pub struct Metrics<'a> {
    checker: &'a Checker<'a>,
    /// By mirror, in order of scheduled time.
    queries: BTreeMap<NodeId, Vec<CheckedQuery<'a>>>,
    /// By node, in time order.
    statuses: BTreeMap<NodeId, Vec<&'a StatusSample>>,
    /// By mirror.
    activities: BTreeMap<NodeId, Activity<'a>>,
    /// By checkpoint number, the size of the history through it.
    history_sizes: Vec<HistorySize>,
    link_mbit_s: Option<f64>,
}

impl<'a> Metrics<'a> {
    /// `measured_link_mbit_s` replaces the scenario's `node_mbit_s` in the catch-up floor.
    pub fn new(checker: &'a Checker<'a>, measured_link_mbit_s: Option<f64>) -> Self {
        let check_query = |index| {
            let query: &Query = &checker.record.queries[index];
            ((query.is_in_mix || query.is_current_balance())
                && !checker.is_pruned_by_setting(query))
            .then(|| CheckedQuery { query, is_right: checker.has_right_answer(index) })
        };
        let checked_queries: Vec<_> =
            (0..checker.record.queries.len()).into_par_iter().filter_map(check_query).collect();
        let mut queries: BTreeMap<NodeId, Vec<CheckedQuery>> = BTreeMap::new();
        for checked in checked_queries {
            queries.entry(checked.query.mirror).or_default().push(checked);
        }
        let mut statuses: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for status in checker.record.statuses.iter() {
            statuses.entry(status.node).or_default().push(status);
        }
        for list in queries.values_mut() {
            list.sort_by(|left, right| left.query.scheduled_s.total_cmp(&right.query.scheduled_s));
        }
        let link_mbit_s = measured_link_mbit_s.or(checker.scenario.network.node_mbit_s);
        let mut resources: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for sample in checker.record.resources.iter().filter(|sample| !sample.node.is_authority()) {
            resources.entry(sample.node).or_default().push(sample);
        }
        let create_activity = |(mirror, samples)| {
            let statuses = statuses.get(&mirror).map_or(&[][..], Vec::as_slice);
            (mirror, Activity::new(checker.record, mirror, samples, statuses))
        };
        let activities = resources.into_par_iter().map(create_activity).collect();
        let history_sizes = accumulate_history_sizes(checker.record);
        Self { checker, queries, statuses, activities, history_sizes, link_mbit_s }
    }

    /// The value to which the bounds of `expectation` apply.
    pub fn compute_expected_value(&self, expectation: &Expectation) -> Option<f64> {
        let scope = Scope::for_expectation(self.checker.scenario, expectation);
        let value = self.compute_metric(expectation.metric, &scope)?;
        match expectation.relative_to_s {
            None => Some(value),
            Some(_) => Some(value / self.compute_reference_value(expectation)?),
        }
    }

    /// The metric over the window `relative_to_s`, if it is finite and positive there.
    pub fn compute_reference_value(&self, expectation: &Expectation) -> Option<f64> {
        let (from_s, until_s) = expectation.relative_to_s?;
        let scope = Scope::for_expectation(self.checker.scenario, expectation);
        self.compute_metric(expectation.metric, &Scope { from_s, until_s, ..scope })
            .filter(|value| value.is_normal())
    }

    pub fn compute_metric(&self, metric: Metric, scope: &Scope) -> Option<f64> {
        let record = self.checker.record;
        let mirrors = scope.mirrors.iter().copied();
        match metric {
            Metric::TimeToCurrentMinS => self.compute_time_quantile(scope, 0.0),
            Metric::TimeToCurrentMedianS => self.compute_time_quantile(scope, 0.5),
            Metric::TimeToCurrentP90S => self.compute_time_quantile(scope, 0.9),
            Metric::TimeToCurrentMaxS => self.compute_time_quantile(scope, 1.0),
            Metric::SlowestToMedianRatio => {
                let [slowest_s, median_s] =
                    [1.0, 0.5].map(|quantile| self.compute_time_quantile(scope, quantile));
                Some(if slowest_s?.is_finite() { slowest_s? / median_s? } else { f64::INFINITY })
            }
            Metric::RelapseCount => {
                mirrors.filter_map(|mirror| self.count_relapses(mirror, scope)).reduce(f64::add)
            }
            Metric::CatchUpFloorRatio => {
                find_max(mirrors.filter_map(|mirror| self.compute_floor_ratio(mirror, scope)))
            }
            Metric::CurrentShare => self.compute_current_share(self.list_current_reads(scope)),
            Metric::WorstCurrentShare => mirrors
                .filter_map(|mirror| {
                    self.compute_current_share(self.list_current_reads_of(mirror, scope))
                })
                .reduce(f64::min),
            Metric::SavedShare => compute_share(
                (self.list_original_submissions())
                    .filter(|(submission, _)| scope.contains_time(submission.scheduled_s))
                    .map(|(_, checkpoint)| checkpoint.is_some()),
            ),
            Metric::SavedUpdatesPerS => {
                let save_times_s = (self.list_original_submissions())
                    .filter_map(|(submission, checkpoint)| {
                        self.find_save_time(submission, checkpoint)
                    })
                    .filter(|&time_s| scope.contains_time(time_s));
                compute_ratio(
                    [(save_times_s.count() as f64, scope.until_s - scope.from_s)].into_iter(),
                )
            }
            Metric::LoadDelayMaxS => find_max(
                (record.load_delays_s.iter())
                    .filter(|&(&second, _)| scope.contains_time(second as f64))
                    .map(|(_, &delay_s)| delay_s),
            ),
            Metric::LagMaxS => {
                find_max(self.group_statuses(scope, &scope.mirrors).flatten().map(|status| {
                    let certified_s =
                        self.checker.frontier.find_first_time(status.stored_through.next());
                    certified_s.map_or(0.0, |certified_s| (status.sent_s - certified_s).max(0.0))
                }))
            }
            Metric::DuplicateByteShare => self.compute_duplicate_share(scope),
            Metric::HonestPeerIncidentCount => {
                let incidents = (record.incidents.iter())
                    .filter(|incident| scope.contains_time(incident.time_s))
                    .filter(|incident| scope.contains_node(incident.reporter))
                    .filter(|incident| self.checker.scenario.is_honest(incident.peer));
                Some(incidents.count() as f64)
            }
            Metric::VisibleP99Ms => compute_quantile(self.list_visibility_ms(scope), 0.99),
            Metric::VisibleMaxMs => find_max(self.list_visibility_ms(scope)),
            Metric::CurrentReadP99Ms => compute_quantile(
                self.list_current_reads(scope).map(|read| read.get_latency_ms()),
                0.99,
            ),
            Metric::BehindMaxMs => {
                find_max(mirrors.filter_map(|mirror| self.compute_max_behind_ms(mirror, scope)))
            }
            Metric::CheckpointGapMaxMs => {
                find_max_gap_ms(scope, self.checker.frontier.list_step_times())
            }
            Metric::HandoverPauseMaxMs => {
                let closing = record.history.iter().filter(|it| it.next_era.is_some());
                find_max(closing.filter_map(|checkpoint| {
                    let (frontier, number) = (&self.checker.frontier, checkpoint.header.number);
                    let start_s = frontier.find_first_time(number)?;
                    let end_s = frontier.find_first_time(number.next()).unwrap_or(f64::INFINITY);
                    scope.contains_time(start_s).then_some((end_s - start_s) * 1000.0)
                }))
            }
            Metric::AuthorityByteShare => {
                resources::compute_byte_share(record, scope, |bytes| bytes.from_authorities)
            }
            Metric::ArchiveByteShare => {
                resources::compute_byte_share(record, scope, |bytes| bytes.from_archive)
            }
            Metric::CrossZoneByteShare => {
                resources::compute_byte_share(record, scope, |bytes| bytes.from_other_zones)
            }
            Metric::AuthorityEgressMaxMbitS => {
                find_max(list_rates(record, scope, &scope.authorities, get_egress_mbit))
            }
            Metric::MirrorEgressMeanMbitS => {
                compute_mean(list_rates(record, scope, &scope.mirrors, get_egress_mbit))
            }
            Metric::MirrorCpuMeanCores => {
                compute_mean(list_rates(record, scope, &scope.mirrors, get_cpu_s))
            }
            Metric::AuthorityCpuMeanCores => {
                compute_mean(list_rates(record, scope, &scope.authorities, get_cpu_s))
            }
            Metric::MirrorCpuUsPerUpdate => {
                let period = scope.get_period();
                let costs_us =
                    mirrors.filter_map(|mirror| self.compute_cpu_us_per_update(mirror, &period));
                compute_quantile(costs_us, 0.5)
            }
            Metric::CatchUpCpuUsPerUpdate => {
                let catch_ups =
                    mirrors.filter_map(|mirror| self.list_catch_ups(mirror, scope).pop());
                let costs_us = catch_ups.filter_map(|catch_up| {
                    self.compute_cpu_us_per_update(catch_up.mirror, &catch_up.get_period())
                });
                compute_quantile(costs_us, 0.5)
            }
            Metric::LinkByteShare => {
                self.compute_link_byte_share(mirrors.map(|mirror| (mirror, scope.get_period())))
            }
            Metric::ProgressGapMaxMs => {
                find_max(self.group_statuses(scope, &scope.mirrors).filter_map(|statuses| {
                    let steps = statuses.chunk_by(|a, b| a.stored_through == b.stored_through);
                    find_max_gap_ms(scope, steps.map(|step| step[0].replied_s))
                }))
            }
            Metric::LargestSketchFailureCount => {
                find_max(self.group_statuses(scope, &scope.mirrors).map(|statuses| {
                    let increments = statuses.windows(2).map(|pair| {
                        pair[1]
                            .largest_sketches_failed
                            .saturating_sub(pair[0].largest_sketches_failed)
                    });
                    increments.sum::<u64>() as f64
                }))
            }
            Metric::AuthorityUnorderedMaxMib => {
                let statuses = self.group_statuses(scope, &scope.authorities).flatten();
                find_max(statuses.map(|status| status.unordered_bytes as f64 / f64::from(1 << 20)))
            }
            Metric::AuthorityHeldCheckpointMaxCount => {
                let statuses = self.group_statuses(scope, &scope.authorities).flatten();
                find_max(statuses.map(|status| status.held_checkpoint_count as f64))
            }
            Metric::ArchiveLagMaxS => {
                let statuses = (self.group_statuses(scope, &scope.authorities).flatten())
                    .chain(self.group_statuses(scope, &scope.mirrors).flatten());
                find_max(statuses.filter_map(|status| Some(status.archive_lag_ms? as f64 / 1000.0)))
            }
            Metric::ProvenPeerCount => Some(self.count_proven_peers(scope) as f64),
            Metric::MirrorRssMaxMib => resources::compute_max_rss(record, scope, &scope.mirrors),
            Metric::AuthorityRssMaxMib => {
                resources::compute_max_rss(record, scope, &scope.authorities)
            }
            Metric::ActiveAuthorityCount => {
                Some(record.active_authorities.intersection(&scope.authorities).count() as f64)
            }
            Metric::TimeToSignMaxS => find_max(
                scope.authorities.iter().map(|&node| self.compute_time_to_sign(node, scope)),
            ),
            Metric::HostRestartCount => {
                let times = record.host_restart_times_s.iter();
                Some(times.filter(|&&time_s| scope.contains_time(time_s)).count() as f64)
            }
        }
    }

    pub fn list_current_reads(&self, scope: &Scope) -> impl Iterator<Item = CheckedQuery<'a>> {
        scope.mirrors.iter().flat_map(|&mirror| self.list_current_reads_of(mirror, scope))
    }

    fn list_current_reads_of(
        &self,
        mirror: NodeId,
        scope: &Scope,
    ) -> impl Iterator<Item = CheckedQuery<'a>> {
        self.queries.get(&mirror).into_iter().flatten().copied().filter(|checked| {
            checked.query.is_in_mix
                && checked.query.is_current_balance()
                && scope.contains_time(checked.query.scheduled_s)
        })
    }

    /// The longest time from a `current` query until a right answer to it or to a later one.
    fn compute_max_behind_ms(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let reads =
            self.queries.get(&mirror)?.iter().filter(|read| read.query.is_current_balance());
        let (mut answered_s, mut waits_ms) = (f64::INFINITY, Vec::new());
        for CheckedQuery { query, is_right } in reads.rev() {
            if *is_right {
                answered_s = answered_s.min(query.replied_s);
            }
            if query.is_in_mix && scope.contains_time(query.scheduled_s) {
                waits_ms.push((answered_s - query.scheduled_s) * 1000.0);
            }
        }
        find_max(waits_ms.into_iter())
    }

    /// The time of the receipt. Other hosts' receipts are not in the record, so with `load.hosts` it
    /// is the time at which host 0 learned of the update's checkpoint.
    fn find_save_time(
        &self,
        submission: &Submission,
        checkpoint: Option<CheckpointNumber>,
    ) -> Option<f64> {
        match self.checker.scenario.load.hosts {
            None => Some(submission.receipt?.received_s),
            Some(_) => self.checker.frontier.find_first_time(checkpoint?),
        }
    }

    /// Each with the checkpoint that saves its ID.
    fn list_original_submissions(
        &self,
    ) -> impl Iterator<Item = (&Submission, Option<CheckpointNumber>)> {
        (self
            .checker
            .record
            .submissions
            .iter()
            .zip(self.checker.saved_updates.list_by_submission()))
        .filter(|(submission, _)| submission.kind == SubmissionKind::Original)
        .map(|(submission, saved)| (submission, saved.map(|update| update.get_checkpoint())))
    }

    fn compute_current_share(&self, reads: impl Iterator<Item = CheckedQuery<'a>>) -> Option<f64> {
        compute_share(reads.map(|read| {
            read.is_right
                && self.checker.frontier.compute_stall_s(read.query.replied_s) <= MAX_STALL_S
        }))
    }

    fn list_visibility_ms(&self, scope: &Scope) -> impl Iterator<Item = f64> {
        let groups = list_visibility_groups(self.checker.scenario);
        let group_index = groups.iter().position(|group| *group == scope.mirrors);
        (self.checker.record.visibility_samples.iter())
            .filter(move |sample| Some(sample.group_index) == group_index)
            .filter(|sample| scope.contains_time(sample.scheduled_s))
            .map(|sample| (sample.visible_s - sample.scheduled_s) * 1000.0)
    }

    /// For each of `nodes`, its status samples within the window, in time order.
    /// The seconds until `authority` reports that it has signed a checkpoint of the last second.
    fn compute_time_to_sign(&self, authority: NodeId, scope: &Scope) -> f64 {
        let status = self.list_statuses(authority, &scope.get_period()).iter().find(|status| {
            status.signed_through.is_some_and(|number| {
                let certified_s = self.checker.frontier.find_first_time(number);
                certified_s.is_none_or(|certified_s| certified_s + 1.0 >= status.sent_s)
            })
        });
        status.map_or(f64::INFINITY, |status| status.replied_s - scope.from_s)
    }

    fn group_statuses(
        &self,
        scope: &Scope,
        nodes: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = &[&'a StatusSample]> {
        (nodes.iter().map(|&node| self.list_statuses(node, &scope.get_period())))
            .filter(|statuses| !statuses.is_empty())
    }

    pub fn list_statuses(&self, node: NodeId, period: &Range<f64>) -> &[&'a StatusSample] {
        let statuses = self.statuses.get(&node).map_or(&[][..], Vec::as_slice);
        let [start, end] = [period.start, period.end]
            .map(|time_s| statuses.partition_point(|status| status.replied_s < time_s));
        &statuses[start..end.max(start)]
    }

    /// Honest nodes that the scope names restrict the holders; Byzantine ones, the offenders.
    fn count_proven_peers(&self, scope: &Scope) -> usize {
        let scenario = self.checker.scenario;
        let (holders, offenders): (Vec<NodeId>, Vec<NodeId>) =
            scope.named_nodes.iter().partition(|&&node| scenario.is_honest(node));
        let proven_peers: BTreeSet<_> = (self.checker.record.evidence.iter())
            .filter(|evidence| evidence.verification_error.is_none())
            .filter(|evidence| evidence.first_seen_s.min(scenario.duration_s) <= scope.until_s)
            .filter(|evidence| holders.is_empty() || holders.contains(&evidence.holder))
            .filter(|evidence| offenders.is_empty() || offenders.contains(&evidence.offender))
            .map(|evidence| evidence.offender)
            .collect();
        proven_peers.len()
    }
}

fn accumulate_history_sizes(record: &Record) -> Vec<HistorySize> {
    let sizes = record.history.iter().scan(HistorySize::default(), |size, checkpoint| {
        size.update_count += checkpoint.updates.len() as f64;
        size.byte_count += checkpoint.update_byte_count as f64;
        Some(*size)
    });
    [HistorySize::default()].into_iter().chain(sizes).collect()
}

/// The window's edges count as events, so a stall that crosses one is not missed.
fn find_max_gap_ms(scope: &Scope, event_times_s: impl Iterator<Item = f64>) -> Option<f64> {
    let mut times_s = vec![scope.from_s];
    times_s.extend(event_times_s.filter(|&time_s| scope.contains_time(time_s)));
    times_s.push(scope.until_s);
    find_max(times_s.windows(2).map(|pair| (pair[1] - pair[0]) * 1000.0))
}
