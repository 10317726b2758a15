//! One window for the replies to all peers.
//!
//! Connections share a link equally, so replies that all enter their sockets at once displace live
//! traffic and make weights meaningless. Peers therefore acknowledge replies, and the unacknowledged
//! bytes are limited. An overdue reply leaves the window and blocks its flow, so peers that acknowledge
//! late hurt only themselves.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{Lane, NodeId, Samples, SyncMessage};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{FlowId, live_delay::LiveDelay, spare_uplink::SpareUplink};
use crate::{
    estimator::{Estimator, Sample, Transfer},
    events::Events,
    fetch::RUN_BYTES,
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

/// The replies of one flow that precede one `AckRequest`.
#[derive(Debug)]
struct Batch {
    flow: FlowId,
    nonce: u64,
    transfer: Transfer,
    payload: Payload,
    sent_at: Duration,
    round_trip: Duration,
    is_demand_limited: bool,
    is_overdue: bool,
}

/// What replies put on the link. A rate from their cost, or from the later time of their `AckRequest`,
/// would be no lower bound.
#[derive(Clone, Copy, Debug)]
struct Payload {
    byte_count: u64,
    first_sent_at: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Flow {
    /// From the start of their jobs.
    pub unacknowledged_bytes: u64,
    pub overdue_count: u32,
    /// Of the last acknowledgement.
    pub latency: Duration,
    pub acknowledged_at: Duration,
    min_latency: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct UploadWindow {
    pub live_delay: LiveDelay,
    pub spare_uplink: SpareUplink,
    /// Limits the use of `spare_uplink` by the delay to other authorities.
    committee_delay: LiveDelay,
    rng: ChaCha8Rng,
    estimator: Estimator,
    /// The bytes of running jobs and of `unmarked_bytes`.
    reserved_bytes: u64,
    /// The cost of the replies that were sent since the last `AckRequest` of their flow.
    unmarked_bytes: BTreeMap<FlowId, (u64, Payload)>,
    /// Unacknowledged, in order of sending.
    batches: VecDeque<Batch>,
    /// At most one entry per certified identity and lane.
    flows: BTreeMap<FlowId, Flow>,
    latencies: Samples<15>,
    median_latency: Duration,
}

impl UploadWindow {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (live_delay, estimator, unmarked_bytes, batches, flows, latencies) = Default::default();
        let (spare_uplink, committee_delay, reserved_bytes, median_latency) = Default::default();
        Self {
            live_delay,
            spare_uplink,
            committee_delay,
            rng,
            estimator,
            reserved_bytes,
            unmarked_bytes,
            batches,
            flows,
            latencies,
            median_latency,
        }
    }

    pub fn get_flow(&self, flow: FlowId) -> Flow {
        self.flows.get(&flow).copied().unwrap_or_default()
    }

    /// Tells whether less than `share` of the window is in use.
    pub fn has_capacity(&self, share: f64) -> bool {
        (self.count_in_flight() as f64) < share * self.compute_limit(&self.live_delay) as f64
    }

    pub fn is_deep(&self) -> bool {
        self.compute_limit(&self.live_delay) > TUNING.derive_deep_pipeline_bytes()
    }

    /// Returns when a reply may start although the feed children allow none.
    pub fn find_spare_time(&self) -> Option<Duration> {
        if self.spare_uplink.is_bursting() {
            return Some(Duration::ZERO);
        }
        let limit = self.compute_limit(&self.committee_delay);
        self.spare_uplink.get_due_time().filter(|_| self.count_in_flight() < limit)
    }

    /// Reserves the estimated size of a reply whose job starts.
    pub fn reserve_bytes(&mut self, flow: FlowId, byte_count: u64) {
        self.reserved_bytes += byte_count;
        self.flows.entry(flow).or_default().unacknowledged_bytes += byte_count;
        self.live_delay.record_in_flight(self.count_in_flight());
        self.committee_delay.record_in_flight(self.count_in_flight());
    }

    pub fn release_bytes(&mut self, flow: FlowId, byte_count: u64) {
        self.reserved_bytes -= byte_count;
        self.flows.entry(flow).or_default().unacknowledged_bytes -= byte_count;
    }

    /// Counts a reply of `byte_count` bytes as `cost` until it is acknowledged.
    pub fn record_reply(&mut self, flow: FlowId, (byte_count, cost): (u64, u64), now: Duration) {
        self.reserve_bytes(flow, cost);
        let empty = (0, Payload { byte_count: 0, first_sent_at: now });
        let (total_cost, payload) = self.unmarked_bytes.entry(flow).or_insert(empty);
        *total_cost += cost;
        payload.byte_count += byte_count;
    }

    /// Replies yield to the live traffic with `live_peers`, and the feed children take `feed_rate` bytes per
    /// second. Returns the next deadline.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        live_peers: Vec<NodeId>,
        feed_rate: f64,
    ) -> Option<Duration> {
        let now = state.now();
        self.request_acks(state, events);
        let mut deadline = self.spare_uplink.advance(state, feed_rate, self.median_latency);
        let is_active = self.spare_uplink.is_active();
        let authorities = Vec::from_iter(state.sample_authorities().filter(|_| is_active));
        let in_flight_bytes = self.count_in_flight();
        for (delay, peers) in
            [(&mut self.live_delay, live_peers), (&mut self.committee_delay, authorities)]
        {
            delay.set_peers(peers, in_flight_bytes);
            delay.record_in_flight(in_flight_bytes);
            let sample_at = delay.advance(state, events, || self.rng.next_u64());
            deadline = deadline.into_iter().chain(sample_at).min();
        }
        let timeout = self.median_latency * TUNING.tolerance_factor + TUNING.timeout_margin;
        let timeout = timeout.min(TUNING.request_expiry);
        for batch in self.batches.iter_mut().filter(|batch| !batch.is_overdue) {
            let overdue_at = batch.sent_at + 2 * batch.round_trip + timeout;
            deadline = find_next_deadline(now, [deadline, Some(overdue_at)]);
            if overdue_at <= now {
                batch.is_overdue = true;
                self.flows.entry(batch.flow).or_default().overdue_count += 1;
                self.estimator.release_transfer(batch.transfer);
            }
        }
        while let Some(batch) = self
            .batches
            .pop_front_if(|batch| batch.sent_at + timeout + TUNING.request_expiry <= now)
        {
            self.close_batch(&batch);
        }
        deadline
    }

    /// Releases the replies that the closed connection of `flow` has lost.
    pub fn forget_replies(&mut self, flow: FlowId) {
        while let Some(batch) = self.take_batch(|batch| batch.flow == flow) {
            self.close_batch(&batch);
        }
    }

    /// Returns whether the acknowledgement was expected.
    pub fn handle_ack(&mut self, state: &State, flow: FlowId, nonce: u64) -> bool {
        let now = state.now();
        let Some(batch) = self.take_batch(|batch| (batch.nonce, batch.flow) == (nonce, flow))
        else {
            return flow.lane == Lane::Live
                && (self.live_delay.handle_ack(state, flow.peer, nonce)
                    | self.committee_delay.handle_ack(state, flow.peer, nonce));
        };
        self.close_batch(&batch);
        let (latency, entry) = (now - batch.sent_at, self.flows.entry(flow).or_default());
        (entry.latency, entry.acknowledged_at) = (latency, now);
        entry.min_latency = Some(entry.min_latency.map_or(latency, |known| known.min(latency)));
        let is_measurable = batch.sent_at >= state.clock.resumed_at;
        let round_trip = self.estimate_round_trip(state, flow);
        let sample = Sample { latency, round_trip, is_demand_limited: batch.is_demand_limited };
        self.estimator.record_delivery(batch.transfer, is_measurable.then_some(sample));
        if is_measurable {
            let Payload { byte_count, first_sent_at } = batch.payload;
            self.spare_uplink.record_delivery(byte_count, first_sent_at, now);
        }
        self.latencies.add_sample(latency);
        self.median_latency = self.latencies.compute_percentile(50);
        true
    }

    /// Returns the bytes that the uplink has recently delivered in `queue_time` and two round trips.
    pub fn measure_depth(&self) -> u64 {
        self.estimator.compute_depth(TUNING.queue_time)
    }

    pub fn count_in_flight(&self) -> u64 {
        self.reserved_bytes + self.estimator.get_in_flight_bytes()
    }

    fn compute_limit(&self, delay: &LiveDelay) -> u64 {
        // It is shorter than a client's pipeline, so that requests wait where weights apply.
        let depth = self.estimator.compute_depth(TUNING.queue_time * 3 / 4);
        depth.clamp(RUN_BYTES, TUNING.max_pipeline_bytes).min(delay.get_limit())
    }

    pub fn estimate_round_trip(&self, state: &State, flow: FlowId) -> Duration {
        let polled = state.peers.get(flow.peer).and_then(|peer| peer.round_trip);
        // A client must not choose its own timeout.
        let measured = polled.or(self.get_flow(flow).min_latency).unwrap_or_default();
        measured.min(TUNING.derive_max_round_trip()) + state.estimate_jitter()
    }

    /// Asks for one acknowledgement of each flow's new replies. Returns the earliest time at which one may
    /// be overdue.
    pub fn request_acks(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let deadline =
            (!self.unmarked_bytes.is_empty()).then(|| state.now() + TUNING.timeout_margin);
        let is_demand_limited = self.has_capacity(0.5);
        for (flow, (byte_count, payload)) in mem::take(&mut self.unmarked_bytes) {
            let nonce = self.rng.next_u64();
            events.send_message(flow.peer, SyncMessage::AckRequest { lane: flow.lane, nonce });
            self.reserved_bytes -= byte_count;
            self.batches.push_back(Batch {
                flow,
                nonce,
                transfer: self.estimator.start_transfer(byte_count),
                payload,
                sent_at: state.now(),
                round_trip: self.estimate_round_trip(state, flow),
                is_demand_limited,
                is_overdue: false,
            });
        }
        deadline
    }

    fn take_batch(&mut self, is_match: impl Fn(&Batch) -> bool) -> Option<Batch> {
        self.batches.remove(self.batches.iter().position(is_match)?)
    }

    fn close_batch(&mut self, batch: &Batch) {
        let flow = self.flows.entry(batch.flow).or_default();
        flow.unacknowledged_bytes -= batch.transfer.byte_count;
        if batch.is_overdue {
            flow.overdue_count -= 1;
        } else {
            self.estimator.release_transfer(batch.transfer);
        }
    }
}
