//! What this replica knows about each peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, Evidence, Holdings, IncidentKind, NodeId, VerifiedEvidence,
};

use crate::{chunk_set::ChunkSet, range::REORDER_WINDOW_CHUNKS};

/// A peer that leaves a poll unanswered for this long is not asked for data.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BACK_OFF: Duration = Duration::from_millis(250);
/// The limit for faults that an honest peer also shows when it is overloaded or damaged.
const MAX_BENIGN_BACK_OFF: Duration = Duration::from_secs(4);
/// For faults that no honest peer shows. Each retry lets the peer waste this replica's link.
const MIN_HOSTILE_BACK_OFF: Duration = Duration::from_secs(15);
const MAX_BACK_OFF: Duration = Duration::from_secs(60);
/// Failures are forgotten after this long without one. Successes do not reset the count, or a peer
/// could alternate good and bad replies at no cost.
const FAILURE_RETENTION: Duration = Duration::from_secs(90);
/// How long a peer that withheld a chunk is served with the lower weight.
const WITHHOLDING_RETENTION: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub is_in_zone: bool,
    /// Whether the peer chose this replica, instead of the reverse.
    pub is_inbound: bool,
    /// The chunk requests to the peer that are past their deadlines.
    pub overdue_count: u32,
    /// Whether this replica has asked the peer to push its holdings.
    pub is_followed: bool,
    pub pruned_through: CheckpointNumber,
    pub stored_through: CheckpointNumber,
    pub manifests_through: CheckpointNumber,
    pub feed_depth: Option<u8>,
    /// Advertised chunks beyond `stored_through`.
    pub extra_chunks: ChunkSet,
    /// This replica's `stored_through` when the peer last reported its holdings.
    pub local_height_at_report: CheckpointNumber,
    /// The send time of the oldest unanswered poll.
    pub polled_at: Option<Duration>,
    is_connected: bool,
    is_banned: bool,
    failure_count: u32,
    failed_at: Duration,
    /// Chunks beyond `stored_through` that the peer has requested from this replica.
    requested_chunks: ChunkSet,
    poor_feed_until: Duration,
    back_off_until: Duration,
    withholding_until: Duration,
}

impl Peer {
    pub fn is_usable(&self, now: Duration) -> bool {
        self.is_connected && !self.is_banned && self.back_off_until <= now && !self.is_silent(now)
    }

    /// Tells whether the peer advertises all chunks of checkpoint `number`.
    pub fn has_checkpoint(&self, number: CheckpointNumber) -> bool {
        self.pruned_through < number && number <= self.stored_through
    }

    pub fn has_chunk(&self, position: ChunkPosition) -> bool {
        self.has_checkpoint(position.checkpoint) || self.extra_chunks.contains(position)
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.polled_at.is_some_and(|polled_at| polled_at + POLL_TIMEOUT <= now)
    }

    /// Tells whether this is a mirror in the same zone: the cheapest kind of source.
    pub fn is_local_mirror(&self) -> bool {
        self.is_in_zone && !self.id.is_authority()
    }

    pub fn count_failures(&self, now: Duration) -> u32 {
        if now < self.failed_at + FAILURE_RETENTION { self.failure_count } else { 0 }
    }

    /// Tolerates the occasional failure of an honest peer.
    pub fn is_reliable(&self, now: Duration) -> bool {
        self.count_failures(now) < 2
    }

    /// Orders peers from the most to the least preferred source.
    pub fn compute_rank(&self, now: Duration) -> impl Ord + use<> {
        // One failure, which an honest mirror has now and then, does not shift load to authorities.
        let penalty = self.count_failures(now).saturating_add(self.id.is_authority().into());
        // All Byzantine authorities may be in this zone, so only mirrors are preferred for being near.
        (penalty, self.id.is_authority(), !self.is_local_mirror())
    }

    /// Tells whether the peer has recently withheld or falsified a chunk.
    pub fn is_withholding(&self, now: Duration) -> bool {
        now < self.withholding_until
    }

    pub fn had_poor_feed(&self, now: Duration) -> bool {
        now < self.poor_feed_until
    }

    /// Returns whether this is the peer's first request for the chunk.
    pub fn record_request(&mut self, position: ChunkPosition) -> bool {
        let is_new = !self.requested_chunks.contains(position);
        self.requested_chunks.trim_tiles(self.stored_through, REORDER_WINDOW_CHUNKS);
        self.requested_chunks.insert(position);
        is_new
    }

    pub fn forget_request(&mut self, position: ChunkPosition) {
        self.requested_chunks.remove(position);
    }

    pub fn record_withholding(&mut self, now: Duration) {
        self.withholding_until = now + WITHHOLDING_RETENTION;
    }

    pub fn record_failure(&mut self, now: Duration) {
        (self.failure_count, self.failed_at) = (self.count_failures(now).saturating_add(1), now);
    }

    pub fn record_holdings(&mut self, holdings: Holdings, local_height: CheckpointNumber) {
        (self.is_connected, self.polled_at) = (true, None);
        self.pruned_through = holdings.pruned_through;
        self.stored_through = holdings.stored_through;
        self.manifests_through = holdings.manifests_through;
        self.feed_depth = holdings.feed_depth;
        self.local_height_at_report = local_height;
        for position in holdings.new_chunks.into_iter().take(REORDER_WINDOW_CHUNKS) {
            self.extra_chunks.insert(position);
        }
        self.extra_chunks.trim_tiles(self.stored_through.max(local_height), REORDER_WINDOW_CHUNKS);
    }

    /// Forgets the peer's holdings, since it may return with another disk.
    pub fn record_disconnect(&mut self) {
        self.is_connected = false;
        self.extra_chunks = ChunkSet::default();
    }
}

/// Every other authority, and on a mirror the chosen mirrors.
#[derive(Debug, Default)]
pub(crate) struct PeerTable {
    /// Sorted by ID. Every scheduling decision scans it.
    peers: Vec<Peer>,
    /// The kinds of evidence held against each offender, whether or not it is a peer.
    offences: BTreeMap<NodeId, BTreeSet<&'static str>>,
    /// Until when removed peers count as withholding.
    withholding_until: BTreeMap<NodeId, Duration>,
}

impl PeerTable {
    pub fn add_peer(&mut self, id: NodeId) {
        let Err(index) = self.find_index(id) else { return };
        let is_banned = self.is_banned(id);
        self.peers.insert(
            index,
            Peer {
                id,
                is_in_zone: false,
                is_inbound: false,
                overdue_count: 0,
                is_followed: false,
                pruned_through: CheckpointNumber::GENESIS,
                stored_through: CheckpointNumber::GENESIS,
                manifests_through: CheckpointNumber::GENESIS,
                feed_depth: None,
                extra_chunks: ChunkSet::default(),
                local_height_at_report: CheckpointNumber::GENESIS,
                polled_at: None,
                is_connected: false,
                is_banned,
                failure_count: 0,
                failed_at: Duration::ZERO,
                requested_chunks: ChunkSet::default(),
                poor_feed_until: Duration::ZERO,
                back_off_until: Duration::ZERO,
                withholding_until: Duration::ZERO,
            },
        );
    }

    pub fn remove_peer(&mut self, id: NodeId) -> Option<Peer> {
        let peer = self.peers.remove(self.find_index(id).ok()?);
        if !peer.withholding_until.is_zero() {
            self.withholding_until.insert(id, peer.withholding_until);
        }
        Some(peer)
    }

    pub fn get(&self, id: NodeId) -> Option<&Peer> {
        self.peers.get(self.find_index(id).ok()?)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut Peer> {
        self.find_index(id).ok().map(|index| &mut self.peers[index])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter()
    }

    pub fn list_usable(&self, now: Duration) -> impl Iterator<Item = &Peer> + Clone {
        self.iter().filter(move |peer| peer.is_usable(now))
    }

    pub fn is_usable(&self, id: NodeId, now: Duration) -> bool {
        self.get(id).is_some_and(|peer| peer.is_usable(now))
    }

    /// Forgets the feed offers of peers at `min_depth` or deeper, and returns those peers.
    pub fn forget_feed_offers(&mut self, min_depth: usize) -> Vec<NodeId> {
        Vec::from_iter(self.peers.iter_mut().filter_map(|peer| {
            peer.feed_depth.take_if(|depth| usize::from(*depth) >= min_depth).map(|_| peer.id)
        }))
    }

    /// Starts a back-off that doubles with each recent failure. Returns `false`, and does nothing,
    /// if `id` is not a peer or is already in back-off.
    pub fn start_back_off(&mut self, id: NodeId, kind: IncidentKind, now: Duration) -> bool {
        let has_other_source = self.list_usable(now).any(|peer| peer.id != id);
        let Some(peer) = self.get_mut(id).filter(|peer| peer.back_off_until <= now) else {
            return false;
        };
        if kind == IncidentKind::PoorFeed {
            peer.poor_feed_until = now + FAILURE_RETENTION;
        }
        let (initial, limit) = match kind {
            IncidentKind::UnsignedGarbage | IncidentKind::InvalidMessage if has_other_source => {
                peer.record_withholding(now);
                (MIN_HOSTILE_BACK_OFF, MAX_BACK_OFF)
            }
            // The cause may be this replica's own guess, and the peer may be the only source of
            // the chunks that are needed now. So the peer only loses rank.
            IncidentKind::BadSketch => (Duration::ZERO, Duration::ZERO),
            _ => (MIN_BACK_OFF, MAX_BENIGN_BACK_OFF),
        };
        let factor = 2u32.saturating_pow(peer.count_failures(now));
        peer.back_off_until = now + initial.saturating_mul(factor).min(limit);
        peer.record_failure(now);
        true
    }

    /// Returns whether no evidence of this kind against this offender was known.
    pub fn ban_offender(&mut self, evidence: &VerifiedEvidence) -> bool {
        if let Some(peer) = self.get_mut(evidence.offender()) {
            peer.is_banned = true;
        }
        self.offences.entry(evidence.offender()).or_default().insert(evidence.kind())
    }

    /// Tells whether evidence of the same kind against the same offender is known.
    pub fn is_proven(&self, evidence: &Evidence) -> bool {
        self.offences.get(&evidence.offender()).is_some_and(|kinds| kinds.contains(evidence.kind()))
    }

    pub fn is_banned(&self, id: NodeId) -> bool {
        self.offences.contains_key(&id)
    }

    /// Tells whether `id` is banned or withholding, whether or not it is still a peer.
    pub fn is_distrusted(&self, id: NodeId, now: Duration) -> bool {
        let was_withholding = || self.withholding_until.get(&id).is_some_and(|&time| now < time);
        self.is_banned(id)
            || self.get(id).map_or_else(was_withholding, |peer| peer.is_withholding(now))
    }

    pub fn list_banned(&self) -> Vec<NodeId> {
        self.offences.keys().copied().collect()
    }

    fn find_index(&self, id: NodeId) -> Result<usize, usize> {
        self.peers.binary_search_by_key(&id, |peer| peer.id)
    }
}
