//! The receiving side of the feed: choosing a parent, and replacing a poor one.

use std::time::Duration;

use quorumsync_types::{
    CheckpointNumber, FeedFrame, IncidentKind, Manifest, NodeId, Signed, SyncMessage, encoded_len,
};
use rand::{Rng, RngExt};

use super::{MAX_FEED_DEPTH, pool::compute_pool_capacity};
use crate::{
    context::{Context, Timer},
    peers::Peer,
};

const SEARCH_INTERVAL: Duration = Duration::from_millis(50);
const SUBSCRIBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait for a parent in the zone before a mirror subscribes to an authority.
const MAX_ROOT_DELAY: Duration = Duration::from_secs(2);
/// A new parent has not sent the updates of the next few checkpoints, so those are not judged.
const WARM_UP_CHECKPOINT_COUNT: u64 = 3;
/// A poor checkpoint adds two to the score and a good one subtracts one.
const MAX_POOR_SCORE: u32 = 6;
/// A frame counts as at least this many bytes, since its signature check costs as much.
const MIN_FRAME_COST: usize = 2 << 10;
/// Per checkpoint, a parent may send this much more than twice the certified bytes.
const SURPLUS_ALLOWANCE: usize = 64 << 10;

#[derive(Debug)]
struct Parent {
    id: NodeId,
    /// From the root to the parent.
    path: Vec<NodeId>,
    pushed_through: CheckpointNumber,
    /// The first checkpoint of the parent's latest push, which may not have been verified.
    announced: CheckpointNumber,
    /// The last checkpoint that is not judged. It is set when the first checkpoint arrives.
    warm_up_through: Option<CheckpointNumber>,
    poor_score: u32,
    /// Received bytes that certified checkpoints do not account for.
    surplus_bytes: usize,
}

#[derive(Debug, Default)]
enum State {
    /// Lagging, or not started.
    #[default]
    Idle,
    Searching {
        root_allowed_at: Duration,
    },
    Requested {
        peer: NodeId,
        deadline: Duration,
    },
    Attached(Parent),
}

#[derive(Debug, Default)]
pub(crate) struct Subscription {
    state: State,
    search_timer: Timer,
}

impl Subscription {
    pub fn parent(&self) -> Option<NodeId> {
        self.ancestors()?.last().copied()
    }

    pub fn ancestors(&self) -> Option<&[NodeId]> {
        match &self.state {
            State::Attached(parent) => Some(&parent.path),
            _ => None,
        }
    }

    /// Returns the parent, or the peer that was asked to become it.
    pub fn get_upstream_peer(&self) -> Option<NodeId> {
        match self.state {
            State::Requested { peer, .. } => Some(peer),
            _ => self.parent(),
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let is_banned = self.parent().is_some_and(|id| context.peers.is_banned(id));
        // While lagging, the feed would only duplicate bytes that the range path fetches.
        if context.progress.is_lagging() || is_banned {
            return self.cancel_subscription(context);
        }
        match self.state {
            State::Idle => self.start_search(context),
            State::Requested { peer, deadline } if context.clock.is_due(deadline) => {
                context.penalize_peer(
                    peer,
                    IncidentKind::Refusal,
                    "no reply to a feed subscription",
                );
                self.cancel_subscription(context);
                self.start_search(context);
            }
            _ => {}
        }
        if let State::Searching { root_allowed_at } = self.state
            && self.search_timer.try_fire(&mut context.clock, SEARCH_INTERVAL)
            && let Some(peer) = choose_parent(context, root_allowed_at)
        {
            let deadline = context.clock.schedule_after(SUBSCRIBE_TIMEOUT);
            self.state = State::Requested { peer, deadline };
            context.send_message(peer, SyncMessage::Subscribe);
        }
    }

    /// Returns whether `peer` is upstream.
    pub fn handle_path(&mut self, context: &mut Context, peer: NodeId, path: Vec<NodeId>) -> bool {
        if self.get_upstream_peer() != Some(peer) {
            return false;
        }
        let is_acceptable = path.first().is_some_and(|root| root.is_authority())
            && path.last() == Some(&peer)
            && path.len() <= MAX_FEED_DEPTH
            && !path.contains(&context.node_id());
        if !is_acceptable {
            if let Some(peer) = context.peers.get_mut(peer) {
                peer.feed_depth = None;
            }
            self.cancel_subscription(context);
        } else if let State::Attached(parent) = &mut self.state {
            parent.path = path;
        } else {
            self.state = State::Attached(Parent {
                id: peer,
                path,
                pushed_through: CheckpointNumber::GENESIS,
                announced: CheckpointNumber::GENESIS,
                warm_up_through: None,
                poor_score: 0,
                surplus_bytes: 0,
            });
        }
        true
    }

    /// Checks a frame from the parent, and replaces the parent if it fails.
    pub fn accept_frame(&mut self, context: &mut Context, frame: &Signed<FeedFrame>) -> bool {
        let State::Attached(parent) = &mut self.state else { return false };
        parent.surplus_bytes += encoded_len(frame).max(MIN_FRAME_COST);
        if parent.surplus_bytes > compute_pool_capacity(&context.config) {
            self.replace_parent(context, IncidentKind::PoorFeed, "the feed overflows the pool");
        } else if let Err(error) = frame.verify(&context.config.committee) {
            self.replace_parent(
                context,
                IncidentKind::UnsignedGarbage,
                format!("feed frame: {error}"),
            );
        }
        self.parent().is_some()
    }

    /// Notes that the parent pushed a window that starts at `first`.
    pub fn record_announcement(&mut self, first: CheckpointNumber) {
        if let State::Attached(parent) = &mut self.state {
            parent.announced = first;
        }
    }

    /// Tells whether the parent may still push checkpoint `number`. It pushes them in order.
    pub fn expects_push(&self, number: CheckpointNumber) -> bool {
        matches!(&self.state, State::Attached(parent) if parent.announced < number)
    }

    /// Notes that the parent was the first to deliver the manifests through `number`.
    pub fn record_push(&mut self, number: CheckpointNumber) {
        if let State::Attached(parent) = &mut self.state {
            parent.pushed_through = number;
        }
    }

    /// Scores the parent on one checkpoint, for which the feed supplied `guess_count` updates.
    pub fn score_checkpoint(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        guess_count: usize,
    ) {
        let State::Attached(parent) = &mut self.state else { return };
        let allowance = 2 * manifest.count_chunk_bytes() + SURPLUS_ALLOWANCE;
        parent.surplus_bytes = parent.surplus_bytes.saturating_sub(allowance);
        let warm_up_through =
            CheckpointNumber(context.progress.target().0 + WARM_UP_CHECKPOINT_COUNT);
        if manifest.header.number <= *parent.warm_up_through.get_or_insert(warm_up_through) {
            return;
        }
        let certified_count = manifest.header.update_count as usize;
        let fault = if parent.pushed_through < manifest.header.number {
            "pushes checkpoints late"
        } else if guess_count < certified_count * 3 / 4 {
            "delivers less than three quarters of the certified updates"
        } else if parent.surplus_bytes > 8 * allowance {
            "delivers mostly updates that are not certified"
        } else {
            parent.poor_score = parent.poor_score.saturating_sub(1);
            return;
        };
        parent.poor_score += 2;
        if parent.poor_score >= MAX_POOR_SCORE {
            self.replace_parent(context, IncidentKind::PoorFeed, fault);
        }
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        if self.get_upstream_peer() == Some(peer) {
            self.state = State::Idle;
        }
    }

    fn replace_parent(&mut self, context: &mut Context, kind: IncidentKind, detail: impl ToString) {
        if let State::Attached(parent) = &self.state {
            context.counters.feed_parents_replaced += 1;
            context.penalize_peer(parent.id, kind, detail);
        }
        self.cancel_subscription(context);
    }

    pub fn cancel_subscription(&mut self, context: &mut Context) {
        if let Some(peer) = self.get_upstream_peer() {
            context.send_message(peer, SyncMessage::Unsubscribe);
        }
        self.state = State::Idle;
    }

    /// The delay is the greatest of several draws, so few mirrors of a zone draw a short one. Those
    /// subscribe to authorities, and the rest find them before their own delays end.
    fn start_search(&mut self, context: &mut Context) {
        let draws = (0..4).map(|_| context.rng.random_range(Duration::ZERO..MAX_ROOT_DELAY));
        let root_allowed_at = context.clock.now + draws.max().unwrap_or_default();
        self.state = State::Searching { root_allowed_at };
    }
}

/// Prefers the shallowest mirror in the zone, then an authority there, then any other peer. After
/// an authority's poor feed all are equal, because the Byzantine ones may all be in this zone.
fn choose_parent(context: &mut Context, root_allowed_at: Duration) -> Option<NodeId> {
    let now = context.clock.now;
    let prefers_zone =
        !context.peers.iter().any(|peer| peer.id.is_authority() && peer.had_poor_feed(now));
    let allows_any = root_allowed_at <= now;
    let is_eligible = |peer: &&Peer| {
        peer.feed_depth.is_some()
            && (allows_any || (peer.is_local_mirror() && peer.is_reliable(now)))
    };
    let candidates = context.peers.list_usable(now).filter(is_eligible);
    let parent = candidates.min_by_key(|peer| {
        let distance = (!peer.is_local_mirror(), prefers_zone && !peer.is_in_zone, peer.feed_depth);
        (peer.count_failures(now), distance, context.rng.next_u32())
    });
    parent.map(|peer| peer.id)
}
