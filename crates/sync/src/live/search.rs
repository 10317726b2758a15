//! The choice of a parent for one stripe.
//!
//! A mirror takes the shallowest parent that has room, counting only the children that it could not
//! replace. Each stripe's home relays so form the top of its tree, without any roster. Where they are too
//! few, as for a busy stripe, the spare capacity of other mirrors carries the rest.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{FeedOffer, FeedRequest, NodeId, StripePosition, compute_feed_priority};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::shares::{FULL_LOAD, LOAD_TOLERANCE, SPARE_LOAD, StripeShares};
use crate::{
    events::{Event, Events},
    meter::Meter,
    peers::Peer,
    state::State,
    tuning::TUNING,
};

/// No checkpoint should wait for a longer slow start.
pub(super) const MAX_START_TIME: Duration = TUNING.feed_timeout.saturating_mul(4);

/// Returns how long a new connection to `peer` stays in TCP's slow start.
pub(super) fn estimate_slow_start(state: &State, peer: NodeId) -> Duration {
    TUNING.timeout_margin + 12 * state.get_round_trip(peer)
}

/// What a parent must offer.
#[derive(Debug)]
pub(super) struct Demand {
    pub request: FeedRequest,
    pub parent: Option<NodeId>,
    pub urgency: Urgency,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// A mirror in the zone may soon have room, which would spare an authority.
    Deferred,
    /// The parent delivers, so only a mirror in the zone with room will do, unless the flags allow a busy one,
    /// or an authority or another zone. The new parent's depth is below `max_depth`.
    Optional {
        allows_busy: bool,
        allows_root: bool,
        max_depth: u8,
    },
    /// The parent is timely, so a change costs next to nothing. It must lower the depth to at most `max_depth`,
    /// and may lead to an authority if the parent is in another zone.
    Shallower {
        max_depth: u8,
        allows_root: bool,
    },
    Required,
    /// No node had room for some time.
    Overdue {
        may_preempt: bool,
    },
}

/// The kinds of parent, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    /// A shallow mirror in the zone, within its capacity. The next two tiers are within theirs too.
    Mirror,
    Authority,
    DeepMirror,
    /// A mirror in the zone, a little beyond its capacity. Views are partial, so not all capacity is found.
    Busy,
    BusyAuthority,
    /// A node in another zone, within its capacity.
    Remote,
    /// Any node, up to its maximum load.
    Overloaded,
    /// A node that has to end other subscriptions.
    Full,
}

#[derive(Debug)]
pub(super) struct ParentSearch {
    rng: ChaCha8Rng,
    /// How often each peer has recently failed as a parent, or refused to be one.
    failures: BTreeMap<NodeId, Meter>,
    /// When offers were last renewed, and the time until they may be again.
    renewal: (Duration, Duration),
}

impl ParentSearch {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (failures, renewal) = Default::default();
        Self { rng, failures, renewal }
    }

    /// Returns the greatest of several draws, so few mirrors of a zone draw a short delay. Those subscribe
    /// to authorities, and the rest find them before their own delays end.
    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        (0..4).map(|_| self.rng.random_range(Duration::ZERO..max_delay)).max().unwrap_or_default()
    }

    pub fn record_failed_feed(&mut self, state: &State, parent: NodeId) {
        self.add_failure(parent, 1.0, state.now());
    }

    /// Notes that `peer` has refused or ended a subscription. That is common where mirrors race for a slot,
    /// but a peer that always does so must not keep this one from all others.
    pub fn record_refusal(&mut self, peer: NodeId, now: Duration) {
        self.add_failure(peer, 0.125, now);
    }

    /// Polls the peers that have made offers, at growing intervals. After a failure of a parent,
    /// `is_suspect` voids their offers until they answer, since they may have failed with it.
    pub fn renew_offers(&mut self, state: &State, events: &mut Events, is_suspect: bool) {
        let (now, (renewed_at, interval)) = (state.now(), self.renewal);
        if now < renewed_at + if is_suspect { TUNING.timeout_margin } else { interval } {
            return;
        }
        let is_repeated = now < renewed_at + 2 * interval;
        let interval = if is_repeated { 2 * interval } else { TUNING.timeout_margin / 2 };
        self.renewal = (now, interval.min(TUNING.short_period));
        for peer in state.peers.iter().filter(|peer| peer.feed_offer.is_some()) {
            if is_suspect {
                events.emit(Event::ForgetFeedOffer(peer.id));
            }
            if is_suspect || !peer.id.is_authority() {
                events.emit(Event::Poll { id: peer.id, follow: peer.is_followed });
            }
        }
    }

    /// Returns a parent, with the `max_load` for the request. `get_own_load` gives the load from this
    /// mirror that a peer's offer does not count yet.
    pub fn choose_parent(
        &mut self,
        state: &State,
        (demand, shares): (&Demand, &StripeShares),
        get_own_load: impl Fn(&Peer) -> u16,
    ) -> Option<(NodeId, Option<u16>)> {
        let (now, own_id, request) = (state.now(), state.node_id(), &demand.request);
        self.failures.retain(|_, failures| failures.get_sum(now) > 0.1);
        let candidates = state.list_usable_peers().filter_map(|peer| {
            let offer = peer.feed_offer.as_ref()?;
            let mut position = offer.find_position(request.stripe)?;
            if matches!(demand.urgency, Urgency::Shallower { .. }) {
                // Few peers push their offers at such a time, so the peer itself checks its rank.
                position.end = state.progress.target.next();
            }
            let failures = self.failures.get(&peer.id).map_or(0.0, |meter| meter.get_sum(now));
            let added_load = get_own_load(peer) + shares.get(request.stripe);
            let class = shares.classify_child(peer.id, own_id, request.stripe);
            let [total_load, load] =
                [0, class].map(|class| offer.loads[class].saturating_add(added_load));
            let (tier, max_load) = classify_offer(peer, (offer, position), load);
            let is_acceptable = match demand.urgency {
                Urgency::Deferred => tier == Tier::Mirror && peer.count_failures(now) < 2,
                Urgency::Optional { allows_busy, allows_root, max_depth } => {
                    position.depth < max_depth
                        && estimate_slow_start(state, peer.id) <= MAX_START_TIME
                        && (matches!(tier, Tier::Mirror | Tier::DeepMirror)
                            || allows_busy && tier == Tier::Busy
                            || allows_root
                                && (tier == Tier::Authority
                                    || tier == Tier::Remote && !state.progress.is_lagging()))
                }
                Urgency::Shallower { max_depth, allows_root } => {
                    position.depth < max_depth
                        && (matches!(tier, Tier::Mirror | Tier::DeepMirror)
                            || allows_root && tier == Tier::Authority)
                        && peer.count_failures(now) == 0
                        && failures < 0.5
                }
                Urgency::Required => tier <= Tier::Remote,
                Urgency::Overdue { may_preempt } => {
                    tier < Tier::Full
                        || may_preempt
                            && offer.min_priority
                                < compute_feed_priority(peer.id, own_id, request.stripe)
                }
            };
            if !is_acceptable
                || demand.parent == Some(peer.id)
                || position.depth >= TUNING.max_feed_depth
                || !request.is_met_by(own_id, peer.id, position)
            {
                return None;
            }
            let has_gap = request.after.is_some_and(|after| after < position.start);
            let rank =
                failures.round() as u32 + 2 * u32::from(tier == Tier::Full) + u32::from(has_gap);
            // A connection between zones may be too slow for a feed, so timeouts of chunks count less.
            let order = (
                rank,
                tier >= Tier::Remote,
                tier > Tier::Remote,
                !peer.is_in_zone,
                peer.count_failures(now),
                tier,
            );
            Some(((order, position.depth, total_load, self.rng.random::<u32>()), peer.id, max_load))
        });
        candidates.min().map(|(_, id, max_load)| (id, max_load))
    }

    fn add_failure(&mut self, peer: NodeId, weight: f64, now: Duration) {
        self.failures.entry(peer).or_insert(Meter::new(TUNING.long_period)).add_amount(weight, now);
    }
}

/// Returns the tier of a peer whose load would be `load`, and the greatest load of that tier.
fn classify_offer(
    peer: &Peer,
    (offer, position): (&FeedOffer, StripePosition),
    load: u16,
) -> (Tier, Option<u16>) {
    let capacity = offer.capacity.min(FULL_LOAD) + LOAD_TOLERANCE;
    let (is_near, is_mirror) = (peer.is_in_zone, peer.is_zone_mirror());
    let is_shallow = is_mirror && position.depth < TUNING.max_feed_depth / 3;
    let tiers = [
        (is_shallow, Tier::Mirror, capacity),
        (is_near && !is_mirror, Tier::Authority, capacity),
        (is_mirror, Tier::DeepMirror, capacity),
        (is_mirror, Tier::Busy, capacity + SPARE_LOAD),
        (is_near && !is_mirror, Tier::BusyAuthority, capacity + FULL_LOAD / 2),
        (!is_near, Tier::Remote, capacity),
        (true, Tier::Overloaded, offer.max_load),
    ];
    let tier = tiers
        .into_iter()
        .find(|&(is_match, _, max_load)| is_match && load <= max_load.min(offer.max_load));
    tier.map_or((Tier::Full, None), |(_, tier, max_load)| (tier, Some(max_load)))
}
