//! The choice of a parent for one stripe.
//!
//! A mirror takes the shallowest parent that has room, counting only the children that it could not
//! replace. Each stripe's home relays so form the top of its tree, without any roster. Where they are too
//! few, as for a busy stripe, the spare capacity of other mirrors carries the rest.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use quorumsync_types::{
    CheckpointNumber, FeedOffer, FeedRequest, NodeId, StripePosition, compute_feed_priority,
};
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
const MAX_START_TIME: Duration = TUNING.probe_timeout.saturating_mul(4);

/// Returns how long a new connection to `peer` stays in TCP's slow start.
pub(super) fn estimate_slow_start(state: &State, peer: NodeId) -> Duration {
    TUNING.timeout_margin + 12 * state.get_round_trip(peer)
}

/// What a parent must offer.
#[derive(Debug)]
pub(super) struct Demand {
    pub request: FeedRequest,
    pub parent: Option<NodeId>,
    pub tiers: RangeInclusive<Tier>,
    /// Whether it may have failed as a parent of late.
    pub allows_failed: bool,
    /// The parent's depth is below this.
    pub max_depth: u8,
    /// Its offer is at least this new, and reaches this checkpoint. Without them, any offer will do and the
    /// parent checks its rank.
    pub min_offer: Option<(Duration, CheckpointNumber)>,
}

/// The kinds of parent, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// A shallow mirror in the zone, within its capacity.
    Mirror,
    Authority,
    /// A mirror in the zone that is deeper, or a little beyond its capacity. Views are partial, so not all capacity is found.
    BusyMirror,
    BusyAuthority,
    /// A node in another zone, within its capacity.
    Remote,
    /// Any node, up to its maximum load.
    Overloaded,
    /// A node that has to end other subscriptions.
    Full,
}

/// Polls the peers that `is_polled` selects for offers that are newer than `needed_at`. Repeated calls poll
/// them again at doubling intervals.
pub(super) fn renew_offers(
    state: &State,
    events: &mut Events,
    needed_at: Duration,
    is_polled: impl Fn(&Peer) -> bool,
) {
    let now = state.now();
    let fresh_at = needed_at
        .max((needed_at + (now - needed_at) / 2).min(now.saturating_sub(TUNING.timeout_margin)));
    for peer in state.list_usable_peers().filter(|peer| is_polled(peer)) {
        if peer.polled_at.is_none() && peer.reported_at < Some(fresh_at) {
            events.emit(Event::Poll { id: peer.id, follow: peer.is_followed });
        }
    }
}

#[derive(Debug)]
pub(super) struct ParentSearch {
    rng: ChaCha8Rng,
    /// How often each peer has recently failed as a parent, or refused to be one.
    failures: BTreeMap<NodeId, Meter>,
}

impl ParentSearch {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, failures: BTreeMap::new() }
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
            match demand.min_offer {
                Some((time, end)) if peer.reported_at < Some(time) || position.end < end => {
                    return None;
                }
                Some(_) => {}
                None => position.end = state.progress.target.next(),
            }
            let failures = self.failures.get(&peer.id).map_or(0.0, |meter| meter.get_sum(now));
            let added_load = get_own_load(peer) + shares.get(request.stripe);
            let class = shares.classify_child(peer.id, own_id, request.stripe)
                * usize::from(request.may_replace);
            let [total_load, load] =
                [0, class].map(|class| offer.loads[class].saturating_add(added_load));
            let (tier, max_load) = classify_offer(peer, (offer, position), load);
            let has_gap = request.after.is_some_and(|after| after < position.start);
            let is_optional = *demand.tiers.end() == Tier::Mirror || demand.min_offer.is_none();
            if !demand.tiers.contains(&tier)
                || !demand.allows_failed && failures >= 0.5
                || is_optional && peer.count_failures(now) >= 2
                || tier == Tier::Full
                    && compute_feed_priority(peer.id, own_id, request.stripe) <= offer.min_priority
                || demand.parent.is_some()
                    && (has_gap || estimate_slow_start(state, peer.id) > MAX_START_TIME)
                || demand.parent == Some(peer.id)
                || position.depth >= demand.max_depth
                || !request.is_met_by(own_id, peer.id, position)
            {
                return None;
            }
            let rank = failures.round() as u32
                + 2 * u32::from(tier == Tier::Full)
                + u32::from(has_gap)
                + u32::from(position.end.next() < state.progress.stored.number);
            // A replay gains by its parent's spare uplink, which matters more than depth.
            let is_replay = state.progress.is_lagging() && request.after.is_some();
            let is_busy = is_replay && total_load > FULL_LOAD + LOAD_TOLERANCE;
            // A connection between zones may be too slow for a feed, so timeouts of chunks count less.
            let order = (
                rank,
                tier >= Tier::Remote,
                tier > Tier::Remote,
                !peer.is_in_zone,
                peer.count_failures(now),
                is_busy,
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
    // Each level may delay the stripe by about one frame.
    let delay = TUNING.frame_delay * (u32::from(position.depth) + 1);
    let [is_shallow, is_timely] = [1, 2].map(|count| delay < TUNING.stripe_deadline * count);
    let tiers = [
        (is_mirror && is_shallow, Tier::Mirror, capacity),
        (is_near && !is_mirror, Tier::Authority, capacity),
        (is_mirror && is_timely, Tier::BusyMirror, capacity + SPARE_LOAD),
        (is_near && !is_mirror, Tier::BusyAuthority, capacity + FULL_LOAD / 2),
        (!is_near, Tier::Remote, capacity),
        (true, Tier::Overloaded, offer.max_load),
    ];
    let tier = tiers
        .into_iter()
        .find(|&(is_match, _, max_load)| is_match && load <= max_load.min(offer.max_load));
    tier.map_or((Tier::Full, None), |(_, tier, max_load)| (tier, Some(max_load)))
}
