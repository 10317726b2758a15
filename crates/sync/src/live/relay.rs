//! The sending side of the feed: a node's children, and on an authority the frames that it signs.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use quorumsync_types::{
    CommitmentDigest, FeedBatch, FeedFrame, NodeId, Signed, SyncMessage, VerifiedWindow,
};

use super::{
    MAX_FEED_DEPTH, has_root,
    replay::{Frame, ReplayBuffer},
};
use crate::{context::Context, progress::is_recent};

/// Each child costs one live rate of uplink.
pub(super) const MAX_CHILDREN: usize = 2;
/// Every mirror verifies one signature per frame, so batches share frames for this long.
const FRAME_DELAY: Duration = Duration::from_millis(50);
const FRAME_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(crate) struct FeedRelay {
    /// This node's ancestors and itself; empty while it lags.
    path: Vec<NodeId>,
    children: BTreeSet<NodeId>,
    /// The newest window, which a new child may have missed between two parents. Only one
    /// subscriber gets it, so that repeated subscriptions cannot multiply the traffic.
    last_window: Option<VerifiedWindow>,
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
        (has_root(&self.path) && depth < MAX_FEED_DEPTH && self.children.len() < MAX_CHILDREN)
            .then_some(depth as u8)
    }

    /// Follows the relays above this node. `None` releases the children.
    pub fn set_ancestors(&mut self, context: &mut Context, ancestors: Option<&[NodeId]>) {
        if self.path.split_last().map(|(_, current)| current) == ancestors {
            return;
        }
        self.path = ancestors.map_or_else(Vec::new, |path| [path, &[context.node_id()]].concat());
        self.send_to_children(context, SyncMessage::FeedPath(self.path.clone()));
        if self.path.is_empty() {
            self.children.clear();
        }
    }

    pub fn handle_subscribe(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        last_commitment: Option<CommitmentDigest>,
    ) {
        self.children.remove(&peer);
        let is_accepted = self.get_offered_depth().is_some()
            && !peer.is_authority()
            && !self.path.contains(&peer)
            && !context.peers.is_banned(peer);
        self.children.extend(is_accepted.then_some(peer));
        let path = if is_accepted { self.path.clone() } else { Vec::new() };
        context.send_message(peer, SyncMessage::FeedPath(path));
        if is_accepted && let Some(commitment) = last_commitment {
            for message in self.replay.replay_frames(context, peer, commitment) {
                context.send_message(peer, message);
            }
        }
        if is_accepted && let Some(window) = self.last_window.take() {
            context.send_message(peer, SyncMessage::Window(Box::new(window.to_window())));
        }
    }

    pub fn remove_child(&mut self, peer: NodeId) {
        self.children.remove(&peer);
    }

    pub fn send_to_children(&self, context: &mut Context, message: SyncMessage) {
        context.multicast_message(self.children.iter().copied().collect(), message);
    }

    /// Pushes new checkpoints after the frames that precede them, before this node has their
    /// payload, so that the whole tree works on a checkpoint at once.
    pub fn push_window(&mut self, context: &mut Context, window: &VerifiedWindow) {
        self.last_window =
            is_recent(window.first_number(), context.progress.target()).then(|| window.clone());
        if !self.children.is_empty() && self.last_window.is_some() {
            self.flush_frame(context);
            self.send_to_children(context, SyncMessage::Window(Box::new(window.to_window())));
        }
    }

    pub fn publish_batch(&mut self, context: &mut Context, batch: FeedBatch) {
        if batch.updates.is_empty() {
            return;
        }
        self.frame_bytes += batch.count_bytes();
        self.frame.batches.push(batch);
        self.flush_at.get_or_insert(context.clock.now + FRAME_DELAY);
        if self.frame_bytes >= FRAME_BYTES {
            self.flush_frame(context);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let banned = self.children.extract_if(.., |&id| context.peers.is_banned(id)).collect();
        context.multicast_message(banned, SyncMessage::FeedPath(Vec::new()));
        if self.flush_at.is_some_and(|time| context.clock.is_due(time)) {
            self.flush_frame(context);
        }
        self.replay.evict_frames(context.clock.now);
    }

    pub fn discard_retained_frames(&mut self) {
        self.replay = ReplayBuffer::default();
    }

    pub fn forward_frame(&mut self, context: &mut Context, frame: Arc<Signed<FeedFrame>>) {
        self.send_frame(context, Frame::Signed(frame));
    }

    fn send_frame(&mut self, context: &mut Context, mut frame: Frame) {
        if !self.children.is_empty()
            && let Some(message) = frame.create_message(context)
        {
            self.send_to_children(context, message);
        }
        self.replay.add_frame(frame, self.children.iter().copied().collect(), context.clock.now);
    }

    fn flush_frame(&mut self, context: &mut Context) {
        self.frame_bytes = 0;
        let body = mem::take(&mut self.frame);
        if self.flush_at.take().is_some() {
            self.send_frame(context, Frame::Unsigned(body));
        }
    }
}
