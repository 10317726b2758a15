//! The sending side of the feed: which children a node takes, and what each is sent next.
//!
//! An applicant that finds no room may replace children that are stalled or have a lower priority.
//! Priorities differ from parent to parent and nobody can choose them, so mirrors that subscribe
//! everywhere keep only their share of the slots that others need.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, FeedOffer, FeedRequest, NodeId, Stripe, StripePosition, SyncMessage,
    compute_feed_priority,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{
    child::{Child, Delivery},
    log::{FeedLog, Record},
    shares::{FULL_LOAD, SPARE_LOAD, StripeShares},
};
use crate::{events::Events, state::State, tuning::TUNING};

/// The part of a measured uplink that is left for replays, replies and the node's own requests.
const REPLAY_LOAD: u16 = FULL_LOAD * 2 / 5;

#[derive(Debug)]
pub(super) struct Relay {
    rng: ChaCha8Rng,
    children: BTreeMap<(Stripe, NodeId), Child>,
    acknowledged_bytes: u64,
    /// The highest rate that an acknowledgement has shown since the last review, in bytes per second.
    delivery_rate: f64,
    /// The load that the uplink is expected to carry.
    capacity: u16,
    /// The load that it may carry, for children that find no other parent.
    max_load: u16,
    next_review_at: Duration,
    /// When most children were last found late.
    congested_at: Option<Duration>,
}

impl Relay {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (children, acknowledged_bytes, delivery_rate, next_review_at, congested_at) =
            Default::default();
        Self {
            rng,
            children,
            acknowledged_bytes,
            delivery_rate,
            capacity: FULL_LOAD,
            max_load: TUNING.max_feed_load,
            next_review_at,
            congested_at,
        }
    }

    pub fn has_child(&self, stripe: Stripe, peer: NodeId) -> bool {
        self.children.contains_key(&(stripe, peer))
    }

    pub fn list_children(&self, stripe: Stripe) -> impl Iterator<Item = NodeId> {
        self.children.keys().filter(move |key| key.0 == stripe).map(|key| key.1)
    }

    /// Lists the children of all stripes. With `is_active`, only those that acknowledge their markers.
    pub fn collect_children(&self, now: Duration, is_active: bool) -> BTreeSet<NodeId> {
        let is_included =
            |child: &Child| !is_active || !child.is_stalled(now, TUNING.probe_timeout);
        self.children.iter().filter(|(_, child)| is_included(child)).map(|(key, _)| key.1).collect()
    }

    pub fn measure_load(&self, shares: &StripeShares) -> u16 {
        self.sum_load(shares, |_| true)
    }

    fn sum_load(&self, shares: &StripeShares, is_counted: impl Fn(&Child) -> bool) -> u16 {
        let children = self.children.iter().filter(|(_, child)| is_counted(child));
        children.map(|(key, _)| shares.get(key.0)).fold(0, u16::saturating_add)
    }

    pub fn create_offer(
        &self,
        state: &State,
        shares: &StripeShares,
        positions: Vec<StripePosition>,
    ) -> FeedOffer {
        let priorities = self.children.values().map(|child| compute_priority(child, state));
        FeedOffer {
            loads: std::array::from_fn(|class| {
                self.sum_load(shares, |child| {
                    (child.class >= class || is_frozen(state)) && compute_priority(child, state) > 0
                })
            }),
            capacity: self.capacity.min(compute_capacity(state, shares)),
            max_load: self.max_load,
            min_priority: priorities.min().unwrap_or_default(),
            positions,
        }
    }

    /// `position` is absent unless this node relays the stripe.
    pub fn handle_request(
        &mut self,
        state: &State,
        events: &mut Events,
        (log, shares, position): (&FeedLog, &StripeShares, Option<StripePosition>),
        (peer, request): (NodeId, FeedRequest),
    ) {
        let (stripe, own_id) = (request.stripe, state.node_id());
        self.remove_child(stripe, peer);
        let rank = (
            shares.classify_child(own_id, peer, stripe),
            compute_feed_priority(own_id, peer, stripe),
        );
        let position = position.filter(|position| {
            request.is_met_by(peer, own_id, *position)
                && !peer.is_authority()
                && !state.peers.is_banned(peer)
                && self.make_room(state, events, shares, (&request, rank))
        });
        let Some(position) = position else {
            return events.send_message(peer, SyncMessage::FeedEnd(stripe));
        };
        let start = request.after.unwrap_or(position.end).max(position.start);
        let log = &log.stripes[stripe.index()];
        let cursors = log.first_cursor..log.get_end_cursor();
        let mut child = Child::new(cursors, rank, start, request.held, state.now());
        let position = StripePosition { end: position.end.min(start), ..position };
        events.send_message(peer, child.create_marker(position, self.rng.next_u64(), state.now()));
        self.children.insert((stripe, peer), child);
    }

    /// Returns whether the acknowledgement is that of a marker.
    pub fn handle_ack(&mut self, state: &State, peer: NodeId, nonce: u64) -> bool {
        let Some(delivery) = Stripe::list_all()
            .find_map(|stripe| self.children.get_mut(&(stripe, peer))?.handle_ack(state, nonce))
        else {
            return false;
        };
        if let Some(Delivery { byte_count, started_at, prior_bytes }) = delivery {
            self.acknowledged_bytes += byte_count;
            let elapsed = (state.now() - started_at).max(TUNING.frame_delay);
            let rate = (self.acknowledged_bytes - prior_bytes) as f64 / elapsed.as_secs_f64();
            self.delivery_rate = self.delivery_rate.max(rate);
        }
        true
    }

    pub fn get_child(&mut self, stripe: Stripe, peer: NodeId) -> Option<&mut Child> {
        self.children.get_mut(&(stripe, peer))
    }

    pub fn remove_child(&mut self, stripe: Stripe, peer: NodeId) {
        self.children.remove(&(stripe, peer));
    }

    /// Ends every subscription to this node.
    pub fn release_children(&mut self, events: &mut Events) {
        self.end_subscriptions(events, |_, _| true);
    }

    /// Sends each child what its window allows.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        log: &mut FeedLog,
        shares: &StripeShares,
    ) {
        self.end_subscriptions(events, |(stripe, peer), child| {
            state.peers.is_banned(peer)
                || child.is_stalled(state.now(), TUNING.request_expiry)
                || child.get_sent_through() < log.get_position(stripe).start
        });
        for stripe in Stripe::list_all() {
            // A frame that a child has received counts even after that child has left.
            let max_recipient_count = usize::from(TUNING.max_feed_load / shares.get(stripe).max(1));
            self.send_records(state, events, (log, stripe), max_recipient_count);
        }
    }

    fn send_records(
        &mut self,
        state: &State,
        events: &mut Events,
        (log, stripe): (&mut FeedLog, Stripe),
        max_recipient_count: usize,
    ) {
        let (ordered, log) = (&log.ordered, &mut log.stripes[stripe.index()]);
        let (position, end_cursor) = (log.position, log.get_end_cursor());
        let is_ready = |child: &Child| child.cursor < end_cursor && child.has_open_window();
        let children =
            self.children.iter_mut().filter(|(key, child)| key.0 == stripe && is_ready(child));
        let mut children = Vec::from_iter(children.map(|(key, child)| (key.1, child)));
        children
            .iter_mut()
            .for_each(|(_, child)| child.cursor = child.cursor.max(log.first_cursor));
        while let Some(cursor) = children.iter().map(|(_, child)| child.cursor).min()
            && let Some(record) = log.get_record(cursor)
        {
            let mut recipients = Vec::new();
            for (peer, child) in children.iter_mut().filter(|(_, child)| child.cursor == cursor) {
                child.cursor += 1;
                match record {
                    Record::Frame(frame, served)
                        if child.needs_frame(frame, ordered)
                            && !served.contains(peer)
                            && (served.len() < max_recipient_count
                                || cursor >= child.first_live_cursor) =>
                    {
                        served.push(*peer);
                        let (started_at, prior_bytes) = (state.now(), self.acknowledged_bytes);
                        let empty = Delivery { byte_count: 0, started_at, prior_bytes };
                        child.unmarked.get_or_insert(empty).byte_count +=
                            frame.count_bytes(state) as u64;
                        recipients.push(*peer);
                    }
                    &mut Record::Marker(end) if child.needs_marker(end) => {
                        let (position, nonce) =
                            (StripePosition { end, ..position }, self.rng.next_u64());
                        events
                            .send_message(*peer, child.create_marker(position, nonce, state.now()));
                    }
                    _ => {}
                }
            }
            if let Record::Frame(frame, _) = record
                && !recipients.is_empty()
                && let Some(frame) = frame.sign(state)
            {
                events.multicast_message(recipients, SyncMessage::Feed(frame));
            }
            children.retain(|(_, child)| is_ready(child));
        }
    }

    pub fn is_congested(&self, now: Duration) -> bool {
        self.congested_at.is_some_and(|time| now < time + TUNING.long_period)
    }

    /// Adapts the maximum load. While most children are late, the rate of their acknowledgements is that of
    /// the uplink. Delay alone shows nothing, since every burst and every replay causes some.
    /// `pace` is the rate of this node's own feed, as a multiple of the ledger's.
    pub fn review_load(
        &mut self,
        state: &State,
        events: &mut Events,
        shares: &StripeShares,
        pace: f64,
    ) {
        let (now, load) = (state.now(), self.measure_load(shares));
        if now < self.next_review_at {
            return;
        }
        self.next_review_at = now + CUT_INTERVAL;
        let rate = mem::take(&mut self.delivery_rate);
        let late_load = self.sum_load(shares, |child| child.is_late);
        let uplink_load = (f64::from(FULL_LOAD) * rate / state.progress.get_ledger_rate()) as u16;
        let usable_load = uplink_load.saturating_sub(REPLAY_LOAD);
        if late_load <= load / 2 || rate == 0.0 {
            // Mirrors that find no other parent all turn to an authority, so it waits longer.
            let hold_time =
                if state.is_authority() { TUNING.long_period } else { TUNING.short_period };
            let is_calm =
                late_load == 0 && self.congested_at.is_none_or(|time| time + hold_time <= now);
            let trial_load = if is_calm { load + shares.get_largest() } else { 0 };
            self.capacity =
                if self.is_congested(now) { self.capacity.max(usable_load) } else { self.max_load };
            self.max_load =
                self.max_load.max(usable_load).max(trial_load).min(TUNING.max_feed_load);
            return;
        }
        // In a general overload this node's own feed is as slow, and children would find no other parent.
        let is_own_limit =
            !state.is_authority() && !state.progress.is_lagging() && pace <= TUNING.required_pace;
        let demand = f64::from(load.min(FULL_LOAD)) * pace.min(1.0);
        let is_thin = is_own_limit && f64::from(uplink_load) * TUNING.required_pace < demand;
        let usual_load = (compute_capacity(state, shares) + SPARE_LOAD).min(self.max_load);
        let min_load = if is_thin { 0 } else { usual_load };
        (self.max_load, self.congested_at) =
            (usable_load.clamp(min_load, TUNING.max_feed_load), Some(now));
        self.capacity = if is_own_limit { self.max_load.min(usable_load) } else { self.max_load };
        tracing::debug!(load, uplink_load, "most feed children are late");
        if load > uplink_load || state.is_authority() {
            self.shed_children(state, events, shares);
        }
    }

    /// Ends subscriptions beyond the maximum load. A child whose stripe has another here goes first, since
    /// that one can take it over. Any other child of an authority could only move to the next authority.
    fn shed_children(&mut self, state: &State, events: &mut Events, shares: &StripeShares) {
        while self.measure_load(shares) > self.max_load {
            let is_only_child = |stripe| self.list_children(stripe).nth(1).is_none();
            let keys = self.list_by_priority(state).into_iter().map(|(_, key)| key);
            let keys = keys.filter(|key| !(state.is_authority() && is_only_child(key.0)));
            let Some(lowest) = keys.min_by_key(|key| {
                let child = &self.children[key];
                (child.class > 0 && is_only_child(key.0), !child.is_late)
            }) else {
                return;
            };
            self.end_subscriptions(events, |key, _| key == lowest);
        }
    }

    /// Returns whether the load allows for `request`, after the end of any subscriptions that it replaces.
    fn make_room(
        &mut self,
        state: &State,
        events: &mut Events,
        shares: &StripeShares,
        (request, (class, priority)): (&FeedRequest, (usize, u16)),
    ) -> bool {
        let max_load = self.max_load.min(request.max_load.unwrap_or(u16::MAX));
        let mut load = self.measure_load(shares).saturating_add(shares.get(request.stripe));
        let mut replaced = Vec::new();
        for ((is_active, other_class, other_priority), key) in self.list_by_priority(state) {
            let is_replaceable = !is_active
                || other_class < class && !is_frozen(state)
                || request.max_load.is_none() && other_priority < priority;
            if load > max_load && is_replaceable && request.may_replace {
                load -= shares.get(key.0);
                replaced.push(key);
            }
        }
        let has_room = load <= max_load && shares.get(request.stripe) > 0;
        self.end_subscriptions(events, |key, _| has_room && replaced.contains(&key));
        has_room
    }

    /// Lists the children in the order in which they are replaced.
    fn list_by_priority(&self, state: &State) -> Vec<(ChildRank, (Stripe, NodeId))> {
        let rank_child =
            |child: &Child| (compute_priority(child, state) > 0, child.class, child.priority);
        let mut keys =
            Vec::from_iter(self.children.iter().map(|(&key, child)| (rank_child(child), key)));
        keys.sort_unstable();
        keys
    }

    fn end_subscriptions(
        &mut self,
        events: &mut Events,
        is_ended: impl Fn((Stripe, NodeId), &Child) -> bool,
    ) {
        for ((stripe, peer), _) in self.children.extract_if(.., |&key, child| is_ended(key, child))
        {
            events.send_message(peer, SyncMessage::FeedEnd(stripe));
        }
    }
}

/// A stalled child has the lowest priority, which is zero.
fn compute_priority(child: &Child, state: &State) -> u16 {
    let timeout = if is_frozen(state) || state.is_authority() {
        TUNING.request_expiry
    } else {
        TUNING.probe_timeout
    };
    if child.is_stalled(state.now(), timeout) { 0 } else { child.priority.max(1) }
}

/// Whether the child still acknowledges, its class, and its priority. The lowest is replaced first.
type ChildRank = (bool, usize, u16);

/// A lagging relay keeps its children. They probably lag too, and each move would cost a replay.
fn is_frozen(state: &State) -> bool {
    state.progress.is_lagging()
}

/// An authority needs its uplink for the commitment streams, and for its minimum rate of replies.
fn compute_capacity(state: &State, shares: &StripeShares) -> u16 {
    match state.is_authority() {
        true => shares.get_largest().max(FULL_LOAD / 2),
        false => FULL_LOAD,
    }
}
