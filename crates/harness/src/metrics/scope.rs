//! The nodes and times that a metric covers.

use std::collections::BTreeSet;
use std::ops::Range;

use quorumsync_types::NodeId;

use crate::scenario::{Expectation, Metric, Scenario, Selection, is_mirror};

/// The nodes and the time window that a metric covers.
#[derive(Clone, Debug)]
pub struct Scope {
    pub(super) authorities: BTreeSet<NodeId>,
    pub mirrors: BTreeSet<NodeId>,
    /// The nodes that the expectation names, Byzantine ones included.
    pub(super) named_nodes: Vec<NodeId>,
    pub(super) from_s: f64,
    pub(super) until_s: f64,
    pub(super) floor_multiple: Option<f64>,
}

impl Scope {
    pub fn for_whole_run(scenario: &Scenario) -> Self {
        Self::select_nodes(scenario, &None, &None)
    }

    pub fn for_expectation(scenario: &Scenario, expectation: &Expectation) -> Self {
        Self {
            from_s: expectation.from_s,
            until_s: expectation.until_s.unwrap_or(f64::INFINITY).min(scenario.duration_s),
            floor_multiple: expectation.floor_multiple,
            ..Self::select_nodes(scenario, &expectation.authorities, &expectation.mirrors)
        }
    }

    pub fn for_mirrors(mirrors: BTreeSet<NodeId>, period: &Range<f64>) -> Self {
        Self {
            authorities: BTreeSet::new(),
            named_nodes: mirrors.iter().copied().collect(),
            mirrors,
            from_s: period.start,
            until_s: period.end,
            floor_multiple: None,
        }
    }

    fn select_nodes(
        scenario: &Scenario,
        authorities: &Option<Selection>,
        mirrors: &Option<Selection>,
    ) -> Self {
        let named_nodes = scenario.cluster.select_nodes(authorities, mirrors);
        let [authorities, mirrors] =
            [authorities, mirrors].map(|selection| selection.clone().or(Some(Selection::All)));
        let (mirrors, authorities) = (scenario.cluster.select_nodes(&authorities, &mirrors))
            .into_iter()
            .filter(|&node| scenario.is_honest(node))
            .partition(is_mirror);
        Self {
            authorities,
            mirrors,
            named_nodes,
            from_s: 0.0,
            until_s: scenario.duration_s,
            floor_multiple: None,
        }
    }

    pub(super) fn contains_node(&self, node: NodeId) -> bool {
        self.authorities.contains(&node) || self.mirrors.contains(&node)
    }

    pub(super) fn get_period(&self) -> Range<f64> {
        self.from_s..self.until_s
    }

    pub(super) fn contains_time(&self, time_s: f64) -> bool {
        (self.from_s..self.until_s).contains(&time_s)
    }
}

/// The sets of mirrors for which visibility is sampled: all honest ones, then each different
/// selection of an expectation. Sampling each apart gives a small selection enough samples.
pub fn list_visibility_groups(scenario: &Scenario) -> Vec<BTreeSet<NodeId>> {
    let mut groups = vec![Scope::for_whole_run(scenario).mirrors];
    for expectation in &scenario.expectations {
        let mirrors = Scope::for_expectation(scenario, expectation).mirrors;
        let is_visibility =
            matches!(expectation.metric, Metric::VisibleP99Ms | Metric::VisibleMaxMs);
        if is_visibility && !groups.contains(&mirrors) {
            groups.push(mirrors);
        }
    }
    groups
}
