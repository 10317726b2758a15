//! The receiving side of the feed: choosing a parent, and replacing a poor one.

use std::time::Duration;

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, FeedFrame, IncidentKind, Manifest, NodeId, Signed,
    SyncMessage, encoded_len,
};
use rand::{Rng, RngExt};

use super::{MAX_FEED_DEPTH, has_root, pool::compute_pool_capacity};
use crate::{
    context::{Context, Timer},
    peers::{Peer, poll_peer},
};

const SEARCH_INTERVAL: Duration = Duration::from_millis(50);
const SUBSCRIBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait for a parent in the zone before a mirror subscribes to an authority.
const MAX_ROOT_DELAY: Duration = Duration::from_secs(2);
/// The same after the loss of a relay. Only its children search, and their subtrees wait for them.
const MAX_ORPHAN_ROOT_DELAY: Duration = Duration::from_millis(300);
/// A new parent has not sent the updates of the next few checkpoints, so those are not judged.
const WARM_UP_CHECKPOINT_COUNT: u64 = 3;
/// A poor checkpoint adds two to the score and a good one subtracts one.
const MAX_POOR_SCORE: u32 = 6;
/// From this score a mirror tells its children that the fault is above it.
const DETACHED_POOR_SCORE: u32 = 4;
/// The limit for a parent that has done so, which leaves it time to replace its own parent.
const MAX_POOR_SCORE_AFTER_ROOT_LOSS: u32 = 16;
/// A frame counts as at least this many bytes, since its signature check costs as much.
const MIN_FRAME_COST: usize = 2 << 10;
/// Per checkpoint, a parent may send this much more than twice the certified bytes.
const SURPLUS_ALLOWANCE: usize = 64 << 10;
/// The few relays that hold a larger checkpoint cannot supply a subtree with it as well as feed it.
const LARGE_CHECKPOINT_BYTES: usize = 4 << 20;

/// A parent whose frames stop for this long is polled, since a host that loses power closes no connection.
const MAX_FRAME_GAP: Duration = Duration::from_millis(150);
/// It is replaced unless a reply or a frame arrives within this time.
const LIVENESS_TIMEOUT: Duration = Duration::from_millis(250);

/// Distinguishes a dead parent from one that has nothing to relay.
#[derive(Clone, Copy, Debug)]
enum Liveness {
    Idle,
    Streaming { poll_at: Duration },
    Polled { deadline: Duration },
}

#[derive(Debug)]
struct Parent {
    id: NodeId,
    /// From the root, or from the ancestor that has lost its feed, to the parent.
    path: Vec<NodeId>,
    /// Whether `path` has lacked a root since `poor_score` was last zero.
    has_reported_root_loss: bool,
    pushed_through: CheckpointNumber,
    /// The first checkpoint of the parent's latest push, which may not have been verified.
    announced: CheckpointNumber,
    /// The last checkpoint that is not judged. It is set when the first checkpoint arrives.
    warm_up_through: Option<CheckpointNumber>,
    poor_score: u32,
    /// The last checkpoint that has added to `poor_score`.
    last_poor: CheckpointNumber,
    /// Received bytes that certified checkpoints do not account for.
    surplus_bytes: usize,
    liveness: Liveness,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Searching,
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
    /// Until then the search considers only mirrors in the zone. `None` until a search starts.
    root_allowed_at: Option<Duration>,
    /// The tag of the newest batch, from which the next parent resumes.
    last_commitment: Option<CommitmentDigest>,
}

impl Subscription {
    pub fn parent(&self) -> Option<NodeId> {
        match &self.state {
            State::Attached(parent) => Some(parent.id),
            _ => None,
        }
    }

    /// Returns the relays above this mirror; none while it has no parent or a poor one.
    pub fn get_ancestors(&self) -> &[NodeId] {
        match &self.state {
            // The children have seen the same path without a root. Repeating that would count against
            // this mirror, for longer at each level of the tree.
            State::Attached(parent)
                if parent.has_reported_root_loss || parent.poor_score < DETACHED_POOR_SCORE =>
            {
                &parent.path
            }
            _ => &[],
        }
    }

    /// Returns the last checkpoint on which the parent is not judged.
    pub fn get_warm_up_through(&self) -> Option<CheckpointNumber> {
        let State::Attached(parent) = &self.state else { return None };
        parent.warm_up_through
    }

    /// Returns the parent, or the peer that was asked to become it.
    pub fn get_upstream_peer(&self) -> Option<NodeId> {
        match self.state {
            State::Requested { peer, .. } => Some(peer),
            _ => self.parent(),
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        // While lagging, the feed would only duplicate bytes that the range path fetches.
        if context.progress.is_lagging() {
            self.cancel_subscription(context);
            self.root_allowed_at = None;
            return;
        }
        match self.state {
            State::Attached(Parent { id, .. }) if context.peers.is_banned(id) => {
                self.cancel_subscription(context)
            }
            State::Requested { peer, deadline } if context.clock.is_due(deadline) => {
                context.penalize_peer(
                    peer,
                    IncidentKind::Refusal,
                    "no reply to a feed subscription",
                );
                self.cancel_subscription(context);
            }
            _ => {}
        }
        self.check_liveness(context);
        let root_allowed_at =
            *self.root_allowed_at.get_or_insert_with(|| draw_root_time(context, MAX_ROOT_DELAY));
        if matches!(self.state, State::Searching)
            && self.search_timer.try_fire(&mut context.clock, SEARCH_INTERVAL)
            && let Some(peer) = choose_parent(context, root_allowed_at)
        {
            let deadline = context.clock.schedule_after(SUBSCRIBE_TIMEOUT);
            self.state = State::Requested { peer, deadline };
            context.send_message(peer, SyncMessage::Subscribe(self.last_commitment));
        }
    }

    /// Leaves a silent parent. It only loses rank, since the cause may be a pause of this process.
    fn check_liveness(&mut self, context: &mut Context) {
        let State::Attached(parent) = &mut self.state else { return };
        match parent.liveness {
            Liveness::Streaming { poll_at } if context.clock.is_due(poll_at) => {
                poll_peer(context, parent.id);
                let deadline = context.clock.schedule_after(LIVENESS_TIMEOUT);
                parent.liveness = Liveness::Polled { deadline };
            }
            Liveness::Polled { deadline } if context.clock.is_due(deadline) => {
                parent.liveness = Liveness::Idle;
                if let Some(peer) = context.peers.get_mut(parent.id)
                    && peer.polled_at.is_some_and(|time| time + LIVENESS_TIMEOUT <= deadline)
                {
                    peer.record_failure(context.clock.now);
                    refresh_feed_offers(context);
                    self.cancel_subscription(context);
                }
            }
            _ => {}
        }
    }

    /// Returns whether `peer` is upstream.
    pub fn handle_path(&mut self, context: &mut Context, peer: NodeId, path: Vec<NodeId>) -> bool {
        if self.get_upstream_peer() != Some(peer) {
            return false;
        }
        let is_acceptable = (has_root(&path) || self.parent().is_some())
            && path.last() == Some(&peer)
            && path.len() <= MAX_FEED_DEPTH
            && !path.contains(&context.node_id());
        if !is_acceptable {
            if let Some(peer) = context.peers.get_mut(peer) {
                peer.feed_depth = None;
            }
            self.cancel_subscription(context);
        } else if let State::Attached(parent) = &mut self.state {
            parent.has_reported_root_loss |= !has_root(&path);
            parent.path = path;
        } else {
            self.state = State::Attached(Parent {
                id: peer,
                path,
                has_reported_root_loss: false,
                pushed_through: CheckpointNumber::GENESIS,
                announced: CheckpointNumber::GENESIS,
                warm_up_through: None,
                poor_score: 0,
                last_poor: CheckpointNumber::GENESIS,
                surplus_bytes: 0,
                liveness: Liveness::Idle,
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
        } else if let Some(batch) = frame.body.batches.last() {
            self.last_commitment = Some(batch.commitment);
            parent.liveness = Liveness::Streaming { poll_at: context.clock.now + MAX_FRAME_GAP };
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
        let is_short = guess_count < certified_count * 3 / 4;
        if is_short && manifest.count_chunk_bytes() > LARGE_CHECKPOINT_BYTES {
            context.progress.record_feed_loss(context.clock.now);
        }
        let fault = if parent.pushed_through < manifest.header.number {
            "pushes checkpoints late"
        } else if is_short {
            "delivers less than three quarters of the certified updates"
        } else if parent.surplus_bytes > 8 * allowance {
            "delivers mostly updates that are not certified"
        } else if !has_root(&parent.path) {
            // No mirror below such a path accepts children.
            "reports no root"
        } else {
            parent.poor_score = parent.poor_score.saturating_sub(1);
            parent.has_reported_root_loss &= parent.poor_score > 0;
            return;
        };
        self.raise_poor_score(context, manifest.header.number, 2, fault);
    }

    /// Revises the score of checkpoint `number`, whose guess had enough updates but proved useless.
    pub fn record_poor_guess(&mut self, context: &mut Context, number: CheckpointNumber) {
        let State::Attached(parent) = &self.state else { return };
        if parent.warm_up_through.is_some_and(|last| number > last.max(parent.last_poor)) {
            // The checkpoint has subtracted one.
            self.raise_poor_score(context, number, 3, "delivers wrong updates or wrong sketches");
        }
    }

    fn raise_poor_score(
        &mut self,
        context: &mut Context,
        number: CheckpointNumber,
        increment: u32,
        fault: &str,
    ) {
        let State::Attached(parent) = &mut self.state else { return };
        parent.poor_score += increment;
        parent.last_poor = number;
        let max_score = if parent.has_reported_root_loss {
            MAX_POOR_SCORE_AFTER_ROOT_LOSS
        } else {
            MAX_POOR_SCORE
        };
        if parent.poor_score >= max_score {
            self.replace_parent(context, IncidentKind::PoorFeed, fault);
        }
    }

    /// Resumes the search if `peer` is upstream. One that replaces an authority needs no delay,
    /// since it does not add to the feeds that authorities serve.
    pub fn remove_upstream_peer(&mut self, context: &mut Context, peer: NodeId) {
        if self.get_upstream_peer() != Some(peer) {
            return;
        }
        if let State::Attached(parent) = &self.state {
            // Deeper peers may be descendants, whose offers this loss has made void.
            context.peers.forget_feed_offers(parent.path.len() + 1);
        }
        match self.parent() {
            Some(NodeId::Authority(_)) => self.root_allowed_at = Some(context.clock.now),
            Some(NodeId::Mirror(_)) => {
                self.root_allowed_at = Some(draw_root_time(context, MAX_ORPHAN_ROOT_DELAY))
            }
            None => {}
        }
        self.state = State::Searching;
        context.clock.schedule_after(SEARCH_INTERVAL);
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
            self.remove_upstream_peer(context, peer);
        }
    }
}

/// Forgets all feed offers, and polls the peers that made them. Those may have failed together with the
/// parent, and a subscription to each would then take [`SUBSCRIBE_TIMEOUT`].
fn refresh_feed_offers(context: &mut Context) {
    for id in context.peers.forget_feed_offers(0) {
        poll_peer(context, id);
    }
}

/// The delay is the greatest of several draws, so few mirrors of a zone draw a short one. Those
/// subscribe to authorities, and the rest find them before their own delays end.
fn draw_root_time(context: &mut Context, max_delay: Duration) -> Duration {
    let draws = (0..4).map(|_| context.rng.random_range(Duration::ZERO..max_delay));
    context.clock.now + draws.max().unwrap_or_default()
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
