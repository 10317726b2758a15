//! Tells polling and following peers what this replica can serve.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{CheckpointNumber, ChunkPosition, Holdings, NodeId, SyncMessage};

use crate::{
    StoreReport,
    context::{Context, Timer},
};

const PUSH_INTERVAL: Duration = Duration::from_millis(20);
/// A lagging replica's holdings change all the time, and it has many followers.
const LAGGING_PUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a peer's round of polls.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Advertiser {
    followers: BTreeSet<NodeId>,
    polled_at: BTreeMap<NodeId, Duration>,
    manifests_through: CheckpointNumber,
    /// Chunks beyond `stored_through` that followers know of.
    announced_chunks: BTreeSet<ChunkPosition>,
    new_chunks: Vec<ChunkPosition>,
    /// The `stored_through`, the `manifests_through` if lagging, and the feed depth of the last push.
    pushed: (CheckpointNumber, Option<CheckpointNumber>, Option<u8>),
    push_timer: Timer,
}

impl Advertiser {
    /// Tells whether `peer` has this replica among its own peers.
    pub fn is_client(&self, peer: NodeId, now: Duration) -> bool {
        self.polled_at.get(&peer).is_some_and(|&polled_at| now < polled_at + CLIENT_TIMEOUT)
    }

    pub fn followers(&self) -> &BTreeSet<NodeId> {
        &self.followers
    }

    /// Returns the holdings for the reply. A new follower gets every chunk that others know of.
    pub fn handle_poll(
        &mut self,
        context: &Context,
        peer: NodeId,
        follow: bool,
        feed_depth: Option<u8>,
    ) -> Holdings {
        self.polled_at.insert(peer, context.clock.now);
        let mut chunks = Vec::new();
        if !follow {
            self.remove_follower(peer);
        } else if self.followers.insert(peer) {
            chunks.extend(&self.announced_chunks);
        }
        self.describe_holdings(context, feed_depth, chunks)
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

    pub fn advance(&mut self, context: &mut Context, feed_depth: Option<u8>) {
        let is_lagging = context.progress.is_lagging();
        let manifests_through = is_lagging.then_some(self.manifests_through);
        let current = (context.progress.stored.number, manifests_through, feed_depth);
        let interval = if is_lagging { LAGGING_PUSH_INTERVAL } else { PUSH_INTERVAL };
        if (current != self.pushed || !self.new_chunks.is_empty())
            && self.push_timer.try_fire(&mut context.clock, interval)
        {
            self.pushed = current;
            let new_chunks = mem::take(&mut self.new_chunks);
            self.announced_chunks.extend(&new_chunks);
            let message =
                SyncMessage::Holdings(self.describe_holdings(context, feed_depth, new_chunks));
            context.multicast_message(self.followers.iter().copied().collect(), message);
        }
    }

    fn describe_holdings(
        &self,
        context: &Context,
        feed_depth: Option<u8>,
        new_chunks: Vec<ChunkPosition>,
    ) -> Holdings {
        let stored_through = context.progress.stored.number;
        let manifests_through = self.manifests_through.max(stored_through);
        Holdings {
            pruned_through: context.progress.pruned_through,
            stored_through,
            manifests_through,
            feed_depth,
            new_chunks,
        }
    }
}
