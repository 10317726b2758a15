//! What halts or degrades a node.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A condition that halts or degrades a node at present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub kind: ProblemKind,
    /// The cause, such as which peer or file. The wording may change.
    pub detail: String,
}

impl Problem {
    pub fn new(kind: ProblemKind, detail: impl ToString) -> Self {
        Self { kind, detail: detail.to_string() }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.kind, self.detail)
    }
}

/// A stable name for a kind of problem. Causes sort before their effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, ToSchema, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProblemKind {
    /// Two different checkpoints with one number are certified.
    LedgerForked,
    /// The newest era has rules that this release does not implement.
    UpgradeRequired,
    DiskFull,
    /// A disk operation has not returned for seconds.
    DiskHung,
    /// A task has not published its status for seconds.
    TaskStalled,
    /// This authority is starting, fenced or not yet ready, or signs no checkpoints.
    NotVoting,
    Behind,
    /// This node has learned of no new certificate for seconds.
    LedgerStalled,
    /// The time of checkpoints is so far from the authorities' clocks that updates are refused.
    CertifiedTimeSkewed,
    /// Most recent fsyncs were slow, or one large file is.
    DiskSlow,
    DamagedData,
    /// The last attempt to use the archive failed.
    ArchiveFailed,
    /// Checkpoints before the archive's newest are missing from it, or damaged.
    ArchiveDamaged,
    /// A handshake failed: a revoked identity, another ledger or another protocol version.
    ConnectionRejected,
    DuplicateIdentity,
    /// Another mirror advertises this mirror's address.
    SharedAddress,
    AuthorityUnreachable,
    ConnectionLimit,
    LogOutputBlocked,
    /// Another authority recently sent this one messages that break the protocol.
    InvalidMessages,
    /// A quorum of one era has certified two different closing checkpoints.
    EraConflict,
    ProvenOffender,
    ClockSkewed,
}

impl ProblemKind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Tells whether this kind fails `/readyz`. None does that a faulty peer or a client can cause,
    /// as they could otherwise take an honest node out of service.
    pub fn fails_readiness(self) -> bool {
        match self {
            Self::LedgerForked
            | Self::UpgradeRequired
            | Self::DiskFull
            | Self::DiskHung
            | Self::TaskStalled
            | Self::NotVoting
            | Self::Behind
            | Self::LedgerStalled
            | Self::CertifiedTimeSkewed => true,
            Self::DiskSlow
            | Self::DamagedData
            | Self::ArchiveFailed
            | Self::ArchiveDamaged
            | Self::ConnectionRejected
            | Self::DuplicateIdentity
            | Self::SharedAddress
            | Self::AuthorityUnreachable
            | Self::ConnectionLimit
            | Self::LogOutputBlocked
            | Self::InvalidMessages
            | Self::EraConflict
            | Self::ProvenOffender
            | Self::ClockSkewed => false,
        }
    }
}
