//! Keeps the peers' holdings up to date.
//!
//! The feed parent and a few authorities are followed, and so push every change. So are all mirror
//! peers, unless the feed supplies everything. Besides, one peer is polled at each tick.

use std::time::Duration;

use quorumsync_types::NodeId;
use rand::{Rng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::Peer;
use crate::{
    events::{Event, Events},
    progress::RECENT_CHECKPOINT_COUNT,
    state::State,
    tuning::TUNING,
};

#[derive(Debug)]
pub(crate) struct Poller {
    rng: ChaCha8Rng,
    /// The peers that the current round has yet to poll.
    round: Vec<NodeId>,
    /// All mirror peers are followed until this time.
    follow_mirrors_until: Duration,
}

impl Poller {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, round: Vec::new(), follow_mirrors_until: Duration::ZERO }
    }

    /// Follows all mirror peers for a while, because this replica needs data or a parent from them.
    pub fn follow_mirrors(&mut self, state: &State, events: &mut Events) {
        if self.follow_mirrors_until <= state.now() {
            let mirrors = state.peers.iter().filter(|peer| !peer.id.is_authority());
            for peer in mirrors.filter(|peer| !peer.is_followed) {
                events.emit(Event::Poll { id: peer.id, follow: true });
            }
        }
        self.follow_mirrors_until = state.now() + TUNING.request_expiry;
    }

    pub fn handle_tick(&mut self, state: &State, events: &mut Events, feed_parent: Option<NodeId>) {
        if self.round.is_empty() {
            self.round.extend(state.peers.iter().map(|peer| peer.id));
            self.round.shuffle(&mut self.rng);
        }
        let (next, followed) = (self.round.pop(), self.choose_followed_authorities(state));
        let follows_mirrors = state.now() < self.follow_mirrors_until;
        for &Peer { id, is_followed, .. } in state.peers.iter() {
            let follow = follows_mirrors && !id.is_authority()
                || Some(id) == feed_parent
                || followed.contains(&id);
            if follow != is_followed || Some(id) == next {
                events.emit(Event::Poll { id, follow });
            }
        }
    }

    /// Follows an authority that has just answered if too few are followed, without waiting for a tick.
    pub fn handle_reply(state: &State, events: &mut Events, id: NodeId) {
        let followed = state.peers.iter().filter(|peer| peer.id.is_authority() && peer.is_followed);
        if id.is_authority()
            && state
                .peers
                .get(id)
                .is_some_and(|peer| !peer.is_followed && peer.is_usable(state.now()))
            && followed.count() < count_followed_authorities()
        {
            events.emit(Event::Poll { id, follow: true });
        }
    }

    /// A followed authority stays while it keeps up and delivers.
    fn choose_followed_authorities(&mut self, state: &State) -> Vec<NodeId> {
        let mut authorities =
            Vec::from_iter(state.list_usable_peers().filter(|peer| peer.id.is_authority()));
        authorities.sort_by_cached_key(|peer| {
            // Only the holdings of a followed peer with no poll in flight are up to date.
            let is_pushing = peer.is_followed && peer.polled_at.is_none();
            let height =
                if is_pushing { state.progress.target } else { peer.local_height_at_report };
            let lag = height.0.saturating_sub(peer.stored_through.0);
            let is_behind = lag > RECENT_CHECKPOINT_COUNT / 2;
            (is_behind, peer.count_failures(state.now()), !peer.is_followed, self.rng.next_u32())
        });
        authorities.iter().take(count_followed_authorities()).map(|peer| peer.id).collect()
    }
}

/// The authorities that push their holdings to a replica. All others are polled in turn.
fn count_followed_authorities() -> usize {
    TUNING.mirror_peer_count / 8
}
