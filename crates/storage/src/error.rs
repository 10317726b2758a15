//! Storage failures, classified by what the node does about them.

use std::io;

use quorumsync_ledger::LedgerError;
use quorumsync_types::{CheckpointNumber, InvalidData, LedgerId};

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// A failed storage operation. No peer is ever at fault; see [`StorageError::is_fatal`].
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Nothing is lost: the same call succeeds once there is space.
    #[error("no space left to write {path}")]
    DiskFull { path: String },
    /// The same call succeeds once the damage is repaired.
    #[error("the {part} of checkpoint {number} is damaged on this node and awaits repair")]
    Unavailable { part: &'static str, number: CheckpointNumber },
    /// The request names data that the store does not hold.
    #[error("this node does not store the requested {part} of checkpoint {number}")]
    NotStored { part: &'static str, number: CheckpointNumber },
    /// The answer may depend on history that this node has pruned or never held.
    #[error("this node holds no history before checkpoint {}", through.next())]
    Pruned { through: CheckpointNumber },
    #[error(
        "every snapshot of this store, which is pruned through checkpoint {through}, is damaged; a \
         node with an archive discards no history, so move its data directory aside and start it again"
    )]
    StateLost { through: CheckpointNumber },
    #[error("cannot load the genesis balances: {0}")]
    Genesis(io::Error),
    #[error("execution contradicts a certified checkpoint: {0}")]
    Ledger(#[from] LedgerError),
    #[error("I/O error on {path}: {error}")]
    Io { path: String, error: io::Error },
    /// The kernel may have dropped the dirty pages, so a retry could report false success.
    #[error("fsync of {path} failed: {error}")]
    SyncFailed { path: String, error: io::Error },
    #[error("{path} belongs to ledger {found}, but this node's genesis is ledger {expected}")]
    WrongLedger { path: String, expected: LedgerId, found: LedgerId },
    #[error("{path} has format version {found}, but this release supports version {supported}")]
    UnsupportedVersion { path: String, supported: u16, found: u16 },
    #[error("{path} contradicts the eras that this node was given: {error}")]
    ConflictingEras { path: String, error: InvalidData },
    #[error("data directory {path} is locked by another process")]
    Locked { path: String },
    #[error("data directory {path} is already in use: init found {entry:?}, expected no file")]
    AlreadyInitialized { path: String, entry: String },
}

impl StorageError {
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::DiskFull { .. })
    }

    /// Tells whether the process must stop. Otherwise the operation can be retried later.
    pub fn is_fatal(&self) -> bool {
        !matches!(
            self,
            Self::DiskFull { .. }
                | Self::Unavailable { .. }
                | Self::NotStored { .. }
                | Self::Pruned { .. }
        )
    }

    pub(crate) fn from_io(path: String, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { path },
            _ => Self::Io { path, error },
        }
    }
}

/// Maps [`StorageError::Unavailable`] to `None`, for work that continues past reported damage.
pub(crate) fn skip_unavailable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Unavailable { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Treats a full disk as success, for a write that correctness does not depend on.
pub(crate) fn ignore_disk_full(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.is_disk_full() => Ok(()),
        result => result,
    }
}
