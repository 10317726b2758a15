//! Recent feed frames, from which a subscriber resumes after a change of parent.
//!
//! Without them, every mirror below the subscriber would have to download the same gap by itself.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumsync_types::{CommitmentDigest, FeedFrame, NodeId, Signed, SyncMessage, encoded_len};

use crate::{state::State, tuning::TUNING};

#[derive(Debug)]
pub(super) enum Frame {
    /// An authority's own frame. Most authorities have no child, and never need the signature.
    Unsigned(FeedFrame),
    Signed(Arc<Signed<FeedFrame>>),
}

impl Frame {
    /// Signs the frame at most once. Returns `None` for an unsigned frame on a mirror.
    pub fn create_message(&mut self, state: &State) -> Option<SyncMessage> {
        let signed = match self {
            Self::Signed(signed) => signed.clone(),
            Self::Unsigned(body) => {
                let signer = state.node_id().as_authority()?;
                let signature = state.config.identity.sign(body);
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
    /// The peers that were sent this frame, once each. There are at most as many as children, however often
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
        let cost = encoded_len(frame.get_body()).max(TUNING.min_cost_bytes as usize);
        self.total_cost += cost;
        self.entries.push_back(Entry { frame, cost, added_at: now, recipients });
        self.evict_frames(now);
    }

    /// Returns the frames from `last_commitment` on that `peer` may get; none if that one is not retained.
    pub fn replay_frames(
        &mut self,
        state: &State,
        peer: NodeId,
        last_commitment: CommitmentDigest,
    ) -> Vec<SyncMessage> {
        let last_received = self.entries.iter().find(|entry| {
            entry.frame.get_body().batches.iter().any(|batch| batch.commitment == last_commitment)
        });
        let Some(&Entry { added_at: resume_time, .. }) = last_received else { return Vec::new() };
        let entries = self.entries.iter_mut();
        // Roots publish commitments in slightly different orders, so a replay starts a little earlier.
        let missed =
            entries.skip_while(|entry| entry.added_at + TUNING.frame_delay * 3 / 5 < resume_time);
        Vec::from_iter(missed.filter_map(|entry| {
            if entry.recipients.len() >= TUNING.max_feed_children
                || entry.recipients.contains(&peer)
            {
                return None;
            }
            entry.recipients.push(peer);
            entry.frame.create_message(state)
        }))
    }

    pub fn evict_frames(&mut self, now: Duration) {
        while let Some(entry) = self.entries.pop_front_if(|entry| {
            self.total_cost > TUNING.max_replay_bytes || entry.added_at + TUNING.feed_timeout <= now
        }) {
            self.total_cost -= entry.cost;
        }
    }
}
