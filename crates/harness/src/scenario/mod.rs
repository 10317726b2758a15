//! The scenario file: a cluster, its traffic, its faults and the figures expected of it.
//!
//! [`Scenario::parse`] is the only constructor, and it validates the whole file, so the rest of
//! the harness relies on indexes being in range and on the fault schedule being executable.

mod byzantine;
mod era;
mod expectation;
mod fault;
mod machine;
mod random_faults;
mod selection;
mod state;
mod traffic;
mod validate;

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use quorumsync_node::{ArchiveAddress, ArchiveSettings, StorageSettings};
use quorumsync_types::NodeId;
use serde::{Deserialize, Serialize};

pub use byzantine::{Behavior, BehaviorWindow, ByzantineEntry};
pub use era::{EraEntry, compute_quorum};
pub use expectation::{Expectation, Metric};
pub use fault::{Action, Corruption, CorruptionMode, Fault, FaultEvent};
use machine::MachineEntry;
pub use machine::Slowdown;
pub use random_faults::{RandomFaultKind, RandomFaults};
pub use selection::{Cluster, Selection, is_authority, is_mirror};
pub use state::{ClusterState, Partitions, ProcessState};
pub use traffic::{Load, MemoKind, Queries, QueryKind, QueryMix};

/// Why a scenario file was refused. The file is at fault in every case.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{field}: {reason}")]
    Invalid { field: String, reason: String },
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    /// How long after the load a mirror that reaches a quorum may stay behind without progress.
    #[serde(default = "get_default_recovery_timeout_s")]
    pub recovery_timeout_s: f64,
    /// How long the updates in flight may still take once the cluster has recovered.
    #[serde(default = "get_default_drain_timeout_s")]
    pub drain_timeout_s: f64,
    /// Ends that time early, after this many new checkpoints.
    pub drain_checkpoints: Option<u32>,
    pub cluster: Cluster,
    /// The authorities' `sync.max_direct_probes_per_s`. With 0, even a small cluster uses relays.
    pub max_direct_probes_per_s: Option<u32>,
    #[serde(default, rename = "zone")]
    pub zones: Vec<Zone>,
    #[serde(default)]
    pub network: Network,
    #[serde(default, rename = "link")]
    links: Vec<LinkEntry>,
    #[serde(default, rename = "machine")]
    machines: Vec<MachineEntry>,
    #[serde(default)]
    storage: Vec<StorageEntry>,
    #[serde(default)]
    pub load: Load,
    #[serde(default)]
    pub queries: Queries,
    #[serde(default, rename = "era")]
    pub eras: Vec<EraEntry>,
    /// When the retired keys of genesis start to certify another branch.
    pub leak_genesis_keys_at_s: Option<f64>,
    #[serde(default, rename = "fault")]
    faults: Vec<Fault>,
    #[serde(default, rename = "slowdown")]
    slowdowns: Vec<Slowdown>,
    random_faults: Option<RandomFaults>,
    #[serde(default)]
    byzantine: Vec<ByzantineEntry>,
    #[serde(default, rename = "expect")]
    pub expectations: Vec<Expectation>,
    /// The listed and the random faults in time order; simultaneous ones are in file order.
    #[serde(skip)]
    pub schedule: Vec<FaultEvent>,
    /// Nodes with a Byzantine behavior at any time. They never count as honest.
    #[serde(skip)]
    pub byzantine_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Zone {
    pub name: String,
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
    /// Indexes into `--hosts` of the machines that run this zone. Ignored on one machine.
    pub hosts: Option<Selection>,
    /// The machines of the zone's authorities, if not `hosts`.
    pub authority_hosts: Option<Selection>,
    /// Replaces `network.zone_rtt_ms` for this zone. Between two zones, the longer round trip applies.
    pub rtt_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub node_mbit_s: Option<f64>,
    pub zone_rtt_ms: f64,
    pub zone_mbit_s: Option<f64>,
}

/// Replaces `network.node_mbit_s` for the selected nodes.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkEntry {
    authorities: Option<Selection>,
    mirrors: Option<Selection>,
    mbit_s: f64,
}

/// The storage settings of the selected nodes, by default all mirrors.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct StorageEntry {
    authorities: Option<Selection>,
    mirrors: Option<Selection>,
    retention_s: Option<NonZeroU32>,
    #[serde(default)]
    start_from_snapshot: bool,
    index_run_kib: Option<u64>,
    /// Gives each node an archive in the directory [`ARCHIVE_DIRECTORY`].
    archive_interval_s: Option<NonZeroU32>,
    /// Replaces that archive.
    archive: Option<ArchiveSettings>,
    /// The `[sync.archive]` of each node.
    source_archive: Option<ArchiveAddress>,
}

/// Within a node's directory.
pub const ARCHIVE_DIRECTORY: &str = "archive";

pub const BYTES_PER_MBIT: f64 = 125_000.0;

fn get_default_recovery_timeout_s() -> f64 {
    60.0
}

fn get_default_drain_timeout_s() -> f64 {
    10.0
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let mut scenario: Self = toml::from_str(text)?;
        validate::validate_fields(&scenario)?;
        scenario.byzantine_nodes = (scenario.byzantine.iter())
            .flat_map(|entry| scenario.cluster.select_nodes(&entry.authorities, &entry.mirrors))
            .collect();
        scenario.schedule = scenario.build_schedule();
        validate::validate_schedule(&scenario.schedule)?;
        Ok(scenario)
    }

    fn build_schedule(&self) -> Vec<FaultEvent> {
        let listed = self.faults.iter().flat_map(|fault| fault.list_events(&self.cluster));
        let random = self.random_faults.iter().flat_map(|faults| faults.draw_events(self));
        let mut schedule: Vec<_> = listed.chain(random).collect();
        schedule.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        schedule
    }

    pub fn is_honest(&self, node: NodeId) -> bool {
        !self.byzantine_nodes.contains(&node)
    }

    pub fn list_honest_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.cluster.list_nodes().filter(|&node| self.is_honest(node))
    }

    /// The Byzantine behaviors of `node`, in file order.
    pub fn list_behavior_windows(&self, node: NodeId) -> Vec<BehaviorWindow> {
        (self.byzantine.iter())
            .filter(|entry| selection::is_selected(node, &entry.authorities, &entry.mirrors))
            .map(|entry| entry.to_window(self.duration_s))
            .collect()
    }

    /// The index into `zones` of the zone of `node`. Nodes that no zone lists share the default
    /// zone, whose index is `zones.len()`.
    pub fn get_zone_index(&self, node: NodeId) -> usize {
        (self.zones.iter())
            .position(|zone| selection::is_selected(node, &zone.authorities, &zone.mirrors))
            .unwrap_or(self.zones.len())
    }

    /// The rate of the first `[[link]]` that selects `node`.
    pub fn find_link_mbit_s(&self, node: NodeId) -> Option<f64> {
        (self.links.iter())
            .find(|link| selection::is_selected(node, &link.authorities, &link.mirrors))
            .map(|link| link.mbit_s)
    }

    /// The first `[[storage]]` that selects `node`.
    fn find_storage_entry(&self, node: NodeId) -> Option<&StorageEntry> {
        self.storage.iter().find(|entry| match (&entry.authorities, &entry.mirrors) {
            (None, None) => !node.is_authority(),
            (authorities, mirrors) => selection::is_selected(node, authorities, mirrors),
        })
    }

    pub fn get_archive_settings(&self, node: NodeId) -> Option<ArchiveSettings> {
        let entry = self.find_storage_entry(node)?;
        let create_settings =
            |interval_s| ArchiveSettings { interval_s, ..ArchiveSettings::new(ARCHIVE_DIRECTORY) };
        entry.archive.clone().or(entry.archive_interval_s.map(create_settings))
    }

    pub fn get_source_archive(&self, node: NodeId) -> Option<ArchiveAddress> {
        self.find_storage_entry(node)?.source_archive.clone()
    }

    pub fn get_storage_settings(&self, node: NodeId) -> StorageSettings {
        let (entry, defaults) = (self.find_storage_entry(node), StorageSettings::default());
        StorageSettings {
            retention_s: entry.and_then(|entry| entry.retention_s),
            start_from_snapshot: entry.is_some_and(|entry| entry.start_from_snapshot),
            index_run_kib: entry
                .and_then(|entry| entry.index_run_kib)
                .unwrap_or(defaults.index_run_kib),
        }
    }

    pub fn keeps_all_history(&self, node: NodeId) -> bool {
        let settings = self.get_storage_settings(node);
        settings.retention_s.is_none() && !settings.start_from_snapshot
    }

    pub fn get_zone_name(&self, node: NodeId) -> &str {
        self.zones.get(self.get_zone_index(node)).map_or("default", |zone| &zone.name)
    }

    /// Digests per second that each authority may commit to.
    pub fn get_stream_rate(&self) -> u32 {
        // Genesis needs a positive rate also when the load is zero.
        const MIN_DEFAULT_RATE: u32 = 10;
        let default_rate =
            2.0 * self.load.get_peak_rate() / f64::from(self.cluster.count_genesis_authorities());
        (self.cluster.stream_rate).unwrap_or((default_rate.ceil() as u32).max(MIN_DEFAULT_RATE))
    }

    /// Whether the schedule ever applies `action` to `node`.
    pub fn has_fault(&self, node: NodeId, action: Action) -> bool {
        self.schedule.iter().any(|event| event.action == action && event.affects(node))
    }
}
