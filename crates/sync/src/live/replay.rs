//! Recent feed frames, from which a subscriber resumes after a change of parent.
//!
//! Without them, every mirror below the subscriber would have to download the same gap by itself.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumsync_types::{CommitmentDigest, FeedFrame, NodeId, Signed, SyncMessage, encoded_len};

use super::relay::MAX_CHILDREN;
use crate::context::Context;

/// Outlasts the detection of a silent parent and the search for another.
const RETENTION: Duration = Duration::from_secs(1);
/// Leaves room for new frames in the transport's send queue.
const MAX_RETAINED_BYTES: usize = 28 << 20;
/// Bounds the number of small frames.
const MIN_FRAME_COST: usize = 16 << 10;
/// Roots publish commitments in slightly different orders, so a replay starts this much earlier.
const REORDER_MARGIN: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(super) enum Frame {
    /// An authority's own frame. Most authorities have no child, and never need the signature.
    Unsigned(FeedFrame),
    Signed(Arc<Signed<FeedFrame>>),
}

impl Frame {
    /// Signs the frame at most once. Returns `None` for an unsigned frame on a mirror.
    pub fn create_message(&mut self, context: &Context) -> Option<SyncMessage> {
        let signed = match self {
            Self::Signed(signed) => signed.clone(),
            Self::Unsigned(body) => {
                let signer = context.node_id().as_authority()?;
                let signature = context.config.identity.sign(body);
                Arc::new(Signed { signer, body: mem::take(body), signature })
            }
        };
        *self = Self::Signed(signed.clone());
        Some(SyncMessage::Feed(signed))
    }

    fn get_body(&self) -> &FeedFrame {
        match self {
            Self::Unsigned(body) => body,
            Self::Signed(signed) => &signed.body,
        }
    }
}

#[derive(Debug)]
struct Entry {
    frame: Frame,
    cost: usize,
    added_at: Duration,
    /// The peers that were sent this frame, once each. There are at most [`MAX_CHILDREN`], however often
    /// peers subscribe.
    recipients: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub(super) struct ReplayBuffer {
    entries: VecDeque<Entry>,
    total_cost: usize,
}

impl ReplayBuffer {
    pub fn add_frame(&mut self, frame: Frame, recipients: Vec<NodeId>, now: Duration) {
        let cost = encoded_len(frame.get_body()).max(MIN_FRAME_COST);
        self.total_cost += cost;
        self.entries.push_back(Entry { frame, cost, added_at: now, recipients });
        self.evict_frames(now);
    }

    /// Returns the frames from `last_commitment` on that `peer` may get; none if that one is not retained.
    pub fn replay_frames(
        &mut self,
        context: &Context,
        peer: NodeId,
        last_commitment: CommitmentDigest,
    ) -> Vec<SyncMessage> {
        let last_received = self.entries.iter().find(|entry| {
            entry.frame.get_body().batches.iter().any(|batch| batch.commitment == last_commitment)
        });
        let Some(&Entry { added_at: resume_time, .. }) = last_received else { return Vec::new() };
        let entries = self.entries.iter_mut();
        let missed = entries.skip_while(|entry| entry.added_at + REORDER_MARGIN < resume_time);
        Vec::from_iter(missed.filter_map(|entry| {
            if entry.recipients.len() >= MAX_CHILDREN || entry.recipients.contains(&peer) {
                return None;
            }
            entry.recipients.push(peer);
            entry.frame.create_message(context)
        }))
    }

    pub fn evict_frames(&mut self, now: Duration) {
        while let Some(entry) = self.entries.pop_front_if(|entry| {
            self.total_cost > MAX_RETAINED_BYTES || entry.added_at + RETENTION <= now
        }) {
            self.total_cost -= entry.cost;
        }
    }
}
