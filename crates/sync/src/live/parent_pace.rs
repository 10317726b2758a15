//! Detects a feed parent in another zone with which a lagging mirror does not gain.
//!
//! Such a mirror waits for a late feed and yields to it, since its own downloads may be the cause. But
//! one connection between zones may carry less than the ledger, and then the feed is late for good.
//! Within a zone the cause usually lies further up the tree, where a change of parent only adds load.

use std::{mem, time::Duration};

use quorumsync_types::NodeId;

use crate::{peers::Peer, state::State};

/// A multiple of the ledger's rate. It is below the required pace, which thin links do not reach.
const MIN_PACE: f64 = 1.1;
const MAX_SHORTFALL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct ParentPace {
    parent: Option<NodeId>,
    /// The seconds of the ledger by which deliveries trail [`MIN_PACE`].
    shortfall_s: f64,
    updated_at: Duration,
}

impl ParentPace {
    /// Returns whether `parent` is to be replaced, which takes a free slot in the zone. `is_held_back`
    /// tells whether the mirror now waits for its feed or yields to it.
    pub fn review_parent(
        &mut self,
        state: &State,
        parent: Option<NodeId>,
        is_held_back: bool,
    ) -> bool {
        let (now, progress) = (state.now(), &state.progress);
        let elapsed = now - mem::replace(&mut self.updated_at, now);
        if mem::replace(&mut self.parent, parent) != parent || !progress.is_lagging() {
            self.shortfall_s = 0.0;
            return false;
        }
        let pace = progress.useful_bytes.get_rate(now) / progress.get_ledger_rate().max(1.0);
        if is_held_back || pace > MIN_PACE {
            self.shortfall_s =
                (self.shortfall_s + (MIN_PACE - pace) * elapsed.as_secs_f64()).max(0.0);
        }
        let is_alternative = |peer: &Peer| {
            peer.is_in_zone && peer.feed_offer.is_some_and(|offer| offer.has_free_slot())
        };
        self.shortfall_s > MAX_SHORTFALL.as_secs_f64()
            && parent.and_then(|id| state.peers.get(id)).is_some_and(|peer| !peer.is_in_zone)
            && state.list_usable_peers().any(is_alternative)
    }
}
