//! The herd policy: which peers may be asked for chunks, and in which order.
//!
//! Lagging mirrors of one zone fetch different chunks from outside it, at random, and trade them
//! oldest first. Each chunk then enters the zone about once, and the herd's own uplinks carry it.

use std::time::Duration;

use quorumsync_types::{ChunkPosition, NodeId};
use rand::{Rng, RngExt};

use super::missing::MissingChunk;
use crate::{
    context::Context,
    peers::Peer,
    progress::{Progress, is_recent},
};

/// How long a mirror waits for another mirror to obtain new data before it asks an authority.
pub(crate) const AUTHORITY_DELAY: Duration = Duration::from_millis(150);

/// All uplinks of a herd are busy, so fewer requests than this cannot fill a downlink.
const MIN_HERD_REQUEST_COUNT: u64 = 12;
/// The requests that a mirror and its lagging peers together may always have open in other zones.
const MIN_HERD_IMPORT_COUNT: u64 = 36;

/// While lagging, one request in this many goes outside the zone whatever the zone advertises, so
/// that local peers cannot keep the replica from learning of faster sources.
const MAX_REMOTE_PERIOD: u32 = 32;
/// In a large herd at most one in this many does, while any peer in the zone can take a request.
const MIN_REMOTE_PERIOD: u64 = 16;

const MAX_IMPORT_DELAY: Duration = Duration::from_millis(400);

/// Returns a delay that is rarely short, so that few members of a herd act before the first succeeds.
pub(super) fn draw_herd_delay(rng: &mut impl Rng, max_delay: Duration) -> Duration {
    max_delay.mul_f64(rng.random::<f64>().sqrt())
}

/// Tells whether a responsive mirror in the zone advertises the chunk.
pub(super) fn is_offered_in_zone(context: &Context, position: ChunkPosition) -> bool {
    let now = context.clock.now;
    context.peers.list_usable(now).any(|peer| {
        peer.is_local_mirror()
            && peer.overdue_count == 0
            && !peer.is_withholding(now)
            && peer.has_chunk(position)
    })
}

/// How scarce a source's bandwidth is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// A mirror in the zone that is current, or about as far behind as this replica.
    Local,
    /// A lagging mirror in the zone that is well ahead. Its equals have no other source than it.
    Leader,
    OtherZone,
    Authority,
}

impl Tier {
    pub const COUNT: usize = Self::Authority as usize + 1;

    pub fn new(peer: &Peer, progress: &Progress) -> Self {
        if peer.id.is_authority() {
            Self::Authority
        } else if !peer.is_in_zone {
            Self::OtherZone
        } else if peer.stored_through > progress.stored.number
            && progress.is_out_of_trade_range(peer.stored_through)
        {
            Self::Leader
        } else {
            Self::Local
        }
    }

    /// A source is chosen over a local one only if it is expected to be this many times faster.
    fn get_cost_factor(self) -> u32 {
        match self {
            Self::Local => 1,
            Self::OtherZone => 4,
            Self::Leader | Self::Authority => 8,
        }
    }
}

/// Orders peers before their expected latency does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    First,
    Normal,
    Last,
}

/// The policy for one round of requests.
#[derive(Debug)]
pub(super) struct SourcePolicy {
    /// The peers in this zone that are mirrors, and lack about what this replica lacks.
    herd_size: u64,
    /// The other mirrors among the peers in this zone.
    complete_count: u64,
    /// Whether little is missing, and a mirror in this zone advertises the oldest chunk.
    is_zone_sufficient: bool,
    allows_authorities: bool,
    /// Whether little is missing and a request has failed. Reads wait, so only speed counts.
    is_urgent: bool,
    is_starved: bool,
    feed_parent: Option<NodeId>,
}

impl SourcePolicy {
    pub fn new(context: &mut Context, oldest: &MissingChunk, feed_parent: Option<NodeId>) -> Self {
        let (progress, now) = (&context.progress, context.clock.now);
        let mirrors = context.peers.list_usable(now).filter(|peer| !peer.id.is_authority());
        let local_mirrors = mirrors.clone().filter(|peer| peer.is_in_zone);
        let has_oldest = |peer: &Peer| peer.has_checkpoint(oldest.expected.position().checkpoint);
        let supplies_oldest = |peer: &Peer| peer.overdue_count == 0 && has_oldest(peer);
        let is_in_herd = |peer: &&Peer| {
            if progress.is_lagging() {
                !is_recent(peer.stored_through, progress.verified.number) || !has_oldest(peer)
            } else {
                peer.is_followed && !has_oldest(peer)
            }
        };
        let herd_size = local_mirrors.clone().filter(is_in_herd).count() as u64;
        let is_urgent = !progress.is_lagging() && oldest.has_failed;
        let allows_authorities = progress.is_starved
            || is_urgent
            || mirrors.clone().next().is_none()
            || (!mirrors.clone().any(supplies_oldest)
                && context.clock.is_due(oldest.added_at + AUTHORITY_DELAY));
        Self {
            herd_size,
            complete_count: local_mirrors.clone().count() as u64 - herd_size,
            is_zone_sufficient: !progress.is_lagging()
                && !oldest.has_failed
                && local_mirrors
                    .clone()
                    .any(|peer| supplies_oldest(peer) && !peer.is_withholding(now)),
            allows_authorities,
            is_urgent,
            is_starved: progress.is_starved,
            feed_parent,
        }
    }

    /// Returns how much `peer`'s expected latency weighs, or `None` if it must not be asked.
    pub fn get_cost_factor(&self, peer: &Peer, tier: Tier, now: Duration) -> Option<u32> {
        match tier {
            _ if self.is_zone_sufficient && peer.is_withholding(now) => None,
            _ if self.is_urgent => Some(1),
            Tier::OtherZone | Tier::Authority if self.is_zone_sufficient => None,
            _ if self.is_starved => Some(1),
            Tier::Authority if !self.allows_authorities && Some(peer.id) != self.feed_parent => {
                None
            }
            tier => Some(tier.get_cost_factor()),
        }
    }

    /// Near the latest checkpoint a herd has more members than missing chunks, so all would import the
    /// same ones. Each therefore waits a random time, and then imports only what its zone still lacks.
    pub fn allows_import(
        &self,
        context: &mut Context,
        tier: Tier,
        chunk: &mut MissingChunk,
    ) -> bool {
        let position = chunk.expected.position();
        if tier < Tier::OtherZone
            || self.herd_size < MIN_HERD_REQUEST_COUNT
            || !is_recent(position.checkpoint, context.progress.target())
        {
            return true;
        }
        let import_at = *chunk.import_at.get_or_insert_with(|| {
            chunk.added_at + draw_herd_delay(&mut context.rng, MAX_IMPORT_DELAY)
        });
        context.clock.is_due(import_at)
            && (chunk.has_failed && self.is_starved || !is_offered_in_zone(context, position))
    }

    /// Tells whether `tier` may be asked for a chunk that a cheaper source advertises.
    pub fn allows_duplicate(&self, tier: Tier) -> bool {
        tier < Tier::Authority || self.is_starved || self.is_urgent
    }

    pub fn compute_min_total_limit(&self, progress: &Progress) -> u64 {
        self.herd_size.min(MIN_HERD_REQUEST_COUNT) * progress.compute_mean_chunk_bytes()
    }

    pub fn compute_turn(&self, peer: &Peer, requests_since_remote: u32, now: Duration) -> Turn {
        let is_waiting = self.is_starved || self.is_urgent;
        let min_period = if is_waiting { 0 } else { MIN_REMOTE_PERIOD.min(self.herd_size / 2) };
        match requests_since_remote {
            _ if peer.is_withholding(now) => Turn::Last,
            _ if peer.is_local_mirror() => Turn::Normal,
            MAX_REMOTE_PERIOD.. => Turn::First,
            count if u64::from(count) < min_period => Turn::Last,
            _ => Turn::Normal,
        }
    }

    /// Returns this replica's part of the herd's traffic from outside the zone.
    pub fn compute_remote_limit(&self, peer: &Peer, progress: &Progress, total_limit: u64) -> u64 {
        let herd_limit = if peer.id.is_authority() || !progress.is_lagging() {
            total_limit
        } else {
            total_limit.max(MIN_HERD_IMPORT_COUNT * progress.compute_mean_chunk_bytes())
        };
        // Only authorities are known to be mostly honest. Were other zones asked for as much, a starved herd
        // would fetch every chunk once per member, and so stay starved.
        if self.is_starved && peer.id.is_authority() && progress.count_pending_bytes() > total_limit
        {
            total_limit / (1 + self.herd_size.min(1))
        } else {
            herd_limit / (1 + self.herd_size)
        }
    }

    /// Tells whether to ask `peer` for a random chunk instead of the oldest: it is a scarce source
    /// that the whole herd shares.
    pub fn prefers_random_chunk(&self, peer: &Peer, progress: &Progress) -> bool {
        if Tier::new(peer, progress) == Tier::Local {
            self.herd_size > 2 * self.complete_count
                && is_recent(peer.stored_through, progress.verified.number)
        } else {
            self.herd_size > 0
        }
    }
}
