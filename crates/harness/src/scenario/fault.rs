//! The `[[fault]]` table and the events that it expands to.

use quorumsync_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{Cluster, Selection};

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
#[derive(Deserialize, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    Kill,
    Restart,
    PowerLoss,
    Pause,
    Resume,
    WipeDisk,
    BackupDisk,
    RestoreDisk,
    CorruptDisk,
    DetachArchive,
    AttachArchive,
    WipeArchive,
    CorruptArchive,
    Partition,
    Heal,
    StallConnections,
}

impl Action {
    pub fn affects_archive(self) -> bool {
        matches!(
            self,
            Self::DetachArchive | Self::AttachArchive | Self::WipeArchive | Self::CorruptArchive
        )
    }

    pub fn starts_outage(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Pause | Self::Partition)
    }

    pub fn ends_outage(self) -> bool {
        matches!(self, Self::Restart | Self::Resume | Self::Heal)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum CorruptionMode {
    #[default]
    Flip,
    Truncate,
    Delete,
}

/// The arguments of [`Action::CorruptDisk`] and [`Action::CorruptArchive`].
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Corruption {
    pub mode: CorruptionMode,
    pub count: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
    #[serde(default)]
    pub spread_s: f64,
    pub mode: Option<CorruptionMode>,
    pub count: Option<u32>,
}

impl Fault {
    pub(super) fn list_events(&self, cluster: &Cluster) -> Vec<FaultEvent> {
        let nodes = cluster.select_nodes(&self.authorities, &self.mirrors);
        let corruption =
            Corruption { mode: self.mode.unwrap_or_default(), count: self.count.unwrap_or(1) };
        let create_event = |at_s, nodes: &[NodeId]| FaultEvent {
            corruption,
            ..FaultEvent::new(at_s, self.action, nodes.to_vec())
        };
        if self.spread_s == 0.0 || self.action == Action::Heal {
            return vec![create_event(self.at_s, &nodes)];
        }
        let step_s = self.spread_s / nodes.len() as f64;
        (0..nodes.len())
            .map(|index| {
                // A spread partition grows: each node joins those that were cut off before it.
                let first = if self.action == Action::Partition { 0 } else { index };
                create_event(self.at_s + step_s * index as f64, &nodes[first..=index])
            })
            .collect()
    }
}

/// One action on some nodes at one time.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct FaultEvent {
    pub at_s: f64,
    pub action: Action,
    pub nodes: Vec<NodeId>,
    #[serde(skip)]
    pub corruption: Corruption,
}

impl FaultEvent {
    pub fn new(at_s: f64, action: Action, nodes: Vec<NodeId>) -> Self {
        Self { at_s, action, nodes, corruption: Corruption::default() }
    }

    /// `heal` affects every node, whatever it selects.
    pub fn affects(&self, node: NodeId) -> bool {
        self.action == Action::Heal || self.nodes.contains(&node)
    }
}
