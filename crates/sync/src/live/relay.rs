//! The sending side of the feed: a node's children, and on an authority the frames that it signs.

use std::{mem, sync::Arc, time::Duration};

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, FeedBatch, FeedFrame, FeedOffer, MAX_CHUNK_BYTES, NodeId,
    Signed, SyncMessage, VerifiedWindow, encoded_len,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{
    child::Child,
    has_root,
    replay::{Frame, ReplayBuffer},
    slots::Slots,
};
use crate::{
    events::Events,
    progress::{Mode, RECENT_CHECKPOINT_COUNT},
    state::State,
    tuning::TUNING,
};

#[derive(Debug)]
pub(crate) struct FeedRelay {
    rng: ChaCha8Rng,
    /// This node's ancestors and itself; empty while it catches up.
    path: Vec<NodeId>,
    slots: Slots,
    /// The newest window, which a new child may have missed between two parents. Only one
    /// subscriber gets it, so that repeated subscriptions cannot multiply the traffic.
    last_window: Option<VerifiedWindow>,
    pushed_through: CheckpointNumber,
    replay: ReplayBuffer,
    frame: FeedFrame,
    frame_bytes: usize,
    flush_at: Option<Duration>,
}

impl FeedRelay {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (path, slots, last_window, pushed_through, replay) = Default::default();
        let (frame, frame_bytes, flush_at) = Default::default();
        Self { rng, path, slots, last_window, pushed_through, replay, frame, frame_bytes, flush_at }
    }

    pub fn has_child(&self, peer: NodeId) -> bool {
        self.slots.children.contains_key(&peer)
    }

    pub fn child_count(&self) -> usize {
        self.slots.children.len()
    }

    pub fn list_children(&self) -> impl Iterator<Item = NodeId> {
        self.slots.children.keys().copied()
    }

    pub fn have_all_children_lagged(&self, now: Duration) -> bool {
        self.slots.children.values().all(|child| child.has_lagged_recently(now))
    }

    /// Tells whether even one reply at a time could starve a child's feed.
    pub fn is_uplink_narrow(&self, state: &State) -> bool {
        self.child_count() > 0 && self.slots.is_uplink_narrow(state)
    }

    /// Returns the bytes per second that the uplink has shown.
    pub fn get_uplink_rate(&self, now: Duration) -> f64 {
        self.slots.get_uplink_rate(now)
    }

    pub fn create_offer(&self, state: &State) -> Option<FeedOffer> {
        let depth = self.path.len().checked_sub(1)?;
        (has_root(&self.path) && depth < TUNING.max_feed_depth).then(|| {
            let lowest =
                self.slots.find_lowest_child(state).filter(|_| !self.slots.has_free_slot(state));
            FeedOffer {
                depth: depth as u8,
                occupant_priority: lowest.map(|(priority, _)| priority),
            }
        })
    }

    /// Follows the relays above this node. `None` releases the children.
    pub fn set_ancestors(
        &mut self,
        state: &State,
        events: &mut Events,
        ancestors: Option<&[NodeId]>,
    ) {
        if self.path.split_last().map(|(_, current)| current) == ancestors {
            return;
        }
        self.path = ancestors.map_or_else(Vec::new, |path| [path, &[state.node_id()]].concat());
        self.send_to_children(events, SyncMessage::FeedPath(self.path.clone()));
        if self.path.is_empty() {
            self.slots.children.clear();
        }
    }

    pub fn handle_subscribe(
        &mut self,
        state: &State,
        events: &mut Events,
        (peer, may_preempt): (NodeId, bool),
        last_commitment: Option<CommitmentDigest>,
    ) {
        self.remove_child(peer);
        let is_eligible = self.create_offer(state).is_some()
            && !peer.is_authority()
            && !self.path.contains(&peer)
            && !state.peers.is_banned(peer);
        let mut has_slot = is_eligible && self.slots.has_free_slot(state);
        if is_eligible && may_preempt && !has_slot {
            let preempted = self.slots.preempt_child(state, peer);
            has_slot = preempted.is_some();
            end_subscriptions(events, preempted);
        }
        if !has_slot {
            return end_subscriptions(events, [peer]);
        }
        events.send_message(peer, SyncMessage::FeedPath(self.path.clone()));
        let mut child = Child::new(self.pushed_through);
        events.send_message(peer, child.create_marker(self.rng.next_u64(), 0, state));
        if let Some(time) = last_commitment.and_then(|tag| self.replay.find_resume_time(tag)) {
            child.resume_time = time;
            for message in self.replay.replay_frames(state, peer, time) {
                events.send_message(peer, message);
            }
        }
        if let Some(window) = self.last_window.take() {
            events.send_message(peer, SyncMessage::Window(Box::new(window.to_window())));
        }
        self.slots.children.insert(peer, child);
    }

    /// Returns whether the acknowledgement is that of a child's feed.
    pub fn handle_ack(&mut self, peer: NodeId, nonce: u64, now: Duration) -> bool {
        self.slots.handle_ack(peer, nonce, now)
    }

    /// Takes the `rate` of a reply, so that a slow first child cannot hide the uplink's capacity.
    pub fn record_uplink_rate(&mut self, rate: f64, now: Duration) {
        self.slots.record_uplink_rate(rate, now);
    }

    pub fn remove_child(&mut self, peer: NodeId) {
        self.slots.children.remove(&peer);
    }

    pub fn send_to_children(&self, events: &mut Events, message: SyncMessage) {
        events.multicast_message(self.list_children().collect(), message);
    }

    /// Pushes new checkpoints after the frames that precede them, before this node has their
    /// payload, so that the whole tree works on a checkpoint at once.
    pub fn push_window(&mut self, state: &State, events: &mut Events, window: &VerifiedWindow) {
        let is_history = state.progress.mode == Mode::CatchingUp
            || window.manifests().len() as u64 > RECENT_CHECKPOINT_COUNT;
        if is_history || window.last_number() <= self.pushed_through {
            return;
        }
        (self.pushed_through, self.last_window) = (window.last_number(), Some(window.clone()));
        if self.child_count() == 0 {
            return;
        }
        self.flush_frame(state, events);
        for (&id, child) in &mut self.slots.children {
            for manifest in window.manifests() {
                for message in
                    self.replay.complete_cut(state, (id, child.resume_time), &manifest.cut)
                {
                    events.send_message(id, message);
                }
            }
            child.complete_through = self.pushed_through;
            events.send_message(id, child.create_marker(self.rng.next_u64(), 0, state));
        }
        self.send_to_children(events, SyncMessage::Window(Box::new(window.to_window())));
    }

    pub fn publish_batch(&mut self, state: &State, events: &mut Events, batch: FeedBatch) {
        if batch.updates.is_empty() {
            return;
        }
        self.frame_bytes +=
            state.config.update_padding.measure_batch(&batch) + batch.count_omitted_bytes();
        self.frame.batches.push(batch);
        self.flush_at.get_or_insert(state.now() + TUNING.frame_delay);
        if self.frame_bytes >= MAX_CHUNK_BYTES {
            self.flush_frame(state, events);
        }
    }

    /// Returns when the open frame is due.
    pub fn advance(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let released = self.slots.children.extract_if(.., |&id, child| {
            state.peers.is_banned(id) || child.measure_delay(state.now()) > TUNING.request_expiry
        });
        end_subscriptions(events, released.map(|(id, _)| id));
        if self.slots.is_overloaded(state) {
            end_subscriptions(events, self.slots.shed_child(state));
        }
        if self.flush_at.is_some_and(|time| time <= state.now()) {
            self.flush_frame(state, events);
        }
        self.replay.evict_frames(state.now());
        self.flush_at
    }

    pub fn discard_retained_frames(&mut self) {
        self.replay = ReplayBuffer::default();
    }

    pub fn forward_frame(
        &mut self,
        state: &State,
        events: &mut Events,
        frame: Arc<Signed<FeedFrame>>,
    ) {
        // A new parent may repeat what its predecessor sent.
        if !frame
            .body
            .batches
            .iter()
            .all(|batch| self.replay.find_resume_time(batch.commitment).is_some())
        {
            self.send_frame(state, events, Frame::Signed(frame));
        }
    }

    fn send_frame(&mut self, state: &State, events: &mut Events, mut frame: Frame) {
        let (now, mut recipients) = (state.now(), Vec::new());
        for (&id, child) in &mut self.slots.children {
            if child.admit_frame(now) {
                // The markers on both sides of the frame show how long its transfer takes.
                events.send_message(id, child.create_marker(self.rng.next_u64(), 0, state));
                recipients.push((id, child));
            }
        }
        let padding_bytes = state.config.update_padding.sum_over_frame(frame.get_body());
        let ids = Vec::from_iter(recipients.iter().map(|&(id, _)| id));
        if !ids.is_empty()
            && let Some(message) = frame.create_message(state)
        {
            let byte_count = encoded_len(&message) + padding_bytes;
            events.multicast_message(ids.clone(), message);
            for (id, child) in recipients {
                events
                    .send_message(id, child.create_marker(self.rng.next_u64(), byte_count, state));
            }
        }
        let byte_count = encoded_len(frame.get_body()) + padding_bytes;
        self.replay.add_frame((frame, byte_count), ids, now);
    }

    fn flush_frame(&mut self, state: &State, events: &mut Events) {
        self.frame_bytes = 0;
        let body = mem::take(&mut self.frame);
        if self.flush_at.take().is_some() {
            self.send_frame(state, events, Frame::Unsigned(body));
        }
    }
}

fn end_subscriptions(events: &mut Events, peers: impl IntoIterator<Item = NodeId>) {
    events.multicast_message(Vec::from_iter(peers), SyncMessage::FeedPath(Vec::new()));
}
