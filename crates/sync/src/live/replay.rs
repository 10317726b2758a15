//! Recent feed frames, from which a subscriber resumes after a change of parent or a suspension.
//!
//! Without them, every mirror below the subscriber would have to download the same gap by itself.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{CommitmentDigest, Cut, FeedFrame, NodeId, Signed, SyncMessage};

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
                let signature = state.config.identity.sign(&body.create_verified_claim());
                Arc::new(Signed { signer, body: mem::take(body), signature })
            }
        };
        *self = Self::Signed(signed.clone());
        Some(SyncMessage::Feed(signed))
    }

    pub fn get_body(&self) -> &FeedFrame {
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
    /// Each batch's tag, with its entry's index plus `evicted_count`.
    tags: BTreeSet<(CommitmentDigest, usize)>,
    evicted_count: usize,
    total_cost: usize,
}

impl ReplayBuffer {
    pub fn add_frame(
        &mut self,
        (frame, byte_count): (Frame, usize),
        recipients: Vec<NodeId>,
        now: Duration,
    ) {
        let cost = byte_count.max(TUNING.min_cost_bytes as usize);
        self.total_cost += cost;
        let (streamed_count, sequence) =
            (recipients.len(), self.evicted_count + self.entries.len());
        self.tags.extend(frame.get_body().batches.iter().map(|batch| (batch.commitment, sequence)));
        self.entries.push_back(Entry { frame, cost, added_at: now, recipients, streamed_count });
        self.evict_frames(now);
    }

    /// Returns the time of the first frame that a peer lacks whose last batch was `commitment`, if that
    /// batch is retained.
    pub fn find_resume_time(&self, commitment: CommitmentDigest) -> Option<Duration> {
        let entry = &self.entries[self.find_entry_indexes(commitment).next()?];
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
        let indexes: BTreeSet<_> = cut
            .entries
            .iter()
            .flat_map(|ordered| self.find_entry_indexes(ordered.digest))
            .collect();
        if !indexes.iter().any(|&index| is_streamed(&self.entries[index])) {
            return Vec::new();
        }
        let replay_entry = |index: usize| {
            let entry = &mut self.entries[index];
            (entry.added_at >= start).then(|| entry.replay_frame(state, peer))?
        };
        indexes.into_iter().filter_map(replay_entry).collect()
    }

    pub fn evict_frames(&mut self, now: Duration) {
        while let Some(entry) = self.entries.pop_front_if(|entry| {
            self.total_cost > TUNING.max_replay_bytes || entry.added_at + TUNING.feed_timeout <= now
        }) {
            self.total_cost -= entry.cost;
            for batch in &entry.frame.get_body().batches {
                self.tags.remove(&(batch.commitment, self.evicted_count));
            }
            self.evicted_count += 1;
        }
    }

    /// Yields the indexes of the entries that have a batch of `commitment`, oldest first.
    fn find_entry_indexes(&self, commitment: CommitmentDigest) -> impl Iterator<Item = usize> {
        let matches = self.tags.range((commitment, 0)..=(commitment, usize::MAX));
        matches.map(|(_, sequence)| sequence - self.evicted_count)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use quorumsync_types::{Domain, FeedBatch, encoded_len, testing::create_feed_batch};

    use super::*;

    /// A scan per lookup would make 4e10 comparisons, and the index makes about 6e6.
    #[test]
    fn lookup_of_a_tag_does_not_scan_the_retained_batches() {
        const BATCH_COUNT: u64 = 100_000;
        let create_tag = |index: u64| CommitmentDigest(Domain::new("test").hash_value(&index));
        let list_tags = |frame| (frame * BATCH_COUNT..(frame + 1) * BATCH_COUNT).map(create_tag);
        let get_time = |frame| Duration::from_millis(100 * (frame + 1));
        let mut buffer = ReplayBuffer::default();
        for frame in 0..3 {
            let batches = list_tags(frame)
                .map(|commitment| FeedBatch { commitment, ..create_feed_batch(0, Vec::new()) });
            let body = FeedFrame { batches: batches.collect() };
            let byte_count = encoded_len(&body);
            buffer.add_frame((Frame::Unsigned(body), byte_count), Vec::new(), get_time(frame));
        }
        buffer.evict_frames(get_time(0) + TUNING.feed_timeout);
        assert_eq!(buffer.tags.len() as u64, 2 * BATCH_COUNT);

        let deadline = Instant::now() + Duration::from_secs(10);
        for frame in 0..3 {
            let expected = (frame > 0).then(|| get_time(frame) - TUNING.frame_delay * 3 / 5);
            for tag in list_tags(frame) {
                assert_eq!(buffer.find_resume_time(tag), expected);
                assert!(Instant::now() < deadline, "the lookups took more than 10 s");
            }
        }
    }
}
