//! Failures of the transport as a whole, and of one connection.

use std::{io, net::SocketAddr};

use quorumsync_types::{InvalidData, Lane, LedgerId, NodeId};
use thiserror::Error;

/// A fault of this node that prevents the transport from starting.
#[derive(Debug, Error)]
pub enum TransportError {
    #[error("cannot listen on peer_address {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// A fault of the peer or the network that ends one connection.
#[derive(Debug, Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer uses peer protocol version {remote}, but this node uses version {local}")]
    WrongVersion { local: u16, remote: u16 },
    #[error("the peer belongs to ledger {remote}, but this node's genesis is ledger {local}")]
    WrongLedger { local: LedgerId, remote: LedgerId },
    #[error("the address belongs to {actual}, not to {expected}")]
    WrongPeer { expected: NodeId, actual: NodeId },
    #[error("the peer's TLS key is not the key of {claimed}")]
    WrongKey { claimed: NodeId },
    #[error("frame length {byte_count} exceeds the limit of {limit} bytes")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("a message of lane {actual:?} arrived on lane {expected:?}")]
    WrongLane { expected: Lane, actual: Lane },
    #[error(transparent)]
    Invalid(#[from] InvalidData),
}
