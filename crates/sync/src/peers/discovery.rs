//! How a mirror fills and slowly changes its set of mirror peers.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{Contact, MirrorId, NodeId, SyncMessage};
use rand::{Rng, seq::IteratorRandom};

use super::{MIRROR_PEER_COUNT, Peer, poll_peer};
use crate::{
    Action,
    context::{Context, Timer},
};

/// The interval between requests starts here and grows by half after each, so a new mirror soon
/// finds the mirrors that start along with it.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_INTERVAL: Duration = Duration::from_secs(8);
const MAX_LAGGING_INTERVAL: Duration = Duration::from_secs(1);
/// The most peers that one reply adds, so that no single authority chooses them all.
const MAX_ADDED_PER_REPLY: usize = 12;
/// The most peers that one reply replaces for being too far ahead or behind.
const MAX_REGROUPED_PER_REPLY: usize = 3;
/// How long a mirror must be starved before it resamples its peers. A returning herd is starved
/// until its connections are open, and resampling then would break up its zone's trade.
const RESAMPLE_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Discovery {
    timer: Timer,
    interval: Duration,
    /// Authorities with an unanswered request.
    asked: BTreeSet<NodeId>,
    starved_since: Option<Duration>,
}

impl Discovery {
    /// Adds and polls the other authorities and the static peers.
    pub fn add_initial_peers(context: &mut Context) {
        for (id, address) in context.config.static_peers.clone() {
            add_mirror(context, id, address);
        }
        for authority in context.config.committee.indexes().map(NodeId::from) {
            if authority != context.node_id() {
                context.peers.add_peer(authority);
                Self::register_with(context, authority);
                poll_peer(context, authority);
            }
        }
    }

    /// Enters this node in the directory of `peer`, if it is a mirror that chose `peer`.
    pub fn register_with(context: &mut Context, peer: NodeId) {
        if context.peers.get(peer).is_some_and(|peer| !peer.is_inbound) && !context.is_authority() {
            context.send_message(peer, SyncMessage::Register(context.config.contact.clone()));
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.starved_since =
            context.progress.is_starved.then(|| self.starved_since.unwrap_or(context.clock.now));
        let limit = if context.progress.is_lagging() { MAX_LAGGING_INTERVAL } else { MAX_INTERVAL };
        let interval = self.interval.clamp(MIN_INTERVAL, limit);
        let authorities = context
            .peers
            .list_usable(context.clock.now)
            .map(|peer| peer.id)
            .filter(|id| id.is_authority());
        if authorities.clone().next().is_some()
            && self.timer.try_fire(&mut context.clock, interval)
            && let Some(authority) = authorities.choose(&mut context.rng)
        {
            self.interval = interval * 3 / 2;
            self.asked.insert(authority);
            // A starved mirror's zone may be short of data or full of Byzantine peers.
            let zone = (!self.is_resampling(context)).then(|| context.config.contact.zone.clone());
            Self::register_with(context, authority);
            context.send_message(authority, SyncMessage::PeersRequest { zone });
        }
    }

    fn is_resampling(&self, context: &Context) -> bool {
        self.starved_since.is_some_and(|time| time + RESAMPLE_DELAY <= context.clock.now)
    }

    /// Adds some of `mirrors`, replacing peers for which `is_in_use` is false once the set is full.
    /// Returns the replaced peers, or `None` if `authority` was not asked.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        authority: NodeId,
        mirrors: Vec<(MirrorId, Contact)>,
        is_in_use: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<Peer>> {
        self.asked.take(&authority)?;
        let mut rotation_count = if self.is_resampling(context) { MAX_ADDED_PER_REPLY } else { 1 };
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for (id, contact) in mirrors.into_iter().take(MIRROR_PEER_COUNT) {
            let node = NodeId::Mirror(id);
            let is_new = node != context.node_id() && context.peers.get(node).is_none();
            if !is_new
                || context.peers.is_distrusted(node, context.clock.now)
                || !contact.is_within_limits()
            {
                continue;
            }
            if list_mirror_peers(context).count() >= MIRROR_PEER_COUNT {
                let Some(victim) =
                    choose_victim(context, |id| is_in_use(id) || added.contains(&id))
                else {
                    break;
                };
                let is_regrouped =
                    removed.len() < MAX_REGROUPED_PER_REPLY && is_out_of_range(context, victim);
                if !is_banned_or_unresponsive(context, victim) && !is_regrouped {
                    let Some(remaining) = rotation_count.checked_sub(1) else { break };
                    rotation_count = remaining;
                }
                removed.extend(context.peers.remove_peer(victim));
            }
            add_mirror(context, id, contact.address);
            added.push(node);
            if added.len() == MAX_ADDED_PER_REPLY {
                break;
            }
        }
        removed.extend(remove_banned_or_unresponsive_peers(context));
        Some(removed)
    }
}

pub(super) fn add_mirror(context: &mut Context, id: MirrorId, address: String) {
    context.peers.add_peer(id.into());
    context.actions.push_back(Action::SetAddress(id.into(), address));
    poll_peer(context, id.into());
}

/// Lists the peers that came from an authority's directory.
fn list_mirror_peers(context: &Context) -> impl Iterator<Item = &Peer> {
    let static_peers = &context.config.static_peers;
    context.peers.iter().filter(|peer| match peer.id {
        NodeId::Mirror(id) => {
            !peer.is_inbound && static_peers.iter().all(|(static_id, _)| *static_id != id)
        }
        NodeId::Authority(_) => false,
    })
}

pub(super) fn is_banned_or_unresponsive(context: &Context, id: NodeId) -> bool {
    context.peers.is_banned(id)
        || context.peers.get(id).is_some_and(|peer| peer.is_silent(context.clock.now))
}

/// Replacing such peers groups the mirrors of one wave, or of one link rate.
fn is_out_of_range(context: &Context, id: NodeId) -> bool {
    (context.peers.get(id)).is_some_and(|peer| {
        peer.is_in_zone && context.progress.is_out_of_trade_range(peer.stored_through)
    })
}

/// A silent peer may have a wrong address. Removing it lets a later reply supply the right one.
fn remove_banned_or_unresponsive_peers(context: &mut Context) -> Vec<Peer> {
    let ids: Vec<_> = list_mirror_peers(context)
        .map(|peer| peer.id)
        .filter(|&id| is_banned_or_unresponsive(context, id))
        .collect();
    ids.into_iter().filter_map(|id| context.peers.remove_peer(id)).collect()
}

/// Picks the peer to replace: one that is banned, unresponsive or out of range, or has the most
/// failures, else any.
fn choose_victim(context: &mut Context, is_protected: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    let now = context.clock.now;
    let candidates: Vec<_> = list_mirror_peers(context)
        .filter(|peer| !is_protected(peer.id))
        .map(|peer| {
            (
                peer.id,
                (
                    is_banned_or_unresponsive(context, peer.id),
                    is_out_of_range(context, peer.id),
                    peer.count_failures(now),
                ),
            )
        })
        .collect();
    let victim = candidates.into_iter().max_by_key(|&(_, rank)| (rank, context.rng.next_u32()));
    victim.map(|(id, _)| id)
}
