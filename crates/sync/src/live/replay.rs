//! Recent feed frames, from which a subscriber resumes after a change of parent or a suspension.
//!
//! Without them, every mirror below the subscriber would have to download the same gap by itself.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumsync_types::{
    CommitmentDigest, Cut, FeedFrame, NodeId, Signed, SyncMessage, encoded_len,
};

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
    /// The first so many of `recipients` were sent the frame on its arrival.
    streamed_count: usize,
}

impl Entry {
    fn has_batch(&self, is_match: impl Fn(CommitmentDigest) -> bool) -> bool {
        self.frame.get_body().batches.iter().any(|batch| is_match(batch.commitment))
    }

    fn replay_frame(&mut self, state: &State, peer: NodeId) -> Option<SyncMessage> {
        if self.recipients.len() >= TUNING.max_feed_children || self.recipients.contains(&peer) {
            return None;
        }
        self.recipients.push(peer);
        self.frame.create_message(state)
    }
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
        let streamed_count = recipients.len();
        self.entries.push_back(Entry { frame, cost, added_at: now, recipients, streamed_count });
        self.evict_frames(now);
    }

    /// Returns the time of the first frame that a peer lacks whose last batch was `commitment`, if that
    /// batch is retained.
    pub fn find_resume_time(&self, commitment: CommitmentDigest) -> Option<Duration> {
        let entry = self.entries.iter().find(|entry| entry.has_batch(|tag| tag == commitment))?;
        // Roots publish commitments in slightly different orders, so a replay starts a little earlier.
        Some(entry.added_at.saturating_sub(TUNING.frame_delay * 3 / 5))
    }

    /// Returns the frames from `start` on that `peer` may get.
    pub fn replay_frames(
        &mut self,
        state: &State,
        peer: NodeId,
        start: Duration,
    ) -> Vec<SyncMessage> {
        let missed = self.entries.iter_mut().filter(|entry| entry.added_at >= start);
        missed.filter_map(|entry| entry.replay_frame(state, peer)).collect()
    }

    /// If `peer` was streamed a part of `cut`, returns the rest from `start` on. A chunk mixes updates of
    /// all batches, so a part alone would save nothing.
    pub fn complete_cut(
        &mut self,
        state: &State,
        (peer, start): (NodeId, Duration),
        cut: &Cut,
    ) -> Vec<SyncMessage> {
        let is_streamed = |entry: &Entry| entry.recipients[..entry.streamed_count].contains(&peer);
        let is_in_cut = |entry: &Entry| {
            entry.has_batch(|tag| cut.entries.iter().any(|ordered| ordered.digest == tag))
        };
        let (streamed, withheld): (Vec<_>, Vec<_>) =
            self.entries.iter_mut().partition(|entry| is_streamed(entry));
        if withheld.is_empty() || !streamed.iter().any(|entry| is_in_cut(entry)) {
            return Vec::new();
        }
        let missed =
            withheld.into_iter().filter(|entry| entry.added_at >= start && is_in_cut(entry));
        missed.filter_map(|entry| entry.replay_frame(state, peer)).collect()
    }

    pub fn evict_frames(&mut self, now: Duration) {
        while let Some(entry) = self.entries.pop_front_if(|entry| {
            self.total_cost > TUNING.max_replay_bytes || entry.added_at + TUNING.feed_timeout <= now
        }) {
            self.total_cost -= entry.cost;
        }
    }
}
