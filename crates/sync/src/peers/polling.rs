//! Keeps the peers' holdings up to date with few messages.
//!
//! A replica follows a few peers, which push every change, and polls all peers in turn. A lagging
//! replica follows all of its mirror peers, because it trades chunks with them.

use std::{mem, time::Duration};

use quorumsync_types::{NodeId, SyncMessage};
use rand::{Rng, seq::SliceRandom};

use super::Peer;
use crate::context::{Context, Timer};

/// The time between two polls, each of one peer.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The same while the replica is stalled or has no feed parent.
const SEARCH_INTERVAL: Duration = Duration::from_millis(60);
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// How long a mirror keeps following all of its mirror peers after it last lacked a chunk.
const TRADE_HOLD: Duration = Duration::from_secs(2);
/// A followed peer that is this many checkpoints behind this replica is replaced.
const MAX_FOLLOWED_LAG: u64 = 3;

#[derive(Debug, Default)]
pub(crate) struct Poller {
    poll_timer: Timer,
    review_timer: Timer,
    /// Whether the last review found that chunks were missing.
    lacked_chunks: bool,
    /// The peers that the current round has yet to poll.
    round: Vec<NodeId>,
}

/// Asks `id` for its holdings, and restates whether this replica follows it.
pub(crate) fn poll_peer(context: &mut Context, id: NodeId) {
    if let Some(peer) = context.peers.get_mut(id) {
        peer.polled_at.get_or_insert(context.clock.now);
        let follow = peer.is_followed;
        context.send_message(id, SyncMessage::Poll { follow });
    }
}

impl Poller {
    pub fn advance(&mut self, context: &mut Context, feed_parent: Option<NodeId>) {
        let lacks_chunks = (context.progress.lacked_chunks_at)
            .is_some_and(|time| context.clock.now < time + TRADE_HOLD);
        // Only followed peers are known to have the newest checkpoint, so its chunks wait for this review.
        let has_changed = mem::replace(&mut self.lacked_chunks, lacks_chunks) != lacks_chunks;
        if self.review_timer.try_fire(&mut context.clock, REVIEW_INTERVAL) || has_changed {
            review_followed_peers(context, feed_parent, lacks_chunks);
        }
        let needs_parent =
            feed_parent.is_none() && !context.is_authority() && !context.progress.is_lagging();
        let is_searching = needs_parent || context.progress.is_stalled(&mut context.clock);
        let interval = if is_searching { SEARCH_INTERVAL } else { POLL_INTERVAL };
        if !self.poll_timer.try_fire(&mut context.clock, interval) {
            return;
        }
        if self.round.is_empty() {
            self.round.extend(context.peers.iter().map(|peer| peer.id));
            self.round.shuffle(&mut context.rng);
        }
        if let Some(peer) = self.round.pop() {
            poll_peer(context, peer);
        }
    }
}

fn review_followed_peers(context: &mut Context, feed_parent: Option<NodeId>, lacks_chunks: bool) {
    const ALL: usize = usize::MAX;
    let progress = &context.progress;
    let (mirror_count, authority_count) = match (context.is_authority(), progress.is_lagging()) {
        // Mirrors without a working feed trade the chunks of each new checkpoint.
        (false, false) if feed_parent.is_none() || lacks_chunks => {
            (ALL, if progress.is_starved { 6 } else { 1 })
        }
        (false, false) if progress.is_starved => (2, 6),
        (false, false) => (2, 1),
        (false, true) if !progress.is_starved => (ALL, 4),
        // An authority that keeps up builds each checkpoint itself.
        (true, false) => (0, 1),
        (_, true) => (ALL, ALL),
    };
    let mut selected = select_peers(context, mirror_count, |peer| {
        !peer.id.is_authority() && Some(peer.id) != feed_parent
    });
    selected.extend(select_peers(context, authority_count, |peer| {
        peer.id.is_authority() && Some(peer.id) != feed_parent
    }));
    // A whole zone may depend on one faulty feed root, and then only an outsider is ahead.
    selected.extend(select_peers(context, 1, |peer| !peer.id.is_authority() && !peer.is_in_zone));
    selected.extend(feed_parent);

    let changed: Vec<_> = context
        .peers
        .iter()
        .filter(|peer| peer.is_followed != selected.contains(&peer.id))
        .map(|peer| peer.id)
        .collect();
    for id in changed {
        if let Some(peer) = context.peers.get_mut(id) {
            peer.is_followed = !peer.is_followed;
        }
        poll_peer(context, id);
    }
}

/// Returns the `count` best peers to follow. A followed peer stays while it keeps up.
fn select_peers(
    context: &mut Context,
    count: usize,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<NodeId> {
    let (now, stored_through) = (context.clock.now, context.progress.stored.number);
    let mut peers: Vec<_> =
        context.peers.list_usable(now).filter(|peer| is_eligible(peer)).collect();
    peers.sort_by_cached_key(|peer| {
        // Only the holdings of a followed peer with no poll in flight are up to date.
        let is_pushing = peer.is_followed && peer.polled_at.is_none();
        let local_height = if is_pushing { stored_through } else { peer.local_height_at_report };
        let is_behind = local_height.0.saturating_sub(peer.stored_through.0) >= MAX_FOLLOWED_LAG;
        (is_behind, peer.compute_rank(now), !peer.is_followed, context.rng.next_u32())
    });
    peers.iter().take(count).map(|peer| peer.id).collect()
}
