//! The result of a run, as JSON, as an HTML page and as a summary for the terminal.

pub mod activity;
mod activity_text;
mod charts;
mod html;
mod summary;
mod visibility;

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;

use self::activity::{ActivityReporter, Group, Herd};
pub use self::charts::create_charts;
pub use self::html::render_html;
pub use self::summary::Summary;
use self::visibility::{VisibilityTrace, list_visibility_traces};
use crate::byzantine::{ActionCounts, ActionKind};
use crate::checker::{Checker, SkippedCheck, Violation};
use crate::metrics::{Metrics, Scope, list_rss_peaks};
use crate::record::{Crash, SavedEvidence, StatusSummary};
use crate::scenario::{Behavior, Expectation, FaultEvent, Metric};

/// The number of intervals in [`Report::memory`].
const MEMORY_INTERVAL_COUNT: usize = 30;

const MAX_SHOWN_HERD_COUNT: usize = 3;

/// The process's exit status.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    Passed = 0,
    PromiseViolated = 1,
    SetUpFailed = 2,
    ExpectationMissed = 3,
}

/// JSON has no infinity, so both an infinite value and one without samples are written as `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub violations: Vec<Violation>,
    pub checked_answers: usize,
    pub metrics: BTreeMap<Metric, Option<f64>>,
    pub expectations: Vec<ExpectationResult>,
    pub skipped_checks: Vec<SkippedCheck>,
    pub seed: u64,
    pub submitted_updates: usize,
    /// How far the harness fell behind the load's schedule. Latencies include such delays.
    pub max_load_delay_s: f64,
    pub checked_receipts: usize,
    pub saved_updates: usize,
    pub checkpoints: usize,
    /// The actions of each behavior of the scenario, summed over its nodes. None fails the run.
    pub attacks: BTreeMap<Behavior, BTreeMap<ActionKind, u64>>,
    /// The first proof against each offender.
    pub evidence: Vec<SavedEvidence>,
    pub faults: Vec<FaultEvent>,
    /// The honest mirrors during the whole load.
    pub activity: Group,
    /// In time order.
    pub herds: Vec<Herd>,
    pub memory: Vec<MemoryInterval>,
    pub statuses: Vec<StatusSummary>,
    pub visibility: Vec<VisibilityTrace>,
    /// Byzantine nodes are part of the harness, so their crashes are failures of the set-up.
    pub byzantine_crashes: Vec<Crash>,
}

#[derive(Debug, Serialize)]
pub struct ExpectationResult {
    pub metric: Metric,
    pub value: Option<f64>,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub passed: bool,
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// The metric over `relative_to_s`, of which `value` is a multiple.
    pub reference: Option<f64>,
    /// The multiple of each mirror's floor that is subtracted in `value`.
    pub floor_multiple: Option<f64>,
}

/// The peak resident memory of the largest honest node of each role, from `from_s` to the start
/// of the next interval.
#[derive(Debug, Default, Serialize)]
pub struct MemoryInterval {
    pub from_s: f64,
    pub authority_rss_max_mib: f64,
    pub mirror_rss_max_mib: f64,
}

impl Report {
    pub fn new(checker: &Checker, metrics: &Metrics) -> Self {
        let Checker { scenario, record, .. } = checker;
        let whole_run = Scope::for_whole_run(scenario);
        let evaluate_expectation = |expectation: &Expectation| {
            let Expectation { metric, min, max, from_s, until_s, floor_multiple, .. } =
                *expectation;
            let value = metrics.compute_expected_value(expectation);
            let passed = expectation.is_met_by(value);
            let reference = metrics.compute_reference_value(expectation);
            ExpectationResult {
                metric,
                value,
                min,
                max,
                passed,
                from_s,
                until_s,
                reference,
                floor_multiple,
            }
        };
        let mut evidence = record.evidence.clone();
        evidence.sort_by_key(|evidence| evidence.offender);
        evidence.dedup_by_key(|evidence| evidence.offender);
        let reporter = ActivityReporter::new(checker, metrics);
        Self {
            name: scenario.name.clone(),
            violations: checker.find_violations(),
            checked_answers: checker.count_checked_answers(),
            metrics: (Metric::VARIANTS.par_iter())
                .map(|&metric| (metric, metrics.compute_metric(metric, &whole_run)))
                .collect(),
            expectations: scenario.expectations.par_iter().map(evaluate_expectation).collect(),
            skipped_checks: checker.list_skipped_checks(),
            seed: scenario.seed,
            submitted_updates: record.submissions.len(),
            max_load_delay_s: record.load_delays_s.values().copied().fold(0.0, f64::max),
            checked_receipts: record
                .submissions
                .iter()
                .flat_map(|submission| submission.receipt)
                .count(),
            saved_updates: checker.saved_updates.entries.len(),
            checkpoints: record.history.len(),
            attacks: count_attack_actions(checker),
            evidence,
            faults: record.faults.clone(),
            activity: reporter.describe_run(),
            herds: reporter.describe_herds(),
            memory: list_memory_intervals(checker),
            statuses: record.status_summaries.clone(),
            visibility: list_visibility_traces(checker),
            byzantine_crashes: record
                .crashes
                .iter()
                .filter(|crash| !scenario.is_honest(crash.node))
                .cloned()
                .collect(),
        }
    }

    /// The herds that the text and the page show: those that lacked the most bytes, in time order.
    fn list_main_herds(&self) -> Vec<&Herd> {
        let get_bytes = |herd: &Herd| herd.limit.missing_bytes * herd.mirrors.len() as f64;
        let mut herds = Vec::from_iter(&self.herds);
        herds.sort_by(|left, right| get_bytes(right).total_cmp(&get_bytes(left)));
        herds.truncate(MAX_SHOWN_HERD_COUNT);
        herds.sort_by(|left, right| left.from_s.total_cmp(&right.from_s));
        herds
    }

    pub fn get_verdict(&self) -> Verdict {
        let has_missing_attack = self.attacks.values().any(BTreeMap::is_empty);
        if !self.violations.is_empty() {
            Verdict::PromiseViolated
        } else if !self.byzantine_crashes.is_empty() {
            Verdict::SetUpFailed
        } else if has_missing_attack || self.expectations.iter().any(|result| !result.passed) {
            Verdict::ExpectationMissed
        } else {
            Verdict::Passed
        }
    }
}

fn count_attack_actions(checker: &Checker) -> BTreeMap<Behavior, BTreeMap<ActionKind, u64>> {
    let mut total = ActionCounts::default();
    checker.record.action_counts.values().for_each(|counts| total.add_counts(counts));
    for &node in &checker.scenario.byzantine_nodes {
        for window in checker.scenario.list_behavior_windows(node) {
            total.by_behavior.entry(window.behavior).or_default();
        }
    }
    total.by_behavior
}

fn list_memory_intervals(checker: &Checker) -> Vec<MemoryInterval> {
    let duration_s = checker.scenario.duration_s;
    let interval_s = (duration_s / MEMORY_INTERVAL_COUNT as f64).ceil();
    let mut intervals: Vec<_> = (0..(duration_s / interval_s).ceil() as usize)
        .map(|index| MemoryInterval { from_s: index as f64 * interval_s, ..Default::default() })
        .collect();
    for (sample, rss_mib) in list_rss_peaks(checker.record) {
        if checker.scenario.is_honest(sample.node)
            && let Some(interval) = intervals.get_mut((sample.time_s / interval_s) as usize)
        {
            let peak_mib = if sample.node.is_authority() {
                &mut interval.authority_rss_max_mib
            } else {
                &mut interval.mirror_rss_max_mib
            };
            *peak_mib = peak_mib.max(rss_mib);
        }
    }
    intervals
}
