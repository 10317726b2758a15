//! The `[[machine]]` and `[[slowdown]]` tables: the cores of a node, and the loss of its speed.

use quorumsync_types::NodeId;
use serde::Deserialize;

use super::selection::is_selected;
use super::{Scenario, Selection};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MachineEntry {
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
    pub cores: u16,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slowdown {
    pub(super) authorities: Option<Selection>,
    pub(super) mirrors: Option<Selection>,
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// The share of the time for which each of the node's cores is taken from it.
    pub stolen_share: Option<f64>,
    pub disk_mb_s: Option<f64>,
    pub fsync_ms: Option<f64>,
}

impl Slowdown {
    pub fn affects_disk(&self) -> bool {
        self.disk_mb_s.is_some() || self.fsync_ms.is_some()
    }

    pub fn get_end_s(&self) -> f64 {
        self.until_s.unwrap_or(f64::INFINITY)
    }
}

impl Scenario {
    /// The cores of the first `[[machine]]` that selects `node`.
    pub fn find_core_count(&self, node: NodeId) -> Option<usize> {
        (self.machines.iter())
            .find(|machine| is_selected(node, &machine.authorities, &machine.mirrors))
            .map(|machine| machine.cores.into())
    }

    /// In time order; they do not overlap.
    pub fn list_slowdowns(&self, node: NodeId) -> Vec<&Slowdown> {
        let mut slowdowns: Vec<_> = (self.slowdowns.iter())
            .filter(|slowdown| is_selected(node, &slowdown.authorities, &slowdown.mirrors))
            .collect();
        slowdowns.sort_by(|left, right| left.from_s.total_cmp(&right.from_s));
        slowdowns
    }

    pub fn has_cpu_contention(&self, node: NodeId) -> bool {
        self.list_slowdowns(node).iter().any(|slowdown| slowdown.stolen_share.is_some())
    }
}
