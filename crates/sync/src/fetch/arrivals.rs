//! Distinguishes a slow link of this replica from slow sources, by the bytes of incomplete replies.
//!
//! Further requests only lengthen the queue of a full link. But a faulty peer can trickle a reply, so
//! the link has no known capacity until f + 1 authorities, and so an honest one, are slow at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{Lane, NodeId};

use crate::{meter::Meter, state::State, tuning::TUNING};

/// The transport closes a connection that delivers no byte for this long.
const MAX_ARRIVAL_GAP: Duration = Duration::from_secs(4);

/// What one connection has reported of its incomplete messages.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Arrival {
    /// The sum of all reports.
    pub total_bytes: u64,
    /// The connection counts as delivering until then.
    pub active_until: Duration,
    /// The reported part of the current message.
    partial_bytes: u64,
    bytes_per_second: f64,
}

#[derive(Debug)]
pub(crate) struct Arrivals {
    connections: BTreeMap<(NodeId, Lane), Arrival>,
    received_bytes: Meter,
    /// The link's highest bytes per second since f + 1 authorities were last slow.
    capacity: Option<f64>,
    /// The rate that a source needs to keep up with the link. `None` unless the link is full.
    min_source_rate: Option<f64>,
}

impl Default for Arrivals {
    fn default() -> Self {
        let (connections, capacity, min_source_rate) = Default::default();
        let received_bytes = Meter::new(TUNING.short_period);
        Self { connections, received_bytes, capacity, min_source_rate }
    }
}

impl Arrivals {
    /// Notes that `byte_count` bytes of an incomplete message have arrived within `elapsed`.
    pub fn record_progress(
        &mut self,
        connection: (NodeId, Lane),
        (byte_count, elapsed): (usize, Duration),
        now: Duration,
    ) {
        let arrival = self.connections.entry(connection).or_default();
        let rate = byte_count as f64 / elapsed.as_secs_f64().max(1e-3);
        let gain = if now < arrival.active_until { 0.25 } else { 1.0 };
        arrival.bytes_per_second += gain * (rate - arrival.bytes_per_second);
        arrival.total_bytes += byte_count as u64;
        arrival.partial_bytes += byte_count as u64;
        arrival.active_until = now + MAX_ARRIVAL_GAP;
        self.received_bytes.add_amount(byte_count as f64, now);
    }

    /// Notes the end of a message of `byte_count` bytes.
    pub fn record_message(&mut self, connection: (NodeId, Lane), byte_count: usize, now: Duration) {
        let arrival = self.connections.get_mut(&connection);
        let reported_bytes = arrival.map_or(0, |arrival| mem::take(&mut arrival.partial_bytes));
        let unreported_bytes = (byte_count as u64).saturating_sub(reported_bytes);
        self.received_bytes.add_amount(unreported_bytes as f64, now);
    }

    pub(super) fn remove_connection(&mut self, connection: (NodeId, Lane)) {
        self.connections.remove(&connection);
    }

    pub(super) fn get_arrival(&self, connection: (NodeId, Lane)) -> Arrival {
        self.connections.get(&connection).copied().unwrap_or_default()
    }

    /// Decides whether the link is full. `is_overdue` tells whether a connection has an overdue request.
    pub(super) fn review_link(&mut self, state: &State, is_overdue: impl Fn(NodeId, Lane) -> bool) {
        let now = state.now();
        let active = self.connections.iter().filter(|(_, arrival)| now < arrival.active_until);
        let incomplete = active.clone().filter(|(_, arrival)| arrival.partial_bytes > 0);
        let slow_authorities: BTreeSet<_> = (incomplete.clone())
            .filter(|&(&(peer, lane), _)| state.is_member(peer) && is_overdue(peer, lane))
            .map(|(&(peer, _), _)| peer)
            .collect();
        let mean_rate = self.received_bytes.get_rate(now);
        self.capacity =
            match slow_authorities.len() > state.config.eras.get_committee().max_faulty() {
                true => Some(mean_rate),
                false => self.capacity.map(|capacity| capacity.max(mean_rate)),
            };
        // The mean needs seconds to rise after an idle period.
        let rate = mean_rate.max(incomplete.map(|(_, arrival)| arrival.bytes_per_second).sum());
        let active_count = active.count();
        self.min_source_rate = (self.capacity)
            .filter(|&capacity| active_count > 0 && 2.0 * rate >= capacity)
            .map(|capacity| capacity / active_count as f64 / f64::from(TUNING.tolerance_factor));
    }

    /// Tells whether a recent message of `peer` took long enough to be reported.
    pub(super) fn was_slow(&self, peer: NodeId, now: Duration) -> bool {
        let mut arrivals =
            Lane::ALL.into_iter().filter_map(|lane| self.connections.get(&(peer, lane)));
        arrivals.any(|arrival| now < arrival.active_until + TUNING.long_period)
    }

    /// Tells whether the link is full, and `arrival` has its share of it.
    pub(super) fn is_link_bound(&self, arrival: Arrival) -> bool {
        self.min_source_rate.is_some_and(|rate| arrival.bytes_per_second >= rate)
    }

    /// Returns how long a link that is known to be slow takes for `byte_count` bytes, or else zero.
    pub(super) fn estimate_duration(&self, byte_count: u64) -> Duration {
        let seconds = self.capacity.map_or(0.0, |capacity| byte_count as f64 / capacity);
        Duration::from_secs_f64(seconds.min(TUNING.long_period.as_secs_f64()))
    }

    /// Returns what the link carries before a request expires, or `None` unless it is full.
    pub(super) fn compute_byte_limit(&self) -> Option<u64> {
        let capacity = self.min_source_rate.and(self.capacity)?;
        Some((capacity * TUNING.request_expiry.as_secs_f64()) as u64)
    }
}
