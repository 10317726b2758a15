//! The sending side of the feed: a node's children, and on an authority the frames that it signs.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, FeedBatch, FeedFrame, MAX_CHUNK_BYTES, NodeId, Signed,
    SyncMessage, VerifiedWindow,
};

use super::{
    has_root,
    replay::{Frame, ReplayBuffer},
};
use crate::{
    events::Events,
    progress::{Mode, RECENT_CHECKPOINT_COUNT},
    state::State,
    tuning::TUNING,
};

#[derive(Debug, Default)]
pub(crate) struct FeedRelay {
    /// This node's ancestors and itself; empty while it catches up.
    path: Vec<NodeId>,
    children: BTreeSet<NodeId>,
    /// The newest window, which a new child may have missed between two parents. Only one
    /// subscriber gets it, so that repeated subscriptions cannot multiply the traffic.
    last_window: Option<VerifiedWindow>,
    pushed_through: CheckpointNumber,
    /// Until then this node takes a child less, because its uplink could not feed all.
    reduced_until: Option<Duration>,
    replay: ReplayBuffer,
    frame: FeedFrame,
    frame_bytes: usize,
    flush_at: Option<Duration>,
}

impl FeedRelay {
    pub fn children(&self) -> &BTreeSet<NodeId> {
        &self.children
    }

    pub fn child_count(&self) -> usize {
        self.children.len()
    }

    /// Returns this node's distance from the root if it accepts another child.
    pub fn get_offered_depth(&self) -> Option<u8> {
        let depth = self.path.len().checked_sub(1)?;
        (has_root(&self.path)
            && depth < TUNING.max_feed_depth
            && self.children.len() + usize::from(self.reduced_until.is_some())
                < TUNING.max_feed_children)
            .then_some(depth as u8)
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
            self.children.clear();
        }
    }

    pub fn handle_subscribe(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        last_commitment: Option<CommitmentDigest>,
    ) {
        self.children.remove(&peer);
        let is_accepted = self.get_offered_depth().is_some()
            && !peer.is_authority()
            && !self.path.contains(&peer)
            && !state.peers.is_banned(peer);
        self.children.extend(is_accepted.then_some(peer));
        let path = if is_accepted { self.path.clone() } else { Vec::new() };
        events.send_message(peer, SyncMessage::FeedPath(path));
        if is_accepted && let Some(commitment) = last_commitment {
            for message in self.replay.replay_frames(state, peer, commitment) {
                events.send_message(peer, message);
            }
        }
        if is_accepted && let Some(window) = self.last_window.take() {
            events.send_message(peer, SyncMessage::Window(Box::new(window.to_window())));
        }
    }

    /// Releases one of several children, so that the others get their feed in time.
    pub fn shed_child(&mut self, events: &mut Events, now: Duration) {
        if self.children.len() > 1
            && let Some(child) = self.children.pop_last()
        {
            events.send_message(child, SyncMessage::FeedPath(Vec::new()));
            self.reduced_until = Some(now + TUNING.quota_period);
        }
    }

    pub fn remove_child(&mut self, peer: NodeId) {
        self.children.remove(&peer);
    }

    pub fn send_to_children(&self, events: &mut Events, message: SyncMessage) {
        events.multicast_message(self.children.iter().copied().collect(), message);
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
        if !self.children.is_empty() {
            self.flush_frame(state, events);
            self.send_to_children(events, SyncMessage::Window(Box::new(window.to_window())));
        }
    }

    pub fn publish_batch(&mut self, state: &State, events: &mut Events, batch: FeedBatch) {
        if batch.updates.is_empty() {
            return;
        }
        self.frame_bytes += batch.count_bytes();
        self.frame.batches.push(batch);
        self.flush_at.get_or_insert(state.now() + TUNING.frame_delay);
        if self.frame_bytes >= MAX_CHUNK_BYTES {
            self.flush_frame(state, events);
        }
    }

    /// Returns when the open frame is due.
    pub fn advance(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let banned = self.children.extract_if(.., |&id| state.peers.is_banned(id)).collect();
        events.multicast_message(banned, SyncMessage::FeedPath(Vec::new()));
        if self.flush_at.is_some_and(|time| time <= state.now()) {
            self.flush_frame(state, events);
        }
        self.reduced_until.take_if(|time| *time <= state.now());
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
        self.send_frame(state, events, Frame::Signed(frame));
    }

    fn send_frame(&mut self, state: &State, events: &mut Events, mut frame: Frame) {
        if !self.children.is_empty()
            && let Some(message) = frame.create_message(state)
        {
            self.send_to_children(events, message);
        }
        self.replay.add_frame(frame, self.children.iter().copied().collect(), state.now());
    }

    fn flush_frame(&mut self, state: &State, events: &mut Events) {
        self.frame_bytes = 0;
        let body = mem::take(&mut self.frame);
        if self.flush_at.take().is_some() {
            self.send_frame(state, events, Frame::Unsigned(body));
        }
    }
}
