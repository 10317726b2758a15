//! Tells polling and following peers what this replica can serve.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, FeedOffer, Holdings, NodeId, SyncMessage, VerifiedWindow,
};

use crate::{
    StoreReport,
    events::Events,
    fetch::is_snapshot_part,
    progress::{Mode, Progress, is_recent},
    state::State,
    tuning::TUNING,
};

#[derive(Debug, Default)]
pub(crate) struct Advertiser {
    followers: BTreeSet<NodeId>,
    manifests_through: CheckpointNumber,
    /// Chunks beyond `stored_through` that followers know of.
    announced_chunks: BTreeSet<ChunkPosition>,
    new_chunks: BTreeSet<ChunkPosition>,
    /// Of the verified checkpoints that are not stored.
    chunk_counts: BTreeMap<CheckpointNumber, usize>,
    /// The `stored_through`, the `manifests_through` if lagging, and the feed offer of the last push.
    pushed: (CheckpointNumber, Option<CheckpointNumber>, Option<FeedOffer>),
    next_push_at: Duration,
}

impl Advertiser {
    pub fn followers(&self) -> &BTreeSet<NodeId> {
        &self.followers
    }

    /// Tells whether a follower may lack the chunk at `position`.
    pub fn is_needed(&self, state: &State, position: ChunkPosition) -> bool {
        let mut followers = self.followers.iter().map(|&id| state.peers.get(id));
        followers.any(|peer| peer.is_none_or(|peer| !peer.has_chunk(position)))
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
        self.chunk_counts = self.chunk_counts.split_off(&first_unstored.checkpoint);
        self.announced_chunks = self.announced_chunks.split_off(&first_unstored);
        self.new_chunks = self.new_chunks.split_off(&first_unstored);
        let held = report.held_chunks.iter().filter(|&&position| position >= first_unstored);
        held.for_each(|&position| self.announce_chunk(position));
    }

    pub fn add_window(&mut self, window: &VerifiedWindow) {
        let manifests = window.manifests().iter();
        self.chunk_counts
            .extend(manifests.map(|manifest| (manifest.header.number, manifest.chunks.len())));
    }

    /// Returns the new [`Progress::announced_through`]. It excludes recent checkpoints, whose height peers
    /// take as an offer of sketches.
    pub fn find_announced_height(&self, progress: &Progress) -> CheckpointNumber {
        if progress.mode != Mode::CatchingUp {
            return progress.announced_through;
        }
        let numbers = (progress.get_download_base().next().0..).map(CheckpointNumber);
        let complete = numbers.take_while(|&checkpoint| {
            let [first, last] = [0, u32::MAX].map(|index| ChunkPosition { checkpoint, index });
            let chunk_count = self.announced_chunks.range(first..=last).count();
            !is_recent(checkpoint, progress.target)
                && self.chunk_counts.get(&checkpoint) == Some(&chunk_count)
        });
        complete.last().unwrap_or(progress.announced_through)
    }

    /// Announces a chunk or a snapshot part that can be served, unless followers know of it.
    pub fn announce_chunk(&mut self, position: ChunkPosition) {
        if !self.announced_chunks.contains(&position) {
            self.new_chunks.insert(position);
        }
    }

    pub fn remove_snapshot_parts(&mut self) {
        self.announced_chunks.retain(|&position| !is_snapshot_part(position));
        self.new_chunks.retain(|&position| !is_snapshot_part(position));
    }

    /// Pushes any change, or returns when it may. While a bulk download has enough work, so have the
    /// other members of its herd, and pushes would outnumber all other messages.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        feed_offer: Option<FeedOffer>,
        has_bulk_work: bool,
    ) -> Option<Duration> {
        let manifests_through =
            state.progress.is_lagging().then(|| self.get_manifest_range(state).1);
        let current = (
            state.progress.get_advertised_height(),
            manifests_through,
            feed_offer.clone().map(|offer| round_offer(offer, state.progress.stored.number)),
        );
        if current == self.pushed && self.new_chunks.is_empty() {
            return None;
        } else if state.now() < self.next_push_at {
            return Some(self.next_push_at);
        }
        let interval = TUNING.timeout_margin * self.followers.len() as u32 / 100;
        // A lagging replica's holdings change all the time, and each push costs every follower CPU time.
        let interval = interval.clamp(TUNING.timeout_margin / 10, TUNING.timeout_margin)
            * if has_bulk_work { 4 } else { 1 }
            + state.estimate_jitter() * u32::from(state.progress.is_lagging());
        (self.pushed, self.next_push_at) = (current, state.now() + interval);
        let new_chunks = Vec::from_iter(mem::take(&mut self.new_chunks));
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
        let stored_through = state.progress.get_advertised_height();
        let (pruned_through, manifests_through) = self.get_manifest_range(state);
        let feed_offer = feed_offer.map(Box::new);
        Holdings { pruned_through, stored_through, manifests_through, feed_offer, new_chunks }
    }

    /// Returns the checkpoint before the first manifest that can be served, and the last one.
    fn get_manifest_range(&self, state: &State) -> (CheckpointNumber, CheckpointNumber) {
        let progress = &state.progress;
        match &progress.snapshot {
            Some(snapshot) => (snapshot.number, progress.verified.number),
            // An authority serves what it has pruned from its archive.
            None if state.is_authority() => {
                (CheckpointNumber::GENESIS, self.manifests_through.max(progress.stored.number))
            }
            None => (progress.pruned_through, self.manifests_through.max(progress.stored.number)),
        }
    }
}

/// Leaves out what changes with each checkpoint, since that is pushed anyway once it is stored. A
/// replica that waits for one stripe still announces the others.
fn round_offer(mut offer: FeedOffer, stored_through: CheckpointNumber) -> FeedOffer {
    for position in &mut offer.positions {
        position.start = CheckpointNumber::GENESIS;
        position.end = position.end.max(stored_through.next());
    }
    FeedOffer { loads: offer.loads.map(|load| load / 8), capacity: offer.capacity / 8, ..offer }
}
