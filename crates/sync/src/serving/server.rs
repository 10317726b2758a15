//! Decides which data request is read from disk and answered next.
//!
//! Classes take weighted turns, and peers share a class by deficit round robin. A peer is skipped
//! while too many of its replies are unsent, so one that reads slowly delays only itself.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_iblt::CellCount;
use quorumsync_types::{
    DataRequest, FairQueue, FairQueueLimits, Lane, MAX_CHUNK_BYTES, MAX_UPDATE_BYTES, Message,
    NodeId, TokenBucket,
};

use super::surplus::UplinkSurplus;
use crate::{
    Action, Job, ReplyTicket, SyncConfig,
    context::{Context, Timer},
    progress::{Progress, is_recent},
};

const MAX_RUNNING_JOBS: usize = 8;
/// The estimated bytes of one peer's replies, per lane, that may be in a job or a send queue.
const MAX_UNSENT_BYTES: u64 = 3 << 20;
const MIN_COST: u64 = 4 << 10;
const MAX_COST: u64 = 4 << 20;
const ESTIMATED_MANIFEST_BYTES: u64 = 16 << 10;
/// Twice what an honest peer has outstanding. Further requests are dropped.
const QUEUE_LIMITS: FairQueueLimits =
    FairQueueLimits { max_items: 1024, max_cost: 256 << 20, quantum: MAX_CHUNK_BYTES as u64 };

/// A peer needs the ledger once. Within each period it is served this many copies at full speed,
/// and after that one stream's rate, so endless requests cannot use up the idle capacity.
const FULL_SPEED_COPIES: u64 = 3;
const QUOTA_PERIOD: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    /// Manifests and reconciliation of recent checkpoints: small replies that reads wait for.
    Live,
    /// Chunks of recent checkpoints.
    Recent,
    /// History, for this replica's own peers. While it lags they also need credit.
    Preferred,
    Other,
}

const TURNS: [Class; 8] = {
    use Class::{Live, Other, Preferred, Recent};
    [Live, Recent, Preferred, Live, Preferred, Recent, Preferred, Other]
};

#[derive(Debug)]
struct Quota {
    served_bytes: u64,
    excess: TokenBucket,
}

#[derive(Debug)]
pub(crate) struct Server {
    /// By class. Lanes queue apart, so that chunks never delay the same peer's manifests.
    queues: [FairQueue<(NodeId, Lane), (u64, DataRequest)>; 4],
    turn_index: usize,
    running_job_count: usize,
    unsent_bytes: BTreeMap<(NodeId, Lane), u64>,
    quotas: BTreeMap<NodeId, Quota>,
    quota_timer: Timer,
    budget: Option<TokenBucket>,
    surplus: UplinkSurplus,
}

impl Server {
    pub fn new(config: &SyncConfig) -> Self {
        Self {
            queues: std::array::from_fn(|_| FairQueue::new(QUEUE_LIMITS)),
            turn_index: 0,
            surplus: UplinkSurplus::default(),
            running_job_count: 0,
            unsent_bytes: BTreeMap::new(),
            quotas: BTreeMap::new(),
            quota_timer: Timer::default(),
            budget: config
                .served_bytes_per_second
                .map(|rate| TokenBucket::new(rate.get(), rate.get() / 10)),
        }
    }

    /// Returns `false` if the request was dropped as oversized, or because the queue of `peer` is full.
    pub fn enqueue_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        request: DataRequest,
    ) -> bool {
        if let DataRequest::Updates { digests, .. } = &request
            && digests.len() > DataRequest::MAX_PULLED_UPDATES
        {
            return false;
        }
        let cost = estimate_reply_bytes(&request, &context.progress).clamp(MIN_COST, MAX_COST);
        let queue = &mut self.queues[classify_request(context, peer, &request) as usize];
        queue.push((peer, request.lane()), cost, (cost, request)).is_ok()
    }

    pub fn cancel_requests(&mut self, peer: NodeId, lane: Lane) {
        for queue in &mut self.queues {
            queue.retain(&(peer, lane), |_| false);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        if self.quota_timer.try_fire(&mut context.clock, QUOTA_PERIOD) {
            self.quotas.clear();
        }
        while self.running_job_count < MAX_RUNNING_JOBS
            && !self.queues.iter().all(FairQueue::is_empty)
            && self.budget.as_ref().is_none_or(|budget| context.clock.is_due(budget.ready_at()))
            && let Some((ticket, request)) = self.dequeue_request(context)
        {
            self.running_job_count += 1;
            if let Some(budget) = &mut self.budget {
                budget.charge(context.clock.now, ticket.cost);
            }
            *self.unsent_bytes.entry((ticket.peer, ticket.lane)).or_default() += ticket.cost;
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
        let cost = byte_count.max(MIN_COST);
        if let Some(budget) = &mut self.budget {
            budget.refund(ticket.cost);
            budget.charge(now, cost);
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
        self.unsent_bytes
            .entry((ticket.peer, ticket.lane))
            .and_modify(|bytes| *bytes -= ticket.cost);
    }

    fn dequeue_request(&mut self, context: &mut Context) -> Option<(ReplyTicket, DataRequest)> {
        (0..TURNS.len()).find_map(|_| {
            self.turn_index = (self.turn_index + 1) % TURNS.len();
            let class = TURNS[self.turn_index];
            let queue = &mut self.queues[class as usize];
            let ((peer, lane), (cost, request)) = queue.pop_if(|key, _| {
                let needs_surplus = class == Class::Other && key.1 == Lane::Bulk;
                let quota = self.quotas.get(&key.0);
                self.unsent_bytes.get(key).is_none_or(|&bytes| bytes < MAX_UNSENT_BYTES)
                    && quota.is_none_or(|quota| context.clock.is_due(quota.excess.ready_at()))
                    && (!needs_surplus || self.surplus.is_available(&mut context.clock))
            })?;
            if let DataRequest::Chunk(_) = request {
                self.surplus.record_reply(
                    context,
                    context.progress.compute_mean_chunk_bytes(),
                    class != Class::Other,
                );
            }
            Some((ReplyTicket { peer, lane, cost }, request))
        })
    }
}

/// Spends one credit of `peer` if that earns the request its class.
fn classify_request(context: &mut Context, peer: NodeId, request: &DataRequest) -> Class {
    let number = match *request {
        _ if context.peers.is_banned(peer) => return Class::Other,
        DataRequest::Evidence { .. }
        | DataRequest::SnapshotOffer
        | DataRequest::SnapshotPart { .. } => return Class::Other,
        DataRequest::Chunk(position) => position.checkpoint,
        DataRequest::Window { first: checkpoint, .. }
        | DataRequest::Sketch { checkpoint, .. }
        | DataRequest::DigestList { checkpoint }
        | DataRequest::Updates { checkpoint, .. } => checkpoint,
    };
    if is_recent(number, context.progress.target()) {
        if request.lane() == Lane::Live { Class::Live } else { Class::Recent }
    } else if let Some(peer) = context.peers.get_mut(peer)
        && (peer.credit > 0 || !context.progress.is_lagging())
    {
        peer.credit = peer.credit.saturating_sub(1);
        Class::Preferred
    } else {
        Class::Other
    }
}

/// Estimates a reply's size without reading the disk, erring on the high side.
fn estimate_reply_bytes(request: &DataRequest, progress: &Progress) -> u64 {
    match request {
        DataRequest::Window { first, is_short } => {
            let manifest_count = progress.verified.number.next().0.saturating_sub(first.0);
            manifest_count.min(DataRequest::get_window_length(*is_short) as u64)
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

fn estimate_ledger_bytes(progress: &Progress) -> u64 {
    progress.verified.cumulative_byte_count + progress.verified.number.0 * ESTIMATED_MANIFEST_BYTES
}
