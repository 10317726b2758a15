//! What the downloader has measured of each peer, and of each kind of peer.

use std::{ops::RangeInclusive, time::Duration};

use super::{
    flow_control::{ByteLimit, TimeoutEstimator},
    source_selection::Tier,
};
use crate::{peers::Peer, progress::Progress};

const PEER_LIMIT: RangeInclusive<u64> = 128 << 10..=16 << 20;
/// The queueing delay at which the limits stop growing. It is also the slack that keeps the link
/// busy while slow peers hold a part of the total limit.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// The most of a peer's latency that is attributed to distance instead of queueing.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(500);
/// Optimistic, so that every peer is measured once the others have queues.
const MAX_UNMEASURED_LATENCY: Duration = Duration::from_millis(100);
/// After this long an idle peer in the zone is tried again, so that one slow reply does not exclude it.
const MEASUREMENT_RETENTION: Duration = Duration::from_secs(2);

/// One peer's requests and measured speed.
#[derive(Debug)]
pub(super) struct Source {
    pub limit: ByteLimit,
    pub request_count: u32,
    /// Whether a reply has shown that the bulk lane is open.
    pub is_connected: bool,
    /// The first refusal of an overdue request since the last reply.
    pub refusing_since: Option<Duration>,
    /// A moving average of the latency per request in flight.
    service_time: Option<Duration>,
    measured_at: Duration,
    base_latency: Duration,
}

impl Default for Source {
    fn default() -> Self {
        Self {
            limit: ByteLimit::new(PEER_LIMIT),
            request_count: 0,
            is_connected: false,
            refusing_since: None,
            service_time: None,
            measured_at: Duration::ZERO,
            base_latency: MAX_BASE_LATENCY,
        }
    }
}

impl Source {
    /// Returns whether the reply was prompt.
    pub fn record_latency(&mut self, latency: Duration, now: Duration) -> bool {
        self.measured_at = now;
        let sample = latency / self.request_count.max(1);
        self.service_time = Some(self.service_time.map_or(sample, |mean| (mean + sample) / 2));
        self.base_latency = self.base_latency.min(latency);
        latency < self.base_latency + TARGET_QUEUE_DELAY
    }
}

/// Each kind has its own deadlines: a thin link between zones, busy authorities or the queues of a
/// long download must not stretch those of other requests.
#[derive(Clone, Copy, Debug)]
pub(super) struct RequestKind {
    pub tier: Tier,
    pub is_lagging: bool,
}

impl RequestKind {
    pub fn new(peer: &Peer, progress: &Progress) -> Self {
        Self { tier: Tier::new(peer, progress), is_lagging: progress.is_lagging() }
    }
}

#[derive(Debug, Default)]
pub(super) struct Timeouts([[TimeoutEstimator; 2]; Tier::COUNT]);

impl Timeouts {
    pub fn get_mut(&mut self, kind: RequestKind) -> &mut TimeoutEstimator {
        &mut self.0[kind.tier as usize][usize::from(kind.is_lagging)]
    }

    pub fn compute_timeout(&self, kind: RequestKind) -> Duration {
        let local = self.get_local(kind);
        if kind.is_lagging {
            self.get(kind).compute_timeout()
        } else if local.has_samples() {
            // Reads wait, and by then the zone probably has the chunk.
            self.get(kind).compute_live_timeout().min(2 * local.compute_live_timeout())
        } else {
            self.get(kind).compute_live_timeout()
        }
    }

    /// Returns the expected latency of one more request to `peer`.
    pub fn estimate_latency(
        &self,
        kind: RequestKind,
        peer: &Peer,
        source: Option<&Source>,
        now: Duration,
    ) -> Duration {
        let unmeasured = || {
            self.get_local_median(kind).min(MAX_UNMEASURED_LATENCY)
                * self.get(kind).get_back_off_factor()
        };
        let Some(source) = source else { return unmeasured() };
        let latency = source.service_time.unwrap_or_else(unmeasured) * (source.request_count + 1);
        let is_outdated = kind.is_lagging
            && kind.tier == Tier::Local
            && source.request_count == 0
            && source.measured_at + MEASUREMENT_RETENTION <= now
            && !peer.is_withholding(now);
        if is_outdated { latency.min(self.get_local_median(kind)) } else { latency }
    }

    pub fn get_local_median(&self, kind: RequestKind) -> Duration {
        self.get_local(kind).median()
    }

    fn get_local(&self, kind: RequestKind) -> &TimeoutEstimator {
        self.get(RequestKind { tier: Tier::Local, ..kind })
    }

    fn get(&self, kind: RequestKind) -> &TimeoutEstimator {
        &self.0[kind.tier as usize][usize::from(kind.is_lagging)]
    }
}
