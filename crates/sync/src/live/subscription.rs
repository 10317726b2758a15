//! A mirror's parent in one stripe.
//!
//! A parent that is late or does not answer is kept until another has accepted. Only invalid frames
//! count against it; otherwise it just loses rank.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, IncidentKind, NodeId, Stripe, StripePosition, SyncMessage,
};

use super::{
    score::Score,
    search::{ParentSearch, estimate_slow_start},
};
use crate::{
    events::{Event, Events},
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

#[derive(Debug)]
pub(super) struct Parent {
    pub id: NodeId,
    pub attached_at: Duration,
    /// From its last marker.
    pub position: StripePosition,
    /// Whether it does not supply the checkpoints that directly follow those of its predecessor.
    pub has_gap: bool,
    /// Without one, the mirror has been fetching chunks, and can go on with that.
    has_predecessor: bool,
    pub score: Score,
}

#[derive(Debug)]
pub(super) struct Subscription {
    pub stripe: Stripe,
    pub parent: Option<Parent>,
    /// The peer that was asked to become the parent, and the deadline of its answer.
    pub request: Option<(NodeId, Duration)>,
    /// Earlier parents and candidates, whose frames may still be in flight, with the time of the parting.
    /// They are no longer of use if the flag is unset, but may yield a proof.
    pub former_peers: BTreeMap<NodeId, (Duration, bool)>,
    /// When the stripe last delivered anything, or lost its parent. `None` until it has had one.
    pub active_at: Option<Duration>,
    pub next_search_at: Duration,
    /// When the present search began, and when it goes beyond the mirrors of the zone.
    pub search_times: Option<[Duration; 2]>,
}

impl Subscription {
    pub fn new(stripe: Stripe) -> Self {
        let (parent, request, former_peers, active_at) = Default::default();
        let (next_search_at, search_times) = Default::default();
        Self { stripe, parent, request, former_peers, active_at, next_search_at, search_times }
    }

    pub fn get_parent_id(&self) -> Option<NodeId> {
        self.parent.as_ref().map(|parent| parent.id)
    }

    pub fn get_candidate(&self) -> Option<NodeId> {
        self.request.map(|(peer, _)| peer)
    }

    /// Tells whether frames of checkpoint `number` may yet arrive.
    pub fn is_expecting(&self, number: CheckpointNumber) -> bool {
        let is_beyond = |parent: &Parent| parent.position.start.max(parent.position.end) < number;
        self.active_at.is_some() && self.parent.as_ref().is_none_or(is_beyond)
    }

    /// Tells whether the first parent's slow start on a long path lasts longer than any checkpoint should wait.
    pub fn is_starting(&self, state: &State) -> bool {
        self.parent.as_ref().is_some_and(|parent| {
            let settled_at = parent.attached_at + estimate_slow_start(state, parent.id);
            !parent.has_predecessor && settled_at > state.now() + TUNING.probe_timeout
        })
    }

    /// Returns what distance and this mirror's own link add to any wait for the parent.
    pub fn estimate_path_time(&self, state: &State) -> Duration {
        let round_trip = self.get_parent_id().map(|id| state.get_round_trip(id));
        2 * round_trip.unwrap_or_default() + state.peers.estimate_link_delay()
    }

    /// Tells whether the stripe has a parent that is not to be replaced.
    pub fn is_working(&self, state: &State) -> bool {
        !self.is_silent(state)
            && (self.parent.as_ref())
                .is_some_and(|parent| !parent.score.is_poor(parent.position.depth))
    }

    /// Returns from when the stripe has no parent that answers, unless that sends something before.
    pub fn find_silence_time(&self, state: &State) -> Option<Duration> {
        let Some(parent) = &self.parent else { return self.active_at };
        let peer = state.peers.get(parent.id)?;
        let heard_at = peer.polled_at?.max(peer.reported_at.max(self.active_at)?);
        // No read is waiting for a lagging mirror, whose link may be full.
        let timeout =
            if state.progress.is_lagging() { TUNING.probe_timeout } else { 2 * TUNING.frame_delay };
        Some(
            heard_at
                + timeout
                + 2 * state.peers.estimate_reply_time(parent.id)
                + state.estimate_jitter() / 2,
        )
    }

    pub fn is_silent(&self, state: &State) -> bool {
        self.find_silence_time(state).is_some_and(|time| time <= state.now())
    }

    /// Polls the parent at `time`, unless it has sent anything by then. That tells a parent that has failed from
    /// one that has nothing to relay: a host that hangs closes no connection. Returns the next deadline.
    pub fn poll_parent(
        &self,
        state: &State,
        events: &mut Events,
        time: Duration,
    ) -> Option<Duration> {
        let peer = state.peers.get(self.get_parent_id()?)?;
        if state.now() < time {
            return Some(time);
        } else if peer.polled_at.is_none() && peer.reported_at.max(self.active_at) < Some(time) {
            events.emit(Event::Poll { id: peer.id, follow: peer.is_followed });
            return Some(state.now() + TUNING.frame_delay);
        }
        self.find_silence_time(state)
    }

    /// Takes a marker of the parent. Only one that advances shows progress.
    pub fn record_marker(&mut self, position: StripePosition, now: Duration) {
        let Some(parent) = &mut self.parent else { return };
        if position.end > parent.position.end {
            (parent.position.end, parent.position.depth) = (position.end, position.depth);
            self.active_at = Some(now);
        }
    }

    /// Makes the candidate the parent. `position` is from its first marker.
    pub fn attach_candidate(
        &mut self,
        position: StripePosition,
        has_gap: bool,
        [now, review_at]: [Duration; 2],
    ) {
        if let Some((id, _)) = self.request.take() {
            self.parent = Some(Parent {
                id,
                attached_at: now,
                position,
                has_gap,
                has_predecessor: self.active_at.is_some(),
                score: Score::default(),
            });
            (self.active_at, self.search_times) = (Some(now), None);
            self.next_search_at = review_at;
        }
    }

    pub fn cancel_request(&mut self, events: &mut Events, now: Duration) {
        if let Some((peer, _)) = self.request.take() {
            self.former_peers.insert(peer, (now, true));
            events.send_message(peer, SyncMessage::Unsubscribe(self.stripe));
        }
    }

    /// Forgets the parent, whose frames in flight remain of use.
    pub fn remove_parent(&mut self, now: Duration) -> Option<Parent> {
        let parent = self.parent.take()?;
        tracing::debug!(parent = %parent.id, stripe = self.stripe.index(), "leaving a feed parent");
        self.former_peers.insert(parent.id, (now, true));
        (self.active_at, self.next_search_at, self.search_times) = (Some(now), now, None);
        Some(parent)
    }

    pub fn leave_parent(&mut self, events: &mut Events, now: Duration) -> Option<Parent> {
        let parent = self.remove_parent(now)?;
        events.send_message(parent.id, SyncMessage::Unsubscribe(self.stripe));
        Some(parent)
    }

    /// Leaves the stripe. The next parent replays nothing.
    pub fn reset(&mut self, events: &mut Events, now: Duration) {
        self.cancel_request(events, now);
        self.leave_parent(events, now);
        (self.active_at, self.search_times) = (None, None);
    }

    /// Leaves a parent that has failed.
    pub fn replace_parent(
        &mut self,
        state: &State,
        events: &mut Events,
        search: &mut ParentSearch,
    ) {
        let Some(parent) = self.leave_parent(events, state.now()) else { return };
        events.counters.feed_parents_replaced += 1;
        search.record_failed_feed(state, parent.id);
        if parent.score.is_harmful(parent.position.depth) {
            events.emit(Event::Timeout(parent.id));
            self.former_peers.insert(parent.id, (state.now(), false));
            // A relay cannot check what its root has signed.
            if let Some(fault) = parent.score.fault.filter(|_| parent.id.is_authority()) {
                events.report_incident(parent.id, IncidentKind::PoorFeed, fault);
            }
        }
    }

    /// Gives up on a candidate that does not answer, and on a parent that is banned or poor. Returns the
    /// next deadline.
    pub fn review_peers(
        &mut self,
        state: &State,
        events: &mut Events,
        search: &mut ParentSearch,
    ) -> Option<Duration> {
        let now = state.now();
        self.former_peers.retain(|_, (time, _)| now < *time + TUNING.request_expiry);
        if let Some((peer, _)) = self.request.filter(|&(_, deadline)| deadline <= now) {
            events.emit(Event::Timeout(peer));
            events.emit(Event::ForgetFeedOffer(peer));
            search.record_failed_feed(state, peer);
            self.cancel_request(events, now);
        }
        match &self.parent {
            Some(parent) if state.peers.is_banned(parent.id) => {
                self.leave_parent(events, now);
            }
            Some(parent) if parent.score.is_harmful(parent.position.depth) => {
                self.replace_parent(state, events, search)
            }
            _ => {}
        }
        // A marker is due with each checkpoint.
        let poll_at = self.active_at.unwrap_or_default() + CUT_INTERVAL + TUNING.frame_delay;
        let deadline = self.poll_parent(state, events, poll_at);
        find_next_deadline(now, [deadline, self.request.map(|(_, deadline)| deadline)])
    }
}
