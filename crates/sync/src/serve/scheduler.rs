//! The one upload scheduler: it decides which request is answered next, from memory or from disk.
//!
//! Requests share the upload window by weighted fair queueing. The corrections of feed children bypass
//! it, and precede all but a minimum rate of the others, which holds even when the window is closed.
//! So do, up to the ledger's rate, a mirror's replies about the newest checkpoints.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use quorumsync_iblt::CellCount;
use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, FairQueue, FairQueueLimits, Lane,
    MAX_CHUNK_BYTES, MAX_UPDATE_BYTES, MAX_WINDOW_BYTES, MAX_WINDOW_MANIFESTS, Message, NodeId,
    SyncMessage, TokenBucket,
};
use rand_chacha::ChaCha8Rng;

use super::{
    FlowId, chunk_cache::ChunkCache, client::Client, corrections::PullQuota, shedding::LoadShedder,
    window::UploadWindow,
};
use crate::{
    Action, ReplyTicket, SyncConfig,
    events::Events,
    fetch::list_run,
    progress::{Progress, is_recent},
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

#[derive(Debug)]
pub(crate) struct UploadScheduler {
    pub cache: ChunkCache,
    live_queue: FairQueue<FlowId, DataRequest>,
    queue: FairQueue<FlowId, DataRequest>,
    /// At most one entry per certified identity.
    clients: BTreeMap<NodeId, Client>,
    pull_quota: PullQuota,
    /// The running reads of the disk, and of the archive.
    running_job_counts: [usize; 2],
    /// The estimated bytes of each flow's replies that are in a job or a send queue.
    unsent_bytes: BTreeMap<FlowId, u64>,
    /// The paced part of those that is in a job.
    reading_bytes: BTreeMap<FlowId, u64>,
    /// On the monotonic clock, like `min_rate_due_at`.
    budget: Option<TokenBucket>,
    window: UploadWindow,
    /// The bytes per second that the feed children take.
    pub feed_rate: f64,
    /// Whether most of them have recently been late.
    pub is_feed_congested: bool,
    /// When the minimum rate requires the next reply.
    min_rate_due_at: Duration,
    /// When the replies for which reads wait will have used up their exemption from the window.
    exempt_until: Duration,
    shedder: LoadShedder,
}

impl UploadScheduler {
    pub fn new(config: &SyncConfig, rng: ChaCha8Rng) -> Self {
        let limits =
            FairQueueLimits { max_items: TUNING.derive_max_queued_requests(), max_cost: u64::MAX };
        Self {
            cache: ChunkCache::new(config.chunk_cache_bytes as u64),
            live_queue: FairQueue::new(limits),
            queue: FairQueue::new(limits),
            clients: BTreeMap::new(),
            pull_quota: PullQuota::default(),
            running_job_counts: [0; 2],
            unsent_bytes: BTreeMap::new(),
            reading_bytes: BTreeMap::new(),
            budget: config.served_bytes_per_second.map(|rate| create_budget(rate.get())),
            window: UploadWindow::new(rng),
            feed_rate: 0.0,
            is_feed_congested: false,
            min_rate_due_at: Duration::ZERO,
            exempt_until: Duration::ZERO,
            shedder: LoadShedder::default(),
        }
    }

    /// Returns `false` if the request is oversized, or was answered with `Busy`.
    pub fn enqueue_request(
        &mut self,
        state: &State,
        events: &mut Events,
        (peer, is_feed_child): (NodeId, bool),
        request: DataRequest,
    ) -> bool {
        if let DataRequest::Updates { digests, .. } = &request
            && digests.len() > DataRequest::MAX_PULLED_UPDATES
        {
            return false;
        }
        let flow = FlowId { peer, lane: request.lane() };
        let client = self.clients.entry(peer).or_insert_with(|| Client::new(state));
        let is_live = is_feed_child
            && client.corrections.record_request(&request, &state.progress)
            && self.pull_quota.charge_request(&request, &state.progress);
        if !is_live {
            client.history.record_request(&request, state.now());
        }
        let mut weight = client.compute_weight(state, peer);
        // A client spreads its chunk requests over all peers, but they all depend on one window. And
        // reads wait for a recent chunk.
        let is_urgent = match request {
            DataRequest::Window { .. } | DataRequest::Headers(_) => true,
            DataRequest::Chunk(position) => is_recent(position.checkpoint, state.progress.target),
            _ => false,
        };
        if is_urgent && !state.is_authority() && weight > TUNING.min_weight {
            weight /= TUNING.min_weight;
        }
        if state.is_member(peer) && !state.peers.is_banned(peer) {
            // Authorities together get half of the bytes, however many mirrors ask.
            let others = self.queue.senders().filter(|(other, _)| other.peer != peer);
            let authority_count =
                others.filter(|(other, _)| state.is_member(other.peer)).count() + 1;
            weight *= (self.queue.count_senders() as f64 / authority_count as f64 - 1.0).max(1.0);
        }
        let cost = (estimate_reply_bytes(&request, &state.progress) as f64 / weight) as u64;
        let is_live = is_live || weight > TUNING.min_weight && self.exempt_request(state, &request);
        let queue = if is_live { &mut self.live_queue } else { &mut self.queue };
        let Err(request) = queue.push(flow, cost, request) else { return true };
        send_busy(events, peer, request);
        false
    }

    /// Answers a queued `request` with `Busy`, and lets `peer` repeat it.
    fn decline_request(&mut self, events: &mut Events, peer: NodeId, request: DataRequest) {
        if let (DataRequest::Window { .. }, Some(client)) = (&request, self.clients.get_mut(&peer))
        {
            client.history.record_cancellation();
        }
        send_busy(events, peer, request);
    }

    /// Returns whether `request` bypasses the window because its sender's reads wait for it. A window
    /// that is full of a herd's replies can stay closed for longer than a read waits. Such requests
    /// together get as much as one feed child.
    fn exempt_request(&mut self, state: &State, request: &DataRequest) -> bool {
        let (now, progress) = (state.now(), &state.progress);
        let (DataRequest::Window { first: number, .. }
        | DataRequest::Frames { checkpoint: number, .. }
        | DataRequest::Chunk(ChunkPosition { checkpoint: number, .. })) = *request
        else {
            return false;
        };
        let is_exempt = is_recent(number, progress.target)
            && !state.is_authority()
            && (matches!(request, DataRequest::Frames { .. })
                || !self.window.live_delay.is_congested)
            && !self.window.has_capacity(1.0)
            && self.exempt_until < now + TUNING.probe_timeout;
        if is_exempt {
            let rate = progress.get_ledger_rate().max(self.compute_min_rate(state));
            let duration = compute_duration(estimate_reply_bytes(request, progress), rate);
            self.exempt_until = self.exempt_until.max(now) + duration;
        }
        is_exempt
    }

    pub fn is_flooding(&self, peer: NodeId, now: Duration) -> bool {
        self.clients.get(&peer).is_some_and(|client| client.history.is_flooding(now))
    }

    /// Answers `request` with `Busy` if it is still queued.
    pub fn withdraw_request(&mut self, events: &mut Events, peer: NodeId, request: DataRequest) {
        let flow = FlowId { peer, lane: request.lane() };
        let request_count = self.queue.count_items(&flow);
        self.queue.retain(&flow, |queued| *queued != request);
        if self.queue.count_items(&flow) < request_count {
            self.decline_request(events, peer, request);
        }
    }

    pub fn cancel_requests(&mut self, flow: FlowId) {
        self.live_queue.retain(&flow, |_| false);
        self.queue.retain(&flow, |_| false);
        self.window.forget_replies(flow);
        if let (Lane::Live, Some(client)) = (flow.lane, self.clients.get_mut(&flow.peer)) {
            client.history.record_cancellation();
        }
    }

    /// Returns whether the acknowledgement was expected.
    pub fn handle_ack(&mut self, state: &State, flow: FlowId, nonce: u64) -> bool {
        self.window.handle_ack(state, flow, nonce)
    }

    /// Tells whether more replies are in flight than congestion would leave. The minimum rate alone may
    /// keep several in flight, so their size does not show that.
    pub fn is_uploading(&self) -> bool {
        let min_bytes = MAX_CHUNK_BYTES as u64 * 9 / 8;
        let is_closed = self.window.live_delay.get_limit() <= MAX_CHUNK_BYTES as u64
            && !self.window.spare_uplink.is_active();
        self.window.count_in_flight() > min_bytes && !is_closed
    }

    /// See [`UploadWindow::measure_depth`].
    pub fn measure_depth(&self) -> u64 {
        self.window.measure_depth()
    }

    pub fn start_quota_period(&mut self) {
        self.clients.values_mut().for_each(Client::renew_quota);
        self.window.live_delay.forget_base_latency();
    }

    /// Sends the cached replies that are due. Returns the other requests to answer now, and the next
    /// deadline. Replies yield to the live traffic with `live_peers`.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        live_peers: Vec<NodeId>,
    ) -> (Vec<(ReplyTicket, DataRequest)>, Option<Duration>) {
        let (now, mut started) = (state.clock.reading.monotonic, Vec::new());
        let mut deadline = self.window.advance(state, events, live_peers, self.feed_rate);
        self.shedder.review_delay(state);
        let mut run = None;
        while let Some((flow, request, is_paced)) = run
            .and_then(|run| self.continue_run(state, run))
            .or_else(|| self.dequeue_request(state, &mut deadline))
        {
            let is_flood = self.is_flooding(flow.peer, state.now());
            if !flow.peer.is_authority() && self.shedder.is_shed(state, &request, is_flood) {
                self.decline_request(events, flow.peer, request);
                continue;
            }
            run = match request {
                DataRequest::Chunk(position) if is_paced => Some((flow, position)),
                _ => None,
            };
            let request = shorten_window(request, state.config.served_bytes_per_second);
            let cost = estimate_reply_bytes(&request, &state.progress);
            let is_archive_read = is_archive_read(state, &request);
            self.running_job_counts[usize::from(is_archive_read)] += 1;
            if let Some(budget) = &mut self.budget {
                budget.charge(now, cost);
            }
            *self.unsent_bytes.entry(flow).or_default() += cost;
            if is_paced {
                self.window.reserve_bytes(flow, cost);
                self.window.spare_uplink.charge_reply(cost, state.now());
                *self.reading_bytes.entry(flow).or_default() += cost;
            }
            let is_min_rate = is_paced && self.min_rate_due_at <= now;
            if is_min_rate {
                // A late start is made up for.
                let earliest = now.saturating_sub(TUNING.timeout_margin);
                self.min_rate_due_at = self.min_rate_due_at.max(earliest)
                    + compute_duration(cost, self.compute_min_rate(state));
            }
            let FlowId { peer, lane } = flow;
            let ticket = ReplyTicket { peer, lane, cost, is_paced, is_min_rate, is_archive_read };
            if let DataRequest::Chunk(position) = request
                && let Some((reply, byte_count)) =
                    self.cache.build_reply(position, &state.config.identity)
            {
                let reply = Message::Sync(SyncMessage::Chunk(Box::new(reply)));
                self.handle_served(state, events, (ticket, reply), byte_count);
            } else {
                started.push((ticket, request));
            }
        }
        // The request for an acknowledgement then shares a write with the cached replies.
        deadline = deadline.into_iter().chain(self.window.request_acks(state, events)).min();
        let is_limited = self.window.count_in_flight() >= self.window.live_delay.get_limit();
        if state.is_authority() && is_limited && !self.queue.is_empty() {
            self.window.spare_uplink.record_wait(state.now());
        }
        (started, deadline)
    }

    /// Sends a reply, and charges its real size instead of the estimate.
    pub fn handle_served(
        &mut self,
        state: &State,
        events: &mut Events,
        (ticket, reply): (ReplyTicket, Message),
        byte_count: u64,
    ) {
        self.running_job_counts[usize::from(ticket.is_archive_read)] -= 1;
        events.counters.bytes_served += byte_count;
        let now = state.clock.reading.monotonic;
        let (flow, cost) = (ticket.get_flow(), byte_count.max(TUNING.min_cost_bytes / 4));
        if let Some(budget) = &mut self.budget {
            // The bucket has refilled during the read, which a new charge of the whole cost would undo.
            match cost.checked_sub(ticket.cost) {
                Some(excess_bytes) => budget.charge(now, excess_bytes),
                None => budget.refund(ticket.cost - cost),
            }
        }
        if ticket.is_min_rate {
            let [actual, estimated] = [cost, ticket.cost]
                .map(|cost| compute_duration(cost, self.compute_min_rate(state)));
            self.min_rate_due_at = (self.min_rate_due_at + actual).saturating_sub(estimated);
        }
        if ticket.is_paced {
            self.window.release_bytes(flow, ticket.cost);
            *self.reading_bytes.entry(flow).or_default() -= ticket.cost;
            // A refusal is no larger than its request.
            if !matches!(reply, Message::Sync(SyncMessage::Refusal(_))) {
                self.window.record_reply(flow, (byte_count, cost), state.now());
            }
        }
        self.clients.entry(flow.peer).and_modify(|client| client.record_reply(state, cost));
        events.actions.push_back(Action::SendReply(ticket, reply));
    }

    pub fn handle_sent(&mut self, ticket: ReplyTicket) {
        *self.unsent_bytes.entry(ticket.get_flow()).or_default() -= ticket.cost;
    }

    /// Returns the bytes per second that are served at any delay. An authority is the source of last
    /// resort, so no peer can lower that below half the ledger's rate.
    fn compute_min_rate(&self, state: &State) -> f64 {
        // Reply sizes are divided by the result, so it must not tend to zero on an idle ledger.
        let idle_rate = if self.is_feed_congested {
            TUNING.min_cost_bytes as f64
        } else {
            MAX_CHUNK_BYTES as f64 / TUNING.queue_time.as_secs_f64()
        };
        let gain_rate = state.progress.get_ledger_rate() * (TUNING.required_pace - 1.0);
        let rate = idle_rate.max(2.0 * gain_rate);
        if state.is_authority() { rate } else { rate / 2.0 }
    }

    /// Dequeues the next request of `flow` if it continues the run of `position`, and the uplink is fast.
    /// An authority serves no runs, since the bound for catching up rests on its equal shares.
    fn continue_run(
        &mut self,
        state: &State,
        (flow, position): (FlowId, ChunkPosition),
    ) -> Option<(FlowId, DataRequest, bool)> {
        let client = &self.clients[&flow.peer];
        if state.is_authority()
            || self.budget.is_some()
            || !self.window.is_deep()
            || client.history.is_flooding(state.now())
            || client.get_quota_time() > state.now()
        {
            return None;
        }
        let (_, request) = self.queue.pop_if(|&other, request| {
            other == flow && matches!(*request, DataRequest::Chunk(next) if next > position && list_run(position).any(|member| member == next))
        })?;
        Some((flow, request, true))
    }

    /// Returns the next request that may start, and whether it is paced. Otherwise lowers `deadline` to
    /// when one may.
    fn dequeue_request(
        &mut self,
        state: &State,
        deadline: &mut Option<Duration>,
    ) -> Option<(FlowId, DataRequest, bool)> {
        let now = state.now();
        let spare_at = self.window.find_spare_time();
        if !self.queue.is_empty() {
            *deadline = find_next_deadline(now, [*deadline, spare_at]);
        }
        let has_capacity =
            self.window.has_capacity(1.0) || spare_at.is_some_and(|time| time <= now);
        let (flow_count, min_rate) = (self.queue.count_senders(), self.compute_min_rate(state));
        let budget_at = self.budget.as_ref().map_or(Duration::ZERO, TokenBucket::ready_at);
        let [budget_at, min_rate_due_at] = [budget_at, self.min_rate_due_at]
            .map(|time| time.saturating_sub(state.clock.paused_time));
        let find_start_time = |id: FlowId, is_paced: bool| {
            let (client, flow) = (&self.clients[&id.peer], self.window.get_flow(id));
            let is_idle = flow.unacknowledged_bytes == 0;
            let paced_at = if !is_paced {
                now
            } else if client.history.is_flooding(now) {
                // Hundreds of servers share a link between zones, so one reply from each overloads it.
                let pause = flow.latency.mul_f64(flow_count as f64 / TUNING.min_weight);
                (is_idle && has_capacity)
                    .then_some(flow.acknowledged_at + pause.min(TUNING.long_period))?
            } else if has_capacity && flow.overdue_count == 0 {
                now
            } else {
                // With a long path or a slow disk, one reply at a time is less than the minimum rate.
                let reading_bytes = self.reading_bytes.get(&id).copied().unwrap_or_default();
                let sent_bytes = flow.unacknowledged_bytes.saturating_sub(reading_bytes);
                let is_below_rate = compute_duration(sent_bytes, min_rate)
                    <= self.window.estimate_round_trip(state, id);
                (is_below_rate && flow.overdue_count == 0).then_some(min_rate_due_at)?
            };
            // A peer that reads slowly so holds a bounded amount of memory.
            let has_space =
                self.unsent_bytes.get(&id).is_none_or(|&bytes| bytes < MAX_WINDOW_BYTES as u64);
            has_space.then(|| paced_at.max(budget_at).max(client.get_quota_time()))
        };
        // A slow disk must not delay the replies that are in memory.
        let may_start = |request: &DataRequest| {
            let index = usize::from(is_archive_read(state, request));
            self.running_job_counts[index] < list_job_limits()[index]
                || matches!(*request, DataRequest::Chunk(position) if self.cache.contains(position))
        };
        let mut queues = [(&mut self.live_queue, false), (&mut self.queue, true)];
        if min_rate_due_at <= now {
            queues.reverse();
        }
        queues.into_iter().find_map(|(queue, is_paced)| {
            let is_closed = is_paced && !has_capacity;
            let earliest = if is_closed { budget_at.max(min_rate_due_at) } else { budget_at };
            if !queue.is_empty() && earliest > now {
                *deadline = find_next_deadline(now, [*deadline, Some(earliest)]);
                return None;
            }
            let (flow, request) = queue.pop_if(|&flow, request| {
                let start_time =
                    may_start(request).then(|| find_start_time(flow, is_paced)).flatten();
                *deadline = find_next_deadline(now, [*deadline, start_time]);
                start_time.is_some_and(|time| time <= now)
            })?;
            Some((flow, request, is_paced))
        })
    }
}

impl ReplyTicket {
    fn get_flow(&self) -> FlowId {
        FlowId { peer: self.peer, lane: self.lane }
    }
}

fn send_busy(events: &mut Events, peer: NodeId, request: DataRequest) {
    // Pulls are too large for the control lane, and their sender has a timeout.
    if !matches!(request, DataRequest::Updates { .. }) {
        events.send_message(peer, SyncMessage::Busy(request));
    }
}

/// Archive reads have their own limit, so that they delay no other reply. They wait for a network, like a
/// download, and may fill a deep pipeline.
fn list_job_limits() -> [usize; 2] {
    [TUNING.max_running_reads, TUNING.derive_deep_pipeline_bytes() as usize / MAX_CHUNK_BYTES]
}

fn is_archive_read(state: &State, request: &DataRequest) -> bool {
    let archived = CheckpointNumber(1)..=state.progress.pruned_through;
    state.is_authority()
        && request.get_history_checkpoint().is_some_and(|number| archived.contains(&number))
}

/// Limits a window to the size of a chunk or a fifth of a second of the `budget`, which a reply may exceed
/// by its whole size. A client accepts any window of the first one's length.
fn shorten_window(request: DataRequest, budget: Option<NonZeroU64>) -> DataRequest {
    let (&DataRequest::Window { first, length }, Some(budget)) = (&request, budget) else {
        return request;
    };
    let max_length = (budget.get() / 5).max(MAX_CHUNK_BYTES as u64) / (TUNING.min_cost_bytes / 2);
    DataRequest::Window { first, length: u64::from(length).min(max_length) as u16 }
}

/// A bucket passes its burst and one further reply beyond `bytes_per_second`. Together they take at
/// most a quarter of a second, unless that reply alone takes longer.
fn create_budget(bytes_per_second: u64) -> TokenBucket {
    let max_burst_bytes = (bytes_per_second / 4).saturating_sub(MAX_CHUNK_BYTES as u64);
    TokenBucket::new(bytes_per_second, max_burst_bytes.min(bytes_per_second / 10))
}

fn compute_duration(byte_count: u64, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_second)
}

/// Estimates a reply's size without reading the disk, erring on the high side.
fn estimate_reply_bytes(request: &DataRequest, progress: &Progress) -> u64 {
    let byte_count = match request {
        DataRequest::Window { first, length } => {
            let manifest_count = progress.verified.number.next().0.saturating_sub(first.0);
            manifest_count.min(MAX_WINDOW_MANIFESTS.min((*length).into()) as u64) as usize
                * TUNING.min_cost_bytes as usize
                / 2
        }
        DataRequest::Headers(range) => range.estimate_bytes() as usize,
        DataRequest::Chunk(_)
        | DataRequest::Evidence { .. }
        | DataRequest::Outcomes { .. }
        | DataRequest::Frames { .. }
        | DataRequest::SnapshotOffer
        | DataRequest::SnapshotPart { .. } => MAX_CHUNK_BYTES,
        DataRequest::Sketch { cell_count, .. } => {
            CellCount::new(*cell_count as usize).map_or(0, CellCount::byte_count)
        }
        DataRequest::DigestList { .. } => MAX_WINDOW_BYTES,
        DataRequest::Updates { digests, .. } => digests.len() * MAX_UPDATE_BYTES,
    };
    (byte_count as u64).max(TUNING.min_cost_bytes)
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{AuthorityIndex, CheckpointHeader, MirrorId, testing::TestLedger};
    use rand::SeedableRng;

    use super::*;
    use crate::fetch::tests::create_state;

    #[test]
    fn hung_archive_reads_leave_the_disk_reads_free() {
        let (mut state, mut events) = (create_state(&[]), Events::default());
        state.config.identity = TestLedger::new(1, 4, 2).derive_identity(AuthorityIndex(0)).into();
        state.progress.pruned_through = CheckpointNumber(100);
        let mut scheduler = UploadScheduler::new(&state.config, ChaCha8Rng::seed_from_u64(0));
        // The last ten ask for the first checkpoint on disk.
        for id in 0..110 {
            let request =
                DataRequest::Window { first: CheckpointNumber(101.min(id + 1).into()), length: 1 };
            let peer = MirrorId(id).into();
            assert!(scheduler.enqueue_request(&state, &mut events, (peer, false), request));
        }
        let mut counts = [0, 0];
        for _ in 0..1000 {
            state.clock.reading.monotonic += Duration::from_millis(10);
            for (ticket, _) in scheduler.advance(&state, &mut events, Vec::new()).0 {
                counts[usize::from(ticket.is_archive_read)] += 1;
            }
        }
        assert_eq!(counts, [8, 32]);
    }

    #[test]
    fn mirror_whose_reads_are_at_risk_declines_only_catch_ups_of_mirrors() {
        let cases = [
            (false, 0, 3, 3),
            (false, 0, 4, 2),
            (true, 0, 1, 3),
            (true, 0, 3, 2),
            (false, 200, 1, 3),
            (false, 200, 2, 2),
            (false, 250, 0, 2),
            (true, 0, 90, 3),
        ];
        for (is_starved, delay_ms, lag, expected_count) in cases {
            let (mut state, mut events) = (create_state(&[]), Events::default());
            let number = CheckpointNumber(1000);
            state.progress.record_stored(CheckpointHeader { number, ..state.progress.stored });
            state.clock.reading.monotonic = Duration::from_secs(10);
            let mut scheduler = UploadScheduler::new(&state.config, ChaCha8Rng::seed_from_u64(0));
            scheduler.advance(&state, &mut events, Vec::new());
            state.progress.raise_target(CheckpointNumber(number.0 + lag));
            for latency in [Duration::ZERO].into_iter().chain([Duration::from_millis(delay_ms); 7])
            {
                let (id, now) = (MirrorId(1).into(), state.now());
                state.peers.get_mut(id).unwrap().record_poll(now);
                state.clock.reading.monotonic += latency;
                state.peers.record_poll_reply(id, 1, now + latency);
            }
            state.clock.resumed_at = state.now() * u32::from(is_starved);
            let create_request =
                |first| DataRequest::Window { first: CheckpointNumber(first), length: 1 };
            let peers: [NodeId; 3] =
                [MirrorId(1).into(), MirrorId(2).into(), AuthorityIndex(0).into()];
            for (peer, first) in peers.into_iter().zip([1, 990, 1]) {
                scheduler.enqueue_request(
                    &state,
                    &mut events,
                    (peer, false),
                    create_request(first),
                );
            }
            let started = scheduler.advance(&state, &mut events, Vec::new()).0;
            assert_eq!(
                started.len(),
                expected_count,
                "starved {is_starved}, delay {delay_ms} ms, lag {lag}"
            );
            let is_declined = events.actions.iter().any(|action| {
                matches!(action, Action::Send(peer, Message::Sync(SyncMessage::Busy(_))) if *peer == peers[0])
            });
            assert_eq!(is_declined, expected_count == 2);
        }
    }

    #[test]
    fn idle_ledger_and_unused_uplink_leave_a_minimum_rate() {
        let mut state = create_state(&[]);
        state.config.identity = TestLedger::new(1, 4, 2).derive_identity(AuthorityIndex(0)).into();
        let mut scheduler = UploadScheduler::new(&state.config, ChaCha8Rng::seed_from_u64(0));
        assert_eq!(scheduler.compute_min_rate(&state), 655_360.0);
        scheduler.is_feed_congested = true;
        assert_eq!(scheduler.compute_min_rate(&state), TUNING.min_cost_bytes as f64);
    }
}
