//! Errors that stop a node.

use std::{io, net::SocketAddr, path::PathBuf};

use quorumsync_ordering::OrderingError;
use quorumsync_storage::StorageError;
use quorumsync_types::CheckpointNumber;

/// Why a node could not start or had to stop. The fault is never a peer's or a client's.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: Box<dyn std::error::Error + Send + Sync> },
    #[error("cannot listen on http_address {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("the limit on open files is {limit}, but this node needs at least {required}")]
    OpenFileLimit { limit: usize, required: usize },
    #[error(
        "data_directory {} holds no history before checkpoint {oldest_checkpoint}, but an \
         authority keeps all history; start it on an empty directory or an unpruned copy, or \
         with the [archive] that holds the rest",
        path.display()
    )]
    PrunedHistory { path: PathBuf, oldest_checkpoint: CheckpointNumber },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Unfence(#[from] crate::authority::UnfenceError),
    #[error(transparent)]
    Ordering(#[from] OrderingError),
    #[error(transparent)]
    Transport(#[from] quorumsync_transport::TransportError),
    #[error("cannot create a thread or a signal handler: {0}")]
    Runtime(io::Error),
}

impl NodeError {
    /// Tells whether an fsync failed. The page cache may then hold data that the disk lacks, which a
    /// restarted process would take for durable.
    pub fn is_sync_failure(&self) -> bool {
        matches!(
            self,
            Self::Storage(StorageError::SyncFailed { .. })
                | Self::Ordering(OrderingError::Storage(StorageError::SyncFailed { .. }))
        )
    }
}
