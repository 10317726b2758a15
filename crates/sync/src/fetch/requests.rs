//! The one table of outstanding requests, with their pipelines and timeouts.
//!
//! Each timeout derives from the median latency of recent useful replies. Slow peers deliver few of
//! those, so they stretch it by answering just in time only if no other peer delivers, and a slow link
//! of this replica stretches it for all.

use std::{collections::BTreeMap, mem, time::Duration};

use quorumsync_types::{DataRequest, Lane, MirrorId, NodeId, Samples, SyncMessage};
use strum::EnumCount;

use super::{
    Item, Key, RUN_BYTES,
    arrivals::{Arrival, Arrivals},
    source::{Class, REQUEST_UNIT_BYTES, Source},
};
use crate::{
    estimator::{Estimator, Sample, Transfer},
    events::{Event, Events},
    meter::Meter,
    peers::Peer,
    progress::Mode,
    state::State,
    tuning::TUNING,
};

pub(super) type RequestId = (Key, NodeId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// It takes space in the pipelines.
    Pending,
    /// It has left the pipelines, and blocks its source.
    Overdue,
    /// Besides, its item was requested from another source.
    Hedged,
}

#[derive(Debug)]
pub(super) struct Request {
    pub item: Item,
    pub class: Class,
    pub sent_at: Duration,
    pub phase: Phase,
    /// Whether the source itself has said that it has the item.
    pub is_advertised: bool,
    /// Whether its reply has arrived, and waits for a core.
    pub is_verifying: bool,
    /// The round trips that it needs at least, and the length of one when it was sent.
    round_trip_count: u32,
    round_trip: Duration,
    /// Bytes that the source sends beyond this [`Arrival::total_bytes`] are no part of the reply.
    max_arrival_bytes: u64,
    is_withdrawn: bool,
    is_demand_limited: bool,
    source_transfer: Transfer,
    link_transfer: Transfer,
}

impl Request {
    /// Returns the time of its round trips. Their limit may have fallen since it was sent.
    pub fn compute_path_time(&self, state: &State) -> Duration {
        self.round_trip.min(state.peers.get_max_round_trip()) * self.round_trip_count
    }
}

#[derive(Debug, Default)]
struct Latencies {
    samples: Samples<15>,
    /// Cached, because each request's timeout needs it at each step.
    median: Option<Duration>,
    sampled_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct RequestTable {
    requests: BTreeMap<RequestId, Request>,
    /// Each lane has its own connection, and so its own measurements.
    sources: BTreeMap<(NodeId, Lane), Source>,
    unmeasured_source: Source,
    /// All sources together.
    link: Estimator,
    pub arrivals: Arrivals,
    /// The bytes of the overdue requests that still occupy a full link.
    arriving_overdue_bytes: u64,
    /// The least limit of the link.
    pub min_link_bytes: u64,
    /// What a herd's member may have in flight, even if that exceeds the link's limit.
    pub boosted_link_bytes: u64,
    class_bytes: [u64; Class::COUNT],
    /// For windows and for chunks; of mirrors and of authorities.
    latencies: [[Latencies; 2]; 2],
    /// How often timeouts have doubled since the last reply, and when they last did.
    back_off: (u32, Duration),
    pub replied_at: Duration,
    /// When the newest of the delivered chunks was requested.
    pub delivered_through: Duration,
    /// The greatest depth that the link or a lone reply has shown. It decays slowly.
    peak_depth: Option<Meter>,
    /// When a request last became overdue.
    pub last_overdue_at: Duration,
}

impl RequestTable {
    pub fn get(&self, id: RequestId) -> Option<&Request> {
        self.requests.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RequestId, &Request)> {
        self.requests.iter().map(|(&id, request)| (id, request))
    }

    /// Lists the peers that were asked for `key`.
    pub fn list_peers(&self, key: Key) -> impl Iterator<Item = NodeId> {
        let last = (key, NodeId::Mirror(MirrorId(u32::MAX)));
        let ids = self.requests.range(..=last).rev().map(|(&id, _)| id);
        ids.take_while(move |id| id.0 == key).map(|id| id.1)
    }

    /// Tells whether `key` has a request that no other has superseded.
    pub fn is_requested(&self, key: Key) -> bool {
        self.list_peers(key).any(|peer| self.requests[&(key, peer)].phase != Phase::Hedged)
    }

    /// Tells whether `peer` has yet to answer a request on `lane` that was sent at `time` or earlier.
    pub fn has_request_since(&self, peer: NodeId, lane: Lane, time: Duration) -> bool {
        self.get_source(peer, lane).estimator.get_in_flight_bytes() > 0
            && self
                .iter()
                .any(|(id, request)| (id.1, id.0.lane()) == (peer, lane) && request.sent_at <= time)
    }

    pub fn get_source(&self, id: NodeId, lane: Lane) -> &Source {
        self.sources.get(&(id, lane)).unwrap_or(&self.unmeasured_source)
    }

    pub fn get_source_mut(&mut self, (key, id): RequestId) -> &mut Source {
        self.sources.entry((id, key.lane())).or_default()
    }

    pub fn find_source_mut(&mut self, (key, id): RequestId) -> Option<&mut Source> {
        self.sources.get_mut(&(id, key.lane()))
    }

    pub fn record_bulk_disconnect(&mut self, id: NodeId, now: Duration) {
        self.sources.entry((id, Lane::Bulk)).and_modify(|source| source.record_disconnect(now));
    }

    pub fn open_lane(&mut self, id: NodeId, lane: Lane) {
        self.sources.entry((id, lane)).or_default().is_open = true;
    }

    pub fn close_lane(&mut self, id: NodeId, lane: Lane) {
        self.arrivals.remove_connection((id, lane));
        self.sources
            .entry((id, lane))
            .and_modify(|source| (source.is_open, source.received_bytes) = (false, 0));
    }

    /// Its requests must be closed first.
    pub fn remove_sources(&mut self, id: NodeId) {
        self.sources.retain(|key, _| key.0 != id);
    }

    pub fn link(&self) -> &Estimator {
        &self.link
    }

    /// Returns the bytes of pending requests that keep the link busy.
    pub fn compute_link_limit(&self) -> u64 {
        let depth = self.link.compute_depth(TUNING.queue_time);
        depth.max(self.min_link_bytes).clamp(RUN_BYTES, TUNING.max_pipeline_bytes)
    }

    /// Tells whether this replica is far behind on a fast link. It then requests runs and handles its
    /// inputs in batches, since no read or feed waits for it.
    pub fn is_bulk_download(&self, state: &State) -> bool {
        state.progress.mode == Mode::CatchingUp && self.is_pipeline_deep()
    }

    pub fn is_pipeline_deep(&self) -> bool {
        self.compute_link_limit() > TUNING.derive_deep_pipeline_bytes()
    }

    /// Returns the share of the link's limit that is in flight.
    pub fn measure_link_use(&self) -> f64 {
        self.link.get_in_flight_bytes() as f64 / self.compute_link_limit() as f64
    }

    pub fn is_link_underused(&self) -> bool {
        self.measure_link_use() < 0.75
    }

    pub fn is_link_idle(&self) -> bool {
        8 * self.link.get_in_flight_bytes() < self.compute_link_limit()
    }

    pub fn raise_peak_depth(&mut self, byte_count: f64, now: Duration) {
        self.peak_depth.get_or_insert(Meter::new(TUNING.long_period)).raise_sum(byte_count, now);
    }

    /// Returns the bytes by which the link's depth is below its peak.
    pub fn measure_shortfall(&self, now: Duration) -> u64 {
        let peak_depth = self.peak_depth.map_or(0.0, |peak| peak.get_sum(now));
        (peak_depth as u64).saturating_sub(self.link.compute_depth(TUNING.queue_time))
    }

    pub fn has_link_capacity(&self) -> bool {
        self.link.get_in_flight_bytes() < self.compute_link_limit().max(self.boosted_link_bytes)
    }

    /// Decides whether the link is full, and of which replies.
    pub fn review_arrivals(&mut self, state: &State) {
        self.arrivals.review_link(state, |peer, lane| {
            self.sources.get(&(peer, lane)).is_some_and(|source| source.overdue_count > 0)
        });
        let arriving = self.iter().filter(|&(id, request)| {
            request.phase != Phase::Pending && self.is_link_bound(id, request, state.now())
        });
        self.arriving_overdue_bytes =
            arriving.map(|(_, request)| request.link_transfer.byte_count).sum();
    }

    /// Returns `None` unless the source is sending the reply to `request`, or one that precedes it.
    pub fn find_arrival(&self, id: RequestId, request: &Request, now: Duration) -> Option<Arrival> {
        Some(self.arrivals.get_arrival((id.1, id.0.lane()))).filter(|arrival| {
            now < arrival.active_until && arrival.total_bytes <= request.max_arrival_bytes
        })
    }

    /// Tells whether `request` waits for this replica's own link, so that no other source is faster.
    pub fn is_link_bound(&self, id: RequestId, request: &Request, now: Duration) -> bool {
        let arrival = self.find_arrival(id, request, now);
        arrival.is_some_and(|arrival| self.arrivals.is_link_bound(arrival))
    }

    /// Tells whether a full link could not carry one more reply before its request expires.
    pub fn is_link_overloaded(&self) -> bool {
        let byte_count = self.link.get_in_flight_bytes() + self.arriving_overdue_bytes;
        self.arrivals.compute_byte_limit().is_some_and(|limit| byte_count > limit)
    }

    pub fn get_class_bytes(&self, class: Class) -> u64 {
        self.class_bytes[class as usize]
    }

    /// Returns how long `item` may take from a mirror or from an authority, apart from its path time.
    pub fn compute_timeout(&self, state: &State, item: &Item, is_authority: bool) -> Duration {
        let latencies = &self.latencies[usize::from(item.to_key().lane() == Lane::Bulk)];
        let [own, other] =
            [is_authority, !is_authority].map(|index| latencies[usize::from(index)].median);
        let median = own.or(other.filter(|&median| median < TUNING.timeout_margin / 3));
        let timeout = median.unwrap_or(TUNING.timeout_margin / 3)
            * TUNING.tolerance_factor
            * count_units(item)
            + TUNING.timeout_margin
            + state.estimate_jitter();
        // While reads wait, silent peers must not stretch it.
        if state.progress.is_lagging() { timeout * (1 << self.back_off.0) } else { timeout }
    }

    pub fn send_request(&mut self, state: &State, events: &mut Events, peer: &Peer, item: Item) {
        let (now, class) = (state.now(), Class::new(peer, &state.progress));
        if self.requests.is_empty() {
            let all = self.latencies.iter_mut().flatten();
            all.filter(|latencies| latencies.sampled_at + TUNING.short_period < now)
                .for_each(|latencies| *latencies = Latencies::default());
        }
        let byte_count = item.estimate_bytes().max(TUNING.min_cost_bytes);
        let link_transfer = self.link.start_transfer(byte_count);
        let is_demand_limited = 2 * self.link.get_in_flight_bytes() < self.compute_link_limit();
        self.class_bytes[class as usize] += byte_count;
        let arrived_bytes = self.arrivals.get_arrival((peer.id, item.to_key().lane())).total_bytes;
        let source = self.get_source_mut((item.to_key(), peer.id));
        let source_transfer = source.estimator.start_transfer(byte_count.max(REQUEST_UNIT_BYTES));
        let message = match item.to_request() {
            DataRequest::Chunk(position) if source.is_open => SyncMessage::ChunkRequest(position),
            request => SyncMessage::Request(request),
        };
        tracing::trace!(node = %state.node_id(), ?now, peer = %peer.id, key = ?item.to_key(), ?class, "request");
        events.send_message(peer.id, message);
        let request = Request {
            class,
            sent_at: now,
            phase: Phase::Pending,
            is_advertised: !peer.is_height_inferred,
            round_trip_count: 1 + source.count_set_up_round_trips(item.estimate_bytes()),
            round_trip: state.get_round_trip(peer.id),
            max_arrival_bytes: arrived_bytes + source.estimator.get_in_flight_bytes() * 5 / 4,
            is_verifying: false,
            is_withdrawn: false,
            // The set-up of a new connection says nothing about the link.
            is_demand_limited: is_demand_limited || source.received_bytes == 0,
            source_transfer,
            link_transfer,
            item,
        };
        let replaced = self.requests.insert((request.item.to_key(), peer.id), request);
        assert!(replaced.is_none(), "{} has two requests for one item", peer.id);
    }

    pub fn start_verification(&mut self, id: RequestId) {
        self.requests.entry(id).and_modify(|request| request.is_verifying = true);
    }

    /// Moves a request on to `phase`.
    pub fn set_phase(&mut self, id: RequestId, phase: Phase) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if mem::replace(&mut request.phase, phase) == Phase::Pending {
            let source = self.sources.entry((id.1, id.0.lane())).or_default();
            source.overdue_count += 1;
            source.estimator.release_transfer(request.source_transfer);
            self.link.release_transfer(request.link_transfer);
            self.class_bytes[request.class as usize] -= request.link_transfer.byte_count;
        }
    }

    /// Doubles all timeouts if nothing has arrived since a request was sent that is now overdue.
    pub fn record_overdue(&mut self, sent_at: Duration, now: Duration) {
        self.last_overdue_at = now;
        if sent_at >= self.replied_at.max(self.back_off.1) {
            self.back_off = (4.min(self.back_off.0 + 1), now);
        }
    }

    /// Adds a timeout to the peer's record, once for all requests that were outstanding together.
    pub fn record_timeout(&mut self, events: &mut Events, id: RequestId, now: Duration) {
        let Some(&Request { sent_at, .. }) = self.get(id) else { return };
        let source = self.get_source_mut(id);
        if sent_at >= source.timed_out_at {
            source.timed_out_at = now;
            events.emit(Event::Timeout(id.1));
        }
    }

    /// Asks the server to drop a request, which stays outstanding until it is answered.
    pub fn withdraw_request(&mut self, events: &mut Events, id: RequestId) {
        if let Some(request) = self.requests.get_mut(&id)
            && !mem::replace(&mut request.is_withdrawn, true)
        {
            events.send_message(id.1, SyncMessage::Withdrawal(request.item.to_request()));
        }
    }

    /// Closes a request that has no valid reply.
    pub fn close_request(&mut self, id: RequestId) -> Option<Request> {
        let phase = self.get(id)?.phase;
        self.set_phase(id, Phase::Overdue);
        self.get_source_mut(id).overdue_count -= 1;
        Some(Request { phase, ..self.requests.remove(&id)? })
    }

    /// Closes a request that its server has dropped or ignored, and so is slower than its age shows.
    pub fn abandon_request(&mut self, id: RequestId, now: Duration) -> Option<Request> {
        let request = self.close_request(id)?;
        let source = self.get_source_mut(id);
        if request.phase != Phase::Pending {
            let byte_count = request.source_transfer.byte_count;
            source.estimator.record_lower_bound(byte_count, now - request.sent_at);
            source.measured_at = now;
        }
        if !request.is_withdrawn {
            source.record_refusal(now);
        }
        Some(request)
    }

    /// Closes a request whose valid reply has arrived, and learns from its latency.
    pub fn complete_request(
        &mut self,
        state: &State,
        id: RequestId,
        is_useful: bool,
    ) -> Option<Request> {
        let (now, request) = (state.now(), self.close_request(id)?);
        tracing::trace!(node = %state.node_id(), ?now, peer = %id.1, key = ?id.0, latency = ?(now - request.sent_at), "reply");
        let (latency, is_chunk) = (now - request.sent_at, matches!(id.0, Key::Chunk(_)));
        (self.replied_at, self.back_off.0) = (now, 0);
        if is_chunk {
            self.delivered_through = self.delivered_through.max(request.sent_at);
            let reply_count =
                TUNING.queue_time.div_duration_f64(latency.max(TUNING.live_delay_target / 2));
            let depth = (request.item.estimate_bytes() as f64 * reply_count)
                .max(self.link.compute_depth(TUNING.queue_time) as f64);
            self.raise_peak_depth(depth, now);
        }
        let is_measurable = request.sent_at >= state.clock.resumed_at;
        if is_measurable && is_useful {
            let latencies =
                &mut self.latencies[usize::from(is_chunk)][usize::from(id.1.is_authority())];
            latencies.samples.add_sample(latency / count_units(&request.item));
            latencies.median = Some(latencies.samples.compute_percentile(50));
            latencies.sampled_at = now;
        }
        // The source's next request needs no set-up, but the link's pipeline has to cover those of others.
        let set_up_time = request
            .compute_path_time(state)
            .min(latency)
            .saturating_sub(state.get_round_trip(id.1));
        let source = self.get_source_mut(id);
        source.record_delivery(now);
        source.is_open = true;
        source.received_bytes += request.item.estimate_bytes();
        let round_trip = state.get_round_trip(id.1);
        let sample =
            Sample { latency: latency - set_up_time, round_trip, is_demand_limited: false };
        let source = self.get_source_mut(id);
        source.estimator.record_delivery(request.source_transfer, is_measurable.then_some(sample));
        let Request { is_demand_limited, .. } = request;
        let sample = Sample { latency, round_trip: round_trip + set_up_time, is_demand_limited };
        self.link.record_delivery(request.link_transfer, is_measurable.then_some(sample));
        Some(request)
    }
}

fn count_units(item: &Item) -> u32 {
    (item.estimate_bytes() / REQUEST_UNIT_BYTES).max(1) as u32
}
