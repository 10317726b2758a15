//! What this replica knows about each peer.
//!
//! Fault and speed are separate. Only invalid data starts a back-off or a ban. Timeouts just lower a
//! peer's rank and weight.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, ChunkPosition, Evidence, FeedOffer, Holdings, NodeId, Samples,
    VerifiedEvidence,
};

use crate::{chunk_set::ChunkSet, meter::Meter, progress::RECENT_CHECKPOINT_COUNT, tuning::TUNING};

/// The positions of snapshot parts lie beyond this, and no height offers them.
const MAX_HEIGHT: CheckpointNumber = CheckpointNumber(u64::MAX >> 1);

#[derive(Debug)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub is_in_zone: bool,
    /// Whether the peer chose this replica, instead of the reverse.
    pub is_inbound: bool,
    /// Whether this replica has asked the peer to push its holdings.
    pub is_followed: bool,
    pub added_at: Duration,
    /// Random, so that replicas with equal measurements choose different peers.
    pub tiebreaker: u32,
    pub pruned_through: CheckpointNumber,
    pub stored_through: CheckpointNumber,
    pub manifests_through: CheckpointNumber,
    /// Whether those two heights derive from a probe reply, and so were not advertised.
    pub is_height_inferred: bool,
    pub feed_offer: Option<FeedOffer>,
    /// Advertised chunks beyond `stored_through`.
    pub extra_chunks: ChunkSet,
    /// This replica's `stored_through` when the peer last reported its holdings.
    pub local_height_at_report: CheckpointNumber,
    /// The shortest time in which the peer has answered a poll. The peer can choose it, so it only ranks
    /// the peer. Deadlines use [`PeerTable::get_round_trip`].
    pub round_trip: Option<Duration>,
    /// The send time of the oldest unanswered poll.
    pub polled_at: Option<Duration>,
    /// The send times of the polls that may be in flight, oldest first. A reply does not name its poll.
    poll_times: VecDeque<Duration>,
    /// When the peer last reported its holdings; `None` while it is disconnected.
    pub reported_at: Option<Duration>,
    pub received_bytes: Meter,
    pub record: PeerRecord,
    is_banned: bool,
}

/// What is remembered of a peer after its removal, so that it gains nothing by leaving.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerRecord {
    pub timeouts: Meter,
    pub faults: Meter,
    back_off_until: Duration,
}

impl PeerRecord {
    fn new() -> Self {
        let meter = Meter::new(TUNING.long_period);
        Self { timeouts: meter, faults: meter, back_off_until: Duration::ZERO }
    }

    pub fn is_in_back_off(&self, now: Duration) -> bool {
        now < self.back_off_until
    }
}

impl Peer {
    pub fn is_usable(&self, now: Duration) -> bool {
        self.reported_at.is_some()
            && !self.is_banned
            && !self.record.is_in_back_off(now)
            && !self.is_silent(now)
    }

    /// Tells whether the peer has sent no holdings for long after a poll.
    pub fn is_silent(&self, now: Duration) -> bool {
        self.polled_at.is_some_and(|polled_at| {
            polled_at.max(self.reported_at.unwrap_or_default()) + TUNING.request_expiry <= now
        })
    }

    /// Tells whether the peer advertises all chunks of checkpoint `number`.
    pub fn has_checkpoint(&self, number: CheckpointNumber) -> bool {
        self.pruned_through < number && number <= self.stored_through
    }

    pub fn has_manifest(&self, number: CheckpointNumber) -> bool {
        self.pruned_through < number && number <= self.manifests_through
    }

    pub fn has_chunk(&self, position: ChunkPosition) -> bool {
        self.has_checkpoint(position.checkpoint) || self.extra_chunks.contains(position)
    }

    pub fn is_zone_mirror(&self) -> bool {
        self.is_in_zone && !self.id.is_authority()
    }

    /// Rounds the recent timeouts and faults, for use as a sort key.
    pub fn count_failures(&self, now: Duration) -> u32 {
        (self.record.timeouts.get_sum(now) + self.record.faults.get_sum(now)).round() as u32
    }

    pub fn record_poll(&mut self, now: Duration) {
        self.polled_at.get_or_insert(now);
        let lifetime = self.round_trip.map_or(TUNING.request_expiry, |time| 2 * time);
        self.poll_times.retain(|&time| now < time + lifetime);
        self.poll_times.push_back(now);
    }

    /// Restarts the polls that have waited for the handshakes, which are no part of the round trip.
    pub fn record_connect(&mut self, now: Duration) {
        self.polled_at = None;
        self.poll_times.iter_mut().for_each(|time| *time = now);
    }

    pub fn record_holdings(
        &mut self,
        holdings: Holdings,
        local_height: CheckpointNumber,
        now: Duration,
    ) {
        self.reported_at = Some(now);
        self.pruned_through = holdings.pruned_through;
        self.stored_through = holdings.stored_through.min(MAX_HEIGHT);
        self.manifests_through = holdings.manifests_through;
        self.is_height_inferred = false;
        self.feed_offer = holdings.feed_offer.map(|offer| *offer);
        self.local_height_at_report = local_height;
        let limit = TUNING.derive_reorder_window_length();
        for position in holdings.new_chunks.into_iter().take(limit) {
            self.extra_chunks.insert(position);
        }
        self.extra_chunks.trim_tiles(self.stored_through.max(local_height), limit);
    }

    /// An authority that has signed `height` has stored all but the last few checkpoints before it.
    pub fn record_signed_height(&mut self, height: CheckpointNumber) {
        let stored = CheckpointNumber(
            height.min(MAX_HEIGHT).0.saturating_sub(RECENT_CHECKPOINT_COUNT * 3 / 4),
        );
        if !self.is_followed {
            self.is_height_inferred |= stored > self.stored_through;
            self.stored_through = self.stored_through.max(stored);
            self.manifests_through = self.manifests_through.max(stored);
        }
    }

    /// Forgets the peer's holdings, since it may return with another disk.
    pub fn record_disconnect(&mut self) {
        (self.reported_at, self.extra_chunks) = Default::default();
    }
}

/// Every other authority, and on a mirror the chosen and the inbound mirrors.
#[derive(Debug, Default)]
pub(crate) struct PeerTable {
    /// Sorted by ID. Every scheduling decision scans it.
    peers: Vec<Peer>,
    /// The kinds of evidence held against each offender, whether or not it is a peer.
    offences: BTreeMap<NodeId, BTreeSet<&'static str>>,
    /// Only peers with failures, which takes a certified identity.
    removed: BTreeMap<NodeId, PeerRecord>,
    /// The queueing delays of recent polls, whose median is that of this replica's own link.
    poll_delays: Samples<7>,
    /// The same, without the longer delays that this replica's replies may have caused.
    background_delays: Samples<15>,
    /// Cached, because each step needs it.
    median_background_delay: Duration,
    /// Whether this replica sends enough replies to delay a poll.
    pub is_uploading: bool,
    /// The (f + 1)-th longest round trip to an authority, which is at most that of an honest one.
    committee_round_trip: Option<Duration>,
}

impl PeerTable {
    pub fn add_peer(&mut self, id: NodeId, is_inbound: bool, tiebreaker: u32, now: Duration) {
        let Err(index) = self.find_index(id) else { return };
        let peer = Peer {
            id,
            is_in_zone: false,
            is_inbound,
            is_followed: false,
            added_at: now,
            tiebreaker,
            pruned_through: CheckpointNumber::GENESIS,
            stored_through: CheckpointNumber::GENESIS,
            manifests_through: CheckpointNumber::GENESIS,
            is_height_inferred: false,
            feed_offer: None,
            extra_chunks: ChunkSet::default(),
            local_height_at_report: CheckpointNumber::GENESIS,
            round_trip: None,
            polled_at: None,
            poll_times: VecDeque::new(),
            reported_at: None,
            received_bytes: Meter::new(TUNING.short_period),
            record: self.removed.remove(&id).unwrap_or_else(PeerRecord::new),
            is_banned: self.is_banned(id),
        };
        self.peers.insert(index, peer);
    }

    pub fn remove_peer(&mut self, id: NodeId, now: Duration) {
        let Ok(index) = self.find_index(id) else { return };
        let peer = self.peers.remove(index);
        if peer.count_failures(now) > 0 && peer.round_trip.is_some() {
            self.removed.insert(id, peer.record);
        }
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

    /// Returns the record of a present or former peer.
    pub fn get_record(&self, id: NodeId) -> Option<&PeerRecord> {
        self.get(id).map(|peer| &peer.record).or_else(|| self.removed.get(&id))
    }

    pub fn record_poll_reply(&mut self, id: NodeId, max_faulty: usize, now: Duration) {
        let Some(peer) = self.get_mut(id) else { return };
        let send_times = [peer.polled_at.take(), peer.poll_times.pop_front()];
        let latencies = send_times.map(|time| Some(now - time?));
        let Some(latency) = latencies[0].max(latencies[1]) else { return };
        let round_trip = peer.round_trip.map_or(latency, |known| known.min(latency));
        peer.round_trip = Some(round_trip);
        // A lost poll in `poll_times` would pass for a queueing delay.
        if let Some(delay) = latencies[0].and_then(|latency| latency.checked_sub(round_trip)) {
            self.poll_delays.add_sample(delay.min(TUNING.probe_timeout));
            // A new peer's lowest latency still includes the delay.
            if !delay.is_zero() && (!self.is_uploading || 2 * delay < self.median_background_delay)
            {
                self.background_delays.add_sample(delay);
                self.median_background_delay = self.background_delays.compute_percentile(50);
            }
        }
        if id.is_authority() {
            let authorities = self.iter().filter(|peer| peer.id.is_authority());
            let mut round_trips = Vec::from_iter(authorities.filter_map(|peer| peer.round_trip));
            round_trips.sort_unstable();
            self.committee_round_trip = round_trips.into_iter().nth_back(max_faulty);
        }
    }

    /// Returns the longest round trip that a deadline allows for. Faulty peers cannot raise it.
    pub fn get_max_round_trip(&self) -> Duration {
        let limit = self.committee_round_trip.map(|time| 2 * time + TUNING.timeout_margin / 3);
        limit.unwrap_or(Duration::MAX).min(TUNING.derive_max_round_trip())
    }

    /// Returns the round trip to `id`, up to [`Self::get_max_round_trip`]; zero if none is measured.
    pub fn get_round_trip(&self, id: NodeId) -> Duration {
        let measured = self.get(id).and_then(|peer| peer.round_trip).unwrap_or_default();
        measured.min(self.get_max_round_trip())
    }

    /// Returns how long `id` should take to answer a control message now.
    pub fn estimate_reply_time(&self, id: NodeId) -> Duration {
        self.get_round_trip(id) + self.estimate_link_delay()
    }

    /// Returns the queueing delay that the paths to most peers share.
    pub fn estimate_link_delay(&self) -> Duration {
        self.poll_delays.compute_percentile(50)
    }

    /// Returns the median delay of polls that sending fewer replies would not shorten.
    pub fn get_background_delay(&self) -> Duration {
        self.median_background_delay
    }

    /// Starts a back-off that grows with each recent fault, and is brief for the only usable peer.
    /// Returns `false`, and does nothing, if `id` is already in back-off.
    pub fn start_back_off(&mut self, id: NodeId, now: Duration) -> bool {
        let has_other_source = self.iter().any(|peer| peer.id != id && peer.is_usable(now));
        let Some(Peer { record, .. }) = self.get_mut(id) else { return true };
        if record.is_in_back_off(now) {
            return false;
        }
        record.faults.add_amount(1.0, now);
        let unit = if has_other_source { TUNING.long_period / 4 } else { CUT_INTERVAL };
        record.back_off_until = now + unit.mul_f64(record.faults.get_sum(now).powi(2).min(4.0));
        true
    }

    /// Returns whether no evidence of this kind against this offender was known.
    pub fn ban_offender(&mut self, evidence: &VerifiedEvidence) -> bool {
        if let Some(peer) = self.get_mut(evidence.offender()) {
            peer.is_banned = true;
        }
        self.offences.entry(evidence.offender()).or_default().insert(evidence.kind())
    }

    pub fn lift_ban(&mut self, id: NodeId) {
        self.offences.remove(&id);
        self.get_mut(id).into_iter().for_each(|peer| peer.is_banned = false);
    }

    /// Tells whether evidence of the same kind against the same offender is known.
    pub fn is_proven(&self, evidence: &Evidence) -> bool {
        self.offences.get(&evidence.offender()).is_some_and(|kinds| kinds.contains(evidence.kind()))
    }

    pub fn is_banned(&self, id: NodeId) -> bool {
        self.offences.contains_key(&id)
    }

    /// Tells whether `id` is banned or in back-off, whether or not it is still a peer.
    pub fn is_faulty(&self, id: NodeId, now: Duration) -> bool {
        self.is_banned(id) || self.get_record(id).is_some_and(|record| record.is_in_back_off(now))
    }

    pub fn list_banned(&self) -> Vec<NodeId> {
        self.offences.keys().copied().collect()
    }

    fn find_index(&self, id: NodeId) -> Result<usize, usize> {
        self.peers.binary_search_by_key(&id, |peer| peer.id)
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::MirrorId;

    use super::*;

    #[test]
    fn overlapping_polls_do_not_shorten_the_round_trip() {
        let (mut peers, id) = (PeerTable::default(), MirrorId(1).into());
        peers.add_peer(id, false, 0, Duration::ZERO);
        for time_ms in (0..3000).step_by(250) {
            let now = Duration::from_millis(time_ms);
            peers.get_mut(id).unwrap().record_poll(now);
            if time_ms >= 500 {
                peers.record_poll_reply(id, 0, now + Duration::from_millis(100));
            }
        }
        assert_eq!(peers.get(id).unwrap().round_trip, Some(Duration::from_millis(600)));
    }
}
