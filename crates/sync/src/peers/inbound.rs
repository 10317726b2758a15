//! While a mirror lags, the mirrors of its zone that download from it become its peers too.
//!
//! Trade then runs both ways on each link, so a server can tell who supplies it, and the uplink of
//! a mirror that started too late to be chosen is used. Anyone can become an inbound peer, so they
//! never displace a chosen one.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::NodeId;
use rand::seq::IteratorRandom;

use super::{
    Directory, MAX_MIRROR_PEERS, MIRROR_PEER_COUNT, Peer,
    discovery::{add_mirror, is_banned_or_unresponsive},
};
use crate::context::{Context, Timer};

const MAX_INBOUND_PEERS: usize = MAX_MIRROR_PEERS - MIRROR_PEER_COUNT;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct InboundPeers {
    timer: Timer,
}

impl InboundPeers {
    /// Returns the peers that it removed, which are never usable ones that are in use.
    pub fn advance(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        followers: &BTreeSet<NodeId>,
        is_in_use: impl Fn(NodeId) -> bool,
    ) -> Vec<Peer> {
        if !self.timer.try_fire(&mut context.clock, REVIEW_INTERVAL) {
            return Vec::new();
        }
        let (now, is_lagging) = (context.clock.now, context.progress.is_lagging());
        // An unreliable peer stays, or it could clear its failures by leaving and returning.
        let is_needed = |peer: &Peer| {
            is_in_use(peer.id)
                || (is_lagging && (followers.contains(&peer.id) || !peer.is_reliable(now)))
        };
        let (kept, obsolete): (Vec<_>, Vec<_>) =
            (context.peers.iter().filter(|peer| peer.is_inbound))
                .partition(|peer| is_needed(peer) && !is_banned_or_unresponsive(context, peer.id));
        let (kept_count, obsolete) =
            (kept.len(), Vec::from_iter(obsolete.iter().map(|peer| peer.id)));
        if is_lagging {
            add_followers(
                context,
                directory,
                followers,
                MAX_INBOUND_PEERS.saturating_sub(kept_count),
            );
        }
        obsolete.into_iter().filter_map(|id| context.peers.remove_peer(id)).collect()
    }
}

fn add_followers(
    context: &mut Context,
    directory: &Directory,
    followers: &BTreeSet<NodeId>,
    count: usize,
) {
    let candidates = followers.iter().filter_map(|&node| {
        let NodeId::Mirror(id) = node else { return None };
        let contact = directory.get_contact(id)?;
        let is_new = context.peers.get(node).is_none()
            && !context.peers.is_distrusted(node, context.clock.now);
        (is_new && contact.zone == context.config.contact.zone).then_some((id, &contact.address))
    });
    for (id, address) in candidates.sample(&mut context.rng, count) {
        add_mirror(context, id, address.clone());
        if let Some(peer) = context.peers.get_mut(id.into()) {
            peer.is_inbound = true;
        }
    }
}
