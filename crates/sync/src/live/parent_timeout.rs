//! Limits how long a feed parent in another zone holds a lagging mirror back.
//!
//! Such a mirror waits for a late feed and yields to it, since its own downloads may be the cause. But
//! one connection between zones may carry less than the ledger, and then the feed is late for good.
//! Within a zone the cause usually lies further up the tree, where a change of parent only adds load.

use std::{mem, time::Duration};

use quorumsync_types::{FeedOffer, NodeId};

use crate::{peers::Peer, state::State};

const MAX_HELD_BACK_TIME: Duration = Duration::from_millis(1_800);

#[derive(Debug, Default)]
pub(crate) struct ParentTimeout {
    parent: Option<NodeId>,
    /// Since the mirror began to lag with this parent.
    held_back_time: Duration,
    updated_at: Duration,
}

impl ParentTimeout {
    /// Returns whether `parent` is to be replaced, which takes a free slot and an authority in the zone:
    /// without one, every feed crosses zones. `is_held_back` tells whether the mirror now waits for its
    /// feed or yields to it. `relay_depth` is its depth in the feed tree, if it has children.
    pub fn review_parent(
        &mut self,
        state: &State,
        parent: Option<NodeId>,
        is_held_back: bool,
        relay_depth: Option<usize>,
    ) -> bool {
        let elapsed = state.now() - mem::replace(&mut self.updated_at, state.now());
        if mem::replace(&mut self.parent, parent) != parent || !state.progress.is_lagging() {
            self.held_back_time = Duration::ZERO;
            return false;
        }
        self.held_back_time += elapsed * u32::from(is_held_back);
        // A deeper peer may be a descendant, whose slot would end with this mirror's feed.
        let is_alternative = |peer: &Peer| {
            let is_independent = |offer: FeedOffer| {
                relay_depth.is_none_or(|depth| usize::from(offer.depth) <= depth)
            };
            peer.is_in_zone
                && peer
                    .feed_offer
                    .is_some_and(|offer| offer.has_free_slot() && is_independent(offer))
        };
        self.held_back_time > MAX_HELD_BACK_TIME
            && parent.and_then(|id| state.peers.get(id)).is_some_and(|peer| !peer.is_in_zone)
            && state.list_usable_peers().any(is_alternative)
            && state.list_usable_peers().any(|peer| peer.is_in_zone && peer.id.is_authority())
    }
}
