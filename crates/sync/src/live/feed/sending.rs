//! The sending side of the feed: what a root publishes, and what any node offers, relays and serves.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, DataRequest, FeedBatch, FeedOffer, FeedRequest, NodeId,
    Stripe, StripePosition, SyncMessage, VerifiedWindow, encoded_len,
};

use super::Feed;
use crate::{
    events::Events,
    live::{log::Frame, shares::FULL_LOAD},
    progress::{Mode, RECENT_CHECKPOINT_COUNT},
    state::State,
    tuning::TUNING,
};

impl Feed {
    /// Tells whether `peer` obtains manifests and sketches from this node.
    pub fn is_first_child(&self, peer: NodeId) -> bool {
        self.relay.has_child(Stripe::FIRST, peer)
    }

    pub fn list_first_children(&self) -> Vec<NodeId> {
        self.relay.list_children(Stripe::FIRST).collect()
    }

    pub fn collect_children(&self) -> BTreeSet<NodeId> {
        self.relay.collect_children(Duration::ZERO, false)
    }

    /// Returns the children that acknowledge their markers, or else all: replies may be what stalls them.
    pub fn collect_active_children(&self, now: Duration) -> BTreeSet<NodeId> {
        let children = self.relay.collect_children(now, true);
        if children.is_empty() { self.collect_children() } else { children }
    }

    /// Tells whether most children have recently been late.
    pub fn is_congested(&self, now: Duration) -> bool {
        self.relay.is_congested(now)
    }

    /// Returns the bytes per second to reserve for the children. A replay must gain on the ledger.
    pub fn estimate_upload_rate(&self, state: &State) -> f64 {
        let load = f64::from(self.relay.measure_load(&self.shares)) / f64::from(FULL_LOAD);
        state.progress.get_ledger_rate() * (1.5 * load).min(2.0)
    }

    pub fn create_offer(&self, state: &State) -> Option<FeedOffer> {
        let positions =
            Stripe::list_all().filter_map(|stripe| self.find_relayed_position(state, stripe));
        let positions = Vec::from_iter(positions);
        (!positions.is_empty()).then(|| self.relay.create_offer(state, &self.shares, positions))
    }

    pub fn publish_batch(&mut self, state: &State, batch: FeedBatch) {
        if !batch.updates.is_empty()
            && let Some((stripe, frame)) = self.framer.add_batch(state, batch)
        {
            self.log.add_frame(state, stripe, Frame::Unsigned(frame));
        }
    }

    /// Takes a window that extends the verified manifests from `first` on. Its push precedes this node's
    /// own work on it, so that all mirrors work on a checkpoint at once.
    pub fn record_window(
        &mut self,
        state: &State,
        events: &mut Events,
        (window, first): (&VerifiedWindow, CheckpointNumber),
    ) {
        let (last, target) = (window.last_number(), state.progress.target);
        let oldest = first.0.max(target.0.saturating_sub(TUNING.feed_horizon));
        for manifest in
            window.manifests().iter().filter(|manifest| manifest.header.number.0 >= oldest)
        {
            self.log.ordered.record_manifest(manifest);
            self.shares.record_cut(state, &manifest.cut);
        }
        if state.is_authority() {
            self.close_frames(state, Duration::MAX);
            // An authority publishes only what it builds.
            let start = if state.progress.is_lagging() { last } else { CheckpointNumber::GENESIS };
            for stripe in Stripe::list_all() {
                self.log
                    .raise_position(state, StripePosition { stripe, start, end: last, depth: 0 });
            }
            self.relay.advance(state, events, &mut self.log, &self.shares);
        }
        if window.manifests().len() as u64 <= RECENT_CHECKPOINT_COUNT {
            self.last_window = Some(window.clone());
            let children = self.list_first_children();
            if !children.is_empty() {
                events
                    .multicast_message(children, SyncMessage::Window(Box::new(window.to_window())));
            }
        }
    }

    pub fn handle_request(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        request: FeedRequest,
    ) {
        let stripe = request.stripe;
        let position = self.find_relayed_position(state, stripe);
        self.relay.handle_request(
            state,
            events,
            (&self.log, &self.shares, position),
            (peer, request),
        );
        // The child may have missed it between two parents. Only one subscriber gets it, so that repeated
        // subscriptions cannot multiply the traffic.
        if stripe == Stripe::FIRST
            && self.is_first_child(peer)
            && let Some(window) = self.last_window.take()
        {
            events.send_message(peer, SyncMessage::Window(Box::new(window.to_window())));
        }
    }

    /// Returns whether the acknowledgement is that of a marker.
    pub fn handle_ack(&mut self, state: &State, peer: NodeId, nonce: u64) -> bool {
        self.relay.handle_ack(state, peer, nonce)
    }

    /// Notes that `peer` has obtained `commitments` otherwise.
    pub fn handle_held(
        &mut self,
        peer: NodeId,
        stripe: Stripe,
        commitments: Vec<CommitmentDigest>,
    ) {
        if let Some(child) = self.relay.get_child(stripe, peer) {
            child.add_held(commitments, &self.log.ordered);
        }
    }

    /// Answers a request for frames. Returns the size of the reply and the reply, or `None` for any other request.
    pub fn serve_request(
        &mut self,
        state: &State,
        request: &DataRequest,
    ) -> Option<(usize, SyncMessage)> {
        let &DataRequest::Frames { checkpoint, ref commitments } = request else {
            return None;
        };
        let frames = self.log.find_frames(state, commitments);
        let padding_bytes: usize = frames
            .iter()
            .map(|frame| state.config.update_padding.sum_over_frame(&frame.body))
            .sum();
        let reply = match frames.is_empty() {
            true => SyncMessage::Refusal(request.clone()),
            false => SyncMessage::Frames { checkpoint, frames },
        };
        Some((encoded_len(&reply) + padding_bytes, reply))
    }

    pub fn remove_child(&mut self, stripe: Stripe, peer: NodeId) {
        self.relay.remove_child(stripe, peer);
    }

    /// Sends the children their next frames, or with `is_halted` releases them. Returns the next deadline.
    pub fn advance_relay(
        &mut self,
        state: &State,
        events: &mut Events,
        is_halted: bool,
    ) -> Option<Duration> {
        if is_halted || self.is_suspended || !is_relay(state) {
            self.relay.release_children(events);
        }
        self.close_frames(state, state.now());
        self.relay.review_load(state, events, &self.shares, self.burst.measure_pace(state));
        self.relay.advance(state, events, &mut self.log, &self.shares);
        self.log.evict_entries(state);
        self.framer.find_deadline()
    }

    fn close_frames(&mut self, state: &State, due_at: Duration) {
        for (stripe, frame) in self.framer.take_frames(due_at) {
            self.log.add_frame(state, stripe, Frame::Unsigned(frame));
        }
    }

    /// Returns `None` unless this node takes children in `stripe`. A mirror that is changing its parent
    /// takes none, since its new parent may be about to subscribe to it.
    fn find_relayed_position(&self, state: &State, stripe: Stripe) -> Option<StripePosition> {
        let subscription = &self.subscriptions[stripe.index()];
        let has_source = state.is_authority()
            || subscription.is_working(state) && subscription.request.is_none();
        let position = self.log.get_position(stripe);
        (has_source && is_relay(state) && self.shares.get(stripe) > 0).then_some(position)
    }
}

/// An authority publishes only what it builds, so one that lags or is not a member is no root.
fn is_relay(state: &State) -> bool {
    match state.progress.mode {
        Mode::Live => !state.is_authority() || state.is_member(state.node_id()),
        Mode::Recovering => !state.is_authority(),
        Mode::CatchingUp => false,
    }
}
