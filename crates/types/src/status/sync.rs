//! The sync state machine's part of a node's status.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CheckpointNumber, EraNumber, NodeId, Percentiles};

/// A replica's progress.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SyncStatus {
    /// Absent on an authority, and on a mirror until a probe of this process has been satisfied.
    pub watermark: Option<CheckpointNumber>,
    /// The last checkpoint that is verified and durable. It is lower after a disk is restored.
    pub stored_through: CheckpointNumber,
    /// The first checkpoint whose updates this node holds; absent if it holds all history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_checkpoint: Option<CheckpointNumber>,
    /// The last checkpoint whose header is verified, with no gap after `stored_through`.
    #[serde(default)]
    pub verified_through: CheckpointNumber,
    /// The highest checkpoint that is certified, or that f + 1 authorities have reported.
    pub target: CheckpointNumber,
    /// Why `current` reads fail; absent when they succeed.
    pub behind: Option<BehindCause>,
    /// A checkpoint of which this node has met two versions. It has then halted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forked_at: Option<CheckpointNumber>,
    /// An era of which this node has met two versions. It stays with the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflicting_era: Option<EraNumber>,
    /// Bytes to download through `target`; an estimate while its header is unknown.
    pub missing_bytes: u64,
    /// The recent rate of verified chunk bytes.
    pub bytes_per_second: u64,
    /// The estimated seconds until `target` is stored; absent unless the replica lags and gains.
    pub time_left_s: Option<u64>,
    /// What limits the download; absent unless the replica lags.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bottleneck: Option<Bottleneck>,
    /// Peers that answer and are neither banned nor in back-off.
    pub usable_peer_count: u64,
    /// The parent in the feed's first stripe, which also pushes manifests.
    pub feed_parent: Option<NodeId>,
    /// The parent in each stripe of the feed; empty on an authority.
    #[serde(default)]
    pub feed_parents: Vec<Option<NodeId>>,
    /// The mirrors that obtain at least one stripe from this node.
    pub feed_child_count: u64,
    /// Nodes against which this node holds evidence.
    pub banned_peers: Vec<NodeId>,
    /// Damaged chunks, manifests and index files that await repair.
    pub damaged_item_count: u64,
    pub probe_latencies: ProbeLatencies,
    #[serde(default)]
    pub checkpoint_latencies: CheckpointLatencies,
    pub counters: SyncCounters,
}

/// What `current` reads wait for, over a mirror's last 256 freshness probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProbeLatencies {
    /// From the first read that needs a probe until it is sent.
    pub pacing: Percentiles,
    /// From then until a quorum has answered.
    pub answered: Percentiles,
    /// From the same time until the store has reached the heights of a quorum.
    pub satisfied: Percentiles,
}

/// What a mirror's last 256 new checkpoints have waited for, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointLatencies {
    /// From the certified timestamp until the manifest is verified. It includes the committee's agreement.
    pub manifest: Percentiles,
    /// From then until the feed or refills have delivered the batches.
    pub feed: Percentiles,
    /// From then until a sketch has corrected the guess, or until the checkpoint is stored from chunks.
    pub correction: Percentiles,
    /// From then until the checkpoint is executed and durable.
    pub store: Percentiles,
}

/// Why a replica is not current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BehindCause {
    NoQuorum,
    CatchingUp,
    NotGaining,
    DiskFull,
    PeersPruned,
    AwaitingSnapshot,
    IncompleteHistory,
}

impl fmt::Display for BehindCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::NoQuorum => "fewer than a quorum of authorities answer freshness probes",
            Self::CatchingUp => "catching up",
            Self::NotGaining => "peers deliver checkpoints too slowly to catch up",
            Self::DiskFull => "the disk is full",
            Self::PeersPruned => "every reachable peer has pruned the next checkpoint",
            Self::AwaitingSnapshot => "obtaining a snapshot from peers",
            Self::IncompleteHistory => "checking the stored history and fetching what it lacks",
        })
    }
}

/// The resource that limits a lagging replica's download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// More requests would only queue.
    Link,
    /// Every peer with missing data is being asked for as much as it delivers.
    Peers,
    Disk,
    Cpu,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Link => "link",
            Self::Peers => "peers",
            Self::Disk => "disk",
            Self::Cpu => "CPU",
        })
    }
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncCounters {
    /// Update bytes received, after decoding: the sum of the four `update_bytes_by_*` counters.
    pub update_bytes: u64,
    pub update_bytes_from_authorities: u64,
    pub update_bytes_from_other_zones: u64,
    pub update_bytes_by_feed: u64,
    pub update_bytes_by_digest: u64,
    pub update_bytes_by_range: u64,
    pub update_bytes_by_audit: u64,
    /// The bytes in which those of `update_bytes_by_range` and `update_bytes_by_audit` arrived.
    #[serde(default)]
    pub chunk_wire_bytes: u64,
    /// Bytes of replies to data requests, with chunks in their wire encoding.
    pub bytes_served: u64,

    /// Non-empty checkpoints that equalled the guess from the feed.
    pub checkpoints_from_feed: u64,
    /// Checkpoints that were completed through a sketch.
    pub checkpoints_from_sketch: u64,
    /// Non-empty checkpoints that were left to the range path, fallbacks included.
    pub checkpoints_from_chunks: u64,
    /// Checkpoints that were left to the range path after a sketch was requested.
    pub fallbacks_to_chunks: u64,
    pub sketches_decoded: u64,
    pub sketches_failed: u64,
    /// Of those, the ones of the largest size, which is meant for 10,000 differences.
    pub largest_sketches_failed: u64,
    /// Updates of `checkpoints_from_sketch` that the guess lacked.
    pub updates_missing_from_guess: u64,
    /// Of those, the ones pulled by digest. The feed had delivered the rest under another tag.
    pub updates_recovered_by_sketch: u64,
    /// Updates in the guesses for `checkpoints_from_sketch` that were not certified there.
    pub extra_updates_in_guess: u64,

    pub feed_parents_replaced: u64,
    /// Requests for batches that the feed had not delivered in time.
    #[serde(default)]
    pub refills_requested: u64,
    pub chunk_requests_overdue: u64,
    pub messages_rate_limited: u64,
    pub probes_sent: u64,
    /// Of those, the ones that went through a relay.
    #[serde(default)]
    pub probes_relayed: u64,
    /// Of those, the ones whose first relay was late.
    #[serde(default)]
    pub relayed_probes_late: u64,
    pub audits_passed: u64,
    pub chunks_repaired: u64,
    pub incidents: u64,
}
