//! What every part of the machine may read. Only the machine itself changes it.

use std::time::Duration;

use quorumsync_types::{CheckpointHeader, NodeId};

use crate::{
    SyncConfig,
    clock::Clock,
    peers::{Peer, PeerTable},
    progress::Progress,
    tuning::TUNING,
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

    /// Tells whether `id` is an authority of the newest era. Only those count toward f + 1 or a quorum.
    pub fn is_member(&self, id: NodeId) -> bool {
        self.config.eras.is_member(id)
    }

    /// Tells whether a valid certificate of `header` is beyond the power of retired keys: it is of the
    /// newest era, or `header` matches its anchor.
    pub fn is_binding(&self, header: &CheckpointHeader) -> bool {
        self.config.eras.verify_anchor(header).is_ok()
    }

    pub fn list_usable_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        let now = self.now();
        self.peers.iter().filter(move |peer| peer.is_usable(now))
    }

    /// Lists f + 1 other authorities, which include an honest one.
    pub fn sample_authorities(&self) -> impl Iterator<Item = NodeId> {
        let authorities =
            self.list_usable_peers().map(|peer| peer.id).filter(|&id| self.is_member(id));
        authorities.take(self.config.eras.get_committee().max_faulty() + 1)
    }

    /// Returns the delay that any message may have, as when this node, its peers or a proxy wait for the
    /// CPU. Only a longer delay of live traffic shows congestion.
    pub fn estimate_jitter(&self) -> Duration {
        let delay =
            (3 * self.peers.get_background_delay()).saturating_sub(TUNING.live_delay_target);
        delay.min(TUNING.probe_timeout / 2)
    }

    /// See [`PeerTable::get_round_trip`].
    pub fn get_round_trip(&self, id: NodeId) -> Duration {
        self.peers.get_round_trip(id)
    }
}
