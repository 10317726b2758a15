//! The receiving side of the feed: choosing a parent, and replacing one whose feed fails.
//!
//! Only invalid frames count against a parent. One that is slow or silent just loses rank.

use std::time::Duration;

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, FeedBatch, FeedFrame, IncidentKind, Manifest, NodeId,
    Signed, SyncMessage, UpdateDigest, encoded_len,
};
use rand_chacha::ChaCha8Rng;

use super::{has_root, pool::compute_pool_capacity, search::ParentSearch};
use crate::{
    events::{Event, Events},
    peers::Peer,
    progress::Mode,
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
    verification::verify_frame,
};

/// Distinguishes a dead parent from one that has nothing to relay. A host that loses power closes no
/// connection.
#[derive(Clone, Copy, Debug)]
enum Liveness {
    Idle,
    Streaming { poll_at: Duration },
    Polled { polled_at: Duration },
}

#[derive(Debug)]
struct Parent {
    id: NodeId,
    /// From the root, or from the ancestor that has lost its feed, to the parent.
    path: Vec<NodeId>,
    /// Whether `path` has lacked a root since `failure_score` was last zero.
    has_reported_root_loss: bool,
    /// The last checkpoint of the parent's pushes, which follow the frames of their updates.
    pushed_through: CheckpointNumber,
    /// A window beyond this is a reply, which may precede the frames of its checkpoints.
    complete_through: CheckpointNumber,
    /// A new parent has not sent the updates of the next few checkpoints, so those are not judged.
    warm_up_through: Option<CheckpointNumber>,
    /// A checkpoint that the feed failed to supply adds two, and any other subtracts one.
    failure_score: u32,
    last_failure: CheckpointNumber,
    /// Received bytes that certified checkpoints do not account for.
    surplus_bytes: usize,
    liveness: Liveness,
    frame_received_at: Option<Duration>,
}

#[derive(Debug)]
enum Phase {
    Searching,
    Requested { peer: NodeId, deadline: Duration },
    Attached(Parent),
}

#[derive(Debug)]
pub(crate) struct Subscription {
    search: ParentSearch,
    phase: Phase,
    previous_parent: Option<NodeId>,
    next_search_at: Duration,
    /// The tag of the newest batch, from which the next parent resumes.
    last_commitment: Option<CommitmentDigest>,
    /// This mirror takes no parent until it has stored this checkpoint.
    suspended_through: CheckpointNumber,
}

impl Subscription {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (next_search_at, last_commitment, suspended_through) = Default::default();
        Self {
            search: ParentSearch::new(rng),
            phase: Phase::Searching,
            previous_parent: None,
            next_search_at,
            last_commitment,
            suspended_through,
        }
    }

    pub fn parent(&self) -> Option<NodeId> {
        self.get_attached().map(|parent| parent.id)
    }

    /// Returns the relays above this mirror; none while it has no parent or is about to replace it.
    pub fn get_ancestors(&self) -> &[NodeId] {
        // After a root loss the children have seen a path without a root. Repeating that would count
        // against this mirror, for longer at each level of the tree.
        let is_kept = |parent: &&Parent| {
            parent.has_reported_root_loss || parent.failure_score + 2 < 2 * TUNING.max_feed_failures
        };
        self.get_attached().filter(is_kept).map_or(&[], |parent| &parent.path)
    }

    /// Returns the parent, or the peer that was asked to become it.
    pub fn get_upstream_peer(&self) -> Option<NodeId> {
        match self.phase {
            Phase::Requested { peer, .. } => Some(peer),
            _ => self.parent(),
        }
    }

    /// Returns the last checkpoint that the parent has pushed. It pushes them in order.
    pub fn get_pushed_through(&self) -> Option<CheckpointNumber> {
        self.get_attached().map(|parent| parent.pushed_through)
    }

    pub fn is_streaming(&self, now: Duration) -> bool {
        let received_at = self.get_attached().and_then(|parent| parent.frame_received_at);
        received_at.is_some_and(|time| now < time + TUNING.feed_timeout / 2)
    }

    /// Returns the next deadline.
    pub fn advance(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let now = state.now();
        if state.progress.mode == Mode::CatchingUp
            || state.progress.stored.number < self.suspended_through
        {
            self.cancel_subscription(state, events);
            self.search.reset_delay();
            return None;
        }
        match self.phase {
            Phase::Attached(Parent { id, .. }) if state.peers.is_banned(id) => {
                self.cancel_subscription(state, events)
            }
            Phase::Requested { peer, deadline } if deadline <= now => {
                events.emit(Event::Timeout(peer));
                events.emit(Event::ForgetFeedOffer(peer));
                self.search.record_failed_feed(state, peer);
                self.cancel_subscription(state, events);
            }
            _ => {}
        }
        let liveness_deadline = self.check_liveness(state, events);
        if matches!(self.phase, Phase::Searching) && self.next_search_at <= now {
            self.next_search_at = now + TUNING.frame_delay;
            if let Some((peer, offer)) = self.search.choose_parent(state) {
                // The live lane may need its handshakes first.
                let deadline =
                    now + TUNING.feed_timeout + 4 * state.peers.estimate_reply_time(peer);
                self.phase = Phase::Requested { peer, deadline };
                let request = if offer.has_free_slot() {
                    SyncMessage::Subscribe
                } else {
                    SyncMessage::Preempt
                };
                events.send_message(peer, request(self.last_commitment));
            }
        }
        match self.phase {
            Phase::Searching => Some(self.next_search_at),
            Phase::Requested { deadline, .. } => Some(deadline),
            Phase::Attached(_) => liveness_deadline,
        }
    }

    /// Returns whether `peer` is upstream.
    pub fn handle_path(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        path: Vec<NodeId>,
    ) -> bool {
        if self.get_upstream_peer() != Some(peer) {
            return false;
        }
        let is_acceptable = (has_root(&path) || self.parent().is_some())
            && path.last() == Some(&peer)
            && path.len() <= TUNING.max_feed_depth
            && !path.contains(&state.node_id());
        if !is_acceptable {
            self.search.record_refusal(peer, state.now());
            events.emit(Event::ForgetFeedOffer(peer));
            self.cancel_subscription(state, events);
        } else if let Phase::Attached(parent) = &mut self.phase {
            parent.has_reported_root_loss |= !has_root(&path);
            parent.path = path;
        } else {
            self.phase = Phase::Attached(Parent {
                id: peer,
                path,
                has_reported_root_loss: false,
                pushed_through: CheckpointNumber::GENESIS,
                complete_through: CheckpointNumber::GENESIS,
                warm_up_through: None,
                failure_score: 0,
                last_failure: CheckpointNumber::GENESIS,
                surplus_bytes: 0,
                liveness: Liveness::Idle,
                frame_received_at: None,
            });
        }
        true
    }

    /// Checks a frame from the parent, and replaces the parent if it fails. Returns the digests of the
    /// updates of each batch.
    pub fn accept_frame(
        &mut self,
        state: &State,
        events: &mut Events,
        frame: &Signed<FeedFrame>,
    ) -> Option<Vec<Vec<UpdateDigest>>> {
        let (now, Phase::Attached(parent)) = (state.now(), &mut self.phase) else { return None };
        let byte_count =
            encoded_len(frame) + state.config.update_padding.sum_over_frame(&frame.body);
        // The signature check of a small frame costs as much as this many bytes.
        parent.surplus_bytes += byte_count.max(TUNING.min_cost_bytes as usize / 8);
        let update_digests = verify_frame(frame, &state.config.eras)
            .map_err(|fault| events.reject_data(parent.id, fault, "feed frame"));
        if update_digests.is_err() || parent.surplus_bytes > compute_pool_capacity(&state.config) {
            self.replace_parent(state, events);
        } else if frame.body.batches.iter().any(|batch| batch.updates.is_empty()) {
            let detail = "feed frame has a batch without updates";
            events.report_incident(parent.id, IncidentKind::InvalidMessage, detail);
            self.replace_parent(state, events);
        } else if let Some(batch) = frame.body.batches.last() {
            self.last_commitment = Some(batch.commitment);
            parent.liveness = Liveness::Streaming { poll_at: now + TUNING.timeout_margin };
            parent.frame_received_at = Some(now);
        }
        self.parent().and(update_digests.ok())
    }

    /// Checks a frame that the previous parent may have sent before its replacement, for a proof.
    pub fn check_late_frame(
        &self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        frame: &Signed<FeedFrame>,
    ) {
        if self.previous_parent == Some(peer)
            && self.parent() != Some(peer)
            && !state.peers.is_banned(frame.signer.into())
            && let Err(fault) = verify_frame(frame, &state.config.eras)
        {
            events.reject_data(peer, fault, "feed frame");
        }
    }

    /// Notes that the parent has no further frames for the checkpoints through `number`.
    pub fn record_completion(&mut self, number: CheckpointNumber) {
        if let Phase::Attached(parent) = &mut self.phase {
            parent.complete_through = number;
        }
    }

    /// Tells whether a window from `peer` that ends at `last` is a new push.
    pub fn is_push(&self, peer: NodeId, last: CheckpointNumber) -> bool {
        self.get_attached().is_some_and(|parent| {
            parent.id == peer && parent.pushed_through < last && last <= parent.complete_through
        })
    }

    /// Notes that the parent has pushed the manifests through `number`.
    pub fn record_push(&mut self, number: CheckpointNumber) {
        if let Phase::Attached(parent) = &mut self.phase {
            parent.pushed_through = parent.pushed_through.max(number);
        }
    }

    /// Scores the parent on one checkpoint, for which the feed supplied `guess_count` updates. While
    /// this replica's link is busy, a late or short feed is no sign of a slow parent.
    pub fn score_checkpoint(
        &mut self,
        state: &State,
        events: &mut Events,
        (manifest, guess_count): (&Manifest, usize),
        is_link_busy: bool,
    ) {
        let header = &manifest.header;
        // A replay from before this checkpoint would repeat what is now fetched otherwise.
        if guess_count == 0 && header.update_count > 0 {
            self.last_commitment = None;
        }
        let Phase::Attached(parent) = &mut self.phase else { return };
        let allowance = 2 * manifest.count_chunk_bytes() + 4 * TUNING.min_cost_bytes as usize;
        let warm_up_through =
            CheckpointNumber(state.progress.target.0 + u64::from(TUNING.max_feed_failures));
        let is_warm = header.number > *parent.warm_up_through.get_or_insert(warm_up_through);
        // Faulty owners choose how many inadmissible updates their commitments list.
        let listed_count: usize =
            manifest.cut.entries.iter().map(|entry| entry.update_count as usize).sum();
        let omitted_bytes = listed_count.saturating_sub(header.update_count as usize)
            * FeedBatch::OMITTED_UPDATE_BYTES;
        let allowance = allowance + omitted_bytes;
        parent.surplus_bytes = parent.surplus_bytes.saturating_sub(allowance);
        // The frames of later checkpoints are no surplus.
        let lag = state.progress.target.0.saturating_sub(header.number.0) as usize;
        if !is_warm {
            return;
        }
        if parent.surplus_bytes
            > (8 + lag) * allowance.max(state.progress.get_ledger_rate() as usize / 2)
        {
            self.raise_score(
                state,
                events,
                header.number,
                2,
                Some("delivers mostly updates that are not certified"),
            );
            return;
        }
        let is_supplied = parent.pushed_through >= header.number
            && guess_count >= header.update_count as usize * 3 / 4;
        // No mirror below a path without a root accepts children.
        if !(is_supplied || is_link_busy) || !has_root(&parent.path) {
            self.raise_score(state, events, header.number, 2, None);
        } else {
            parent.failure_score = parent.failure_score.saturating_sub(1);
            parent.has_reported_root_loss &= parent.failure_score > 0;
        }
    }

    /// Revises the score of checkpoint `number`, whose guess had enough updates but proved useless.
    pub fn record_failed_guess(
        &mut self,
        state: &State,
        events: &mut Events,
        number: CheckpointNumber,
    ) {
        let Some(parent) = self.get_attached() else { return };
        if parent.warm_up_through.is_some_and(|last| number > last.max(parent.last_failure)) {
            // The checkpoint has subtracted one.
            self.raise_score(
                state,
                events,
                number,
                3,
                Some("delivers wrong updates or wrong sketches"),
            );
        }
    }

    /// Resumes the search if `peer` is upstream.
    pub fn remove_upstream_peer(&mut self, state: &State, events: &mut Events, peer: NodeId) {
        if self.get_upstream_peer() != Some(peer) {
            return;
        }
        if let Phase::Attached(parent) = std::mem::replace(&mut self.phase, Phase::Searching) {
            tracing::debug!(parent = %peer, score = parent.failure_score, "leaving the feed parent");
            // Deeper peers may be descendants, whose offers this loss has made void.
            let is_deeper = |other: &&Peer| {
                other.feed_offer.is_some_and(|offer| usize::from(offer.depth) > parent.path.len())
            };
            for other in state.peers.iter().filter(is_deeper) {
                events.emit(Event::ForgetFeedOffer(other.id));
            }
            self.search.record_loss(peer, state.now());
            self.previous_parent = Some(peer);
        }
    }

    pub fn replace_parent(&mut self, state: &State, events: &mut Events) {
        if let Some(id) = self.parent() {
            events.counters.feed_parents_replaced += 1;
            events.emit(Event::Timeout(id));
            self.search.record_failed_feed(state, id);
        }
        self.cancel_subscription(state, events);
    }

    /// Leaves the parent, and takes no other until the checkpoints that are now known are stored.
    pub fn suspend_feed(&mut self, state: &State, events: &mut Events) {
        self.suspended_through = state.progress.target;
        self.replace_parent(state, events);
    }

    pub fn cancel_subscription(&mut self, state: &State, events: &mut Events) {
        if let Some(peer) = self.get_upstream_peer() {
            events.send_message(peer, SyncMessage::Unsubscribe);
            self.remove_upstream_peer(state, events, peer);
        }
    }

    fn get_attached(&self) -> Option<&Parent> {
        match &self.phase {
            Phase::Attached(parent) => Some(parent),
            _ => None,
        }
    }

    /// Polls a parent whose frames have stopped, and leaves it if it does not answer in time. Returns the
    /// next deadline.
    fn check_liveness(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let (now, Phase::Attached(parent)) = (state.now(), &mut self.phase) else { return None };
        if let Liveness::Streaming { poll_at } = parent.liveness {
            if now < poll_at {
                return Some(poll_at);
            }
            events.emit(Event::Poll { id: parent.id, follow: true });
            parent.liveness = Liveness::Polled { polled_at: now };
        }
        let Liveness::Polled { polled_at } = parent.liveness else { return None };
        let deadline = polled_at + TUNING.tick + 2 * state.peers.estimate_reply_time(parent.id);
        if state.peers.get(parent.id).is_some_and(|peer| peer.reported_at > Some(polled_at)) {
            parent.liveness = Liveness::Idle;
        } else if deadline <= now {
            events.emit(Event::Timeout(parent.id));
            // Other candidates may have failed together with the parent, so they must renew their offers.
            for peer in state.peers.iter().filter(|peer| peer.feed_offer.is_some()) {
                events.emit(Event::ForgetFeedOffer(peer.id));
                events.emit(Event::Poll { id: peer.id, follow: peer.is_followed });
            }
            self.cancel_subscription(state, events);
            self.next_search_at = now + Duration::from_micros(1);
        }
        find_next_deadline(now, [Some(deadline)])
    }

    /// A parent that has reported a root loss gets time to replace its own parent.
    fn raise_score(
        &mut self,
        state: &State,
        events: &mut Events,
        number: CheckpointNumber,
        increment: u32,
        fault: Option<&str>,
    ) {
        let Phase::Attached(parent) = &mut self.phase else { return };
        parent.failure_score += increment;
        parent.last_failure = number;
        let limit = 2 * TUNING.max_feed_failures;
        if parent.failure_score >= if parent.has_reported_root_loss { limit * 8 / 3 } else { limit }
        {
            // A relay cannot check what its root has signed.
            if let Some(fault) = fault.filter(|_| parent.id.is_authority()) {
                events.report_incident(parent.id, IncidentKind::PoorFeed, fault);
            }
            self.replace_parent(state, events);
        }
    }
}
