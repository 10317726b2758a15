//! Schedules chunk requests over many peers.
//!
//! Each request goes to the peer that is expected to deliver soonest, within a total and a per-peer
//! limit on the bytes in flight. A request past its deadline is overdue: it leaves the limits, its
//! chunk is soon requested elsewhere, and its peer is asked for nothing more until it answers. So a slow
//! peer costs one timeout and then ranks last, without being treated as faulty.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    mem,
    ops::RangeInclusive,
    time::Duration,
};

use quorumsync_types::{
    ChunkPosition, ChunkReply, DataRequest, IncidentKind, NodeId, SyncMessage, VerifiedChunk,
};
use rand::RngExt;

use super::{
    MissingChunks,
    chunk_selection::choose_import,
    flow_control::{ABANDON_DELAY, ByteLimit},
    latency::{RequestKind, Source, Timeouts},
    source_selection::{Priority, SourcePolicy, Tier},
};
use crate::{
    ExpectedChunk,
    context::{Context, DeliveryPath},
    peers::Peer,
    progress::Progress,
};

const TOTAL_LIMIT: RangeInclusive<u64> = 768 << 10..=48 << 20;
/// Small chunks count as this many bytes, which bounds the number of requests.
const MIN_REQUEST_COST: u64 = 32 << 10;
/// A late chunk delays nothing while this many are unrequested for each open request.
const OTHER_WORK_FACTOR: usize = 3;
/// While this many chunks are unrequested, timeouts are at least [`MIN_BULK_TIMEOUT`], which outlasts
/// a retransmission.
const BULK_CHUNK_COUNT: usize = 256;
const MIN_BULK_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer whose reply is this long overdue counts as withholding it.
const WITHHOLDING_DELAY: Duration = Duration::from_millis(1500);
/// How long a recent chunk waits for a new connection if an idle source is faster than this.
const FIRST_REPLY_DELAY: Duration = Duration::from_millis(100);
/// An offer prevents no import from a source that is more than this many times faster. Otherwise a slow
/// peer that advertises every chunk would set this replica's rate.
const SLOW_OFFER_FACTOR: u32 = 4;

#[derive(Debug)]
struct Request {
    expected: ExpectedChunk,
    cost: u64,
    sent_at: Duration,
    deadline: Duration,
    kind: RequestKind,
    is_overdue: bool,
    /// Whether the chunk may be requested elsewhere.
    has_failed: bool,
    is_withdrawn: bool,
}

impl Request {
    /// The request stays outstanding until `peer` answers or refuses it.
    fn withdraw_from(&mut self, context: &mut Context, peer: NodeId) {
        if !mem::replace(&mut self.is_withdrawn, true) {
            let request = DataRequest::Chunk(self.expected.position());
            context.send_message(peer, SyncMessage::Withdrawal(request));
        }
    }
}

#[derive(Debug)]
pub(crate) struct Downloader {
    pub missing: MissingChunks,
    requests: BTreeMap<(NodeId, ChunkPosition), Request>,
    pub(super) sources: BTreeMap<NodeId, Source>,
    limit: ByteLimit,
    /// The bytes in flight, by [`Tier`].
    in_flight_bytes: [u64; Tier::COUNT],
    requests_since_remote: u32,
    timeouts: Timeouts,
}

impl Default for Downloader {
    fn default() -> Self {
        Self {
            missing: MissingChunks::default(),
            requests: BTreeMap::new(),
            sources: BTreeMap::new(),
            limit: ByteLimit::new(TOTAL_LIMIT),
            in_flight_bytes: [0; Tier::COUNT],
            requests_since_remote: 0,
            timeouts: Timeouts::default(),
        }
    }
}

impl Downloader {
    pub fn has_request(&self, peer: NodeId, position: ChunkPosition) -> bool {
        self.requests.contains_key(&(peer, position))
    }

    /// Tells whether `peer` has requests that are not overdue.
    pub fn is_using(&self, peer: NodeId) -> bool {
        self.sources.get(&peer).is_some_and(|source| source.limit.is_in_use())
    }

    /// Returns the chunk if it was requested from `peer`, is right and is still missing.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        reply: ChunkReply,
    ) -> Option<VerifiedChunk> {
        let position = reply.position;
        let request = self.requests.get(&(peer, position))?;
        let (cost, kind) = (request.cost, request.kind);
        let byte_count = request.expected.descriptor().byte_count as usize;
        let latency = context.clock.measure_since(request.sent_at);
        context.count_update_bytes(peer, DeliveryPath::Range, reply.bytes.len());
        let chunk = match request.expected.verify_reply(reply, &context.config.committee) {
            Ok(chunk) => chunk,
            Err(fault) => {
                context.reject_data(peer, fault, position);
                self.cancel_request(context, peer, position);
                return None;
            }
        };
        let source = self.sources.entry(peer).or_default();
        (source.is_connected, source.refusing_since) = (true, None);
        let is_prompt = source.record_latency(latency, context.clock.now);
        source.limit.record_reply(cost, is_prompt);
        self.limit.record_reply(cost, is_prompt);
        let has_duplicates = self.missing.has_failed(position);
        let is_needed = self.missing.remove_chunk(position);
        // While reads wait, a peer that another has beaten must not stretch the timeout.
        if is_needed || kind.is_lagging {
            self.timeouts.get_mut(kind).record_latency(latency);
        }
        if is_needed {
            context.progress.record_chunk_bytes(byte_count);
        }
        self.cancel_request(context, peer, position);
        if has_duplicates {
            self.withdraw_requests(context, position);
        }
        is_needed.then_some(chunk)
    }

    fn withdraw_requests(&mut self, context: &mut Context, position: ChunkPosition) {
        for (&(peer, _), request) in self.requests.iter_mut().filter(|(key, _)| key.1 == position) {
            request.withdraw_from(context, peer);
        }
    }

    pub fn is_withdrawn(&self, peer: NodeId, position: ChunkPosition) -> bool {
        self.requests.get(&(peer, position)).is_some_and(|request| request.is_withdrawn)
    }

    /// Handles the refusal of a withdrawn request. A busy mirror does that to the requests in its queue,
    /// but one that does it to later requests too, with no chunk in between, is withholding.
    pub fn confirm_withdrawal(
        &mut self,
        context: &mut Context,
        id: NodeId,
        position: ChunkPosition,
    ) {
        let now = context.clock.now;
        if let Some(request) = self.requests.get(&(id, position))
            && request.is_overdue
            && !id.is_authority()
            && *self.sources.entry(id).or_default().refusing_since.get_or_insert(now)
                <= request.sent_at
            && let Some(peer) = context.peers.get_mut(id)
        {
            peer.record_withholding(now);
        }
        self.abandon_request(context, id, position);
    }

    /// Cancels a request, and counts twice its age as a latency of `peer`.
    fn abandon_request(&mut self, context: &mut Context, peer: NodeId, position: ChunkPosition) {
        let Some(request) = self.requests.get(&(peer, position)) else { return };
        let latency = 2 * context.clock.measure_since(request.sent_at);
        self.sources.entry(peer).or_default().record_latency(latency, context.clock.now);
        self.cancel_request(context, peer, position);
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        position: ChunkPosition,
    ) -> bool {
        self.release_request(context, peer, position);
        let Some(request) = self.requests.remove(&(peer, position)) else { return false };
        if !request.has_failed {
            self.missing.mark_failed(position);
        }
        if let Some(source) = self.sources.get_mut(&peer) {
            source.request_count -= 1;
        }
        if let Some(peer) = context.peers.get_mut(peer) {
            peer.overdue_count = peer.overdue_count.saturating_sub(1);
        }
        true
    }

    /// Cancels the requests to `peer`, whose replies can no longer arrive.
    pub fn cancel_requests(&mut self, context: &mut Context, peer: NodeId) {
        let keys: Vec<_> = self.requests.keys().filter(|key| key.0 == peer).copied().collect();
        for (peer, position) in keys {
            self.cancel_request(context, peer, position);
        }
        self.sources.entry(peer).and_modify(|source| source.is_connected = false);
    }

    pub fn remove_source(&mut self, context: &mut Context, peer: NodeId) {
        self.cancel_requests(context, peer);
        self.sources.remove(&peer);
    }

    pub fn expire_requests(&mut self, context: &mut Context) {
        let expired: Vec<_> = self
            .requests
            .iter()
            .filter(|(_, request)| context.clock.is_due(request.deadline))
            .map(|(&key, request)| (key, request.is_overdue, request.kind, request.sent_at))
            .collect();
        for ((peer, position), was_overdue, kind, sent_at) in expired {
            if was_overdue {
                let elapsed = context.clock.measure_since(sent_at);
                self.abandon_request(context, peer, position);
                context.send_message(peer, SyncMessage::Withdrawal(DataRequest::Chunk(position)));
                let detail = format_args!("no reply for {position} within {elapsed:.1?}");
                context.penalize_peer(peer, IncidentKind::Refusal, detail);
            } else {
                context.counters.chunk_requests_overdue += 1;
                self.timeouts.get_mut(kind).record_timeout(sent_at, context.clock.now);
                self.release_request(context, peer, position);
            }
        }
        self.review_overdue_requests(context);
        self.review_first_requests(context);
    }

    /// The first chunk from another zone takes about eight round trips, for the handshakes and slow start.
    /// While reads wait for it, it is also requested elsewhere once a fast source is idle.
    fn review_first_requests(&mut self, context: &mut Context) {
        let Context { peers, progress, clock, .. } = context;
        let now = clock.now;
        for (&(id, position), request) in &mut self.requests {
            let is_idle_source = |peer: &Peer| {
                let (kind, source) = (RequestKind::new(peer, progress), self.sources.get(&peer.id));
                peer.has_chunk(position)
                    && source.is_some_and(|source| source.is_connected && source.request_count == 0)
                    && self.timeouts.estimate_latency(kind, peer, source, now) < FIRST_REPLY_DELAY
            };
            if !request.kind.is_lagging
                && !request.has_failed
                && self.sources.get(&id).is_some_and(|source| !source.is_connected)
                && peers.get(id).is_some_and(|peer| !peer.is_in_zone)
                && clock.is_due(request.sent_at + FIRST_REPLY_DELAY)
                && peers.list_usable(now).any(is_idle_source)
            {
                request.has_failed = true;
                self.missing.mark_failed(position);
            }
        }
    }

    /// While many chunks are unrequested a late one delays nothing, and requesting it twice only wastes
    /// the link. So it is then requested elsewhere only once its peer counts as withholding it.
    fn review_overdue_requests(&mut self, context: &mut Context) {
        let has_other_work = context.progress.is_lagging()
            && self.missing.count_unrequested() > OTHER_WORK_FACTOR * self.requests.len();
        for (&(peer, position), request) in &mut self.requests {
            // A busy mirror then refuses, and so is not mistaken for a withholding one.
            if request.is_overdue && !peer.is_authority() {
                request.withdraw_from(context, peer);
            }
            let is_withheld = request.is_overdue
                && context.clock.is_due(request.deadline - ABANDON_DELAY + WITHHOLDING_DELAY);
            if is_withheld && let Some(peer) = context.peers.get_mut(peer) {
                peer.record_withholding(context.clock.now);
            }
            // The queue of a busy authority can outlast the rest of the download.
            let mut is_overtaken = || {
                (request.kind.tier == Tier::Authority
                    || request.kind.tier == Tier::OtherZone && !has_other_work)
                    && !request.has_failed
                    && context
                        .clock
                        .is_due(request.sent_at + 2 * self.timeouts.get_local_median(request.kind))
                    && is_offered_in_zone(context, position)
            };
            if (is_withheld || request.is_overdue && !has_other_work || is_overtaken())
                && !mem::replace(&mut request.has_failed, true)
            {
                self.missing.mark_failed(position);
            }
        }
    }

    /// Sends requests until a limit is reached or no peer advertises an unrequested chunk.
    pub fn send_requests(&mut self, context: &mut Context, feed_parent: Option<NodeId>) {
        let oldest = self.missing.get_oldest_unrequested().filter(|_| self.limit.has_capacity());
        let Some(oldest) = oldest else { return };
        let (now, policy) = (context.clock.now, SourcePolicy::new(context, oldest, feed_parent));
        self.limit.set_floor(policy.compute_min_total_limit(&context.progress));
        let candidates = context.peers.list_usable(now).filter_map(|peer| {
            let cost = self.estimate_cost(&policy, &context.progress, peer, now)?;
            Some(Reverse((cost, context.rng.random::<u32>(), peer.id)))
        });
        let mut candidates: BinaryHeap<_> = candidates.collect();
        while self.limit.has_capacity()
            && let Some(Reverse(((priority, _), tiebreaker, id))) = candidates.pop()
        {
            let Some(peer) = context.peers.get(id) else { continue };
            let kind = RequestKind::new(peer, &context.progress);
            // An earlier request of this round may have lowered the priority of remote peers.
            if policy.compute_priority(peer, self.requests_since_remote) <= priority {
                // An overtaken request is still open, although its chunk counts as unrequested.
                let position = self
                    .choose_chunk(context, &policy, id, kind.tier)
                    .filter(|&position| !self.has_request(id, position));
                let expected = position.and_then(|position| self.missing.mark_requested(position));
                let Some(expected) = expected else { continue };
                self.send_request(context, id, kind, expected);
            }
            let cost = context
                .peers
                .get(id)
                .and_then(|peer| self.estimate_cost(&policy, &context.progress, peer, now));
            candidates.extend(cost.map(|cost| Reverse((cost, tiebreaker, id))));
        }
    }

    fn choose_chunk(
        &self,
        context: &mut Context,
        policy: &SourcePolicy,
        id: NodeId,
        tier: Tier,
    ) -> Option<ChunkPosition> {
        let (peer, progress) = (context.peers.get(id)?, &context.progress);
        let tier_limit = policy.compute_tier_limit(tier, progress, self.limit.limit());
        if self.in_flight_bytes[tier as usize] >= tier_limit {
            None
        } else if policy.is_scarce(peer, tier, progress) {
            choose_import(context, &self.missing, id).filter(|&position| {
                policy.allows_duplicate_import(tier, self.requests_since_remote)
                    || !self.has_fast_offer(context, id, position)
            })
        } else {
            self.missing.view_available(peer).find_oldest()
        }
    }

    /// Tells whether a peer of a cheaper tier than `source` advertises the chunk, and is not much slower.
    fn has_fast_offer(&self, context: &Context, source: NodeId, position: ChunkPosition) -> bool {
        let Context { peers, progress, clock, .. } = context;
        let Some(source) = peers.get(source) else { return false };
        let estimate_latency = |peer: &Peer| {
            let kind = RequestKind::new(peer, progress);
            self.timeouts.estimate_latency(kind, peer, self.sources.get(&peer.id), clock.now)
        };
        peers.list_usable(clock.now).any(|peer| {
            peer.overdue_count == 0
                && peer.has_chunk(position)
                && Tier::new(peer, progress) < Tier::new(source, progress)
                && estimate_latency(peer) <= SLOW_OFFER_FACTOR * estimate_latency(source)
        })
    }

    /// Ranks one more request to `peer`, or returns `None` if it is not to be asked.
    fn estimate_cost(
        &self,
        policy: &SourcePolicy,
        progress: &Progress,
        peer: &Peer,
        now: Duration,
    ) -> Option<(Priority, Duration)> {
        let source = self.sources.get(&peer.id);
        if peer.overdue_count > 0 || source.is_some_and(|source| !source.limit.has_capacity()) {
            return None;
        }
        let factor = policy
            .get_cost_factor(peer, Tier::new(peer, progress))?
            .saturating_mul(peer.count_failures(now).saturating_add(1));
        let latency =
            self.timeouts.estimate_latency(RequestKind::new(peer, progress), peer, source, now);
        Some((
            policy.compute_priority(peer, self.requests_since_remote),
            latency.saturating_mul(factor),
        ))
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        kind: RequestKind,
        expected: ExpectedChunk,
    ) {
        let position = expected.position();
        let cost = u64::from(expected.descriptor().byte_count).max(MIN_REQUEST_COST);
        let source = self.sources.entry(peer).or_default();
        let message = if source.is_connected {
            SyncMessage::ChunkRequest(position)
        } else {
            SyncMessage::Request(DataRequest::Chunk(position))
        };
        source.request_count += 1;
        source.limit.acquire_bytes(cost);
        self.limit.acquire_bytes(cost);
        self.in_flight_bytes[kind.tier as usize] += cost;
        if kind.tier >= Tier::OtherZone {
            self.requests_since_remote = 0;
        } else if context.progress.is_lagging() {
            self.requests_since_remote = self.requests_since_remote.saturating_add(1);
        }
        let sent_at = context.clock.now;
        let mut timeout = self.timeouts.compute_timeout(kind);
        if self.missing.count_unrequested() >= BULK_CHUNK_COUNT {
            timeout = timeout.max(MIN_BULK_TIMEOUT);
        }
        let deadline = context.clock.schedule_after(timeout);
        let request = Request {
            expected,
            cost,
            sent_at,
            deadline,
            kind,
            is_overdue: false,
            has_failed: false,
            is_withdrawn: false,
        };
        self.requests.insert((peer, position), request);
        context.send_message(peer, message);
    }

    /// Makes a request overdue, unless it already is.
    fn release_request(&mut self, context: &mut Context, peer: NodeId, position: ChunkPosition) {
        let request = self.requests.get_mut(&(peer, position));
        let Some(request) = request.filter(|request| !request.is_overdue) else { return };
        request.is_overdue = true;
        request.deadline += ABANDON_DELAY;
        let source = self.sources.entry(peer).or_default();
        if let Some(peer) = context.peers.get_mut(peer) {
            peer.overdue_count += 1;
        }
        source.limit.release_bytes(request.cost);
        self.limit.release_bytes(request.cost);
        self.in_flight_bytes[request.kind.tier as usize] -= request.cost;
    }
}

/// Tells whether a responsive mirror in the zone advertises the chunk.
fn is_offered_in_zone(context: &Context, position: ChunkPosition) -> bool {
    let now = context.clock.now;
    context.peers.list_usable(now).any(|peer| {
        peer.is_local_mirror()
            && peer.overdue_count == 0
            && !peer.is_withholding(now)
            && peer.has_chunk(position)
    })
}
