//! The peers from which this replica downloads: how they are found, polled and ranked.

mod directory;
mod discovery;
mod inbound;
mod polling;
mod table;

pub(crate) use directory::Directory;
pub(crate) use discovery::Discovery;
pub(crate) use inbound::InboundPeers;
pub(crate) use polling::{Poller, poll_peer};
pub(crate) use table::{Peer, PeerTable};

/// The number of mirrors that a mirror chooses as peers.
const MIRROR_PEER_COUNT: usize = 32;
/// With the inbound peers of a lagging mirror.
const MAX_MIRROR_PEERS: usize = 2 * MIRROR_PEER_COUNT;
