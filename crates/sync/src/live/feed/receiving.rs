//! The receiving side of the feed: markers, frames and refills.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use quorumsync_types::{
    CheckpointNumber, FeedFrame, FeedRequest, IncidentKind, Lane, MAX_CHUNK_BYTES, NodeId, Signed,
    Stripe, StripePosition, SyncMessage, UpdateDigest,
};

use super::Feed;
use crate::{
    events::{DeliveryPath, Event, Events},
    live::{FeedPool, log::Frame, pool::compute_pool_capacity, subscription::Subscription},
    state::State,
    tuning::TUNING,
    verification::verify_frame,
};

impl Feed {
    /// Returns whether `peer` is upstream.
    pub fn handle_marker(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        (position, nonce): (StripePosition, u64),
    ) -> bool {
        let (stripe, now) = (position.stripe, state.now());
        let subscription = &mut self.subscriptions[stripe.index()];
        if subscription.get_candidate() == Some(peer) {
            if subscription.is_working(state) {
                subscription.leave_parent(events, now);
            } else {
                subscription.replace_parent(state, events, &mut self.search);
            }
            let own = &mut self.log.stripes[stripe.index()].position;
            let review_at = now + self.search.draw_delay(TUNING.short_period);
            subscription.attach_candidate(position, position.start > own.end, [now, review_at]);
            if self.relay.list_children(stripe).next().is_none() {
                own.depth = position.depth.saturating_add(1);
            }
            if stripe == Stripe::FIRST {
                self.pushed_through = CheckpointNumber::GENESIS;
            }
        } else if subscription.get_parent_id() == Some(peer) {
            subscription.record_marker(position, now);
        } else {
            // The sender missed the end of the subscription.
            events.send_message(peer, SyncMessage::Unsubscribe(stripe));
            return false;
        }
        events.send_message(peer, SyncMessage::Ack { lane: Lane::Live, nonce });
        self.follow_parent(state, stripe);
        true
    }

    /// Handles a refusal or the end of a subscription. Returns whether `peer` was upstream.
    pub fn handle_end(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        stripe: Stripe,
    ) -> bool {
        let was_upstream = self.remove_upstream(state, stripe, peer);
        if was_upstream {
            self.search.record_refusal(peer, state.now());
            events.emit(Event::ForgetFeedOffer(peer));
            let follow = state.peers.get(peer).is_some_and(|peer| peer.is_followed);
            events.emit(Event::Poll { id: peer, follow });
        }
        was_upstream
    }

    /// Forgets the subscriptions that have ended with the connection of `lane`.
    pub fn handle_disconnect(&mut self, state: &State, peer: NodeId, lane: Lane) {
        if lane != Lane::Bulk {
            self.refills.cancel_request(peer);
        }
        for stripe in Stripe::list_all() {
            // A request may still wait for a live connection, whose failure causes no event.
            let is_candidate = self.subscriptions[stripe.index()].get_candidate() == Some(peer);
            if lane == Lane::Live || lane == Lane::Control && is_candidate {
                self.remove_upstream(state, stripe, peer);
            }
            if lane == Lane::Live {
                self.relay.remove_child(stripe, peer);
            }
        }
    }

    /// Forgets `peer` as a parent and as a candidate.
    pub fn remove_peer(&mut self, state: &State, peer: NodeId) {
        Stripe::list_all().for_each(|stripe| _ = self.remove_upstream(state, stripe, peer));
    }

    /// Leaves `peer` in every stripe, because of what it has sent.
    pub fn replace_parent(&mut self, state: &State, events: &mut Events, peer: NodeId) {
        for subscription in &mut self.subscriptions {
            if subscription.get_parent_id() == Some(peer) {
                subscription.replace_parent(state, events, &mut self.search);
                subscription.former_peers.insert(peer, (state.now(), false));
            }
        }
    }

    /// Notes that a part of a message from `peer` has arrived on the live lane.
    pub fn record_partial_message(&mut self, peer: NodeId, now: Duration) {
        for subscription in &mut self.subscriptions {
            if subscription.get_parent_id() == Some(peer) {
                subscription.active_at = Some(now);
            }
        }
    }

    /// Verifies a frame, and adds it to the log and to `pool`. Returns whether it was expected.
    pub fn handle_frame(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &mut FeedPool,
        (peer, frame): (NodeId, Arc<Signed<FeedFrame>>),
    ) -> bool {
        let now = state.now();
        // A frame that a previous parent sent before its replacement can still yield a proof.
        let is_source = |subscription: &Subscription| {
            subscription.get_parent_id() == Some(peer)
                || subscription.former_peers.contains_key(&peer)
                    && !state.peers.is_banned(frame.signer.into())
        };
        if !self.subscriptions.iter().any(is_source) {
            return false;
        }
        let Some((stripe, update_digests)) = check_frame(state, events, peer, &frame) else {
            self.replace_parent(state, events, peer);
            return false;
        };
        let subscription = &mut self.subscriptions[stripe.index()];
        let is_expected = subscription.get_parent_id() == Some(peer);
        if let Some(parent) = subscription.parent.as_mut().filter(|_| is_expected) {
            let byte_count = state.config.update_padding.measure_frame(&frame.body);
            // The signature check of a small frame costs as much as this many bytes.
            parent.score.surplus_bytes += byte_count.max(TUNING.min_cost_bytes as usize / 8);
            if parent.score.surplus_bytes > compute_pool_capacity(state) {
                self.replace_parent(state, events, peer);
                return false;
            }
            subscription.active_at = Some(now);
        } else if subscription.former_peers.get(&peer).is_none_or(|&(_, is_useful)| !is_useful) {
            return false;
        }
        self.add_frame(state, events, pool, (peer, frame), (stripe, update_digests));
        is_expected
    }

    /// Handles the reply to a request for frames, which is a refusal without any. Returns whether it was expected.
    pub fn handle_refill(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &mut FeedPool,
        (peer, number): (NodeId, CheckpointNumber),
        frames: Vec<Arc<Signed<FeedFrame>>>,
    ) -> bool {
        let Some(request) = self.refills.take_request(peer, number) else {
            return false;
        };
        let mut missing = BTreeSet::from_iter(request.commitments.iter().copied());
        let mut byte_count = 0;
        for frame in frames {
            let batches = frame.body.batches.iter().take(FeedRequest::MAX_HELD_COUNT);
            let commitments = Vec::from_iter(batches.map(|batch| batch.commitment));
            let is_requested =
                frame.body.batches.iter().any(|batch| missing.contains(&batch.commitment));
            let Some((stripe, digests)) =
                is_requested.then(|| check_frame(state, events, peer, &frame)).flatten()
            else {
                break;
            };
            frame.body.batches.iter().for_each(|batch| _ = missing.remove(&batch.commitment));
            byte_count += state.config.update_padding.measure_frame(&frame.body);
            self.add_frame(state, events, pool, (peer, frame), (stripe, digests));
            if let Some(parent) = self.subscriptions[stripe.index()].get_parent_id() {
                events.send_message(parent, SyncMessage::FeedHeld { stripe, commitments });
            }
        }
        self.trial.record_refill(byte_count);
        // A peer must not keep this mirror asking by returning one small batch at a time.
        let is_truncated = byte_count >= MAX_CHUNK_BYTES;
        self.refills.record_reply(
            (peer, &request),
            |digest| !missing.contains(digest),
            is_truncated,
        );
        true
    }

    /// Returns whether `peer` had a request for frames.
    pub fn handle_busy(&mut self, peer: NodeId) -> bool {
        self.refills.cancel_request(peer)
    }

    fn add_frame(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &mut FeedPool,
        (peer, frame): (NodeId, Arc<Signed<FeedFrame>>),
        (stripe, update_digests): (Stripe, Vec<Vec<UpdateDigest>>),
    ) {
        for (batch, digests) in frame.body.batches.iter().zip(update_digests) {
            let (path, byte_count) = (DeliveryPath::Feed, batch.count_bytes());
            events.emit(Event::Received { id: peer, path, byte_count });
            pool.add_batch(batch, digests, state.now());
        }
        let byte_count = self.log.add_frame(state, stripe, Frame::Signed(frame));
        self.trial.record_frame(byte_count);
        self.burst.record_frame(byte_count, state.now());
    }

    /// Tells whether the parent in the first stripe has yet to push checkpoint `number`.
    pub fn is_push_pending(&self, number: CheckpointNumber) -> bool {
        self.get_first_parent().is_some() && self.pushed_through < number
    }

    /// Tells whether the parent in the first stripe has stopped sending.
    pub fn is_first_parent_silent(&self, state: &State) -> bool {
        self.subscriptions[Stripe::FIRST.index()].is_silent(state)
    }

    /// Notes that the parent in the first stripe has pushed the manifests through `number`.
    pub fn record_push(&mut self, number: CheckpointNumber) {
        self.pushed_through = self.pushed_through.max(number);
    }

    /// Drops the frames of the first stripe, whose parent has supplied wrong guesses.
    pub fn discard_first_stripe(&mut self, pool: &mut FeedPool) {
        pool.clear_stripe(Stripe::FIRST);
        self.log.clear_stripe(Stripe::FIRST);
    }

    /// Returns whether `peer` was the parent or the candidate in `stripe`.
    fn remove_upstream(&mut self, state: &State, stripe: Stripe, peer: NodeId) -> bool {
        let subscription = &mut self.subscriptions[stripe.index()];
        if subscription.request.take_if(|(id, _)| *id == peer).is_some() {
            if subscription.search_times.is_some() {
                subscription.next_search_at = state.now();
            }
            return true;
        }
        let (is_parent, is_starting) =
            (subscription.get_parent_id() == Some(peer), subscription.is_starting(state));
        if is_parent {
            subscription.remove_parent(state.now());
            // Chunks still supply the checkpoints, so no replay is needed.
            subscription.active_at.take_if(|_| is_starting);
        }
        is_parent
    }

    /// Passes the parent's position on to the log, as far as the known checkpoints make it plausible.
    pub(super) fn follow_parent(&mut self, state: &State, stripe: Stripe) {
        let Some(parent) = &self.subscriptions[stripe.index()].parent else { return };
        let (position, limit) = (parent.position, state.progress.target.next());
        let start =
            if parent.has_gap { position.start.min(limit) } else { CheckpointNumber::GENESIS };
        let (end, depth) = (position.end.min(limit), position.depth.saturating_add(1));
        self.log.raise_position(state, StripePosition { stripe, start, end, depth });
    }
}

/// Returns the stripe of a valid frame, and the digests of its updates. Reports any other frame.
fn check_frame(
    state: &State,
    events: &mut Events,
    peer: NodeId,
    frame: &Signed<FeedFrame>,
) -> Option<(Stripe, Vec<Vec<UpdateDigest>>)> {
    let update_digests = verify_frame(frame, &state.config.eras)
        .map_err(|fault| events.reject_data(peer, fault, "feed frame"))
        .ok()?;
    let stripe = frame.body.find_stripe();
    if stripe.is_none() {
        let detail = "feed frame has no batch, a batch without updates, or several stripes";
        events.report_incident(peer, IncidentKind::InvalidMessage, detail);
    }
    Some((stripe?, update_digests))
}
