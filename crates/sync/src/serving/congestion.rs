//! One delay-based congestion window for the replies to all peers.
//!
//! Connections share a link equally, so replies that all enter their sockets at once displace feeds,
//! probes and votes, and the server's order has no effect. Peers therefore acknowledge replies, and
//! the unacknowledged bytes are limited to what keeps the queueing delay at a target, as in LEDBAT
//! (RFC 6817). That needs no link rate, and covers a congested link between zones too.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::SyncMessage;
use rand::Rng;

use super::FlowId;
use crate::{
    context::{Clock, Context, Timer},
    range::TimeoutEstimator,
};

const TARGET_DELAY: Duration = Duration::from_millis(40);
/// On a link with fair queueing a feed needs a share, which a short queue does not imply.
const MAX_ACTIVE_FLOWS: usize = 4;
/// When every mirror lags, each reply gets about a twelfth of its recipient's downlink.
const FEEDLESS_AUTHORITY_FLOWS: usize = 12;
const MIN_WINDOW_BYTES: u64 = 32 << 10;
const INITIAL_WINDOW_BYTES: u64 = 512 << 10;
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// The most of a flow's latency that is attributed to distance instead of queueing.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(400);
const UNMEASURED_LATENCY: Duration = Duration::from_millis(100);
/// A base latency is measured anew after this long, in case the route has changed.
const BASE_LATENCY_RETENTION: Duration = Duration::from_secs(600);
/// A flow's pause per competing peer, as a multiple of its delay beyond the target.
const PAUSE_FACTOR: u32 = 8;
/// The least time between two requests for acknowledgements while the window is far from full.
const ACK_INTERVAL: Duration = Duration::from_millis(4);
/// The longest time for which an unacknowledged reply occupies the window.
const MAX_ACK_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long an acknowledgement counts as lost, and its flow is served again.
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
    sent_at: Duration,
}

impl Transfer {
    fn count_units(&self) -> u32 {
        self.byte_count.div_ceil(REPLY_UNIT_BYTES).min(MAX_REPLY_UNITS) as u32
    }
}

#[derive(Debug)]
struct PathDelay {
    /// Of the last acknowledged transfer.
    unit_count: u32,
    latency: Duration,
    base_latency: Duration,
    base_expires_at: Duration,
    /// How far the last queueing delay exceeded the target.
    excess_delay: Duration,
    acknowledged_at: Duration,
}

#[derive(Debug)]
pub(super) struct CongestionWindow {
    window_bytes: u64,
    in_flight_bytes: u64,
    /// The part of `in_flight_bytes` of each flow that has one.
    active_flows: BTreeMap<FlowId, u64>,
    /// Bytes that were sent since the last `AckRequest` of their flow.
    unmarked_bytes: BTreeMap<FlowId, u64>,
    /// In order of sending.
    transfers: VecDeque<Transfer>,
    /// Transfers that have left the window unacknowledged. Their flows are not served.
    overdue: VecDeque<Transfer>,
    /// At most one entry per certified identity and lane.
    paths: BTreeMap<FlowId, PathDelay>,
    ack_timer: Timer,
    ack_timeout: TimeoutEstimator,
    has_feed: bool,
    started_reply_at: Duration,
    /// When an authority's next reply may exceed the window.
    bypass_at: Duration,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            active_flows: BTreeMap::new(),
            unmarked_bytes: BTreeMap::new(),
            transfers: VecDeque::new(),
            overdue: VecDeque::new(),
            paths: BTreeMap::new(),
            ack_timer: Timer::default(),
            ack_timeout: TimeoutEstimator::default(),
            has_feed: false,
            started_reply_at: Duration::ZERO,
            bypass_at: Duration::ZERO,
        }
    }
}

impl CongestionWindow {
    /// Tells whether a reply to `flow` may start. A request without preference passes its `resume_time`.
    pub fn admits_flow(
        &self,
        context: &mut Context,
        flow: FlowId,
        resume_time: Option<Duration>,
    ) -> bool {
        let is_admitted = match resume_time {
            Some(time) => context.clock.is_due(time) && self.is_open_for(&mut context.clock, flow),
            None => self.has_herd_slot(context, flow) || self.is_open_for(&mut context.clock, flow),
        };
        // An authority is the source of last resort, so it serves the ledger's live rate at any delay.
        (is_admitted || context.is_authority() && context.clock.is_due(self.bypass_at))
            && self.overdue.iter().all(|transfer| transfer.flow != flow)
    }

    /// Peers that acknowledge late could close the window for all others. So it also opens for a flow
    /// once no reply has started for twice that flow's latency, which a congested uplink would raise.
    fn is_open_for(&self, clock: &mut Clock, flow: FlowId) -> bool {
        let get_latency = || self.paths.get(&flow).map_or(UNMEASURED_LATENCY, |path| path.latency);
        self.has_capacity()
            || !self.active_flows.contains_key(&flow)
                && clock.is_due(self.started_reply_at + 2 * get_latency())
    }

    /// A lagging mirror, and an authority with no feed to protect, keep several flows active at any
    /// delay, which is then probably in the downlinks of a herd.
    fn has_herd_slot(&self, context: &Context, flow: FlowId) -> bool {
        let slot_count = match (context.is_authority(), context.progress.is_lagging()) {
            (true, _) if !self.has_feed => FEEDLESS_AUTHORITY_FLOWS,
            (false, true) => MAX_ACTIVE_FLOWS,
            _ => 0,
        };
        self.active_flows.len() < slot_count && !self.active_flows.contains_key(&flow)
    }

    /// Returns when `flow` has paused long enough for its last delay, among `competitor_count` others.
    ///
    /// A link between zones is shared by so many servers that one reply from each overloads it, and
    /// prompt flows inside the zone keep the window open. So congested flows also pause.
    pub fn compute_resume_time(&self, flow: FlowId, competitor_count: usize) -> Duration {
        self.paths.get(&flow).map_or(Duration::ZERO, |path| {
            let pause = path.excess_delay * PAUSE_FACTOR * competitor_count as u32;
            path.acknowledged_at + pause.min(ACK_LOSS_TIMEOUT) * path.unit_count
        })
    }

    /// Reserves `estimated_bytes` for a reply whose job starts.
    pub fn reserve_reply(&mut self, context: &Context, flow: FlowId, estimated_bytes: u64) {
        self.started_reply_at = context.clock.now;
        if !self.has_capacity() && self.bypass_at <= context.clock.now {
            let live_rate = context
                .progress
                .live_bytes_per_second
                .max(context.config.parameters.stream_byte_rate);
            let duration = Duration::from_micros(estimated_bytes * 1_000_000 / live_rate);
            self.bypass_at = context.clock.now + duration.min(ACK_LOSS_TIMEOUT);
        }
        self.acquire_bytes(flow, estimated_bytes);
    }

    /// Counts a reply until it is acknowledged. The caller releases its reservation.
    pub fn record_reply(&mut self, flow: FlowId, byte_count: u64) {
        self.acquire_bytes(flow, byte_count);
        *self.unmarked_bytes.entry(flow).or_default() += byte_count;
    }

    /// Requests acknowledgements for the new replies, and expires those that are overdue.
    pub fn advance(&mut self, context: &mut Context, has_feed: bool) {
        self.has_feed = has_feed;
        let is_urgent = self.active_flows.len() > 1
            || 4 * self.unmarked_bytes.values().sum::<u64>() >= self.window_bytes;
        if !self.unmarked_bytes.is_empty()
            && (is_urgent || self.ack_timer.try_fire(&mut context.clock, ACK_INTERVAL))
        {
            self.request_acks(context);
        }
        let clock = &mut context.clock;
        let timeout = self.ack_timeout.compute_timeout().min(MAX_ACK_TIMEOUT);
        while let Some(transfer) =
            self.transfers.pop_front_if(|transfer| clock.is_due(transfer.sent_at + timeout))
        {
            self.release_bytes(transfer.flow, transfer.byte_count);
            self.overdue.push_back(transfer);
        }
        self.overdue.retain(|transfer| {
            !clock.is_due(transfer.sent_at + ACK_LOSS_TIMEOUT * transfer.count_units())
        });
    }

    /// Releases the replies that the closed connection of `flow` has lost.
    pub fn forget_transfers(&mut self, flow: FlowId) {
        self.overdue.retain(|transfer| transfer.flow != flow);
        let (lost, kept): (VecDeque<_>, _) =
            self.transfers.drain(..).partition(|transfer| transfer.flow == flow);
        self.transfers = kept;
        for transfer in lost {
            self.release_bytes(transfer.flow, transfer.byte_count);
        }
    }

    /// Returns whether the acknowledgement was expected.
    pub fn handle_ack(&mut self, flow: FlowId, nonce: u64, now: Duration) -> bool {
        let take_transfer = |transfers: &mut VecDeque<Transfer>| {
            transfers
                .remove(transfers.iter().position(|sent| (sent.nonce, sent.flow) == (nonce, flow))?)
        };
        if let Some(transfer) = take_transfer(&mut self.transfers) {
            self.resize_window(&transfer, now);
            self.release_bytes(flow, transfer.byte_count);
        } else if let Some(transfer) = take_transfer(&mut self.overdue) {
            self.resize_window(&transfer, now);
        } else {
            return false;
        }
        true
    }

    fn request_acks(&mut self, context: &mut Context) {
        for (flow, byte_count) in mem::take(&mut self.unmarked_bytes) {
            let (nonce, sent_at) = (context.rng.next_u64(), context.clock.now);
            context.send_message(flow.peer, SyncMessage::AckRequest { lane: flow.lane, nonce });
            self.transfers.push_back(Transfer { flow, nonce, byte_count, sent_at });
        }
    }

    /// Changes the window by up to half per round trip, in proportion to the delay's distance from
    /// its target. A window that is not in use does not grow.
    fn resize_window(&mut self, transfer: &Transfer, now: Duration) {
        let latency = now.saturating_sub(transfer.sent_at);
        self.ack_timeout.record_latency(latency);
        let known = self.paths.get(&transfer.flow).filter(|path| now < path.base_expires_at);
        let base_latency = known.map_or(MAX_BASE_LATENCY, |path| path.base_latency).min(latency);
        let delay = latency - base_latency;
        let path = PathDelay {
            unit_count: transfer.count_units(),
            latency,
            base_latency,
            base_expires_at: known
                .map_or(now + BASE_LATENCY_RETENTION, |path| path.base_expires_at),
            excess_delay: delay.saturating_sub(TARGET_DELAY),
            acknowledged_at: now,
        };
        self.paths.insert(transfer.flow, path);
        if delay > TARGET_DELAY || 2 * self.in_flight_bytes >= self.window_bytes {
            let load = delay.div_duration_f64(TARGET_DELAY);
            let change = (1.0 - load).max(-1.0) * transfer.byte_count as f64 / 2.0;
            self.window_bytes = (self.window_bytes.saturating_add_signed(change as i64))
                .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
    }

    fn has_capacity(&self) -> bool {
        self.in_flight_bytes < self.window_bytes && self.active_flows.len() < MAX_ACTIVE_FLOWS
    }

    fn acquire_bytes(&mut self, flow: FlowId, byte_count: u64) {
        self.in_flight_bytes += byte_count;
        *self.active_flows.entry(flow).or_default() += byte_count;
    }

    pub fn release_bytes(&mut self, flow: FlowId, byte_count: u64) {
        self.in_flight_bytes -= byte_count;
        match self.active_flows.get_mut(&flow) {
            Some(flow_bytes) if *flow_bytes > byte_count => *flow_bytes -= byte_count,
            _ => drop(self.active_flows.remove(&flow)),
        }
    }
}
