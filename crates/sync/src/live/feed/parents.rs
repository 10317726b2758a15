//! When a mirror looks for a parent in a stripe, and what it asks of one.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, FeedRequest, Stripe, StripePosition, SyncMessage};

use super::Feed;
use crate::{
    events::Events,
    fetch::RetryBudget,
    live::{
        search::{Demand, Tier, renew_offers},
        shares::FULL_LOAD,
        subscription::Subscription,
    },
    peers::Peer,
    progress::{Mode, RECENT_CHECKPOINT_COUNT},
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

impl Feed {
    /// Leaves the feed if the pool `overflows` while checkpoints wait for the store, since each further batch would
    /// evict one. Chunks replace it until the mirror has caught up, or its peers are too slow.
    pub fn apply_backpressure(&mut self, state: &State, overflows: bool) {
        let prefers_chunks = state.progress.is_lagging() && !state.progress.has_deficit();
        self.is_suspended = overflows || self.is_suspended && prefers_chunks;
    }

    /// Keeps a parent in each stripe. Returns the next deadline.
    pub fn advance_subscriptions(
        &mut self,
        state: &State,
        events: &mut Events,
        budget: &mut RetryBudget,
    ) -> Option<Duration> {
        let (now, mut deadline) = (state.now(), None);
        for stripe in Stripe::list_all() {
            let subscription = &mut self.subscriptions[stripe.index()];
            if state.progress.mode == Mode::CatchingUp
                || state.progress.snapshot.is_some()
                || self.shares.get(stripe) == 0
                || self.is_suspended
            {
                subscription.reset(events, now);
                continue;
            }
            let review_at = subscription.review_peers(state, events, &mut self.search);
            self.follow_parent(state, stripe);
            let search_at = self.request_parent(state, events, stripe, budget);
            deadline = find_next_deadline(now, [deadline, review_at, search_at]);
        }
        deadline
    }

    /// Tells whether this mirror needs its peers' offers.
    pub fn is_searching(&self, now: Duration) -> bool {
        self.subscriptions.iter().any(|subscription| {
            let delay = TUNING.timeout_margin * u32::from(subscription.active_at.is_some());
            subscription.search_times.is_some_and(|[started_at, _]| started_at + delay <= now)
        })
    }

    /// Asks a peer for `stripe` if that has no parent or a poor one, or if a better one may exist. Returns the
    /// next deadline.
    fn request_parent(
        &mut self,
        state: &State,
        events: &mut Events,
        stripe: Stripe,
        budget: &mut RetryBudget,
    ) -> Option<Duration> {
        let is_outlier = self.is_mostly_timely(state);
        let (now, subscription) = (state.now(), &mut self.subscriptions[stripe.index()]);
        if subscription.request.is_some() || state.list_usable_peers().next().is_none() {
            return None;
        }
        let is_working = subscription.is_working(state);
        if is_working {
            subscription.search_times = None;
        } else if subscription.search_times.is_none() {
            if subscription.parent.is_some() && !subscription.is_silent(state) {
                if !is_outlier && !budget.is_available(state) {
                    return None;
                }
                // The frames that this parent has in flight will arrive twice.
                let share = f64::from(self.shares.get(stripe)) / f64::from(FULL_LOAD);
                let checkpoint_bytes = state.progress.estimate_checkpoint_bytes() as f64;
                budget.charge_bytes((2.0 * share * checkpoint_bytes) as u64);
            }
            subscription.next_search_at = now;
        }
        if now < subscription.next_search_at {
            return Some(subscription.next_search_at);
        }
        // A timely parent is only compared with others now and then.
        let interval = match is_working {
            true => self.search.draw_delay(TUNING.short_period),
            false => TUNING.frame_delay / 2,
        };
        subscription.next_search_at = now + interval;
        let demand = match is_working {
            true => self.find_improvement(state, stripe),
            false => Some(self.widen_search(state, events, stripe)),
        };
        let Some(demand) = demand else { return Some(now + interval) };
        let get_own_load = |peer: &Peer| {
            let is_uncounted = |subscription: &&Subscription| {
                subscription.get_candidate() == Some(peer.id)
                    || (subscription.parent.as_ref()).is_some_and(|parent| {
                        parent.id == peer.id && peer.reported_at <= Some(parent.attached_at)
                    })
            };
            let uncounted = self.subscriptions.iter().filter(is_uncounted);
            uncounted.map(|other| self.shares.get(other.stripe)).sum()
        };
        let choice = self.search.choose_parent(state, (&demand, &self.shares), get_own_load);
        let timeout = if state.progress.is_lagging() { TUNING.probe_timeout } else { CUT_INTERVAL };
        let subscription = &mut self.subscriptions[stripe.index()];
        let Some((peer, max_load)) = choice else { return Some(now + interval) };
        // The live lane may need its handshakes first.
        let deadline =
            now + timeout + 4 * state.peers.estimate_reply_time(peer) + state.estimate_jitter();
        subscription.request = Some((peer, deadline));
        let held =
            self.log.list_held(stripe, demand.request.after.unwrap_or(self.admitted_through));
        let request = FeedRequest { held, max_load, ..demand.request };
        events.send_message(peer, SyncMessage::Subscribe(Box::new(request)));
        Some(deadline)
    }

    /// Returns what would be better than a timely parent. Each failure leaves some mirrors deeper,
    /// in another zone's tree or on an authority's uplink.
    fn find_improvement(&self, state: &State, stripe: Stripe) -> Option<Demand> {
        let (subscription, position) =
            (&self.subscriptions[stripe.index()], self.log.get_position(stripe));
        let is_due = position.end.next() >= state.progress.target && !state.progress.is_lagging();
        let parent = state.peers.get(subscription.get_parent_id().filter(|_| is_due)?)?;
        let (max_tier, max_depth) = if !parent.is_in_zone {
            (Tier::Authority, position.depth.saturating_add(1))
        } else if !parent.id.is_authority() {
            // One level is not worth a move.
            (Tier::Mirror, position.depth.saturating_sub(2))
        } else if !self.shares.is_home(state.node_id(), stripe) {
            (Tier::Mirror, 2)
        } else {
            return None;
        };
        let request = FeedRequest { may_replace: false, ..self.create_request(state, stripe) };
        let parent = Some(parent.id);
        let tiers = Tier::Mirror..=max_tier;
        Some(Demand { request, parent, tiers, allows_failed: false, max_depth, min_offer: None })
    }

    /// Returns the parents that the search in `stripe` accepts by now. The stripe's home relays go first, and
    /// the other mirrors find them.
    fn widen_search(&mut self, state: &State, events: &mut Events, stripe: Stripe) -> Demand {
        let (now, request) = (state.now(), self.create_request(state, stripe));
        let has_children = self.relay.list_children(stripe).next().is_some();
        let subscription = &mut self.subscriptions[stripe.index()];
        let is_urgent =
            subscription.active_at.is_some() && (!state.progress.is_lagging() || has_children);
        let step = match is_urgent {
            true => TUNING.frame_delay,
            // A home relay needs that long to obtain its first frames.
            false => {
                TUNING.stripe_deadline
                    + 2 * TUNING.frame_delay
                    + 4 * estimate_root_round_trip(state)
            }
        };
        let [started_at, widened_at] = *subscription.search_times.get_or_insert_with(|| {
            let is_home = self.shares.is_home(state.node_id(), stripe);
            let delay = self.search.draw_delay(step) + step * u32::from(!is_home);
            [now, now + delay * u32::from(!has_children)]
        });
        let is_delivering = subscription.parent.is_some() && !subscription.is_silent(state);
        let is_overdue = widened_at + (3 * step).min(TUNING.probe_timeout) <= now;
        let max_tier = match now.checked_sub(widened_at) {
            None => Tier::Mirror,
            Some(time) if time < TUNING.frame_delay => Tier::Authority,
            Some(_) if is_delivering || !is_overdue => Tier::Remote,
            // A child that is replaced may have reads waiting, and this mirror has none yet.
            Some(time) if time < TUNING.request_expiry && state.progress.is_lagging() => {
                Tier::Overloaded
            }
            Some(_) => Tier::Full,
        };
        // The whole subtree of a root's child would get deeper with it.
        let is_top = request.position.is_some_and(|position| position.depth <= 1);
        let min_tier = if is_top && max_tier == Tier::Authority { max_tier } else { Tier::Mirror };
        renew_offers(state, events, started_at, |peer| match peer.id.is_authority() {
            true => max_tier >= Tier::Authority,
            false => peer.is_in_zone || max_tier >= Tier::Remote,
        });
        let parent = subscription.parent.as_ref();
        let needed_after = parent.map(|parent| parent.position.end.max(self.admitted_through));
        let min_end = needed_after.map(|number| number.next().min(state.progress.verified.number));
        Demand {
            request,
            parent: parent.map(|parent| parent.id),
            tiers: min_tier..=max_tier,
            allows_failed: is_overdue,
            max_depth: u8::MAX - 1,
            min_offer: Some((started_at, min_end.unwrap_or_default())),
        }
    }

    fn create_request(&self, state: &State, stripe: Stripe) -> FeedRequest {
        let position = self.log.get_position(stripe);
        let has_children = self.relay.list_children(stripe).next().is_some();
        // The children may need what this mirror has obtained otherwise.
        let end = position.end.min(state.progress.verified.number);
        let is_continuous =
            has_children && end.0 + RECENT_CHECKPOINT_COUNT / 2 >= self.admitted_through.0;
        let after = if is_continuous { end } else { end.max(self.admitted_through) };
        FeedRequest {
            after: self.subscriptions[stripe.index()].active_at.map(|_| after),
            // Even a leaf must not outrank its parent, whose ancestors could then subscribe to it.
            position: Some(StripePosition {
                depth: if has_children { position.depth } else { u8::MAX },
                ..position
            }),
            ..FeedRequest::new(stripe)
        }
    }
}

/// Returns the round trip between a mirror of this zone and its root; zero if there is no other mirror.
fn estimate_root_round_trip(state: &State) -> Duration {
    let authorities = state.list_usable_peers().filter(|peer| peer.id.is_authority());
    let round_trip = authorities.filter_map(|peer| peer.round_trip).min();
    let round_trip = round_trip.filter(|_| state.list_usable_peers().any(Peer::is_zone_mirror));
    round_trip.unwrap_or_default().min(TUNING.derive_max_round_trip())
}
