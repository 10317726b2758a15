//! The state in which a sequence of fault events leaves the cluster.

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_types::NodeId;

use super::{Action, FaultEvent, Scenario, compute_quorum};

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum ProcessState {
    #[default]
    Running,
    Paused,
    Stopped,
}

impl ProcessState {
    pub fn apply_action(self, action: Action) -> Self {
        match (self, action) {
            (_, Action::Kill | Action::PowerLoss) => Self::Stopped,
            (_, Action::Restart) | (Self::Paused, Action::Resume) => Self::Running,
            (Self::Running, Action::Pause) => Self::Paused,
            _ => self,
        }
    }
}

/// Disjoint groups of nodes that reach only each other. A node belongs to the last partition
/// that selected it; the nodes that none selected form one more group.
#[derive(Clone, Debug, Default)]
pub struct Partitions {
    groups: BTreeMap<NodeId, usize>,
    group_count: usize,
}

impl Partitions {
    pub fn apply_event(&mut self, event: &FaultEvent) {
        match event.action {
            Action::Partition => {
                self.groups.extend(event.nodes.iter().map(|&node| (node, self.group_count)));
                self.group_count += 1;
            }
            Action::Heal => self.groups.clear(),
            _ => {}
        }
    }

    pub fn are_connected(&self, left: NodeId, right: NodeId) -> bool {
        self.groups.get(&left) == self.groups.get(&right)
    }
}

#[derive(Clone, Debug, Default)]
pub struct ClusterState {
    processes: BTreeMap<NodeId, ProcessState>,
    partitions: Partitions,
    /// Nodes whose disk was ever wiped, rolled back or corrupted.
    damaged_nodes: BTreeSet<NodeId>,
}

impl ClusterState {
    /// The state after the events of `schedule` up to and including `time_s`.
    pub fn compute_at(schedule: &[FaultEvent], time_s: f64) -> Self {
        let mut state = Self::default();
        for event in schedule.iter().take_while(|event| event.at_s <= time_s) {
            state.apply_event(event);
        }
        state
    }

    /// The honest nodes that reach an honest quorum after the last fault of `scenario`.
    pub fn list_finally_live_nodes(scenario: &Scenario) -> Vec<NodeId> {
        let state = Self::compute_at(&scenario.schedule, f64::INFINITY);
        scenario
            .list_honest_nodes()
            .filter(|&node| state.reaches_honest_quorum(scenario, node))
            .collect()
    }

    pub fn apply_event(&mut self, event: &FaultEvent) {
        self.partitions.apply_event(event);
        for &node in &event.nodes {
            let process = self.processes.entry(node).or_default();
            *process = process.apply_action(event.action);
        }
        if matches!(event.action, Action::WipeDisk | Action::RestoreDisk | Action::CorruptDisk) {
            self.damaged_nodes.extend(&event.nodes);
        }
    }

    pub fn get_process_state(&self, node: NodeId) -> ProcessState {
        self.processes.get(&node).copied().unwrap_or_default()
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.get_process_state(node) == ProcessState::Running
    }

    /// Whether P4 promises progress to `node`: it runs and reaches a quorum of running, honest
    /// members of the last era. One whose disk was damaged may be fenced, so it is not counted.
    fn reaches_honest_quorum(&self, scenario: &Scenario, node: NodeId) -> bool {
        let era = scenario.get_last_era();
        let is_member = |&node: &NodeId| scenario.is_member(era, node);
        let reachable_count = (scenario.list_honest_nodes().filter(is_member))
            .filter(|authority| !self.damaged_nodes.contains(authority))
            .filter(|&authority| self.is_running(authority))
            .filter(|&authority| self.partitions.are_connected(node, authority))
            .count();
        self.is_running(node)
            && (!node.is_authority() || is_member(&node))
            && reachable_count >= compute_quorum(scenario.list_members(era).len())
    }
}
