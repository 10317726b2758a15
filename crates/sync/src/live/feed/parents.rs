//! When a mirror looks for a parent in a stripe, and what it asks of one.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, CheckpointNumber, FeedRequest, Stripe, SyncMessage};

use super::Feed;
use crate::{
    events::Events,
    fetch::RetryBudget,
    live::{
        search::{Demand, Urgency},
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
    pub fn is_searching(&self) -> bool {
        self.list_parents().any(|parent| parent.is_none())
            || self.subscriptions.iter().any(|subscription| subscription.late_number.is_some())
    }

    /// Asks a peer for `stripe` if that has no parent, or one that is late or does not answer. Returns the
    /// next deadline.
    fn request_parent(
        &mut self,
        state: &State,
        events: &mut Events,
        stripe: Stripe,
        budget: &mut RetryBudget,
    ) -> Option<Duration> {
        let (now, subscription) = (state.now(), &self.subscriptions[stripe.index()]);
        let is_working = subscription.is_working();
        let is_slow = (subscription.parent.as_ref())
            .is_some_and(|parent| parent.score.is_slow(parent.position.depth));
        // The frames that a working parent has in flight would arrive twice.
        let is_replaceable =
            (is_slow || subscription.late_number.is_some()) && budget.is_available(state);
        let improvement = self.find_improvement(state, stripe).filter(|_| !is_slow);
        if subscription.request.is_some()
            || is_working && !is_replaceable && improvement.is_none()
            || state.list_usable_peers().next().is_none()
        {
            return None;
        } else if now < subscription.next_search_at {
            return Some(subscription.next_search_at);
        }
        let mut demand = self.create_demand(state, stripe);
        demand.urgency = improvement.unwrap_or(demand.urgency);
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
        let timeout = if self.is_link_busy(state) { TUNING.feed_timeout } else { CUT_INTERVAL };
        let subscription = &mut self.subscriptions[stripe.index()];
        subscription.next_search_at = now + TUNING.frame_delay / 2;
        subscription.next_review_at = now + self.search.draw_delay(TUNING.short_period);
        let Some((peer, max_load)) = choice else {
            if improvement.is_some() {
                return None;
            } else if subscription.active_at.is_some() {
                self.search.renew_offers(state, events, false);
            }
            return Some(subscription.next_search_at);
        };
        if is_working {
            let share = f64::from(self.shares.get(stripe)) / f64::from(FULL_LOAD);
            budget.charge_bytes(
                (2.0 * share * state.progress.estimate_checkpoint_bytes() as f64) as u64,
            );
        }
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

    /// Returns what would be better than a timely parent, if its review is due. Each failure leaves some mirrors
    /// deeper or in another zone's tree, and each level adds delay.
    fn find_improvement(&self, state: &State, stripe: Stripe) -> Option<Urgency> {
        let (subscription, position) =
            (&self.subscriptions[stripe.index()], self.log.get_position(stripe));
        let is_due = subscription.next_review_at <= state.now()
            && subscription.is_working()
            && subscription.late_number.is_none()
            && position.end.next() >= state.progress.target
            && !state.progress.is_lagging();
        let parent = state.peers.get(subscription.get_parent_id().filter(|_| is_due)?)?;
        let max_depth = position.depth.saturating_sub(parent.is_in_zone.into());
        (max_depth > 0).then_some(Urgency::Shallower { max_depth, allows_root: !parent.is_in_zone })
    }

    fn create_demand(&mut self, state: &State, stripe: Stripe) -> Demand {
        let (now, position) = (state.now(), self.log.get_position(stripe));
        let has_children = self.relay.list_children(stripe).next().is_some();
        let [required_at, overdue_at, gap_allowed_at] =
            self.schedule_search(state, stripe, has_children);
        let (subscription, is_busy) =
            (&self.subscriptions[stripe.index()], self.is_link_busy(state));
        let is_working = subscription.is_working();
        let late_number = subscription.late_number.filter(|_| is_working);
        let is_silent = subscription.compute_silence_time(Duration::ZERO) <= now;
        // All descendants of a failure are late, and must not all turn to the authorities.
        let is_root_child = position.depth <= 1;
        let urgency = match late_number {
            Some(_) if is_silent && !is_busy => Urgency::Required,
            Some(_) if !is_busy => Urgency::Optional {
                allows_busy: self.is_mostly_timely(state)
                    && position.end.0 + 4 <= state.progress.target.0,
                allows_root: is_root_child,
                max_depth: TUNING.max_feed_depth,
            },
            _ if is_working => Urgency::Optional {
                allows_busy: false,
                allows_root: !is_busy,
                max_depth: position.depth,
            },
            _ if now < required_at => Urgency::Deferred,
            _ if now < overdue_at => Urgency::Required,
            // A child that is replaced may have reads waiting, and this mirror has none yet.
            _ => Urgency::Overdue {
                may_preempt: !state.progress.is_lagging() && !is_busy
                    || overdue_at + TUNING.request_expiry <= now,
            },
        };
        // The children may need what this mirror has obtained otherwise.
        let end = position.end.min(state.progress.verified.number);
        let is_continuous =
            has_children && end.0 + RECENT_CHECKPOINT_COUNT / 2 >= self.admitted_through.0;
        let needed_after = end.max(self.admitted_through);
        // A parent that lacks the next checkpoint makes this mirror and its children fetch that.
        let allows_gap = !is_working && (subscription.active_at.is_none() || gap_allowed_at <= now);
        let request = FeedRequest {
            after: subscription.active_at.map(|_| if is_continuous { end } else { needed_after }),
            max_start: if allows_gap { CheckpointNumber(u64::MAX) } else { needed_after },
            min_end: late_number.unwrap_or_default(),
            position: has_children.then_some(position),
            ..FeedRequest::new(stripe)
        };
        Demand { request, parent: subscription.get_parent_id(), urgency }
    }

    /// Returns when the search in `stripe` becomes required, when overdue, and when it accepts a gap. The
    /// stripe's home relays go first, and the other mirrors find them.
    fn schedule_search(
        &mut self,
        state: &State,
        stripe: Stripe,
        has_children: bool,
    ) -> [Duration; 3] {
        let is_busy = self.is_link_busy(state);
        let subscription = &mut self.subscriptions[stripe.index()];
        let step = match subscription.active_at {
            None => TUNING.root_delay + 4 * estimate_root_round_trip(state),
            Some(_) if is_busy && !has_children => 2 * TUNING.timeout_margin,
            // Reads may be waiting for the stripe.
            Some(_) => TUNING.frame_delay,
        };
        let is_root_child =
            subscription.active_at.is_some() && self.log.get_position(stripe).depth <= 1;
        let [required_at, overdue_at] = *subscription.search_stages.get_or_insert_with(|| {
            let is_home = self.shares.is_home(state.node_id(), stripe);
            let delay = self.search.draw_delay(step) + step * u32::from(!is_home);
            let required_at = state.now() + delay * u32::from(!has_children && !is_root_child);
            [
                required_at,
                required_at + (2 * step).clamp(TUNING.timeout_margin, TUNING.feed_timeout),
            ]
        });
        [required_at, overdue_at, overdue_at + step]
    }
}

/// Returns the round trip between a mirror of this zone and its root; zero if there is no other mirror.
fn estimate_root_round_trip(state: &State) -> Duration {
    let authorities = state.list_usable_peers().filter(|peer| peer.id.is_authority());
    let round_trip = authorities.filter_map(|peer| peer.round_trip).min();
    let round_trip = round_trip.filter(|_| state.list_usable_peers().any(Peer::is_zone_mirror));
    round_trip.unwrap_or_default().min(TUNING.derive_max_round_trip())
}
