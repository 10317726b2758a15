//! The herd policy: which peers may be asked for chunks, and in which order.
//!
//! Lagging mirrors of one zone fetch different chunks from outside it, and trade them oldest first.
//! Each chunk then enters the zone about once, and the herd's own uplinks carry it.

use std::time::Duration;

use quorumsync_types::NodeId;

use super::missing::MissingChunk;
use crate::{
    context::Context,
    peers::Peer,
    progress::{Progress, is_recent},
};

/// How long a mirror waits for another mirror to obtain new data before it asks an authority.
pub(crate) const AUTHORITY_DELAY: Duration = Duration::from_millis(150);

/// All uplinks of a herd are busy, and a member's share of them follows its open requests. So it keeps
/// this long of its best rate in flight, whatever the latency, and at least this many requests. A replica
/// near the latest checkpoint does the same, and so requests a whole checkpoint in one round.
const HERD_QUEUE_DELAY_MS: u64 = 400;
const MIN_HERD_REQUEST_COUNT: u64 = 12;
const MAX_HERD_LIMIT_BYTES: u64 = 96 << 20;
/// The requests that a mirror and its lagging peers together may always have open in other zones.
const MIN_HERD_IMPORT_COUNT: u64 = 36;

/// While lagging, one request in this many goes outside the zone whatever the zone advertises, so
/// that local peers cannot keep the replica from learning of faster sources.
const MAX_REMOTE_PERIOD: u32 = 32;
/// In a large herd at most one in this many does, while any peer in the zone can take a request.
const MIN_REMOTE_PERIOD: u64 = 16;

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
pub(super) enum Priority {
    First,
    Normal,
    Last,
}

/// The peers that may be asked, from the fewest to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scope {
    /// Little is missing, and a mirror in the zone has the oldest chunk.
    Zone,
    /// Some mirror has that chunk, or may soon have it.
    Mirrors,
    /// All mirror peers lag, so new chunks come from authorities only, and each zone needs its own
    /// uplinks. Every member of the herd imports its share, but nothing that a fast, cheaper peer has.
    NewImports,
    /// No mirror has the oldest chunk.
    All,
    /// The replica is starved, or reads wait for a chunk whose request has failed. Only speed counts.
    Fastest,
}

impl Scope {
    fn new(context: &mut Context, oldest: &MissingChunk) -> Self {
        let Context { peers, progress, clock, .. } = context;
        let mut mirrors = peers.list_usable(clock.now).filter(|peer| !peer.id.is_authority());
        let number = oldest.expected.position().checkpoint;
        let mut suppliers =
            mirrors.clone().filter(|peer| peer.overdue_count == 0 && peer.has_checkpoint(number));
        let is_live = !progress.is_lagging();
        if is_live && oldest.has_failed {
            Self::Fastest
        } else if is_live
            && suppliers.clone().any(|peer| peer.is_in_zone && !peer.is_withholding(clock.now))
        {
            Self::Zone
        } else if progress.is_starved {
            Self::Fastest
        } else if !is_live
            && mirrors.clone().any(|peer| peer.is_in_zone)
            && mirrors.clone().all(|peer| !is_recent(peer.stored_through, progress.target()))
            && clock.is_due(oldest.added_at + AUTHORITY_DELAY)
        {
            Self::NewImports
        } else if suppliers.next().is_some()
            || mirrors.next().is_some() && !clock.is_due(oldest.added_at + AUTHORITY_DELAY)
        {
            Self::Mirrors
        } else {
            Self::All
        }
    }
}

/// The policy for one round of requests.
#[derive(Debug)]
pub(super) struct SourcePolicy {
    scope: Scope,
    /// The peers in this zone that are mirrors, and lack about what this replica lacks.
    herd_size: u64,
    /// The other mirrors among the peers in this zone.
    complete_count: u64,
    feed_parent: Option<NodeId>,
    now: Duration,
}

impl SourcePolicy {
    pub fn new(context: &mut Context, oldest: &MissingChunk, feed_parent: Option<NodeId>) -> Self {
        let scope = Scope::new(context, oldest);
        let (progress, now) = (&context.progress, context.clock.now);
        let local_mirrors = context.peers.list_usable(now).filter(|peer| peer.is_local_mirror());
        let herd = local_mirrors.clone().filter(|peer| {
            let lacks_oldest = !peer.has_checkpoint(oldest.expected.position().checkpoint);
            if progress.is_lagging() {
                lacks_oldest || !is_recent(peer.stored_through, progress.verified.number)
            } else {
                lacks_oldest && peer.is_followed
            }
        });
        let herd_size = herd.count() as u64;
        let complete_count = local_mirrors.count() as u64 - herd_size;
        Self { scope, herd_size, complete_count, feed_parent, now }
    }

    /// Returns how much `peer`'s expected latency weighs, or `None` if it must not be asked.
    pub fn get_cost_factor(&self, peer: &Peer, tier: Tier) -> Option<u32> {
        let is_allowed = match self.scope {
            Scope::Zone => peer.is_local_mirror() && !peer.is_withholding(self.now),
            Scope::Mirrors => tier != Tier::Authority || Some(peer.id) == self.feed_parent,
            Scope::NewImports | Scope::All => true,
            Scope::Fastest => return Some(1),
        };
        is_allowed.then(|| tier.get_cost_factor())
    }

    pub fn compute_priority(&self, peer: &Peer, requests_since_remote: u32) -> Priority {
        let min_period = MIN_REMOTE_PERIOD.min(self.herd_size / 2);
        match requests_since_remote {
            _ if peer.is_withholding(self.now) => Priority::Last,
            _ if peer.is_local_mirror() => Priority::Normal,
            MAX_REMOTE_PERIOD.. => Priority::First,
            // A member that imports nothing has nothing to trade, and the herd loses its uplink.
            count if self.scope == Scope::NewImports && u64::from(count) >= self.herd_size / 2 => {
                Priority::First
            }
            count if u64::from(count) < min_period && self.scope != Scope::Fastest => {
                Priority::Last
            }
            _ => Priority::Normal,
        }
    }

    pub fn compute_min_total_limit(&self, progress: &Progress) -> u64 {
        if self.herd_size == 0 && progress.is_lagging() {
            return 0;
        }
        let request_count = self.herd_size.min(MIN_HERD_REQUEST_COUNT);
        (progress.peak_bytes_per_second * HERD_QUEUE_DELAY_MS / 1000)
            .max(request_count * progress.compute_mean_chunk_bytes())
            .min(MAX_HERD_LIMIT_BYTES)
    }

    /// Returns the most bytes in flight from `tier`: this replica's part of the herd's imports.
    pub fn compute_tier_limit(&self, tier: Tier, progress: &Progress, total_limit: u64) -> u64 {
        let member_count = self.herd_size + 1;
        let min_import_bytes = MIN_HERD_IMPORT_COUNT * progress.compute_mean_chunk_bytes();
        match tier {
            Tier::Local | Tier::Leader => total_limit,
            // Only authorities are known to be mostly honest.
            Tier::Authority if progress.is_starved => total_limit / member_count.min(2),
            Tier::OtherZone if progress.is_lagging() => {
                total_limit.max(min_import_bytes) / member_count
            }
            Tier::OtherZone | Tier::Authority => total_limit / member_count,
        }
    }

    /// Tells whether a scarce source of `tier` may be asked for a chunk that a fast, cheaper peer has.
    pub fn allows_duplicate_import(&self, tier: Tier, requests_since_remote: u32) -> bool {
        self.scope != Scope::NewImports
            || tier < Tier::OtherZone
            || requests_since_remote >= MAX_REMOTE_PERIOD
    }

    /// Tells whether the whole herd depends on `peer`, so that each member should ask it for other chunks.
    pub fn is_scarce(&self, peer: &Peer, tier: Tier, progress: &Progress) -> bool {
        if tier == Tier::Local {
            self.herd_size > 2 * self.complete_count
                && is_recent(peer.stored_through, progress.verified.number)
        } else {
            self.herd_size > 0
        }
    }
}
