//! Mutually authenticated TLS connections between nodes, and the frames that they carry.
//!
//! A node sends through [`Outbound`] and receives through [`Inbound`]; [`Transport`] connects the
//! two over TCP. Each [`Lane`](quorumsync_types::Lane) to a peer has its own connection, which is
//! dialed when there is something to send and is used in both directions. A connection that delivers
//! nothing is closed, and [`Transport::get_failure`] tells why a peer cannot be reached.
//!
//! Delivery is best effort. Messages of one lane arrive in order, except that they may be lost or
//! reordered around a [`NetworkEvent::Connected`], and are dropped when the send queue is full.

mod arrival;
mod connection;
mod descriptors;
mod dialer;
mod eras;
mod error;
mod failure;
mod frame;
mod handshake;
mod limits;
mod link;
mod listener;
mod liveness;
mod overhead;
mod packing;
mod peer_table;
mod processes;
mod read_threshold;
mod resolver;
#[cfg(target_os = "linux")]
mod send_buffer;
mod shared_address;
mod socket;
#[cfg(test)]
mod tests;
mod timer;
mod tls;
mod transport;

pub use arrival::ARRIVAL_REPORT_INTERVAL;
pub use descriptors::DESCRIPTORS_PER_AUTHORITY;
pub use eras::fetch_eras;
use error::ConnectionError;
pub use error::TransportError;
pub use failure::{FailureKind, PeerFailure};
pub use handshake::HANDSHAKE_TIMEOUT;
pub use limits::LaneLimits;
pub use liveness::{HEARTBEAT_INTERVAL, STALL_TIMEOUT};
use quorumsync_types::{Lease, Message, NetworkEvent, NodeId};
pub use socket::{bind_listener, create_socket};
pub use transport::{Transport, TransportConfig};

/// The sending side of the network. No method blocks.
pub trait Outbound: Send + Sync {
    /// Queues `message`. `lease` is dropped once the frame is written or discarded.
    fn send(&self, recipient: NodeId, message: Message, lease: Lease);

    /// Queues `message` for each of `recipients`, encoding it once.
    fn multicast(&self, recipients: &[NodeId], message: Message);

    /// Sets the `host:port` at which `peer` is dialed. A peer without an address is reachable
    /// only on the lanes that it has dialed.
    fn set_address(&self, peer: NodeId, address: String);

    /// Closes the connections to `peer` and discards its queues. Either side may dial again,
    /// except that a peer that has never authenticated is removed along with its address.
    fn disconnect(&self, peer: NodeId);
}

/// The receiving side of the network.
pub trait Inbound: Send + Sync {
    /// Called on the transport's tasks, so it must not block.
    fn deliver(&self, event: NetworkEvent);
}
