//! The choice of a feed parent.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{FeedOffer, NodeId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{meter::Meter, peers::Peer, state::State, tuning::TUNING};

/// A search widens with time: free slots in the zone, then any free slot, then occupied ones.
#[derive(Debug)]
pub(super) struct ParentSearch {
    rng: ChaCha8Rng,
    /// Until then it considers only mirrors in the zone. `None` until a search starts.
    root_allowed_at: Option<Duration>,
    /// Whether the last search found no free slot, so that the next need not wait for one.
    has_preempted: bool,
    /// When the feed of an authority in the zone last failed.
    root_failed_at: Option<Duration>,
    /// How often each peer has recently failed as a parent, or refused to be one.
    failures: BTreeMap<NodeId, Meter>,
}

impl ParentSearch {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (root_allowed_at, has_preempted, root_failed_at, failures) = Default::default();
        Self { rng, root_allowed_at, has_preempted, root_failed_at, failures }
    }

    /// Makes the next search that of a new mirror.
    pub fn reset_delay(&mut self) {
        self.root_allowed_at = None;
    }

    /// Only the lost parent's children search, and their subtrees wait for them. One that replaces an
    /// authority needs no delay, since it does not add to the feeds that authorities serve.
    pub fn record_loss(&mut self, parent: NodeId, now: Duration) {
        let delay = draw_delay(&mut self.rng, 2 * TUNING.timeout_margin);
        self.root_allowed_at = Some(now + delay * u32::from(!parent.is_authority()));
    }

    pub fn record_failed_feed(&mut self, state: &State, parent: NodeId) {
        let now = state.now();
        self.add_failure(parent, 1.0, now);
        if parent.is_authority() && state.peers.get(parent).is_some_and(|peer| peer.is_in_zone) {
            self.root_failed_at = Some(now);
        }
    }

    /// Notes that `peer` has refused or ended a subscription. That is common where mirrors race for a slot,
    /// but a peer that always does so must not keep this one from all others.
    pub fn record_refusal(&mut self, peer: NodeId, now: Duration) {
        self.add_failure(peer, 0.4, now);
    }

    fn add_failure(&mut self, peer: NodeId, weight: f64, now: Duration) {
        self.failures.entry(peer).or_insert(Meter::new(TUNING.long_period)).add_amount(weight, now);
    }

    /// Prefers the shallowest mirror in the zone, then an authority there, then any other peer. After
    /// the feed of an authority in the zone has failed all are equal, because the Byzantine ones may all be there.
    pub fn choose_parent(&mut self, state: &State) -> Option<(NodeId, FeedOffer)> {
        let now = state.now();
        let root_allowed_at = *(self.root_allowed_at)
            .get_or_insert_with(|| now + draw_delay(&mut self.rng, TUNING.max_root_delay));
        let may_preempt =
            root_allowed_at + TUNING.feed_timeout * u32::from(!self.has_preempted) <= now;
        let prefers_zone = self.root_failed_at.is_none_or(|time| time + TUNING.long_period <= now);
        self.failures.retain(|_, failures| failures.get_sum(now) > 0.1);
        let offers = state.list_usable_peers().filter_map(|peer| Some((peer, peer.feed_offer?)));
        let candidates = offers.filter(|(peer, offer)| {
            (offer.has_free_slot() || may_preempt && offer.is_open_to(peer.id, state.node_id()))
                && (root_allowed_at <= now || is_near(peer, *offer) && peer.count_failures(now) < 2)
        });
        let (parent, offer) = candidates.min_by_key(|(peer, offer)| {
            let failures = self.failures.get(&peer.id).map_or(0.0, |meter| meter.get_sum(now));
            let rank = failures.round() as u32 + 2 * u32::from(!offer.has_free_slot());
            // A connection between zones may be too slow for a feed, so timeouts of chunks count less.
            let is_remote = prefers_zone && !peer.is_in_zone;
            let distance = (!is_near(peer, *offer), offer.depth);
            (rank, is_remote, peer.count_failures(now), distance, self.rng.random::<u32>())
        })?;
        self.has_preempted = !offer.has_free_slot();
        Some((parent.id, offer))
    }
}

/// Tells whether `peer` is a better parent than an authority.
fn is_near(peer: &Peer, offer: FeedOffer) -> bool {
    peer.is_zone_mirror() && usize::from(offer.depth) < TUNING.max_feed_depth / 3
}

/// Returns the greatest of several draws, so few mirrors of a zone draw a short delay. Those subscribe
/// to authorities, and the rest find them before their own delays end.
fn draw_delay(rng: &mut ChaCha8Rng, max_delay: Duration) -> Duration {
    (0..4).map(|_| rng.random_range(Duration::ZERO..max_delay)).max().unwrap_or_default()
}
