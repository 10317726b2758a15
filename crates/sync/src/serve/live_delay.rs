//! Limits the bytes of replies in flight to what leaves this node's live traffic undelayed, as in
//! LEDBAT (RFC 6817). That needs no link rate.
//!
//! The latency of a reply does not show the delay, because it includes the queue of the recipient's
//! downlink, which is always full during a catch-up. So the node sends an `AckRequest` behind the live
//! traffic itself. The first answer counts: a congested uplink delays all, and a slow peer only its own.

use std::time::Duration;

use quorumsync_types::{Lane, NodeId, SyncMessage};

use crate::{events::Events, tuning::TUNING};

#[derive(Debug, Default)]
pub(super) struct LiveDelay {
    peers: Vec<NodeId>,
    /// The lowest latency of `peers`.
    base_latency: Option<Duration>,
    /// The nonce of the unanswered request.
    nonce: Option<u64>,
    requested_at: Duration,
    limit_bytes: u64,
    /// The most bytes in flight since the last sample.
    peak_bytes: u64,
    has_seen_congestion: bool,
    /// Whether the last sample timed out.
    has_timed_out: bool,
}

impl LiveDelay {
    /// There is no limit on a node without live traffic.
    pub fn get_limit(&self) -> u64 {
        if self.peers.is_empty() { u64::MAX } else { self.limit_bytes }
    }

    /// Measures the base latency anew, in case the route has changed.
    pub fn forget_base_latency(&mut self) {
        self.base_latency = None;
    }

    pub fn record_in_flight(&mut self, byte_count: u64) {
        self.peak_bytes = self.peak_bytes.max(byte_count);
    }

    pub fn set_peers(&mut self, peers: Vec<NodeId>, in_flight_bytes: u64) {
        if self.peers.is_empty() {
            self.limit_bytes = in_flight_bytes.max(TUNING.pipeline_bytes.start() / 4);
        }
        if self.peers != peers {
            (self.peers, self.base_latency, self.nonce) = (peers, None, None);
        }
    }

    /// Returns whether `peer` is sampled.
    pub fn handle_ack(&mut self, peer: NodeId, nonce: u64, now: Duration) -> bool {
        if self.nonce.take_if(|expected| *expected == nonce).is_some() {
            let latency = now - self.requested_at;
            let base_latency = self.base_latency.map_or(latency, |known| known.min(latency));
            (self.base_latency, self.has_timed_out) = (Some(base_latency), false);
            self.resize_limit(latency > base_latency + TUNING.live_delay_target);
        }
        self.peers.contains(&peer)
    }

    /// Takes samples, often while replies are in flight. Returns the next deadline.
    pub fn advance(
        &mut self,
        events: &mut Events,
        create_nonce: impl FnOnce() -> u64,
        now: Duration,
    ) -> Option<Duration> {
        let timeout = self
            .base_latency
            .map_or(TUNING.request_expiry, |base| base + TUNING.download_queue_time);
        if self.nonce.take_if(|_| self.requested_at + timeout <= now).is_some() {
            self.has_timed_out = true;
            self.resize_limit(true);
        }
        if self.nonce.is_none() {
            let is_idle =
                self.peak_bytes == 0 && self.base_latency.is_some() && !self.has_timed_out;
            let due_at = self.requested_at
                + if is_idle { TUNING.feed_timeout } else { TUNING.live_delay_target };
            if self.peers.is_empty() {
                return None;
            } else if now < due_at {
                return Some(due_at);
            }
            let nonce = create_nonce();
            (self.nonce, self.requested_at) = (Some(nonce), now);
            events.multicast_message(
                self.peers.clone(),
                SyncMessage::AckRequest { lane: Lane::Live, nonce },
            );
        }
        Some(self.requested_at + timeout)
    }

    /// Halves the limit, or raises it above the bytes that were in flight: to twice as many at first,
    /// and by a quarter once congestion has been seen.
    fn resize_limit(&mut self, is_congested: bool) {
        let used_bytes = std::mem::take(&mut self.peak_bytes).min(self.limit_bytes);
        self.has_seen_congestion |= is_congested;
        let growth = if self.has_seen_congestion { used_bytes / 4 } else { used_bytes };
        let limit =
            if is_congested { used_bytes / 2 } else { self.limit_bytes.max(used_bytes + growth) };
        self.limit_bytes = limit.max(2 * TUNING.min_cost_bytes);
    }
}
