//! How a mirror fills and slowly changes its set of mirror peers.
//!
//! It chooses peers from the authorities' random samples, and replaces those that deliver least. So
//! mirrors that lack the same data end up together. While it lags, the mirrors of its zone that chose
//! it become peers too, so that chunks flow both ways on each link. Anyone can become such an inbound
//! peer, so they never displace a chosen one.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{Contact, MirrorId, NodeId, SyncMessage};
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Directory, Peer};
use crate::{
    events::{Event, Events},
    progress::Mode,
    state::State,
    tuning::TUNING,
};

#[derive(Debug)]
pub(crate) struct Discovery {
    rng: ChaCha8Rng,
    /// It grows by half with each request, so a new mirror soon finds those that start along with it.
    interval: Duration,
    /// Authorities with an unanswered request.
    asked: BTreeSet<NodeId>,
    sample_count: usize,
}

/// Enters this node in the directory of `peer`, if it is a mirror that chose `peer`.
pub(crate) fn register_with(state: &State, events: &mut Events, peer: NodeId) {
    if state.peers.get(peer).is_some_and(|peer| !peer.is_inbound) && !state.is_authority() {
        events.send_message(peer, SyncMessage::Register(state.config.contact.clone()));
    }
}

impl Discovery {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let interval = TUNING.short_period / 100;
        Self { rng, interval, asked: BTreeSet::new(), sample_count: 0 }
    }

    /// Asks a random authority for mirrors, and returns the time until the next request.
    pub fn request_sample(&mut self, state: &State, events: &mut Events) -> Duration {
        let authorities = state.list_usable_peers().filter(|peer| peer.id.is_authority());
        if let Some(&Peer { id, .. }) = authorities.choose(&mut self.rng) {
            self.interval = (self.interval * 3 / 2).min(TUNING.short_period);
            self.asked.insert(id);
            register_with(state, events, id);
            let zone = Some(state.config.contact.zone.clone());
            events.send_message(id, SyncMessage::PeersRequest { zone });
        }
        self.interval
    }

    /// Adds some of `mirrors`, at most a third of all peers so that no authority chooses them all.
    /// Returns whether `authority` was asked.
    pub fn handle_sample(
        &mut self,
        state: &State,
        events: &mut Events,
        (authority, mirrors): (NodeId, Vec<(MirrorId, Contact)>),
        is_in_use: impl Fn(NodeId) -> bool,
    ) -> bool {
        if !self.asked.remove(&authority) {
            return false;
        }
        self.sample_count += 1;
        let (now, peer_count) = (state.now(), TUNING.mirror_peer_count);
        let mut chosen = Vec::from_iter(list_chosen_peers(state));
        let mut free_count = peer_count.saturating_sub(chosen.len());
        let mut extra_count = self.count_missing_herd_peers(state, chosen.len());
        // A peer that is not needed for downloads changes rarely, since that costs handshakes.
        let mut rotation_count = match state.progress.mode {
            Mode::CatchingUp => peer_count / 8,
            Mode::Live | Mode::Recovering => self.sample_count.is_multiple_of(4).into(),
        };
        chosen.retain(|peer| !is_in_use(peer.id) && peer.added_at + TUNING.short_period <= now);
        chosen.shuffle(&mut self.rng);
        chosen.sort_by_cached_key(|peer| {
            (peer.received_bytes.get_sum(now) as u64, u32::MAX - peer.count_failures(now))
        });
        let mut added = BTreeSet::new();
        for (id, contact) in mirrors.into_iter().take(peer_count) {
            let id = NodeId::Mirror(id);
            if !is_candidate(state, id) || !contact.is_within_limits() || added.contains(&id) {
                continue;
            }
            let is_in_zone = contact.zone == state.config.contact.zone;
            if free_count > 0 {
                free_count -= 1;
            } else if extra_count > 0 && is_in_zone {
                extra_count -= 1;
            } else if rotation_count > 0
                && let Some(index) = find_victim(state, &chosen, is_in_zone)
            {
                rotation_count -= 1;
                events.emit(Event::RemovePeer(chosen.remove(index).id));
            } else {
                continue;
            }
            events.emit(Event::AddPeer { id, address: contact.address, is_inbound: false });
            if added.insert(id) && 3 * added.len() > peer_count {
                break;
            }
        }
        true
    }

    /// Busy uplinks are shared by connection, so a herd's member that few others have chosen would download
    /// slower than the rest. It makes up for those once they have had time to choose.
    fn count_missing_herd_peers(&self, state: &State, chosen_count: usize) -> usize {
        let inbound_count = state.peers.iter().filter(|peer| peer.is_inbound).count();
        let is_due = state.progress.mode == Mode::CatchingUp
            && self.interval >= TUNING.short_period / 4
            && inbound_count > 0;
        let expected_count = TUNING.mirror_peer_count * 7 / 4;
        if is_due { expected_count.saturating_sub(chosen_count + inbound_count) } else { 0 }
    }

    /// Removes the peers that are of no use, and adds `followers` as inbound peers.
    pub fn review_peers(
        &mut self,
        state: &State,
        events: &mut Events,
        (directory, followers): (&Directory, &BTreeSet<NodeId>),
        is_in_use: impl Fn(NodeId) -> bool,
    ) {
        let (now, is_lagging) = (state.now(), state.progress.is_lagging());
        let inbound = state.peers.iter().filter(|peer| peer.is_inbound);
        // A silent peer may have a wrong address. Removing it lets a later sample supply the right one.
        for peer in list_chosen_peers(state).chain(inbound.clone()) {
            let is_needed = !peer.is_inbound
                || is_in_use(peer.id)
                || is_lagging && followers.contains(&peer.id);
            if !is_needed || peer.is_silent(now) || state.peers.is_banned(peer.id) {
                events.emit(Event::RemovePeer(peer.id));
            }
        }
        if !is_lagging {
            // A herd's member may have chosen further peers.
            let idle =
                list_chosen_peers(state).filter(|peer| peer.is_in_zone && !is_in_use(peer.id));
            if list_chosen_peers(state).count() > TUNING.mirror_peer_count
                && let Some(peer) = idle.choose(&mut self.rng)
            {
                events.emit(Event::RemovePeer(peer.id));
            }
            return;
        }
        let candidates = followers.iter().filter_map(|&id| {
            let contact = directory.get_contact(id)?;
            (is_candidate(state, id) && contact.zone == state.config.contact.zone)
                .then_some((id, &contact.address))
        });
        let free_count = TUNING.mirror_peer_count.saturating_sub(inbound.count());
        for (id, address) in candidates.sample(&mut self.rng, free_count) {
            events.emit(Event::AddPeer { id, address: address.clone(), is_inbound: true });
        }
    }
}

/// Returns the index of the first of `replaceable` that keeps the share of other zones at a quarter.
fn find_victim(state: &State, replaceable: &[&Peer], is_newcomer_in_zone: bool) -> Option<usize> {
    let remote_count = list_chosen_peers(state).filter(|peer| !peer.is_in_zone).count();
    let has_excess = |is_in_zone: bool| {
        let order = (4 * remote_count).cmp(&TUNING.mirror_peer_count);
        if is_in_zone { order.is_lt() } else { order.is_gt() }
    };
    let zone = is_newcomer_in_zone != has_excess(!is_newcomer_in_zone);
    replaceable.iter().position(|peer| peer.is_in_zone == zone)
}

fn is_candidate(state: &State, id: NodeId) -> bool {
    id != state.node_id()
        && state.peers.get(id).is_none()
        && !state.peers.is_faulty(id, state.now())
}

/// Lists the peers that came from an authority's directory.
fn list_chosen_peers(state: &State) -> impl Iterator<Item = &Peer> {
    let is_static = |id| state.config.static_peers.iter().any(|peer| NodeId::Mirror(peer.0) == id);
    (state.peers.iter())
        .filter(move |peer| !peer.id.is_authority() && !peer.is_inbound && !is_static(peer.id))
}
