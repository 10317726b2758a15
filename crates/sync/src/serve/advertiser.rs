//! Tells polling and following peers what this replica can serve.

use std::{collections::BTreeSet, mem, time::Duration};

use quorumsync_types::{CheckpointNumber, ChunkPosition, FeedOffer, Holdings, NodeId, SyncMessage};

use crate::{StoreReport, events::Events, fetch::is_snapshot_part, state::State, tuning::TUNING};

#[derive(Debug, Default)]
pub(crate) struct Advertiser {
    followers: BTreeSet<NodeId>,
    manifests_through: CheckpointNumber,
    /// Chunks beyond `stored_through` that followers know of.
    announced_chunks: BTreeSet<ChunkPosition>,
    new_chunks: Vec<ChunkPosition>,
    /// The `stored_through`, the `manifests_through` if lagging, and the feed offer of the last push.
    pushed: (CheckpointNumber, Option<CheckpointNumber>, Option<FeedOffer>),
    next_push_at: Duration,
}

impl Advertiser {
    pub fn followers(&self) -> &BTreeSet<NodeId> {
        &self.followers
    }

    /// Returns the holdings for the reply. A new follower gets every chunk that others know of.
    pub fn handle_poll(
        &mut self,
        state: &State,
        peer: NodeId,
        follow: bool,
        feed_offer: Option<FeedOffer>,
    ) -> Holdings {
        let mut chunks = Vec::new();
        if !follow {
            self.remove_follower(peer);
        } else if self.followers.insert(peer) {
            chunks.extend(&self.announced_chunks);
        }
        self.describe_holdings(state, feed_offer, chunks)
    }

    pub fn remove_follower(&mut self, peer: NodeId) {
        self.followers.remove(&peer);
    }

    pub fn handle_report(&mut self, report: &StoreReport) {
        let first_unstored = ChunkPosition { checkpoint: report.stored.number.next(), index: 0 };
        self.manifests_through = report.manifests_through;
        self.announced_chunks = self.announced_chunks.split_off(&first_unstored);
        self.new_chunks.extend(&report.held_chunks);
        self.new_chunks.retain(|position| *position >= first_unstored);
    }

    /// Announces a chunk or a snapshot part that is served from memory.
    pub fn add_cached_chunk(&mut self, position: ChunkPosition) {
        self.new_chunks.push(position);
    }

    pub fn remove_snapshot_parts(&mut self) {
        self.announced_chunks.retain(|&position| !is_snapshot_part(position));
        self.new_chunks.retain(|&position| !is_snapshot_part(position));
    }

    /// Pushes any change, or returns when it may.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        feed_offer: Option<FeedOffer>,
    ) -> Option<Duration> {
        let manifests_through =
            state.progress.is_lagging().then(|| self.get_manifest_range(state).1);
        let current = (state.progress.stored.number, manifests_through, feed_offer);
        if current == self.pushed && self.new_chunks.is_empty() {
            return None;
        } else if state.now() < self.next_push_at {
            return Some(self.next_push_at);
        }
        let interval = TUNING.push_interval_per_follower * self.followers.len() as u32;
        // A lagging replica's holdings change all the time, and each push costs every follower CPU time.
        let interval = interval.clamp(TUNING.timeout_margin / 10, TUNING.timeout_margin)
            + state.estimate_jitter() * u32::from(state.progress.is_lagging());
        (self.pushed, self.next_push_at) = (current, state.now() + interval);
        let new_chunks = mem::take(&mut self.new_chunks);
        self.announced_chunks.extend(&new_chunks);
        let message = SyncMessage::Holdings(self.describe_holdings(state, feed_offer, new_chunks));
        events.multicast_message(self.followers.iter().copied().collect(), message);
        None
    }

    fn describe_holdings(
        &self,
        state: &State,
        feed_offer: Option<FeedOffer>,
        new_chunks: Vec<ChunkPosition>,
    ) -> Holdings {
        let stored_through = state.progress.stored.number;
        let (pruned_through, manifests_through) = self.get_manifest_range(state);
        Holdings { pruned_through, stored_through, manifests_through, feed_offer, new_chunks }
    }

    /// Returns the checkpoint before the first manifest that can be served, and the last one.
    fn get_manifest_range(&self, state: &State) -> (CheckpointNumber, CheckpointNumber) {
        let progress = &state.progress;
        match &progress.snapshot {
            Some(snapshot) => (snapshot.number, progress.verified.number),
            None => (progress.pruned_through, self.manifests_through.max(progress.stored.number)),
        }
    }
}
