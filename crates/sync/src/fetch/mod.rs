//! Downloads manifests, chunks and snapshot parts from many peers at once.
//!
//! | module | mechanism |
//! |---|---|
//! | `requests` | one table of requests, whose pipelines and timeouts derive from measurements |
//! | `source` | one estimator for each peer, and the classes of peers |
//! | `picker` | which chunk to request from whom, within a byte budget for each class |
//! | `remote_credit` | what a herd takes from other zones to relieve its own uplinks |
//! | `arrivals` | whether a late reply waits for this replica's own link |
//! | `link_probe` | requests beyond the limit of a link that seems full |
//! | `hedging` | when to request an item twice: within a retry budget, or from an authority during a deficit |
//!
//! `windows`, `headers`, `snapshot` and `repair` only decide what is missing.

mod arrivals;
mod headers;
mod hedging;
#[cfg(test)]
mod hedging_tests;
mod item;
mod link_probe;
mod log_cache;
mod missing;
mod picker;
mod remote_credit;
mod repair;
mod requests;
#[cfg(test)]
mod reset_tests;
mod snapshot;
mod source;
#[cfg(test)]
mod source_tests;
#[cfg(test)]
pub(crate) mod tests;
mod windows;

use std::time::Duration;

pub(crate) use hedging::RetryBudget;
pub(crate) use item::{Item, Key, RUN_BYTES, is_snapshot_part, list_run, locate_snapshot_part};
pub(crate) use log_cache::LogCache;
pub(crate) use missing::MissingChunks;
use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, ChunkPosition, ChunkReply, DataRequest, IncidentKind, Lane,
    NodeId, VerifiedChunk,
};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
pub(crate) use repair::Repairer;
pub(crate) use snapshot::{SnapshotDownload, SnapshotEvent};
pub(crate) use windows::WindowDemand;

use self::{
    arrivals::Arrivals,
    headers::HeaderRequests,
    link_probe::LinkProbes,
    picker::Picker,
    requests::{Phase, Request, RequestTable},
    source::Class,
    windows::{WindowCursor, WindowSize},
};
use crate::{
    ExpectedChunk,
    events::{DeliveryPath, Event, Events},
    peers::Peer,
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
    verification::{ReceivedChunk, WrongData},
};

#[derive(Debug)]
pub(crate) struct Fetcher {
    pub missing: MissingChunks,
    pub retry_budget: RetryBudget,
    pub headers: HeaderRequests,
    requests: RequestTable,
    picker: Picker,
    /// For new checkpoints, and for damaged ones.
    window_cursors: [WindowCursor; 2],
    window_size: WindowSize,
    /// Keeps audits within `overhead_share` of a slow link.
    next_audit_at: Duration,
    audited_at: Duration,
    link_probes: LinkProbes,
    /// The requests of a bulk download are reviewed no earlier than this.
    next_review_at: Duration,
    /// The last review at which the link was not idle.
    busy_at: Duration,
}

impl Fetcher {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            missing: MissingChunks::default(),
            retry_budget: RetryBudget::default(),
            headers: HeaderRequests::default(),
            requests: RequestTable::default(),
            picker: Picker::new(rng),
            window_cursors: Default::default(),
            window_size: WindowSize::default(),
            next_audit_at: Duration::ZERO,
            audited_at: Duration::ZERO,
            link_probes: LinkProbes::default(),
            next_review_at: Duration::ZERO,
            busy_at: Duration::ZERO,
        }
    }

    /// Requests the `windows`, and chunks if the store `accepts_chunks`. Returns the next deadline.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        windows: [Option<WindowDemand>; 2],
        accepts_chunks: bool,
    ) -> Option<Duration> {
        let action_count = events.actions.len();
        let windows = self.request_headers(state, events, windows);
        self.move_window_cursors(windows);
        let review = if state.now() < self.next_review_at {
            Some(self.next_review_at)
        } else {
            // A review visits each of hundreds of requests, and no timeout is shorter than the margin.
            let interval = TUNING.timeout_margin / 5 * self.requests.is_bulk_download(state).into();
            self.next_review_at = state.now() + interval;
            let deadline = self.review_requests(state, events);
            if accepts_chunks {
                self.take_over_requests(state, events);
            }
            deadline
        };
        let [new, damaged] =
            [0, 1].map(|index| self.request_window(state, events, index, windows[index]));
        let import = accepts_chunks
            .then(|| {
                self.picker.send_requests(state, events, &mut self.requests, &mut self.missing)
            })
            .flatten();
        if accepts_chunks {
            self.probe_link(state, events);
        }
        // No new request has a shorter timeout than the margin.
        let first_timeout =
            (events.actions.len() > action_count).then(|| state.now() + TUNING.timeout_margin);
        find_next_deadline(state.now(), [new, damaged, review, import, first_timeout])
    }

    /// Tells whether a deep pipeline is almost empty, and has carried several times the ledger's rate.
    pub fn has_spare_link(&self, state: &State) -> bool {
        let byte_count = || state.progress.estimate_checkpoint_bytes() as u64;
        self.requests.is_link_idle()
            && self.is_pipeline_deep()
            && (self.requests.link().estimate_duration(byte_count()))
                .is_some_and(|duration| duration * TUNING.tolerance_factor < CUT_INTERVAL)
    }

    /// Returns how long the machine's inputs may accumulate: the time for one run of a bulk download. That
    /// is a small part of the pipeline and of what the transport buffers.
    pub fn compute_batch_interval(&self, state: &State) -> Duration {
        let interval = self.requests.link().estimate_duration(RUN_BYTES).unwrap_or_default();
        // Timers cannot keep a shorter interval, and a link that fast fills a batch without one.
        let is_useful =
            self.requests.is_bulk_download(state) && interval >= Duration::from_millis(2);
        interval.min(TUNING.live_delay_target / 4) * is_useful.into()
    }

    pub fn has_request(&self, key: Key, peer: NodeId) -> bool {
        self.requests.get((key, peer)).is_some()
    }

    /// Unlike [`Self::has_request`], distinguishes requests that share a key.
    pub fn has_exact_request(&self, request: &DataRequest, peer: NodeId) -> bool {
        let outstanding = Key::from_request(request).and_then(|key| self.requests.get((key, peer)));
        outstanding.is_some_and(|outstanding| outstanding.item.to_request() == *request)
    }

    /// Returns whether the reply of `peer` for `key` answers an expired request that passes `is_match`.
    pub fn take_expired_request(
        &mut self,
        (key, peer): (Key, NodeId),
        is_match: impl Fn(&DataRequest) -> bool,
    ) -> bool {
        let source = self.requests.find_source_mut((key, peer));
        source.is_some_and(|source| source.take_expired_request(is_match))
    }

    /// Tells whether `peer` has requests that are not overdue, or that wait for this replica's link.
    pub fn is_using(&self, peer: NodeId, now: Duration) -> bool {
        self.requests.get_source(peer, Lane::Bulk).estimator.get_in_flight_bytes() > 0
            || (self.requests.iter())
                .any(|(id, request)| id.1 == peer && self.requests.is_link_bound(id, request, now))
    }

    /// Takes the depth of the uplink as a lower bound for that of the downlink. A herd shares its uplinks by
    /// open requests, so a member that starts at a low rate would otherwise never measure a higher one.
    pub fn record_upload_depth(&mut self, state: &State, byte_count: u64) {
        if self.is_bulk_herd_member(state) {
            self.requests.raise_peak_depth(byte_count as f64, state.now());
        }
    }

    pub fn arrivals_mut(&mut self) -> &mut Arrivals {
        &mut self.requests.arrivals
    }

    /// Summarizes the requests for a log.
    pub fn describe_pipelines(&self, state: &State) -> String {
        let classes = [Class::Zone, Class::Seed, Class::Remote, Class::Archive, Class::Authority];
        let peer_counts = classes.map(|class| {
            state
                .list_usable_peers()
                .filter(|peer| Class::new(peer, &state.progress) == class)
                .count()
        });
        format!(
            "limit {} KiB; pending {:?} KiB from {peer_counts:?} peers; {} overdue; {} unrequested",
            self.requests.compute_link_limit() >> 10,
            classes.map(|class| self.requests.get_class_bytes(class) >> 10),
            self.requests.iter().filter(|(_, request)| request.phase != Phase::Pending).count(),
            self.missing.unrequested().view_all().count_positions(),
        )
    }

    /// Tells whether a bulk download finds enough chunks to request.
    pub fn has_bulk_work(&self, state: &State) -> bool {
        self.is_bulk_download(state) && !self.requests.is_link_underused()
    }

    pub fn is_bulk_download(&self, state: &State) -> bool {
        self.requests.is_bulk_download(state)
    }

    pub fn is_bulk_herd_member(&self, state: &State) -> bool {
        self.is_bulk_download(state) && self.picker.is_in_herd(state)
    }

    pub fn is_pipeline_deep(&self) -> bool {
        self.requests.is_pipeline_deep()
    }

    /// Tells whether checkpoint `number` is too far beyond the first gap of a herd's member.
    ///
    /// Members that fetch the same range upload to each other from memory, and one that trails has little
    /// to upload. But a member that is faster than its peers, or started earlier, must not wait for them.
    pub fn is_beyond_lookahead(&self, state: &State, number: CheckpointNumber) -> bool {
        let (progress, limit) = (&state.progress, 4 * TUNING.max_pipeline_bytes);
        let distance = number.previous().0.saturating_sub(progress.get_download_base().0);
        let count_unrequested_bytes = || {
            let chunk_count = self.missing.unrequested().view_all().count_positions();
            chunk_count as u64 * progress.compute_mean_chunk_bytes()
        };
        self.picker.is_in_herd(state)
            && progress.estimate_bytes(distance) > limit
            && (!self.requests.is_link_underused() || 2 * count_unrequested_bytes() > limit)
    }

    /// Tells whether further requests would only queue: other sources have chunks to offer, or a herd's
    /// member runs near its peak rate with most of its pipeline queued within the herd.
    pub fn is_link_limited(&self, state: &State) -> bool {
        let depth = self.requests.link().compute_depth(TUNING.queue_time);
        self.picker.is_link_limited
            || self.picker.is_in_herd(state)
                && self.requests.measure_shortfall(state.now()) < depth
                && 2 * self.requests.get_class_bytes(Class::Zone) > depth
    }

    /// A current mirror needs no chunks, so it asks an authority and a mirror for one anyway, to find a
    /// faulty server early.
    ///
    /// Among many mirrors, each audits only a fixed eighth of the authorities, since an audit leaves a connection open.
    pub fn request_audit(
        &mut self,
        state: &State,
        events: &mut Events,
        chunk: &ExpectedChunk,
        has_many_mirrors: bool,
    ) {
        let (now, key) = (state.now(), Key::Chunk(chunk.position()));
        if now < self.next_audit_at || self.is_audit_deferred(now) {
            return;
        }
        self.audited_at = now;
        let byte_count = 2 * u64::from(chunk.descriptor().byte_count);
        let duration = self.requests.arrivals.estimate_duration(byte_count);
        self.next_audit_at = now + duration.div_f64(TUNING.overhead_share);
        for is_authority in [true, false] {
            let peers = state.list_usable_peers().filter(|peer| {
                let is_auditable = match is_authority {
                    true => peer.id.is_authority(),
                    false => peer.is_zone_mirror() && key.is_offered_by(peer),
                };
                is_auditable
                    && self.requests.get_source(peer.id, Lane::Bulk).is_responsive(now)
                    && self.requests.get((key, peer.id)).is_none()
            });
            if let Some(peer) = peers.choose(&mut self.picker.rng)
                && (!is_authority || !has_many_mirrors || peer.tiebreaker.is_multiple_of(8))
            {
                self.requests.send_request(state, events, peer, Item::Audit(chunk.clone()));
            }
        }
    }

    /// A reply that is still arriving may show a slow link or a faulty source. So it only doubles the
    /// interval between audits, and only until a request that is as recent has been answered.
    fn is_audit_deferred(&self, now: Duration) -> bool {
        let requests = &self.requests;
        let arriving = requests.iter().filter(|&(id, request)| {
            request.sent_at > requests.delivered_through
                && requests.find_arrival(id, request, now).is_some()
        });
        let factor = 2_u32.saturating_pow(arriving.count() as u32);
        factor > 1 && now < self.audited_at + TUNING.request_expiry * factor
            || requests.iter().any(|(id, request)| requests.is_link_bound(id, request, now))
    }

    /// Pairs `reply` with the requested or missing chunk at its position.
    pub fn match_reply(
        &self,
        peer: NodeId,
        reply: ChunkReply,
        byte_count: usize,
    ) -> Option<ReceivedChunk> {
        let requested =
            self.requests.get((Key::Chunk(reply.position), peer)).map(|request| &request.item);
        let item = requested.or_else(|| Some(&self.missing.get(reply.position)?.item))?;
        let (expected, path) = match item {
            Item::Chunk(expected) => (expected.clone(), DeliveryPath::Range),
            Item::Audit(expected) => (expected.clone(), DeliveryPath::Audit),
            Item::Window(_) | Item::Headers(_) | Item::SnapshotPart(..) => return None,
        };
        Some(ReceivedChunk { peer, reply, byte_count, expected, path })
    }

    /// Suspends the deadlines of a request whose reply has arrived, until [`Self::handle_chunk`].
    pub fn start_verification(&mut self, id: (Key, NodeId)) {
        self.requests.start_verification(id);
    }

    pub fn is_verifying(&self, id: (Key, NodeId)) -> bool {
        self.requests.get(id).is_some_and(|request| request.is_verifying)
    }

    /// Returns the chunk of `result` if it is right and was missing, even if its request has expired.
    pub fn handle_chunk(
        &mut self,
        state: &State,
        events: &mut Events,
        &ReceivedChunk { peer, ref reply, path, .. }: &ReceivedChunk,
        result: Result<VerifiedChunk, WrongData>,
    ) -> Option<VerifiedChunk> {
        let (position, wire_byte_count) = (reply.position, reply.bytes.len());
        let byte_count = result.as_ref().map_or(wire_byte_count, |chunk| chunk.bytes().len());
        events.emit(Event::Received { id: peer, path, byte_count });
        events.counters.chunk_wire_bytes += wire_byte_count as u64;
        match result {
            Ok(chunk) => {
                events.counters.audits_passed += u64::from(matches!(path, DeliveryPath::Audit));
                self.complete_chunk(state, events, peer, position).then_some(chunk)
            }
            Err(fault) => {
                events.reject_data(peer, fault, position);
                self.cancel_request(Key::Chunk(position), peer);
                None
            }
        }
    }

    /// Closes the request that `peer` has answered, and returns whether the chunk was missing.
    pub fn complete_chunk(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        position: ChunkPosition,
    ) -> bool {
        let missing_bytes = self.missing.get(position).map(|chunk| chunk.item.estimate_bytes());
        let is_remote = state.peers.get(peer).is_some_and(|peer| !peer.is_in_zone);
        self.picker.remote_credit.record_delivery(missing_bytes.unwrap_or_default(), is_remote);
        let is_useful = missing_bytes.is_some();
        self.requests.complete_request(state, (Key::Chunk(position), peer), is_useful);
        self.remove_chunk(events, position)
    }

    /// Withdraws the requests for a chunk that has arrived, and returns whether it was missing.
    pub fn remove_chunk(&mut self, events: &mut Events, position: ChunkPosition) -> bool {
        let (key, was_missing) = (Key::Chunk(position), self.missing.remove_chunk(position));
        for peer in Vec::from_iter(self.requests.list_peers(key).filter(|_| was_missing)) {
            self.requests.withdraw_request(events, (key, peer));
        }
        was_missing
    }

    /// Handles `Busy`, and returns whether the request was outstanding.
    pub fn handle_busy(&mut self, state: &State, key: Key, peer: NodeId) -> bool {
        let request = self.requests.abandon_request((key, peer), state.now());
        self.release_item(request)
    }

    /// Returns whether the request was outstanding.
    pub fn handle_refusal(
        &mut self,
        state: &State,
        events: &mut Events,
        key: Key,
        peer: NodeId,
    ) -> bool {
        let Some(request) = self.requests.get((key, peer)) else { return false };
        // An audit ignores what the authority advertises, and servers delete old snapshots.
        let is_audit = matches!(request.item, Item::Audit(_));
        if request.is_advertised && matches!(request.item, Item::Window(_) | Item::Chunk(_)) {
            let detail = format_args!("refused {:?}", request.item.to_request());
            events.report_incident(peer, IncidentKind::Refusal, detail);
        }
        if !is_audit {
            self.requests.record_timeout(events, (key, peer), state.now());
            self.requests.get_source_mut((key, peer)).record_refusal(state.now());
        }
        self.cancel_request(key, peer)
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(&mut self, key: Key, peer: NodeId) -> bool {
        let request = self.requests.close_request((key, peer));
        self.release_item(request)
    }

    pub fn handle_connect(&mut self, peer: NodeId, lane: Lane) {
        self.requests.open_lane(peer, lane);
    }

    /// Cancels the requests that depend on the connection of `lane`. All depend on the control connection.
    pub fn handle_disconnect(&mut self, peer: NodeId, lane: Lane, now: Duration) {
        if lane == Lane::Bulk {
            self.requests.record_bulk_disconnect(peer, now);
        }
        match lane {
            Lane::Control => self.cancel_requests(peer, &Lane::ALL),
            _ => self.cancel_requests(peer, &[lane]),
        }
    }

    /// Cancels the requests to `peer` whose replies were to arrive on one of `lanes`.
    pub fn cancel_requests(&mut self, peer: NodeId, lanes: &[Lane]) {
        let lost =
            self.requests.iter().filter(|(id, _)| id.1 == peer && lanes.contains(&id.0.lane()));
        for key in Vec::from_iter(lost.map(|(id, _)| id.0)) {
            self.cancel_request(key, peer);
        }
        for &lane in lanes {
            self.requests.close_lane(peer, lane);
        }
    }

    pub fn remove_source(&mut self, peer: NodeId) {
        self.cancel_requests(peer, &Lane::ALL);
        self.requests.remove_sources(peer);
    }

    /// Lets the item of a failed request be requested again. Returns whether there is a `request`.
    fn release_item(&mut self, request: Option<Request>) -> bool {
        let Some(Request { item, phase, .. }) = request else { return false };
        if phase == Phase::Hedged {
            self.retry_budget.refund_bytes(item.estimate_bytes());
        }
        let key = item.to_key();
        if let Key::Chunk(position) = key
            && !self.requests.is_requested(key)
        {
            self.missing.mark_unrequested(position);
        }
        true
    }

    fn is_needed(&self, item: &Item) -> bool {
        match item.to_key() {
            Key::Window(first) => {
                self.window_cursors.iter().any(|cursor| cursor.first == Some(first))
            }
            Key::Headers(range) => self.headers.is_needed(range),
            Key::Chunk(position) => self.missing.contains(position),
        }
    }

    /// Returns the cheapest responsive peer that offers `key`, has not been asked for it, and passes
    /// `is_eligible` with its expected latency.
    fn choose_source<'a>(
        &self,
        state: &'a State,
        key: Key,
        is_eligible: impl Fn(&Peer, Duration) -> bool,
    ) -> Option<&'a Peer> {
        let now = state.now();
        let candidates = state.list_usable_peers().filter(|peer| key.is_offered_by(peer));
        let candidates = candidates.filter_map(|peer| {
            let source = self.requests.get_source(peer.id, key.lane());
            let latency = source.estimate_latency(peer, now);
            let cost =
                Class::new(peer, &state.progress).to_cost(latency) * (1 + peer.count_failures(now));
            let is_available = source.is_responsive(now) && !self.has_request(key, peer.id);
            (is_available && is_eligible(peer, latency)).then_some((cost, peer.tiebreaker, peer))
        });
        // Any number of mirrors may withhold, each for one timeout.
        let prefers_authority = state.progress.is_deficit_at_cap();
        let best = candidates.min_by_key(|&(cost, tiebreaker, peer)| {
            (prefers_authority && !peer.id.is_authority(), cost, tiebreaker)
        });
        best.map(|(.., peer)| peer)
    }
}
