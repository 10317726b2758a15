//! Start-time fair queueing of data requests.
//!
//! Backlogged flows are served equal weighted bytes. Unlike in a round robin, a flow that has taken
//! less than its share goes first, so an occasional request never waits for a round of flooders.

use std::collections::{BTreeMap, VecDeque};

use quorumsync_types::DataRequest;

use super::FlowId;

/// Twice what an honest peer has outstanding on one lane. Further requests are dropped.
const MAX_QUEUED_REQUESTS: usize = 1024;
const MAX_QUEUED_COST: u64 = 256 << 20;
/// The weight of a preferred request, relative to any other.
const PREFERRED_WEIGHT: u64 = 16;

#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub request: DataRequest,
    /// The estimated bytes of the reply.
    pub cost: u64,
    pub is_preferred: bool,
    /// Whether the reply counts against the congestion window.
    pub is_paced: bool,
}

#[derive(Debug, Default)]
struct FlowQueue {
    requests: VecDeque<QueuedRequest>,
    total_cost: u64,
    /// The virtual time at which the flow's next request is due.
    start_tag: u64,
    /// Breaks ties in favor of the flow that has been backlogged longest.
    arrival_index: u64,
}

#[derive(Debug, Default)]
pub(super) struct RequestQueue {
    /// Holds no empty queue.
    backlogged: BTreeMap<FlowId, FlowQueue>,
    /// The start tags of the other flows; at most one per certified identity and lane.
    idle_tags: BTreeMap<FlowId, u64>,
    virtual_time: u64,
    arrival_count: u64,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.backlogged.is_empty()
    }

    pub fn count_peers(&self) -> usize {
        let mut previous = None;
        self.backlogged.keys().filter(|flow| previous.replace(flow.peer) != Some(flow.peer)).count()
    }

    pub fn count_requests(&self, flow: FlowId) -> usize {
        self.backlogged.get(&flow).map_or(0, |queue| queue.requests.len())
    }

    /// Returns `false`, and drops `request`, if the queue of `flow` is full.
    pub fn push_request(&mut self, flow: FlowId, request: QueuedRequest) -> bool {
        self.arrival_count += 1;
        let queue = self.backlogged.entry(flow).or_insert_with(|| FlowQueue {
            start_tag: self.idle_tags.remove(&flow).unwrap_or(0).max(self.virtual_time),
            arrival_index: self.arrival_count,
            ..FlowQueue::default()
        });
        let has_capacity =
            queue.requests.len() < MAX_QUEUED_REQUESTS && queue.total_cost < MAX_QUEUED_COST;
        if has_capacity {
            queue.total_cost += request.cost;
            queue.requests.push_back(request);
        }
        has_capacity
    }

    /// Dequeues from the flow with the lowest start tag among those that pass `is_eligible`.
    pub fn pop_request(
        &mut self,
        mut is_eligible: impl FnMut(FlowId, &QueuedRequest) -> bool,
    ) -> Option<(FlowId, QueuedRequest)> {
        let eligible = self
            .backlogged
            .iter_mut()
            .filter(|(flow, queue)| is_eligible(**flow, &queue.requests[0]));
        let (&flow, queue) =
            eligible.min_by_key(|(_, queue)| (queue.start_tag, queue.arrival_index))?;
        let request = queue.requests.pop_front()?;
        self.virtual_time = self.virtual_time.max(queue.start_tag);
        let weight = if request.is_preferred { PREFERRED_WEIGHT } else { 1 };
        queue.start_tag = self.virtual_time + request.cost / weight;
        queue.total_cost -= request.cost;
        if queue.requests.is_empty() {
            self.remove_requests(flow);
        }
        Some((flow, request))
    }

    /// Keeps the start tag of `flow`, so that reconnecting gains nothing.
    pub fn remove_requests(&mut self, flow: FlowId) {
        if let Some(queue) = self.backlogged.remove(&flow) {
            self.idle_tags.insert(flow, queue.start_tag);
        }
    }
}
