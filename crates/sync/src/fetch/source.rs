//! What the fetcher has measured of one peer, and how scarce that peer's bandwidth is.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{CUT_INTERVAL, DataRequest, MAX_CHUNK_BYTES};
use strum::EnumCount;

use crate::{
    ARCHIVE_PEER_ID,
    estimator::Estimator,
    peers::Peer,
    progress::{Progress, is_recent},
    tuning::TUNING,
};

/// A source's estimator counts each request as this many bytes at least, because a small reply takes
/// a round trip like a large one.
pub(super) const REQUEST_UNIT_BYTES: u64 = MAX_CHUNK_BYTES as u64;

/// What TCP sends in the first round trip of a connection (RFC 6928).
const INITIAL_CONGESTION_WINDOW_BYTES: u64 = 14_600;

/// The kinds of sources, from the cheapest to the scarcest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount)]
pub(super) enum Class {
    /// A mirror in the zone that is about as far as this replica.
    Zone,
    /// A mirror in the zone that is far ahead, and so gains nothing in return.
    Seed,
    Remote,
    /// Each read is billed, so it supplies only what no mirror offers.
    Archive,
    Authority,
}

impl Class {
    pub fn new(peer: &Peer, progress: &Progress) -> Self {
        let lead = peer.stored_through.0.saturating_sub(progress.get_download_base().0);
        if peer.id.is_authority() {
            Self::Authority
        } else if peer.id == ARCHIVE_PEER_ID.into() {
            Self::Archive
        } else if !peer.is_in_zone {
            Self::Remote
        } else if progress.is_lagging()
            && (is_recent(peer.stored_through, progress.target) || is_far(lead, progress))
        {
            Self::Seed
        } else {
            Self::Zone
        }
    }

    /// Weighs a latency of this class against those of others.
    pub fn to_cost(self, latency: Duration) -> Duration {
        match self {
            Self::Zone => latency,
            Self::Seed | Self::Remote | Self::Archive => latency * TUNING.tolerance_factor,
            Self::Authority => 2 * latency * TUNING.tolerance_factor,
        }
    }
}

/// Tells whether replicas `checkpoint_count` apart have too little of their reorder windows in common.
pub(super) fn is_far(checkpoint_count: u64, progress: &Progress) -> bool {
    progress.estimate_bytes(checkpoint_count) > TUNING.reorder_window_bytes / 4
}

#[derive(Debug, Default)]
pub(super) struct Source {
    pub estimator: Estimator,
    pub measured_at: Duration,
    pub is_open: bool,
    /// The replies on the open connection, by which slow start has grown its congestion window.
    pub received_bytes: u64,
    pub overdue_count: u32,
    /// Requests that were sent before this time add no further timeout to the peer's record.
    pub timed_out_at: Duration,
    /// The refusals since the last delivery.
    refusal_count: u32,
    resume_at: Duration,
    /// The newest expired requests, whose replies may still arrive.
    expired_requests: VecDeque<DataRequest>,
}

impl Source {
    /// A source that has let a request become overdue is asked for nothing more until it answers.
    pub fn is_responsive(&self, now: Duration) -> bool {
        self.overdue_count == 0 && self.resume_at <= now
    }

    pub fn has_capacity(&self) -> bool {
        let depth = self.estimator.compute_depth(TUNING.queue_time);
        // The rest of its queue at the server is for the last run and for overdue requests.
        let limit = depth.min(TUNING.max_pipeline_bytes * 2 / 3);
        self.estimator.get_in_flight_bytes() <= limit
    }

    /// Returns the time for the round trips that the next request needs, the set-up included.
    pub fn estimate_path_time(&self, peer: &Peer) -> Duration {
        peer.round_trip.unwrap_or_default() + self.estimate_set_up_time(peer, REQUEST_UNIT_BYTES)
    }

    /// Returns what handshakes and TCP's slow start add to a reply of `byte_count` bytes.
    pub fn estimate_set_up_time(&self, peer: &Peer, byte_count: u64) -> Duration {
        peer.round_trip.unwrap_or_default() * self.count_set_up_round_trips(byte_count)
    }

    pub fn count_set_up_round_trips(&self, byte_count: u64) -> u32 {
        let window_count = byte_count / (INITIAL_CONGESTION_WINDOW_BYTES + self.received_bytes);
        (window_count + 1).ilog2() + if self.is_open { 0 } else { 3 }
    }

    /// Returns the expected latency of one more request. An idle source's measurement expires, later
    /// the slower it was, so that one late reply does not exclude it for good.
    pub fn estimate_latency(&self, peer: &Peer, now: Duration) -> Duration {
        let in_flight_bytes = self.estimator.get_in_flight_bytes();
        let prior = self.estimate_path_time(peer) + TUNING.timeout_margin / 3;
        let duration = self.estimator.estimate_duration(in_flight_bytes + REQUEST_UNIT_BYTES);
        match duration.map(|time| time + self.estimate_set_up_time(peer, REQUEST_UNIT_BYTES)) {
            Some(latency) if in_flight_bytes > 0 => latency,
            Some(latency) if now < self.measured_at + TUNING.short_period + 4 * latency => latency,
            Some(latency) => latency.min(prior * (1 + peer.count_failures(now))),
            None => prior,
        }
    }

    /// Pauses the requests to this source, for longer after each refusal in a row.
    pub fn record_refusal(&mut self, now: Duration) {
        if self.resume_at <= now {
            self.resume_at = now + CUT_INTERVAL * (1 << self.refusal_count.min(4));
            self.refusal_count += 1;
        }
    }

    /// Pauses the requests to this source after the end of its bulk connection.
    ///
    /// The end of its control connection usually follows, and cancels all requests. But the transport
    /// keeps one that awaits a new connection, so its item would be downloaded twice.
    pub fn record_disconnect(&mut self, now: Duration) {
        self.resume_at = self.resume_at.max(now + TUNING.timeout_margin);
    }

    pub fn record_expiry(&mut self, request: DataRequest) {
        self.expired_requests.push_front(request);
        self.expired_requests.truncate(TUNING.derive_max_queued_requests());
    }

    /// Forgets one expired request that passes `is_match`, and returns whether there was one.
    pub fn take_expired_request(&mut self, is_match: impl Fn(&DataRequest) -> bool) -> bool {
        let index = self.expired_requests.iter().position(is_match);
        index.and_then(|index| self.expired_requests.remove(index)).is_some()
    }

    pub fn record_delivery(&mut self, now: Duration) {
        (self.refusal_count, self.measured_at) = (0, now);
    }
}
