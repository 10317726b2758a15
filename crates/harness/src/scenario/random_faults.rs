//! The `[random_faults]` table: a seeded schedule of outages for soak runs.

use quorumsync_types::NodeId;
use rand::prelude::*;
use serde::Deserialize;
use strum::VariantArray;

use super::{
    Action, Corruption, CorruptionMode, FaultEvent, Scenario, Selection, is_authority, is_mirror,
};
use crate::random::create_rng;

/// Outages follow each other without overlap, and each is undone before `until_s`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RandomFaults {
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// The mean time from the end of one outage to the start of the next.
    pub mean_gap_s: f64,
    pub max_outage_s: f64,
    pub actions: Vec<RandomFaultKind>,
    /// The nodes that may be hit. With neither key, all may be.
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
}

impl Default for RandomFaults {
    fn default() -> Self {
        Self {
            from_s: 0.0,
            until_s: None,
            mean_gap_s: 10.0,
            max_outage_s: 10.0,
            actions: RandomFaultKind::VARIANTS.to_vec(),
            authorities: None,
            mirrors: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum RandomFaultKind {
    Kill,
    PowerLoss,
    Pause,
    Partition,
    WipeDisk,
    RestoreDisk,
    CorruptDisk,
    StallConnections,
}

impl RandomFaultKind {
    /// The actions of an outage during `start_s..end_s`, after one that ended at `previous_end_s`.
    fn list_steps(self, previous_end_s: f64, start_s: f64, end_s: f64) -> Vec<(f64, Action)> {
        let while_stopped =
            |action| vec![(start_s, Action::Kill), (start_s, action), (end_s, Action::Restart)];
        match self {
            Self::Kill => vec![(start_s, Action::Kill), (end_s, Action::Restart)],
            Self::PowerLoss => vec![(start_s, Action::PowerLoss), (end_s, Action::Restart)],
            Self::Pause => vec![(start_s, Action::Pause), (end_s, Action::Resume)],
            Self::Partition => vec![(start_s, Action::Partition), (end_s, Action::Heal)],
            Self::StallConnections => vec![(start_s, Action::StallConnections)],
            Self::WipeDisk => while_stopped(Action::WipeDisk),
            Self::CorruptDisk => while_stopped(Action::CorruptDisk),
            Self::RestoreDisk => {
                let backup = (previous_end_s.midpoint(start_s), Action::BackupDisk);
                [vec![backup], while_stopped(Action::RestoreDisk)].concat()
            }
        }
    }

    fn damages_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RestoreDisk | Self::CorruptDisk)
    }
}

impl RandomFaults {
    pub(super) fn draw_events(&self, scenario: &Scenario) -> Vec<FaultEvent> {
        let mut rng = create_rng(scenario.seed, "random faults");
        let until_s = self.until_s.unwrap_or(f64::INFINITY).min(scenario.duration_s);
        let mut events = Vec::new();
        let mut previous_end_s = self.from_s;
        while let Some(&kind) = self.actions.choose(&mut rng) {
            let start_s = previous_end_s + self.mean_gap_s * rng.random_range(0.5..1.5);
            let end_s = start_s + self.max_outage_s * rng.random_range(0.1..1.0);
            if end_s > until_s {
                break;
            }
            let nodes = self.draw_nodes(scenario, kind, &mut rng);
            let mode = CorruptionMode::VARIANTS.choose(&mut rng).copied().unwrap_or_default();
            let corruption = Corruption { mode, count: 1 };
            for (at_s, action) in kind.list_steps(previous_end_s, start_s, end_s) {
                events.push(FaultEvent { at_s, action, nodes: nodes.clone(), corruption });
            }
            previous_end_s = end_s;
        }
        events
    }

    /// Draws any number of mirrors and authorities. Disk damage is confined to a fixed set of
    /// authorities that, with the Byzantine ones, has at most f members, as the promises assume.
    fn draw_nodes(
        &self,
        scenario: &Scenario,
        kind: RandomFaultKind,
        rng: &mut impl Rng,
    ) -> Vec<NodeId> {
        let cluster = &scenario.cluster;
        let mut candidates = cluster.select_nodes(&self.authorities, &self.mirrors);
        if candidates.is_empty() {
            candidates.extend(cluster.list_nodes());
        }
        if kind.damages_disk() {
            let byzantine_count =
                scenario.byzantine_nodes.iter().copied().filter(is_authority).count();
            let damageable: Vec<_> = (candidates.iter().copied().filter(is_authority))
                .filter(|&node| scenario.is_honest(node))
                .take(cluster.get_fault_tolerance().saturating_sub(byzantine_count))
                .collect();
            candidates.retain(|node| is_mirror(node) || damageable.contains(node));
        }
        // Cubing makes most outages small and leaves a few that hit nearly every node.
        let node_count = (rng.random::<f64>().powi(3) * candidates.len() as f64) as usize + 1;
        candidates.shuffle(rng);
        candidates.truncate(node_count);
        candidates.sort();
        candidates
    }
}
