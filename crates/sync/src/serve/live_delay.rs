//! Limits the bytes of replies in flight to what leaves this node's live traffic undelayed, as in
//! LEDBAT (RFC 6817). That needs no link rate.
//!
//! The latency of a reply does not show the delay, because it includes the queue of the recipient's
//! downlink, which is always full during a catch-up. So the node sends an `AckRequest` behind the live
//! traffic itself. One timely answer suffices: a congested uplink delays all, and a slow peer only its own.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumsync_types::{Lane, NodeId, SyncMessage};

use crate::{events::Events, fetch::RUN_BYTES, state::State, tuning::TUNING};

/// The requests of about two seconds, so that a distant peer's answer still finds its own.
const MAX_REQUEST_COUNT: usize = 50;

#[derive(Debug, Default)]
pub(super) struct LiveDelay {
    peers: Vec<NodeId>,
    /// The lowest latency of each of `peers` that has answered.
    base_latencies: BTreeMap<NodeId, Duration>,
    /// Whether those are to be measured anew once no reply is in flight.
    is_base_stale: bool,
    /// The nonces and send times of the recent requests, newest first.
    requests: VecDeque<(u64, Duration)>,
    /// Whether the newest request has yet to resize the limit.
    is_sampling: bool,
    /// Whether a peer has answered the newest request late.
    has_late_answer: bool,
    requested_at: Duration,
    limit_bytes: u64,
    /// The most bytes in flight since the last sample.
    peak_bytes: u64,
    /// What the last sample showed.
    pub is_congested: bool,
    has_seen_congestion: bool,
}

impl LiveDelay {
    /// There is no limit on a node without live traffic.
    pub fn get_limit(&self) -> u64 {
        if self.peers.is_empty() { u64::MAX } else { self.limit_bytes }
    }

    /// Measures the base latency anew, in case the route has changed.
    pub fn forget_base_latency(&mut self) {
        self.is_base_stale = true;
    }

    pub fn record_in_flight(&mut self, byte_count: u64) {
        self.peak_bytes = self.peak_bytes.max(byte_count);
    }

    pub fn set_peers(&mut self, peers: Vec<NodeId>, in_flight_bytes: u64) {
        if self.peers.is_empty() {
            self.limit_bytes = in_flight_bytes.max(RUN_BYTES / 4);
        }
        if in_flight_bytes == 0 && std::mem::take(&mut self.is_base_stale) {
            (self.base_latencies, self.requests, self.is_sampling) = Default::default();
        }
        if self.peers != peers {
            self.base_latencies.retain(|peer, _| peers.contains(peer));
            (self.peers, self.is_sampling) = (peers, false);
        }
    }

    /// Returns whether `peer` is sampled.
    pub fn handle_ack(&mut self, state: &State, peer: NodeId, nonce: u64) -> bool {
        let is_sampled = self.peers.contains(&peer);
        let index = self.requests.iter().position(|request| request.0 == nonce);
        let Some(index) = index.filter(|_| is_sampled) else { return is_sampled };
        let latency = state.now() - self.requests[index].1;
        let base_latency =
            self.base_latencies.entry(peer).or_insert(TUNING.derive_max_round_trip());
        *base_latency = latency.min(*base_latency);
        if index == 0 && self.is_sampling {
            if latency <= self.compute_max_latency(state, self.base_latencies[&peer]) {
                self.is_sampling = false;
                self.resize_limit(false);
            } else {
                self.has_late_answer = true;
            }
        }
        true
    }

    /// Takes samples, often while replies are in flight. Returns the next deadline.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        create_nonce: impl FnOnce() -> u64,
    ) -> Option<Duration> {
        let now = state.now();
        if self.is_sampling && self.compute_deadline(state) <= now {
            tracing::trace!(age = ?(now - self.requested_at), self.limit_bytes, "live traffic is delayed");
            self.is_sampling = false;
            self.resize_limit(true);
        }
        if !self.is_sampling {
            let is_idle =
                self.peak_bytes == 0 && !self.base_latencies.is_empty() && !self.is_congested;
            let due_at = self.requested_at
                + if is_idle { TUNING.probe_timeout } else { TUNING.live_delay_target };
            if self.peers.is_empty() {
                return None;
            } else if now < due_at {
                return Some(due_at);
            }
            let nonce = create_nonce();
            self.requests.push_front((nonce, now));
            self.requests.truncate(MAX_REQUEST_COUNT);
            (self.is_sampling, self.has_late_answer, self.requested_at) = (true, false, now);
            events.multicast_message(
                self.peers.clone(),
                SyncMessage::AckRequest { lane: Lane::Live, nonce },
            );
        }
        Some(self.compute_deadline(state))
    }

    /// Returns when the newest request shows congestion, unless a peer has answered it in time.
    fn compute_deadline(&self, state: &State) -> Duration {
        let Some(&base_latency) = self.base_latencies.values().max() else {
            return self.requested_at + TUNING.request_expiry;
        };
        // Without any answer, a further request would only join the queue.
        let queue_time = TUNING.queue_time * u32::from(!self.has_late_answer);
        self.requested_at + self.compute_max_latency(state, base_latency) + queue_time
    }

    /// Returns the latency of a timely answer. A peer that always answers late could hide a queue of that
    /// length, so its `base_latency` exceeds the lowest by no more than an honest round trip.
    fn compute_max_latency(&self, state: &State, base_latency: Duration) -> Duration {
        let lowest = self.base_latencies.values().copied().fold(base_latency, Duration::min);
        // The delay of a feed adds up over its levels, and that of votes does not.
        let has_child = self.peers.iter().any(|peer| !peer.is_authority());
        base_latency.min(lowest + state.peers.get_max_round_trip())
            + TUNING.live_delay_target * if has_child { 1 } else { 2 }
            + state.estimate_jitter()
    }

    /// Halves the limit, or raises it above the bytes that were in flight: to twice as many at first,
    /// and by a quarter once congestion has been seen.
    fn resize_limit(&mut self, is_congested: bool) {
        let used_bytes = std::mem::take(&mut self.peak_bytes).min(self.limit_bytes);
        self.is_congested = is_congested;
        self.has_seen_congestion |= is_congested;
        let growth = if self.has_seen_congestion { used_bytes / 4 } else { used_bytes };
        let limit =
            if is_congested { used_bytes / 2 } else { self.limit_bytes.max(used_bytes + growth) };
        self.limit_bytes = limit.max(2 * TUNING.min_cost_bytes);
    }
}
