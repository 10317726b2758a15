//! What the state machine asks of its driver, and what the driver reports back.

use std::sync::Arc;

use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_types::{
    Certificate, CheckpointNumber, CommitmentBatch, ConsensusCommand, Cut, FeedBatch, ForkRecord,
    Incident, Message, NodeId, Update, VerifiedCertificate, VerifiedChunk, VerifiedEvidence,
    VerifiedWindow,
};

use crate::{
    CheckedCommitments, CheckedSubmissions, CommitmentCheck, LogRecord, SubmissionCheck,
    SubmissionId, SubmissionResults, WriteBatch, chain::HashedCut,
};

/// An output of [`crate::Authority::poll_action`].
#[derive(Debug)]
pub enum Action {
    Send(NodeId, Message),
    Multicast(Vec<NodeId>, Message),
    /// Sends to [`crate::Authority::get_peers`].
    Broadcast(Message),
    Consensus(ConsensusCommand),
    /// Runs a job, and passes its result to [`crate::Authority::handle_completion`].
    Execute(Job),
    AnswerSubmission(SubmissionId, SubmissionResults),
    /// Gives certified checkpoints to sync, which owns the store. It is repeated until they are stored.
    StoreCheckpoints(VerifiedWindow, Vec<VerifiedChunk>),
    /// Tells sync of a certified checkpoint that it has to fetch from peers.
    ObserveCertificate(VerifiedCertificate),
    /// Gives sync the admissible, not yet published updates of a commitment that is likely to be ordered.
    PublishFeed(FeedBatch),
    ReportEvidence(VerifiedEvidence),
    ReportIncident(Incident),
    /// A quorum has contradicted this authority's chain. The driver passes this to sync, performs
    /// no later action, and stops the machine and consensus.
    ReportFork(ForkRecord),
}

/// Blocking work. Jobs may run concurrently and finish in any order: the state machine keeps at most
/// one `Write`, one `Compact`, one `Scrub`, and one `Build` or `Replay`, in flight.
#[derive(Debug)]
pub enum Job {
    /// Issued only after the first `Replay` has loaded the builder, like the next two.
    CheckSubmissions(SubmissionCheck),
    CheckCommitments(CommitmentCheck),
    Build(BuildJob),
    /// Loads the builder from the store or, once loaded, advances it over some stored checkpoints.
    Replay,
    Write(Arc<WriteBatch>),
    /// Makes these records durable, then deletes those from before the log's newest generation.
    Compact(Vec<LogRecord>),
    /// Verifies a part of the logs, and writes the signing state again if it is damaged.
    Scrub,
}

/// The result of a [`Job`].
#[derive(Debug)]
pub enum Completion {
    SubmissionsChecked(CheckedSubmissions),
    CommitmentsChecked(CheckedCommitments),
    Built(Box<BuiltCheckpoint>),
    Replayed {
        /// Consecutive cuts that end at the builder's checkpoint. After a load, they reach back
        /// `max_ttl_ms`, or to checkpoint 1.
        cuts: Vec<Arc<Cut>>,
        /// A certificate that covers the last of `cuts`.
        certificate: Option<Box<Certificate>>,
    },
    /// The store is damaged or lacks a checkpoint. `Replay` is retried while sync repairs it.
    ReplayUnavailable,
    /// The store holds another header at this number than the builder does.
    ReplayDiverged(CheckpointNumber),
    Written,
    /// The `Write` is retried.
    DiskFull,
    /// Also after a full disk, which leaves the old records to the next compaction.
    Compacted,
    Scrubbed {
        /// Whether a compaction has to write the needed records again.
        has_damaged_records: bool,
    },
}

/// The next finalized cut with its verified commitments.
#[derive(Debug)]
pub struct BuildJob {
    pub(crate) cut: HashedCut,
    /// That of the cut's era.
    pub(crate) rules_version: u16,
    pub(crate) batches: Vec<Arc<CommitmentBatch>>,
}

impl BuildJob {
    pub fn run(self, builder: &mut CheckpointBuilder) -> BuiltCheckpoint {
        // Signing a header on another parent would be evidence against this authority.
        assert_eq!(
            self.cut.parent_digest,
            builder.get_header().cut_digest,
            "cut must extend the builder"
        );
        let bodies = self.batches.iter().flat_map(|batch| &batch.bodies);
        let updates = bodies.map(|body| {
            Update::parse(body.clone()).expect("verified commitments hold valid updates")
        });
        builder.build(Cut::clone(&self.cut), self.rules_version, updates)
    }
}
