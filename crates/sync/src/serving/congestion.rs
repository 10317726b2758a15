//! One delay-based congestion window for the replies to all peers.
//!
//! Connections share a link equally, so replies that all enter their sockets at once displace feeds,
//! probes and votes. Peers therefore acknowledge replies, and the unacknowledged bytes are limited to
//! what leaves the live traffic undelayed, as in LEDBAT (RFC 6817). That needs no link rate.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{Lane, NodeId, SyncMessage};
use rand::Rng;

use super::{
    FlowId,
    live_delay::{BaseLatency, LiveDelay},
};
use crate::context::{Clock, Context, Timer};

const MIN_WINDOW_BYTES: u64 = 32 << 10;
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// An authority is the source of last resort, so it serves the ledger's live rate at any delay. A mirror
/// serves that rate divided by this.
const MIRROR_MIN_RATE_DIVISOR: u32 = 4;
/// A flow's pause per competing peer, as a multiple of its excess delay.
const PAUSE_FACTOR: u32 = 8;
/// The least time between two requests for acknowledgements while the window is far from full.
const ACK_INTERVAL: Duration = Duration::from_millis(4);
/// After this long an acknowledgement counts as lost. It is also the longest pause.
const ACK_LOSS_TIMEOUT: Duration = Duration::from_secs(4);
/// Loss timeouts and pauses apply once for each started multiple of this in a reply.
const REPLY_UNIT_BYTES: u64 = 320 << 10;
const MAX_REPLY_UNITS: u64 = 6;

/// The replies of one flow that precede one `AckRequest`.
#[derive(Debug)]
struct Transfer {
    flow: FlowId,
    nonce: u64,
    byte_count: u64,
    /// All unacknowledged bytes of the flow at `sent_at`, these included.
    flow_bytes: u64,
    sent_at: Duration,
}

impl Transfer {
    fn count_units(&self) -> u32 {
        self.byte_count.div_ceil(REPLY_UNIT_BYTES).min(MAX_REPLY_UNITS) as u32
    }
}

/// What the last acknowledgement of a flow showed of its whole path.
#[derive(Debug, Default)]
struct PathDelay {
    base_latency: BaseLatency,
    latency: Duration,
    excess_delay: Duration,
    /// The bytes in flight that would have caused no excess delay.
    capacity_bytes: u64,
    unit_count: u32,
    acknowledged_at: Duration,
}

impl PathDelay {
    fn compute_resume_time(&self, delay: Duration) -> Duration {
        self.acknowledged_at + (delay * PAUSE_FACTOR).min(ACK_LOSS_TIMEOUT) * self.unit_count
    }
}

#[derive(Debug, Default)]
pub(super) struct CongestionWindow {
    live_delay: LiveDelay,
    window_bytes: u64,
    in_flight_bytes: u64,
    /// The highest `in_flight_bytes` since the last sample of `live_delay`.
    peak_bytes: u64,
    /// Bytes that were sent since the last `AckRequest` of their flow.
    unmarked_bytes: BTreeMap<FlowId, u64>,
    /// Unacknowledged, in order of sending.
    transfers: VecDeque<Transfer>,
    /// When the minimum rate requires the next reply.
    min_rate_due_at: Duration,
    /// At most one entry per certified identity and lane.
    paths: BTreeMap<FlowId, PathDelay>,
    ack_timer: Timer,
}

impl CongestionWindow {
    /// The window is unlimited on a node without live traffic.
    pub fn is_limited(&self) -> bool {
        self.live_delay.has_peers()
    }

    pub fn has_capacity(&self) -> bool {
        self.in_flight_bytes < self.window_bytes || !self.is_limited()
    }

    /// Tells whether this node is below its minimum rate, and `flow` has acknowledged every reply. Peers
    /// that acknowledge late so can neither close the window for others, nor use that rate up.
    pub fn is_min_rate_due(&self, clock: &mut Clock, flow: FlowId) -> bool {
        clock.is_due(self.min_rate_due_at) && self.is_acknowledged(flow)
    }

    /// Tells whether the path of `flow` is uncongested, or the flow has paused long enough for its
    /// last delay among `competitor_count` other peers.
    ///
    /// A link between zones is shared by so many servers that one reply from each overloads it, although
    /// none of their uplinks is congested. A flow without competitors only shrinks to the capacity of its
    /// path, because draining a long path leaves it idle for two round trips.
    pub fn is_path_clear(
        &self,
        clock: &mut Clock,
        flow: FlowId,
        unsent_bytes: u64,
        competitor_count: usize,
    ) -> bool {
        let flow_bytes = self.count_unacknowledged_bytes(flow).max(unsent_bytes);
        let Some(path) = self.paths.get(&flow) else { return flow_bytes == 0 };
        if path.excess_delay.is_zero() {
            let limit = path.base_latency.get_latency_limit();
            let oldest = self.transfers.iter().find(|transfer| transfer.flow == flow);
            return oldest.is_none_or(|transfer| clock.measure_since(transfer.sent_at) <= limit);
        }
        if competitor_count == 0 {
            return flow_bytes <= path.capacity_bytes.saturating_sub(REPLY_UNIT_BYTES);
        }
        flow_bytes == 0
            && clock.is_due(path.compute_resume_time(path.excess_delay * competitor_count as u32))
    }

    /// The same for a flooder, whose whole latency counts as delay: its base latency was probably
    /// measured during its own flood.
    pub fn has_flooder_paused(&self, clock: &mut Clock, flow: FlowId, peer_count: usize) -> bool {
        self.paths.get(&flow).is_none_or(|path| {
            clock.is_due(path.compute_resume_time(path.latency * peer_count as u32))
        }) && self.is_acknowledged(flow)
    }

    /// Reserves the estimated size of a reply whose job starts.
    pub fn reserve_bytes(&mut self, byte_count: u64) {
        self.in_flight_bytes += byte_count;
        self.peak_bytes = self.peak_bytes.max(self.in_flight_bytes);
    }

    pub fn release_bytes(&mut self, byte_count: u64) {
        self.in_flight_bytes -= byte_count;
    }

    /// Counts a reply until it is acknowledged. The caller releases its reservation.
    pub fn record_reply(&mut self, context: &Context, flow: FlowId, byte_count: u64) {
        let live_rate =
            context.progress.live_bytes_per_second.max(context.config.parameters.stream_byte_rate);
        let divisor = if context.is_authority() { 1 } else { MIRROR_MIN_RATE_DIVISOR };
        let duration = Duration::from_micros(byte_count * 1_000_000 / live_rate) * divisor;
        self.min_rate_due_at =
            self.min_rate_due_at.max(context.clock.now + duration.min(ACK_LOSS_TIMEOUT));
        self.reserve_bytes(byte_count);
        *self.unmarked_bytes.entry(flow).or_default() += byte_count;
    }

    pub fn advance(&mut self, context: &mut Context, live_peers: Vec<NodeId>) {
        if !self.is_limited() {
            self.window_bytes = INITIAL_WINDOW_BYTES;
        }
        self.live_delay.set_peers(live_peers);
        let is_urgent = 4 * self.unmarked_bytes.values().sum::<u64>() >= self.window_bytes;
        if !self.unmarked_bytes.is_empty()
            && (is_urgent || self.ack_timer.try_fire(&mut context.clock, ACK_INTERVAL))
        {
            self.request_acks(context);
        }
        if let Some(is_congested) = self.live_delay.poll_congestion(context, self.peak_bytes > 0) {
            self.resize_window(is_congested);
        }
        self.remove_transfers(|transfer| {
            context.clock.is_due(transfer.sent_at + ACK_LOSS_TIMEOUT * transfer.count_units())
        });
    }

    /// Releases the replies that the closed connection of `flow` has lost.
    pub fn forget_transfers(&mut self, flow: FlowId) {
        self.remove_transfers(|transfer| transfer.flow == flow);
    }

    /// Returns whether the acknowledgement was expected.
    pub fn handle_ack(&mut self, flow: FlowId, nonce: u64, now: Duration) -> bool {
        let index = self.transfers.iter().position(|sent| (sent.nonce, sent.flow) == (nonce, flow));
        let Some(transfer) = index.and_then(|index| self.transfers.remove(index)) else {
            return flow.lane == Lane::Live && self.live_delay.handle_ack(flow.peer, nonce, now);
        };
        self.release_bytes(transfer.byte_count);
        let path = self.paths.entry(flow).or_default();
        path.latency = now.saturating_sub(transfer.sent_at);
        path.excess_delay = path.base_latency.record_latency(path.latency, now);
        let limit = path.base_latency.get_latency_limit();
        path.capacity_bytes = transfer.flow_bytes * limit.as_micros() as u64
            / path.latency.max(limit).as_micros() as u64;
        (path.unit_count, path.acknowledged_at) = (transfer.count_units(), now);
        true
    }

    fn is_acknowledged(&self, flow: FlowId) -> bool {
        self.count_unacknowledged_bytes(flow) == 0
    }

    fn count_unacknowledged_bytes(&self, flow: FlowId) -> u64 {
        let transfers = self.transfers.iter().filter(|transfer| transfer.flow == flow);
        transfers.map(|transfer| &transfer.byte_count).chain(self.unmarked_bytes.get(&flow)).sum()
    }

    fn request_acks(&mut self, context: &mut Context) {
        for (flow, byte_count) in mem::take(&mut self.unmarked_bytes) {
            let (nonce, sent_at) = (context.rng.next_u64(), context.clock.now);
            context.send_message(flow.peer, SyncMessage::AckRequest { lane: flow.lane, nonce });
            let flow_bytes = self.count_unacknowledged_bytes(flow) + byte_count;
            self.transfers.push_back(Transfer { flow, nonce, byte_count, flow_bytes, sent_at });
        }
    }

    /// Halves the window, or grows it to at most a quarter above the bytes that were in flight.
    fn resize_window(&mut self, is_congested: bool) {
        let used_bytes =
            mem::replace(&mut self.peak_bytes, self.in_flight_bytes).min(self.window_bytes);
        let window_bytes = if is_congested {
            used_bytes / 2
        } else {
            self.window_bytes.max(used_bytes + used_bytes / 4)
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    fn remove_transfers(&mut self, mut is_removed: impl FnMut(&Transfer) -> bool) {
        self.transfers.retain(|transfer| {
            let is_removed = is_removed(transfer);
            if is_removed {
                self.in_flight_bytes -= transfer.byte_count;
            }
            !is_removed
        });
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::MirrorId;

    use super::*;

    const FLOW: FlowId = FlowId { peer: NodeId::Mirror(MirrorId(1)), lane: Lane::Bulk };

    #[test]
    fn delayed_flow_drains_only_among_competitors() {
        let (mut window, mut now) = (CongestionWindow::default(), Duration::ZERO);
        // The second latency is twice the limit of 50 + 40 ms, so the path holds 8 MiB.
        for (flow_bytes, latency_ms) in [(1 << 18, 50), (16 << 20, 180)] {
            let transfer =
                Transfer { flow: FLOW, nonce: 0, byte_count: 1 << 18, flow_bytes, sent_at: now };
            window.reserve_bytes(transfer.byte_count);
            window.transfers.push_back(transfer);
            now += Duration::from_millis(latency_ms);
            assert!(window.handle_ack(FLOW, 0, now));
        }
        let mut clock = Clock { now, unix_ms: 0, deadline: now };
        for (in_flight_mib, competitor_count, expected) in
            [(7, 0, true), (8, 0, false), (7, 1, false)]
        {
            window.unmarked_bytes.insert(FLOW, in_flight_mib << 20);
            let is_clear = window.is_path_clear(&mut clock, FLOW, 0, competitor_count);
            assert_eq!(is_clear, expected, "{in_flight_mib} MiB, {competitor_count} competitors");
        }
    }
}
