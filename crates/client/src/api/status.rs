//! What a node reports about itself and its peers.

use quorumsync_types::{
    ArchiveStatus, AuthorityPhase, AuthorityStatus, CheckpointNumber, DiskStatus, HttpStatus,
    Incident, LedgerId, NodeId, Problem, ProblemKind, SourceArchiveStatus, SyncStatus,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, EraStatus};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatusReply {
    pub ledger_id: LedgerId,
    pub node: NodeId,
    pub zone: String,
    pub version: String,
    /// Absent on a node of version 0.1.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era: Option<EraStatus>,
    /// The checkpoint through which a mirror is provably complete. It never moves backward, so it
    /// is null after every start until one freshness probe is satisfied.
    pub watermark: Option<CheckpointNumber>,
    /// The last checkpoint on disk.
    pub stored_through: CheckpointNumber,
    /// The node's wall clock minus the certified timestamp of `stored_through`.
    pub lag_ms: i64,
    /// What halts or degrades the node at present, causes first.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// The details of the problems of kind `connection_rejected`.
    pub warnings: Vec<String>,
    /// The log lines since the start that standard error did not take.
    #[serde(default)]
    pub dropped_log_line_count: u64,
    pub sync: SyncStatus,
    /// Absent on a mirror.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<AuthorityStatus>,
    /// Absent on a node without an archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveStatus>,
    /// Absent on a node without `[sync.archive]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_archive: Option<SourceArchiveStatus>,
    /// Absent while the file system reports no sizes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskStatus>,
    #[serde(default)]
    pub http: HttpStatus,
}

impl StatusReply {
    /// A node of version 0.1.0 lists no problems, and has its state only in the other fields.
    pub(crate) fn with_implied_problems(mut self) -> Self {
        if self.problems.is_empty() {
            let inactivity = self.authority.as_ref().and_then(|authority| match authority.phase {
                AuthorityPhase::Starting if !authority.is_in_handover => {
                    Some("starting".to_owned())
                }
                AuthorityPhase::Fenced => Some("fenced".to_owned()),
                _ => authority.describe_inactivity(),
            });
            let to_rejection = |detail| Problem::new(ProblemKind::ConnectionRejected, detail);
            self.problems
                .extend(inactivity.map(|cause| Problem::new(ProblemKind::NotVoting, cause)));
            self.problems
                .extend(self.sync.behind.map(|cause| Problem::new(ProblemKind::Behind, cause)));
            self.problems.extend(self.warnings.iter().map(to_rejection));
        }
        self
    }

    pub fn has_problem(&self, kind: ProblemKind) -> bool {
        self.problems.iter().any(|problem| problem.kind == kind)
    }

    pub fn is_ready(&self) -> bool {
        !self.problems.iter().any(|problem| problem.kind.fails_readiness())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EvidenceReply {
    pub ledger_id: LedgerId,
    pub evidence: Vec<EvidenceRecord>,
    /// Recent misbehavior that cannot be proved to others.
    pub incidents: Vec<Incident>,
}

/// One saved proof of misbehavior.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EvidenceRecord {
    pub offender: NodeId,
    pub kind: String,
    /// The evidence file on the node's machine.
    pub path: String,
    /// The content of that file.
    pub content: Base64,
}
