//! Decides which data request is read from disk and answered next.
//!
//! Peers share the congestion window by fair queueing. A peer is skipped while too many of its
//! replies are unsent, so one that reads slowly holds a bounded amount of memory.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use quorumsync_iblt::CellCount;
use quorumsync_types::{
    CheckpointHeader, DataRequest, FairQueue, FairQueueLimits, Lane, MAX_CHUNK_BYTES,
    MAX_UPDATE_BYTES, MAX_WINDOW_MANIFESTS, Message, NodeId, SyncMessage, TokenBucket,
};

use super::{
    FlowId, congestion::CongestionWindow, corrections::Corrections, request_marks::RequestMarks,
};
use crate::{
    Action, Job, ReplyTicket, SyncConfig,
    context::{Clock, Context, Timer},
    peers::Peer,
    progress::{Progress, is_recent},
};

/// Twice what an honest peer has outstanding on one lane. Further requests are dropped.
const FLOW_LIMITS: FairQueueLimits = FairQueueLimits { max_items: 1024, max_cost: 256 << 20 };
/// The weight of a preferred request, relative to any other.
const PREFERRED_WEIGHT: u64 = 16;
const MAX_RUNNING_JOBS: usize = 8;
/// The estimated bytes of one peer's replies, per lane, that may be in a job or a send queue.
const MAX_UNSENT_BYTES: u64 = 3 << 20;
const MIN_COST: u64 = 4 << 10;
const MAX_COST: u64 = 4 << 20;
const ESTIMATED_MANIFEST_BYTES: u64 = 16 << 10;

/// A node whose holdings are unknown has full weight for this many queued requests. An honest one
/// turns to other servers instead of queueing more at a busy one.
const MAX_PREFERRED_BACKLOG: usize = 2;

/// While a lagging mirror trades chunks, it serves one request without preference per this many trades.
const TRADES_PER_OTHER_REPLY: u32 = 32;
const TRADE_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

/// A peer needs the ledger once. Within each period it is served this many copies at full speed,
/// and after that one stream's rate, so endless requests cannot use up the idle capacity.
const FULL_SPEED_COPIES: u64 = 3;
const QUOTA_PERIOD: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct Quota {
    served_bytes: u64,
    excess: TokenBucket,
}

#[derive(Debug)]
struct QueuedRequest {
    request: DataRequest,
    /// The estimated bytes of the reply.
    cost: u64,
    is_preferred: bool,
    /// Whether the sender's earlier requests show that it does not need the reply.
    is_redundant: bool,
    /// Whether the reply corrects a child's feed, and so is live traffic itself.
    is_feed: bool,
}

#[derive(Debug)]
pub(crate) struct Server {
    /// Requests of authorities, and the reconciliation of feed children. They get half of the bytes,
    /// however many mirrors ask.
    priority_queue: FairQueue<FlowId, QueuedRequest>,
    shared_queue: FairQueue<FlowId, QueuedRequest>,
    /// The cost served from `priority_queue` less that from `shared_queue`, within [`MAX_COST`].
    priority_excess: i64,
    running_job_count: usize,
    /// Holds no zero.
    unsent_bytes: BTreeMap<FlowId, u64>,
    quotas: BTreeMap<NodeId, Quota>,
    quota_timer: Timer,
    /// At most one entry per certified identity.
    request_marks: BTreeMap<NodeId, RequestMarks>,
    /// Kept after a subscription ends, so that a new one does not reset them.
    corrections: BTreeMap<NodeId, Corrections>,
    budget: Option<TokenBucket>,
    window: CongestionWindow,
    /// The trades since the last reply without preference, and when trading counts as idle.
    trade_count: u32,
    trade_idle_at: Duration,
}

impl Server {
    pub fn new(config: &SyncConfig) -> Self {
        Self {
            priority_queue: FairQueue::new(FLOW_LIMITS),
            shared_queue: FairQueue::new(FLOW_LIMITS),
            priority_excess: 0,
            trade_count: 0,
            trade_idle_at: Duration::ZERO,
            window: CongestionWindow::default(),
            running_job_count: 0,
            unsent_bytes: BTreeMap::new(),
            quotas: BTreeMap::new(),
            quota_timer: Timer::default(),
            request_marks: BTreeMap::new(),
            corrections: BTreeMap::new(),
            budget: config
                .served_bytes_per_second
                .map(|rate| TokenBucket::new(rate.get(), rate.get() / 10)),
        }
    }

    /// Returns `false` if the request was dropped as oversized, or because the queue of `peer` is full.
    pub fn enqueue_request(
        &mut self,
        context: &mut Context,
        feed_children: &BTreeSet<NodeId>,
        peer: NodeId,
        request: DataRequest,
    ) -> bool {
        if let DataRequest::Updates { digests, .. } = &request
            && digests.len() > DataRequest::MAX_PULLED_UPDATES
        {
            return false;
        }
        let cost = estimate_reply_bytes(&request, &context.progress).clamp(MIN_COST, MAX_COST);
        let flow = FlowId { peer, lane: request.lane() };
        let Context { peers, progress, clock, .. } = context;
        let is_feed = feed_children.contains(&peer)
            && self.corrections.entry(peer).or_default().record_request(&request, progress);
        let has_priority = (peer.is_authority() || is_feed) && !peers.is_banned(peer);
        let queue = if has_priority { &mut self.priority_queue } else { &mut self.shared_queue };
        let is_within_backlog_limit = match request {
            // An honest node has one request for a window open with each server.
            DataRequest::Window { .. } => {
                queue.count_items(&flow) == 0 && !self.unsent_bytes.contains_key(&flow)
            }
            _ => queue.count_items(&flow) < MAX_PREFERRED_BACKLOG,
        };
        let marks = self.request_marks.entry(peer).or_default();
        let is_redundant =
            !marks.record_request(&request, clock.now) || marks.is_flooding(clock.now);
        if marks.is_flooding(clock.now)
            && let Some(peer) = peers.get_mut(peer)
        {
            peer.record_failure(clock.now);
        }
        let is_preferred = !is_redundant
            && !peers.is_distrusted(peer, clock.now)
            && peers.get_mut(peer).map_or(is_within_backlog_limit, |peer| {
                (is_within_backlog_limit || flow.lane == Lane::Bulk)
                    && record_request_if_needed(peer, &request, progress)
            });
        let share_cost = match request {
            DataRequest::Chunk(_) => compute_mean_chunk_bytes(&progress.verified).max(MIN_COST),
            _ => cost,
        };
        let weighted_cost = if is_preferred { share_cost / PREFERRED_WEIGHT } else { share_cost };
        let request = QueuedRequest { request, cost, is_preferred, is_redundant, is_feed };
        queue.push(flow, weighted_cost, request).is_ok()
    }

    pub fn is_flooding(&self, peer: NodeId, now: Duration) -> bool {
        self.request_marks.get(&peer).is_some_and(|marks| marks.is_flooding(now))
    }

    /// Refuses `request` if it is still queued.
    pub fn withdraw_request(&mut self, context: &mut Context, peer: NodeId, request: DataRequest) {
        let flow = FlowId { peer, lane: request.lane() };
        let was_queued =
            [&mut self.priority_queue, &mut self.shared_queue].into_iter().any(|queue| {
                let request_count = queue.count_items(&flow);
                queue.retain(&flow, |queued| queued.request != request);
                queue.count_items(&flow) < request_count
            });
        if was_queued {
            if let (DataRequest::Chunk(position), Some(peer)) =
                (&request, context.peers.get_mut(peer))
            {
                peer.forget_request(*position);
            }
            context.send_message(peer, SyncMessage::Refusal(request));
        }
    }

    pub fn cancel_requests(&mut self, flow: FlowId) {
        self.priority_queue.retain(&flow, |_| false);
        self.shared_queue.retain(&flow, |_| false);
        self.window.forget_transfers(flow);
    }

    /// Returns whether the acknowledgement was expected.
    pub fn handle_ack(&mut self, flow: FlowId, nonce: u64, now: Duration) -> bool {
        self.window.handle_ack(flow, nonce, now)
    }

    /// Replies yield to the live traffic that this node exchanges with `live_peers`.
    pub fn advance(&mut self, context: &mut Context, live_peers: Vec<NodeId>) {
        self.window.advance(context, live_peers);
        if self.quota_timer.try_fire(&mut context.clock, QUOTA_PERIOD) {
            self.quotas.clear();
        }
        while self.running_job_count < MAX_RUNNING_JOBS
            && !(self.priority_queue.is_empty() && self.shared_queue.is_empty())
            && self.budget.as_ref().is_none_or(|budget| context.clock.is_due(budget.ready_at()))
            && let Some((flow, QueuedRequest { request, cost, is_preferred, is_feed, .. })) =
                self.dequeue_request(context)
        {
            self.running_job_count += 1;
            if let Some(budget) = &mut self.budget {
                budget.charge(context.clock.now, cost);
            }
            *self.unsent_bytes.entry(flow).or_default() += cost;
            if !is_preferred {
                self.trade_count = 0;
            } else if context.progress.is_lagging() && !context.is_authority() {
                self.trade_count = self.trade_count.saturating_add(1);
                self.trade_idle_at = context.clock.now + TRADE_IDLE_TIMEOUT;
            }
            let is_paced = !is_feed && (!is_preferred || self.window.is_limited());
            if is_paced {
                self.window.reserve_bytes(cost);
            }
            let ticket = ReplyTicket { peer: flow.peer, lane: flow.lane, cost, is_paced };
            context.start_job(Job::Serve(ticket, request));
        }
    }

    /// Sends the reply that a job produced, and charges its real size instead of the estimate.
    pub fn handle_served(
        &mut self,
        context: &mut Context,
        ticket: ReplyTicket,
        reply: Message,
        byte_count: u64,
    ) {
        self.running_job_count -= 1;
        let now = context.clock.now;
        context.counters.bytes_served += byte_count;
        context.progress.record_served_bytes(byte_count);
        let cost = byte_count.max(MIN_COST);
        if let Some(budget) = &mut self.budget {
            budget.refund(ticket.cost);
            budget.charge(now, cost);
        }
        if ticket.is_paced {
            self.window.release_bytes(ticket.cost);
            // A refusal is no larger than its request.
            if !matches!(reply, Message::Sync(SyncMessage::Refusal(_))) {
                self.window.record_reply(context, get_flow(&ticket), cost);
            }
        }
        let quota = self.quotas.entry(ticket.peer).or_insert_with(|| Quota {
            served_bytes: 0,
            excess: TokenBucket::new(context.config.parameters.stream_byte_rate, MAX_COST),
        });
        quota.served_bytes += cost;
        if quota.served_bytes / FULL_SPEED_COPIES > estimate_ledger_bytes(&context.progress) {
            quota.excess.charge(now, cost);
        }
        context.actions.push_back(Action::SendReply(ticket, reply));
    }

    pub fn handle_sent(&mut self, ticket: ReplyTicket) {
        if let Entry::Occupied(mut entry) = self.unsent_bytes.entry(get_flow(&ticket)) {
            *entry.get_mut() -= ticket.cost;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    fn dequeue_request(&mut self, context: &mut Context) -> Option<(FlowId, QueuedRequest)> {
        let are_both_queues_used = !self.priority_queue.is_empty() && !self.shared_queue.is_empty();
        let mut queues = [(&mut self.priority_queue, 1), (&mut self.shared_queue, -1)];
        if self.priority_excess > 0 {
            queues.reverse();
        }
        queues.into_iter().find_map(|(queue, sign)| {
            let peer_count = count_peers(queue);
            // The other queue has the share of one peer, however many wait in it.
            let competitor_count = peer_count.saturating_sub(1).max(are_both_queues_used.into());
            let (flow, request) = queue.pop_if(|&flow, request| {
                let (is_authority, clock) = (context.is_authority(), &mut context.clock);
                let unsent_bytes = self.unsent_bytes.get(&flow).copied().unwrap_or(0);
                let has_yielded = |clock: &mut Clock| {
                    if self.trade_count < TRADES_PER_OTHER_REPLY
                        && !clock.is_due(self.trade_idle_at)
                    {
                        false
                    } else if request.is_redundant {
                        unsent_bytes == 0 && self.window.has_flooder_paused(clock, flow, peer_count)
                    } else {
                        self.window.is_path_clear(clock, flow, unsent_bytes, competitor_count)
                    }
                };
                let fits_window =
                    self.window.has_capacity() && (request.is_preferred || has_yielded(clock));
                let has_min_rate =
                    (request.is_preferred || is_authority) && self.running_job_count == 0;
                (request.is_feed
                    || fits_window
                    || has_min_rate && self.window.is_min_rate_due(clock, flow))
                    && unsent_bytes < MAX_UNSENT_BYTES
                    && (self.quotas.get(&flow.peer))
                        .is_none_or(|quota| clock.is_due(quota.excess.ready_at()))
            })?;
            self.priority_excess = (self.priority_excess + sign * request.cost as i64)
                .clamp(-(MAX_COST as i64), MAX_COST as i64);
            Some((flow, request))
        })
    }
}

/// Returns whether `peer` can need what it requests: it does not advertise it, and has not requested it
/// before. An honest peer does otherwise only to audit or repair.
fn record_request_if_needed(peer: &mut Peer, request: &DataRequest, progress: &Progress) -> bool {
    match *request {
        DataRequest::Chunk(position) => !peer.has_chunk(position) && peer.record_request(position),
        DataRequest::Window { first, .. } => first > peer.manifests_through,
        DataRequest::Sketch { checkpoint, .. }
        | DataRequest::DigestList { checkpoint }
        | DataRequest::Updates { checkpoint, .. } => {
            !peer.has_checkpoint(checkpoint) && is_recent(checkpoint, progress.target())
        }
        DataRequest::Evidence { .. }
        | DataRequest::SnapshotOffer
        | DataRequest::SnapshotPart { .. } => false,
    }
}

fn count_peers(queue: &FairQueue<FlowId, QueuedRequest>) -> usize {
    let mut previous = None;
    queue.senders().filter(|(flow, _)| previous.replace(flow.peer) != Some(flow.peer)).count()
}

fn get_flow(ticket: &ReplyTicket) -> FlowId {
    FlowId { peer: ticket.peer, lane: ticket.lane }
}

/// Estimates a reply's size without reading the disk, erring on the high side.
fn estimate_reply_bytes(request: &DataRequest, progress: &Progress) -> u64 {
    match request {
        DataRequest::Window { first, length } => {
            let manifest_count = progress.verified.number.next().0.saturating_sub(first.0);
            manifest_count.min(MAX_WINDOW_MANIFESTS.min((*length).into()) as u64)
                * ESTIMATED_MANIFEST_BYTES
        }
        DataRequest::Chunk(_)
        | DataRequest::Evidence { .. }
        | DataRequest::SnapshotOffer
        | DataRequest::SnapshotPart { .. } => MAX_CHUNK_BYTES as u64,
        DataRequest::Sketch { cell_count, .. } => {
            CellCount::new(*cell_count as usize).map_or(0, |count| count.byte_count() as u64)
        }
        DataRequest::DigestList { .. } => MAX_COST,
        DataRequest::Updates { digests, .. } => (digests.len() * MAX_UPDATE_BYTES) as u64,
    }
}

fn compute_mean_chunk_bytes(header: &CheckpointHeader) -> u64 {
    header.cumulative_byte_count / header.cumulative_chunk_count.max(1)
}

fn estimate_ledger_bytes(progress: &Progress) -> u64 {
    progress.verified.cumulative_byte_count + progress.verified.number.0 * ESTIMATED_MANIFEST_BYTES
}
