//! The description of one simulation.

mod eras;
mod random;
mod rollbacks;

use std::{
    num::NonZeroU64,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use quorumsync_node::{StorageSettings, sync::SyncSettings};
use quorumsync_storage::{Corruption, Fault};
use quorumsync_types::{Lane, NodeId, Parameters};

pub use self::{eras::EraPlan, rollbacks::draw_partial_restore};
use crate::TcpPlan;

/// The accounts that Byzantine nodes may pay from. They are the last in genesis.
pub const ADVERSARY_ACCOUNTS: Range<u64> = 12..16;

/// An index into [`Plan::hosts`].
pub type HostIndex = usize;

#[derive(Clone, Debug)]
pub struct Plan {
    /// Seeds the keys and every random choice during the run.
    pub seed: u64,
    pub parameters: Parameters,
    /// What the checks enforce in place of `parameters`. Only tests of the checks set it.
    pub checked_parameters: Option<Parameters>,
    pub hosts: Vec<HostPlan>,
    /// How many of the highest authority indexes are not in genesis. The operator starts each of
    /// those hosts once an era lists it.
    pub joiner_count: u16,
    pub eras: Vec<EraPlan>,
    pub network: NetworkPlan,
    pub driver: DriverPlan,
    pub load: LoadPlan,
    /// Actions with the same time run in this order.
    pub faults: Vec<(Duration, FaultAction)>,
    /// The most authorities that may have lost disk contents without being ready again. A fault that
    /// would exceed it only kills its process.
    pub max_recovering_count: Option<usize>,
    /// Whether the checks allow for the documented effects of `unfence`: the unfenced authority may
    /// contradict lost votes, and [`crate::Property::UnstoredCheckpoint`] is reported separately.
    pub allows_unfence_losses: bool,
    /// Without this wait in a start check, safety rests on the replies alone.
    pub waits_for_certificates: bool,
    /// Whether authorities prefer relays to direct probes, and half of the reads carry a nonce.
    pub uses_relays: bool,
    /// From this time on, the honest hosts that run must converge.
    pub heal_time: Duration,
}

#[derive(Clone, Debug)]
pub struct HostPlan {
    pub node: NodeId,
    pub role: Role,
    pub zone: usize,
    pub storage: StorageSettings,
    /// In each direction.
    pub link_bytes_per_second: u64,
    /// What a host that is short of CPU time can receive while it sends nothing. Sending uses it up too.
    pub processed_bytes_per_second: Option<u64>,
    pub disk_bytes_per_second: u64,
    /// What a job that reads, and a durable write, take apart from their transfer time.
    pub read_latency: RangeInclusive<Duration>,
    pub write_latency: RangeInclusive<Duration>,
    /// It may be a fraction. With `None`, computation takes no time. Consensus never takes any.
    pub cpu_cores: Option<f64>,
    /// The budget for replies to data requests.
    pub served_bytes_per_second: Option<NonZeroU64>,
}

impl HostPlan {
    /// Returns an honest host with the default settings, an SSD and no CPU model.
    pub fn new(node: NodeId, zone: usize, link_bytes_per_second: u64) -> Self {
        Self {
            node,
            role: Role::Honest,
            zone,
            storage: StorageSettings::default(),
            link_bytes_per_second,
            processed_bytes_per_second: None,
            disk_bytes_per_second: 500_000_000,
            read_latency: Duration::ZERO..=Duration::ZERO,
            write_latency: Duration::ZERO..=Duration::from_millis(10),
            cpu_cores: None,
            served_bytes_per_second: SyncSettings::default().get_served_bytes_per_second(),
        }
    }
}

/// The timing of every node's tasks.
#[derive(Clone, Copy, Debug)]
pub struct DriverPlan {
    /// The most that work waits for a thread, or a result for the task that asked for it.
    pub max_thread_latency: Duration,
    /// It must not be zero, or a deadline that is always due would stop time.
    pub timer_resolution: Duration,
    /// A sync machine advances at most this often. A longer interval simulates faster.
    pub min_advance_interval: Duration,
}

impl Default for DriverPlan {
    fn default() -> Self {
        Self {
            max_thread_latency: Duration::from_millis(1),
            timer_resolution: Duration::from_millis(1),
            min_advance_interval: Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Honest,
    /// Runs behind an [`crate::Interceptor`].
    Byzantine,
    /// One of two hosts that run the unmodified node under one key. It reaches only the hosts that
    /// [`FaultAction::RouteTwins`] assigns to its `side`.
    Twin {
        side: bool,
    },
}

#[derive(Clone, Debug)]
pub struct NetworkPlan {
    /// One way, inside a zone.
    pub local_delay: Duration,
    /// One way, between zones.
    pub zone_delay: Duration,
    /// What one whole zone can send to another.
    pub zone_bytes_per_second: u64,
    /// Connections share a link in units of this size. A larger one takes fewer events.
    pub segment_bytes: usize,
    /// Per packet between zones.
    pub zone_loss_probability: f64,
    pub tcp: TcpPlan,
}

#[derive(Clone, Debug, Default)]
pub struct LoadPlan {
    /// The mean time between two submissions, and between two `current` reads.
    pub interval: Duration,
    pub max_batch_updates: usize,
    pub max_memo_bytes: usize,
    /// The share of submissions that are large enough to fill more than one chunk.
    pub burst_probability: f64,
    /// Whether clients submit only to honest authorities, as the client library learns to.
    pub avoids_byzantine: bool,
}

/// Degradation of the whole network. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    pub extra_delay: Duration,
    pub max_jitter: Duration,
    /// Per packet. TCP repairs the loss.
    pub loss_probability: f64,
    /// Per frame: a silent loss, as on a full send queue.
    pub drop_probability: f64,
}

#[derive(Clone, Debug)]
pub enum FaultAction {
    Host(HostIndex, HostAction),
    /// The listed hosts reach only each other. An empty list ends the partition.
    Partition(Vec<HostIndex>),
    /// The two hosts of each entry cannot reach each other, until a later list omits that entry.
    CutLinks(Vec<[HostIndex; 2]>),
    /// The listed hosts reach the twins of side `true`, and all others those of side `false`.
    RouteTwins(Vec<HostIndex>),
    /// Holds back what the first host of each entry sends to the second on one lane, until a later
    /// list omits that entry.
    StallStreams(Vec<([HostIndex; 2], Lane)>),
    SetConditions(NetworkConditions),
}

/// An action that replaces or corrupts the disk first kills the process.
#[derive(Clone, Copy, Debug)]
pub enum HostAction {
    /// Starts the process unless it runs. With a CPU model, the start-up takes time.
    Start,
    Kill,
    /// Tears unsynced writes, and leaves the peers' connections open.
    LosePower,
    SetPaused(bool),
    /// Injects `fault` at a later disk mutation. If the process fails, it restarts after a delay.
    FailDisk {
        after_mutation_count: u64,
        fault: Fault,
    },
    /// Frees space, and cancels a `FailDisk` that has not occurred yet.
    RepairDisk,
    /// Delays every disk operation that starts within this time until its end.
    StallDisk(Duration),
    WipeDisk,
    /// Runs `init` on a stopped authority with an empty disk.
    Initialize,
    /// Runs `unfence` on a stopped authority with a working disk. The operator consults no other
    /// node: `--checkpoint` is the last in this store.
    Unfence,
    /// Like `Unfence`, with `--absent`.
    UnfenceWithout {
        absent: HostIndex,
    },
    BackUpDisk,
    /// Restores at block level, which keeps the identity of each file.
    RestoreDisk,
    /// Replaces each file of a stopped host by a copy, as a file-level restore does.
    RewriteFiles,
    /// Replaces the disk by a copy of another host's.
    CopyDisk {
        source: HostIndex,
    },
    /// Restores parts of the backup and restarts the process, or does nothing if `max_recovering_count`
    /// forbids it. Bits 0 to 4 of `mask` select `signing/`, `consensus/`, `pending/`, `retained/` and
    /// `admitted/`, and bit 5 all other files.
    RestoreDirectories {
        mask: u8,
    },
    /// Deletes the files whose path has this prefix.
    DeleteFiles(&'static str),
    /// Deletes the `head` files of `signing/` and `consensus/` and shortens their newest segments, so
    /// that the loss of synced votes passes for a torn tail.
    TruncateVoteLogs,
    /// Damages one random file.
    CorruptDisk(Corruption),
    SetClockOffset {
        milliseconds: i64,
    },
    ResetConnections,
    LimitUplink {
        bytes_per_second: u64,
    },
    /// In both directions.
    SetLinkRate {
        bytes_per_second: u64,
    },
    SetDiskRate {
        bytes_per_second: u64,
    },
    SetCpuCores(f64),
    /// Makes the process wait up to this long for a core whenever an input wakes it.
    SetMaxCpuWait(Duration),
    /// Ends one such wait. The simulation schedules it.
    EndCpuWait,
}

impl Plan {
    /// Counts those of genesis.
    pub fn count_authorities(&self) -> u16 {
        let indexes = self.hosts.iter().filter_map(|host| host.node.as_authority());
        indexes.map(|index| index.0 + 1).max().unwrap_or(0) - self.joiner_count
    }

    /// Makes `host` the twin of side `false`, and returns the new twin of side `true`.
    pub fn add_twin(&mut self, host: HostIndex) -> HostIndex {
        self.hosts[host].role = Role::Twin { side: false };
        self.hosts.push(HostPlan { role: Role::Twin { side: true }, ..self.hosts[host].clone() });
        self.hosts.len() - 1
    }

    fn iter_links(&self) -> impl Iterator<Item = [HostIndex; 2]> + use<> {
        (0..self.hosts.len()).flat_map(|second| (0..second).map(move |first| [first, second]))
    }
}
