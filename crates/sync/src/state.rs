//! What every part of the machine may read. Only the machine itself changes it.

use std::time::Duration;

use quorumsync_types::NodeId;

use crate::{
    SyncConfig,
    clock::Clock,
    peers::{Peer, PeerTable},
    progress::Progress,
};

#[derive(Debug)]
pub(crate) struct State {
    pub config: SyncConfig,
    pub clock: Clock,
    pub peers: PeerTable,
    pub progress: Progress,
}

impl State {
    /// Returns the scheduling time.
    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    pub fn node_id(&self) -> NodeId {
        self.config.identity.node_id()
    }

    pub fn is_authority(&self) -> bool {
        self.node_id().is_authority()
    }

    pub fn list_usable_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        let now = self.now();
        self.peers.iter().filter(move |peer| peer.is_usable(now))
    }

    /// Returns the measured round trip to `id`; zero if there is none.
    pub fn get_round_trip(&self, id: NodeId) -> Duration {
        self.peers.get(id).and_then(|peer| peer.round_trip).unwrap_or_default()
    }
}
