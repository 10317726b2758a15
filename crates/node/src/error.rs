//! Errors that stop a node.

use std::{io, net::SocketAddr, path::PathBuf};

/// Why a node could not start or had to stop. The fault is never a peer's or a client's.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: Box<dyn std::error::Error + Send + Sync> },
    #[error("cannot listen on http_address {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error(transparent)]
    Storage(#[from] quorumsync_storage::StorageError),
    #[error(transparent)]
    Ordering(#[from] quorumsync_ordering::OrderingError),
    #[error(transparent)]
    Transport(#[from] quorumsync_transport::TransportError),
    #[error("cannot create a thread or a signal handler: {0}")]
    Runtime(io::Error),
}
