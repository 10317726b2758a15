//! Archive failures. None of them stops a node.

use quorumsync_storage::StorageError;
use quorumsync_types::{CheckpointNumber, LedgerId, NodeId};

use crate::ARCHIVE_FORMAT_VERSION;

pub(crate) type Result<T, E = ArchiveError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The same call may succeed later.
    #[error("cannot {operation} {url}: {detail}")]
    Unavailable { operation: &'static str, url: String, detail: String },
    #[error("{url} does not exist")]
    NotFound { url: String },
    #[error("{url} is damaged: {detail}")]
    Damaged { url: String, detail: String },
    #[error("no segment of {url} holds checkpoint {number}")]
    MissingCheckpoint { url: String, number: CheckpointNumber },
    #[error(
        "{url} holds another checkpoint {number} than this node; move that chain out of the archive"
    )]
    ConflictingCheckpoint { url: String, number: CheckpointNumber },
    #[error("{url} belongs to ledger {found}, but genesis is ledger {expected}")]
    WrongLedger { url: String, expected: LedgerId, found: LedgerId },
    #[error(
        "{url} belongs to {found}, but this node is {expected}; each node needs its own archive"
    )]
    WrongOwner { url: String, expected: NodeId, found: NodeId },
    #[error("{url} has format version {found}, but this release supports {ARCHIVE_FORMAT_VERSION}")]
    UnsupportedVersion { url: String, found: u16 },
    #[error("no authority has supplied checkpoint {number}")]
    NoSource { number: CheckpointNumber },
    #[error("cannot read the accounts file {path}: {error}")]
    AccountsFile { path: String, error: std::io::Error },
    /// The node's own store cannot supply the data.
    #[error(transparent)]
    Store(#[from] StorageError),
}

impl ArchiveError {
    /// Tells whether the archive answered, and lacks the data or holds wrong bytes.
    pub fn is_data_loss(&self) -> bool {
        matches!(
            self,
            Self::NotFound { .. } | Self::Damaged { .. } | Self::MissingCheckpoint { .. }
        )
    }
}
