//! Failures of the transport as a whole, and of one connection.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    panic::AssertUnwindSafe,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt;
use quorumsync_types::{InvalidData, Lane, LedgerId, NodeId};
use thiserror::Error;

use crate::{FailureKind, PeerFailure};

/// A fault of this node that prevents the transport from starting.
#[derive(Debug, Error)]
pub enum TransportError {
    #[error("cannot listen on peer_address {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// Why a listener refuses an authenticated dialer. The dialer receives and displays it.
#[derive(Clone, Copy, Debug, Error, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    #[error("this mirror's certificate is revoked")]
    Revoked,
    #[error("an older process with the same mirror certificate is connected from {address}")]
    DuplicateIdentity { address: IpAddr },
    #[error("the peer has no file descriptor for it")]
    NoDescriptor,
}

/// A fault of the peer or the network that ends one connection.
#[derive(Debug, Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot resolve the host name: {0}")]
    Unresolvable(io::Error),
    #[error("the connection opened, but its handshake stalled for {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the connection stalled: it delivered nothing for {0:?}")]
    Stalled(Duration),
    #[error("the connection is refused because {0}")]
    Refused(#[from] Refusal),
    #[error("this node has no file descriptor for the connection")]
    NoDescriptor,
    #[error("the peer uses peer protocol version {remote}, but this node uses version {local}")]
    WrongVersion { local: u16, remote: u16 },
    #[error("the peer belongs to ledger {remote}, but this node's genesis is ledger {local}")]
    WrongLedger { local: LedgerId, remote: LedgerId },
    #[error("the address belongs to {actual}, not to {expected}")]
    WrongPeer { expected: NodeId, actual: NodeId },
    #[error("the peer's TLS key is not the key of {claimed}")]
    WrongKey { claimed: NodeId },
    #[error("the peer presented no credential")]
    NoCredential,
    #[error("frame length {byte_count} exceeds the limit of {limit} bytes")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("a message of lane {actual:?} arrived on lane {expected:?}")]
    WrongLane { expected: Lane, actual: Lane },
    #[error("a message with tag {tag} is allowed only between current authorities")]
    WrongRole { tag: u8 },
    #[error("the connection's task panicked; the log has the message")]
    Panicked,
    #[error(transparent)]
    Invalid(#[from] InvalidData),
}

impl ConnectionError {
    pub fn to_failure(&self) -> PeerFailure {
        let kind = match self {
            Self::Unresolvable(_) => FailureKind::Unresolvable,
            Self::Io(_) | Self::NoDescriptor | Self::Refused(Refusal::NoDescriptor) => {
                FailureKind::Unreachable
            }
            Self::HandshakeTimeout(_) | Self::Stalled(_) => FailureKind::Stalled,
            Self::Refused(Refusal::Revoked) => FailureKind::Revoked,
            Self::Refused(Refusal::DuplicateIdentity { .. }) => FailureKind::DuplicateIdentity,
            Self::WrongVersion { .. }
            | Self::WrongLedger { .. }
            | Self::WrongPeer { .. }
            | Self::WrongKey { .. }
            | Self::NoCredential
            | Self::FrameTooLarge { .. }
            | Self::WrongLane { .. }
            | Self::WrongRole { .. }
            | Self::Panicked
            | Self::Invalid(_) => FailureKind::Mismatch,
        };
        PeerFailure { kind, detail: self.to_string() }
    }
}

/// Makes a panic end only the connection, so that its link can open another. Exiting instead would let
/// a peer that finds such a bug stop every node.
pub(crate) async fn catch_panic<T>(
    task: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    AssertUnwindSafe(task).catch_unwind().await.unwrap_or(Err(ConnectionError::Panicked))
}
