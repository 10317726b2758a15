//! The inputs and outputs of the machine, besides network events.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, CheckpointVote, ChunkPosition,
    DataRequest, Digest, EraTransition, FeedBatch, ForkRecord, Incident, InvalidData, Lane,
    Message, NodeId, Nonce, Outcome, SignedClaim, Snapshot, VerifiedCertificate, VerifiedChunk,
    VerifiedEvidence, VerifiedWindow,
};

pub use crate::verification::{CheckedChunk, ExpectedChunk, VerificationBatch};
use crate::{ProvenNonces, UpdateSet};

/// A request from another task of the same node.
#[derive(Debug)]
pub enum Command {
    /// A read needs a freshness probe that is sent later than this monotonic time.
    RequestProbe {
        after: Duration,
    },
    /// Reads need an [`Action::DeliverProof`] of these nonces. Nothing follows if none is obtained in time.
    RequestProof(Vec<Nonce>),
    /// Stores checkpoints that this authority built. They are dropped if they follow a gap or the
    /// write queue is full, so the caller repeats the command until they are stored.
    StoreCheckpoint(VerifiedWindow, Vec<VerifiedChunk>),
    ObserveCertificate(VerifiedCertificate),
    /// Sends updates to the children of this authority in their stripe of the feed.
    PublishFeed(FeedBatch),
    ReportEvidence(VerifiedEvidence),
    ReportIncident(Incident),
    /// Halts the replica for good.
    ReportFork(ForkRecord),
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Action {
    Send(NodeId, Message),
    /// Sends a reply, and reports [`Completion::Sent`] once it is written or discarded.
    SendReply(ReplyTicket, Message),
    Multicast(Vec<NodeId>, Message),
    SetAddress(NodeId, String),
    Disconnect(NodeId),
    /// Runs a blocking job. Jobs may run concurrently and complete in any order.
    Execute(Job),
    /// Runs a batch on any core, and reports its [`Completion::Verified`].
    Verify(VerificationBatch),
    /// Passes a freshness proof to the reads that wait for it.
    DeliverProof(ProvenNonces),
}

/// Accounts for one reply from the start of its job until it has left this node.
#[derive(Debug)]
pub struct ReplyTicket {
    pub peer: NodeId,
    pub(crate) lane: Lane,
    pub(crate) cost: u64,
    /// Whether the reply counts against the upload window.
    pub(crate) is_paced: bool,
    /// Whether the reply counts toward the minimum rate.
    pub(crate) is_min_rate: bool,
    /// Whether the reply comes from the archive, which can take far longer than the disk.
    pub is_archive_read: bool,
}

/// Work that needs the disk. Each job yields exactly one [`Completion`].
#[derive(Debug)]
pub enum Job {
    /// At most one is outstanding.
    Store(StoreBatch),
    /// Runs beside a `Store` job, unless that has a snapshot.
    WriteChunks(ChunkBatch),
    Serve(ReplyTicket, DataRequest),
    /// Lets `Serve` reconcile a checkpoint that is not stored yet.
    CacheUpdates(Box<CheckpointHeader>, Payload),
    ListDamage,
    /// Selects the stored chunk with this index, counted from genesis, for an audit.
    LocateChunk {
        chunk_index: u64,
    },
    /// Compares unverified claims about chunks with the stored manifests.
    CheckClaims(Vec<SignedClaim>),
    SaveEvidence(VerifiedEvidence),
    SaveIncidents(Vec<Incident>),
    Compare(Comparison),
    SaveFork(ForkRecord),
    /// Saves the era table, and a transition that contradicts it if there is one.
    SaveEras(Option<Box<EraTransition>>),
}

/// A request for the store's proof of a checkpoint that may lie on one branch of a fork.
#[derive(Debug)]
pub enum Comparison {
    /// Yields the proof if the store has another header than this peer names.
    Head(NodeId, CheckpointVote),
    /// Yields a proof that forms a valid `ForkProof` with this peer's unverified one, if there is any.
    Checkpoint(NodeId, Box<CheckpointProof>),
    /// Yields the proof of this checkpoint, for peers to compare.
    Announcement(CheckpointNumber),
}

/// All updates of a checkpoint, verified against its header.
#[derive(Debug)]
pub enum Payload {
    Hashed(UpdateSet),
    Chunks(Vec<VerifiedChunk>),
}

/// The result of a [`Job`], an [`Action::SendReply`] or an [`Action::Verify`].
#[derive(Debug)]
pub enum Completion {
    Stored(Box<StoreReport>),
    ChunksWritten(WriteReport),
    /// `byte_count` is the size of `reply` on a link.
    Served {
        ticket: ReplyTicket,
        reply: Message,
        byte_count: usize,
    },
    Sent(ReplyTicket),
    Verified(Vec<CheckedChunk>),
    UpdatesCached(CheckpointNumber),
    DamageListed(DamageList),
    ChunkLocated(Option<ExpectedChunk>),
    ClaimsChecked(Vec<VerifiedEvidence>),
    /// Holds the evidence again if the disk was full.
    EvidenceSaved(Result<NodeId, VerifiedEvidence>),
    IncidentsSaved,
    /// An error means that the peer's proof is invalid.
    Compared(Comparison, Result<Option<Box<CheckpointProof>>, InvalidData>),
    /// The peer's checkpoint is valid and contradicts the store, which has no certificate of its own.
    ConflictFound(NodeId, Box<CheckpointProof>),
    ForkSaved {
        /// `false` if the disk was full.
        is_saved: bool,
    },
    ErasSaved {
        /// `false` if the disk was full.
        is_saved: bool,
    },
}

/// Verified data on its way to the store. The fields are written in order.
#[derive(Debug, Default)]
pub struct StoreWrites {
    pub snapshot: Option<Box<Snapshot>>,
    pub windows: Vec<VerifiedWindow>,
    pub chunks: Vec<VerifiedChunk>,
    pub outcomes: Vec<(CheckpointNumber, Vec<Outcome>)>,
}

#[derive(Debug)]
pub struct StoreBatch {
    pub writes: StoreWrites,
    /// Commit even if the store would rather wait for more data.
    pub force_commit: bool,
    /// Run one step of the scrub or of an index rebuild.
    pub run_maintenance: bool,
}

/// Chunks beyond the stored checkpoint, whose manifests the store has.
#[derive(Debug)]
pub struct ChunkBatch {
    pub chunks: Vec<VerifiedChunk>,
    /// What the chunks count for in the write queue.
    pub byte_count: usize,
}

/// The result of a [`ChunkBatch`].
#[derive(Debug)]
pub struct WriteReport {
    /// That of the batch.
    pub byte_count: usize,
    /// The chunks of the batch that the store can now serve.
    pub held_chunks: Vec<ChunkPosition>,
    /// The chunks for which the disk had no space.
    pub rejected: Vec<VerifiedChunk>,
    pub times: JobTimes,
}

/// Where the time of a job went, if the driver measures it. It only names the bottleneck.
#[derive(Clone, Copy, Debug, Default)]
pub struct JobTimes {
    /// Running, or waiting for a core.
    pub cpu: Duration,
    pub disk: Duration,
}

/// The state of the store after a [`StoreBatch`].
#[derive(Debug)]
pub struct StoreReport {
    /// The last checkpoint that is executed and durable.
    pub stored: CheckpointHeader,
    pub executed_through: CheckpointNumber,
    pub pruned_through: CheckpointNumber,
    pub manifests_through: CheckpointNumber,
    /// Chunks beyond `stored` that the batch wrote, or that its windows found on disk.
    pub held_chunks: Vec<ChunkPosition>,
    /// Writes to repeat later.
    pub rejected: StoreWrites,
    /// A checkpoint of a window that was dropped because it contradicts the store.
    pub conflicting_checkpoint: Option<CheckpointProof>,
    pub is_disk_full: bool,
    /// The bytes beyond `stored` for which the disk has space, with one block of padding per chunk.
    pub write_ahead_limit: u64,
    pub has_uncommitted: bool,
    pub is_commit_due: bool,
    pub has_more_maintenance: bool,
    pub damaged_item_count: usize,
    /// Whether the store has established, since the start, that it lacks nothing through `stored`.
    pub is_history_complete: bool,
    pub times: JobTimes,
}

/// The oldest part of the store's damage.
#[derive(Debug, Default)]
pub struct DamageList {
    pub first_manifest: Option<CheckpointNumber>,
    /// If that is of a closed era, the intact headers after it, which anchor its repair.
    pub later_headers: Vec<CheckpointHeader>,
    pub chunks: Vec<ExpectedChunk>,
    /// The checkpoints whose outcomes the store needs, with their `outcomes_root`.
    pub outcomes: BTreeMap<CheckpointNumber, Digest>,
}
