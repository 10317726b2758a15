//! Everything that the harness observed in a run: the only input of the checker and the metrics.
//!
//! Times are seconds from the start of the load on one monotonic clock. A request's time is read
//! before it is sent and a reply's after it has arrived, so the true order of two operations is
//! known whenever one's reply precedes the other's request. Replies come from honest nodes only,
//! apart from receipts, which the client library has verified.

mod frontier;
mod query;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

pub use quorumsync_client::api::Consistency;
use quorumsync_types::{
    Bottleneck, CheckpointHeader, CheckpointNumber, CutEntry, EraDescriptor, EraNumber, NodeId,
    Operation, Outcome, PublicKey, UpdateDigest, UpdateId,
};
use segvec::SegVec;
use serde::{Deserialize, Serialize};

pub use frontier::Frontier;
pub use query::*;

use crate::byzantine::ActionCounts;
use crate::scenario::FaultEvent;

/// The long lists are segmented. All clients append under one lock, and a `Vec` that doubled would
/// stop them for as long as it takes to copy gigabytes.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub submissions: SegVec<Submission>,
    pub queries: SegVec<Query>,
    pub visibility_samples: Vec<VisibilitySample>,
    pub statuses: SegVec<StatusSample>,
    pub status_summaries: Vec<StatusSummary>,
    pub resources: SegVec<ResourceSample>,
    pub host_indexes: BTreeMap<NodeId, usize>,
    /// Checkpoints 1, 2 and so on, each fetched soon after its certification.
    pub history: Vec<CertifiedCheckpoint>,
    /// The newest header of each node that answered after the load.
    pub final_headers: BTreeMap<NodeId, CheckpointHeader>,
    /// The honest authorities that signed a new checkpoint after the load.
    pub active_authorities: BTreeSet<NodeId>,
    /// What a new client and the leaked keys of genesis found after the changes of era.
    pub era_failures: Vec<String>,
    pub evidence: Vec<SavedEvidence>,
    pub incidents: Vec<ReportedIncident>,
    pub action_counts: BTreeMap<NodeId, ActionCounts>,
    pub crashes: BTreeSet<Crash>,
    /// The scheduled faults, and those inferred from restarts of whole hosts, in time order.
    pub faults: Vec<FaultEvent>,
    /// By the second in which a batch was due, the longest delay until the client library got it.
    pub load_delays_s: BTreeMap<u64, f64>,
    pub host_restart_times_s: Vec<f64>,
}

impl Record {
    /// `None` for genesis and for checkpoints beyond the history.
    pub fn get_checkpoint(&self, number: CheckpointNumber) -> Option<&CertifiedCheckpoint> {
        self.history.get(number.0.checked_sub(1)? as usize)
    }

    pub fn get_last_checkpoint_number(&self) -> CheckpointNumber {
        CheckpointNumber(self.history.len() as u64)
    }
}

/// One update handed to the client library.
#[derive(Clone, Copy, Debug)]
pub struct Submission {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    pub kind: SubmissionKind,
    pub scheduled_s: f64,
    pub receipt: Option<Receipt>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SubmissionKind {
    /// The first valid update under its ID. It may be an overdraft.
    Original,
    Duplicate,
    /// A second valid update under an ID. Either of the two may be saved.
    Conflict,
    Invalid(Defect),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::VariantArray)]
pub enum Defect {
    BadSignature,
    WrongKey,
    WrongLedger,
    Expired,
    Truncated,
}

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub received_s: f64,
    pub inclusion: Inclusion,
}

/// Where an update is saved, and what it did.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Inclusion {
    pub checkpoint: CheckpointNumber,
    pub outcome: Outcome,
}

/// The wait for one sampled update to appear on one mirror.
#[derive(Clone, Copy, Debug)]
pub struct VisibilitySample {
    /// The index in [`crate::metrics::list_visibility_groups`] of the mirrors drawn from.
    pub group_index: usize,
    pub mirror: NodeId,
    /// The authority that the workload assigns to the update.
    pub authority_index: usize,
    pub submission_index: usize,
    pub scheduled_s: f64,
    /// When the client library got the update.
    pub sent_s: f64,
    /// Infinite while the mirror has not reported the update as saved.
    pub visible_s: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct StatusSample {
    pub node: NodeId,
    pub sent_s: f64,
    pub replied_s: f64,
    pub watermark: Option<CheckpointNumber>,
    pub stored_through: CheckpointNumber,
    /// Counted from the start of the node's process.
    pub received: ReceivedBytes,
    pub bottleneck: Option<Bottleneck>,
    pub largest_sketches_failed: u64,
    /// Zero on a mirror.
    pub unordered_bytes: u64,
    /// `None` on a mirror.
    pub signed_through: Option<CheckpointNumber>,
    /// The checkpoints on the node's disk.
    pub held_checkpoint_count: u64,
    pub archive_lag_ms: Option<u64>,
}

/// The honest nodes' latest status replies at one time.
#[derive(Clone, Debug, Serialize)]
pub struct StatusSummary {
    pub time_s: f64,
    /// By role and path, the minimum, median and maximum of each numeric field.
    pub fields: BTreeMap<String, [f64; 3]>,
}

/// Update bytes that a node received.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReceivedBytes {
    pub total: u64,
    pub from_authorities: u64,
    pub from_other_zones: u64,
    /// A part of `from_other_zones`, with duplicates.
    pub from_archive: u64,
    pub by_audit: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct ResourceSample {
    pub node: NodeId,
    /// On the clock of the node's host.
    pub time_s: f64,
    pub usage: ResourceUsage,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct ResourceUsage {
    /// Zero while the node is stopped.
    pub rss_mib: f64,
    /// The highest `rss_mib` since the start of the process.
    pub peak_rss_mib: f64,
    /// User and system time since the start of the process.
    pub cpu_s: f64,
    /// Bytes written to block devices since the start of the process.
    pub disk_write_bytes: u64,
    /// Bytes sent to peers since the host's start. Only some samples have it.
    pub egress_bytes: Option<u64>,
    /// The same for bytes received.
    pub ingress_bytes: Option<u64>,
    /// Only some samples of mirrors have it.
    pub threads: Option<ThreadUsage>,
    pub machine: MachineUsage,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct ThreadUsage {
    /// The sum over the node's threads of the time spent waiting for a core, since the host's start.
    pub run_queue_s: f64,
    /// Whether, at the instant of the sample, any thread runs or waits for a core.
    pub is_runnable: bool,
    /// Whether any thread is then in uninterruptible sleep.
    pub awaits_disk: bool,
}

impl ThreadUsage {
    pub fn is_idle(self) -> bool {
        !self.is_runnable && !self.awaits_disk
    }
}

/// The node's machine, with everything that runs on it. Times are totals since its boot.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct MachineUsage {
    /// The cores that the node may use.
    pub core_count: usize,
    pub cpu_s: f64,
    pub stolen_s: f64,
    /// The time in which some task waited for a core. Absent without pressure stall information.
    pub core_wait_s: Option<f64>,
    /// The time in which the disk had a request in flight. Absent without a block device.
    pub disk_busy_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct CertifiedCheckpoint {
    pub header: CheckpointHeader,
    /// The era of the certificate, which is of this header or of a descendant.
    pub certifying_era: EraNumber,
    /// Distinct members of that era with a valid signature in it.
    pub signer_count: usize,
    /// Present in a closing checkpoint.
    pub next_era: Option<EraDescriptor>,
    /// Whether `cut_entries` and `updates` hash to the roots in `header`.
    pub matches_roots: bool,
    pub cut_entries: Vec<CutEntry>,
    pub updates: Vec<SavedUpdate>,
    pub update_byte_count: usize,
}

#[derive(Clone, Debug)]
pub struct SavedUpdate {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    pub operation: Operation,
    /// Whether the payer is reserved for `flood_updates` and has signed the update. Any other
    /// update is valid only if it equals a valid submission.
    pub is_valid_flood: bool,
    /// `None` stands for the payer's key in genesis.
    pub later_signer: Option<Box<PublicKey>>,
}

/// A proof that an honest node holds.
#[derive(Clone, Debug, Serialize)]
pub struct SavedEvidence {
    pub holder: NodeId,
    pub offender: NodeId,
    pub kind: String,
    pub first_seen_s: f64,
    /// The harness's copy of the file.
    pub path: PathBuf,
    /// Why the proof fails to verify against genesis alone, if it does.
    pub verification_error: Option<String>,
}

/// A complaint of one honest node about a peer, which proves nothing.
#[derive(Clone, Copy, Debug)]
pub struct ReportedIncident {
    pub reporter: NodeId,
    pub peer: NodeId,
    /// On the reporter's clock.
    pub time_s: f64,
}

/// The exit of a node that no fault caused.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Crash {
    pub node: NodeId,
    pub detail: String,
}
