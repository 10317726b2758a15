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
    tuning::TUNING,
};

/// A marker is due with each checkpoint.
const MARKER_TIMEOUT: Duration = CUT_INTERVAL.saturating_add(TUNING.frame_delay);

/// Distinguishes a dead parent from one that has nothing to relay. A host that loses power closes no
/// connection.
#[derive(Clone, Copy, Debug)]
enum Liveness {
    Streaming { poll_at: Duration },
    Polled { polled_at: Duration },
    Unresponsive { polled_at: Duration },
}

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
    liveness: Liveness,
}

impl Parent {
    /// Returns when a new connection has left TCP's slow start.
    pub fn estimate_settling_time(&self, state: &State) -> Duration {
        self.attached_at + estimate_slow_start(state, self.id)
    }

    /// Tells whether slow start on a long path lasts longer than any checkpoint should wait.
    pub fn is_starting(&self, state: &State) -> bool {
        !self.has_predecessor
            && self.estimate_settling_time(state) > state.now() + TUNING.feed_timeout
    }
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
    /// The oldest waiting checkpoint, if the parent is late with it.
    pub late_number: Option<CheckpointNumber>,
    /// The last checkpoint that a parent has marked without sending its batches.
    pub withheld_number: CheckpointNumber,
    pub next_search_at: Duration,
    /// When a timely parent is next compared with shallower ones.
    pub next_review_at: Duration,
    /// When the present search becomes required, and when overdue.
    pub search_stages: Option<[Duration; 2]>,
}

impl Subscription {
    pub fn new(stripe: Stripe) -> Self {
        let (parent, request, former_peers, active_at, late_number, withheld_number) =
            Default::default();
        let (next_search_at, next_review_at, search_stages) = Default::default();
        Self {
            stripe,
            parent,
            request,
            former_peers,
            active_at,
            late_number,
            withheld_number,
            next_search_at,
            next_review_at,
            search_stages,
        }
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

    fn is_unresponsive(&self) -> bool {
        matches!(self.parent, Some(Parent { liveness: Liveness::Unresponsive { .. }, .. }))
    }

    /// Tells whether the stripe has a parent that answers.
    pub fn is_working(&self) -> bool {
        self.parent.is_some() && !self.is_unresponsive()
    }

    /// Returns when the stripe counts as silent, if it delivers nothing after `since`.
    pub fn compute_silence_time(&self, since: Duration) -> Duration {
        since.max(self.active_at.unwrap_or_default()) + CUT_INTERVAL + TUNING.timeout_margin
    }

    /// Notes that the parent has sent a frame or a part of one.
    pub fn record_frame(&mut self, now: Duration) {
        if let Some(parent) = &mut self.parent {
            parent.liveness = Liveness::Streaming { poll_at: now + TUNING.timeout_margin };
            self.active_at = Some(now);
        }
    }

    /// Takes a marker of the parent. Only one that advances shows progress.
    pub fn record_marker(&mut self, position: StripePosition, now: Duration) {
        let Some(parent) = &mut self.parent else { return };
        if position.end > parent.position.end {
            (parent.position.end, parent.position.depth) = (position.end, position.depth);
            parent.liveness = Liveness::Streaming { poll_at: now + MARKER_TIMEOUT };
            self.active_at = Some(now);
        }
    }

    /// Makes the candidate the parent. `position` is from its first marker.
    pub fn attach_candidate(&mut self, position: StripePosition, has_gap: bool, now: Duration) {
        if let Some((id, _)) = self.request.take() {
            let (score, liveness) =
                (Score::default(), Liveness::Streaming { poll_at: now + MARKER_TIMEOUT });
            self.parent = Some(Parent {
                id,
                attached_at: now,
                position,
                has_gap,
                has_predecessor: self.active_at.is_some(),
                score,
                liveness,
            });
            (self.active_at, self.search_stages) = (Some(now), None);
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
        (self.active_at, self.next_search_at, self.search_stages) = (Some(now), now, None);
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
        (self.active_at, self.search_stages) = (None, None);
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
        if parent.score.is_poor(parent.position.depth) {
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
            search.renew_offers(state, events, !state.progress.is_lagging());
            self.cancel_request(events, now);
        }
        match &self.parent {
            Some(parent) if state.peers.is_banned(parent.id) => {
                self.leave_parent(events, now);
            }
            Some(parent) if parent.score.is_poor(parent.position.depth) => {
                self.replace_parent(state, events, search)
            }
            _ => {}
        }
        let deadline = self.check_liveness(state, events, search);
        deadline.into_iter().chain(self.request.map(|(_, deadline)| deadline)).min()
    }

    /// Polls a parent whose frames have stopped. Returns the next deadline.
    fn check_liveness(
        &mut self,
        state: &State,
        events: &mut Events,
        search: &mut ParentSearch,
    ) -> Option<Duration> {
        let (now, parent) = (state.now(), self.parent.as_mut()?);
        let peer = state.peers.get(parent.id)?;
        if matches!(parent.liveness, Liveness::Streaming { poll_at } if poll_at <= now) {
            events.emit(Event::Poll { id: parent.id, follow: peer.is_followed });
            parent.liveness = Liveness::Polled { polled_at: now };
        }
        match parent.liveness {
            Liveness::Streaming { poll_at } => return Some(poll_at),
            Liveness::Polled { polled_at } | Liveness::Unresponsive { polled_at }
                if peer.reported_at > Some(polled_at) =>
            {
                // The ledger is idle, or a missing checkpoint will show a later failure.
                parent.liveness = Liveness::Streaming { poll_at: now + TUNING.short_period };
                return Some(now + TUNING.short_period);
            }
            Liveness::Polled { polled_at } => {
                let path_time =
                    2 * state.peers.estimate_reply_time(parent.id) + state.estimate_jitter();
                // No read is waiting for a lagging mirror, whose link may be full.
                let timeout = if state.progress.is_lagging() {
                    TUNING.feed_timeout
                } else {
                    TUNING.timeout_margin
                };
                let deadline = polled_at + timeout + path_time;
                if now < deadline {
                    return Some(deadline);
                }
                parent.liveness = Liveness::Unresponsive { polled_at };
                search.renew_offers(state, events, true);
                self.search_stages = None;
                self.next_search_at = now + Duration::from_micros(1);
                return Some(self.next_search_at);
            }
            Liveness::Unresponsive { .. } => {}
        }
        None
    }
}
