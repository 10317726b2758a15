//! Clients' updates on their way into the stream, shared fairly between clients.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use quorumsync_types::{FairQueue, FairQueueLimits, MAX_UPDATE_BYTES, Update, UpdateDigest};

use crate::{ClientId, Limits, Rejection};

const CLIENT_LIMITS: FairQueueLimits = FairQueueLimits { max_items: 32_768, max_cost: 8 << 20 };
/// The bound on all clients' queues together. Beyond either bound, an update is rate limited.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// How long an update waits for a full stream. A client below its fair share is served within it.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

/// Chosen by the caller of [`crate::Authority::handle_submission`], and unique per call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

/// Identifies one update of one submission.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ResultSlot {
    pub client: ClientId,
    submission: SubmissionId,
    index: usize,
}

/// One result per submitted update, in order.
pub type SubmissionResults = Vec<Result<(), Rejection>>;

struct QueuedUpdate {
    slot: ResultSlot,
    digest: UpdateDigest,
    update: Update,
    deadline: Duration,
}

struct OpenSubmission {
    results: SubmissionResults,
    unresolved_count: usize,
}

/// Queues updates per client, and collects each submission's results.
pub(crate) struct Intake {
    /// An update costs the greater of its bytes and `base_cost`, which is its share of whichever
    /// limit of the stream it uses most. A `None` behind it carries the cost beyond `base_cost`, so
    /// that a large update delays its client's next one, and does not time out itself.
    queue: FairQueue<ClientId, Option<QueuedUpdate>>,
    /// The stream's bytes per update.
    base_cost: u64,
    queued_byte_count: usize,
    open_submissions: BTreeMap<SubmissionId, OpenSubmission>,
    finished_submissions: VecDeque<(SubmissionId, SubmissionResults)>,
}

impl Intake {
    pub fn new(limits: &Limits) -> Self {
        Self {
            queue: FairQueue::new(CLIENT_LIMITS),
            base_cost: compute_base_cost(limits),
            queued_byte_count: 0,
            open_submissions: BTreeMap::new(),
            finished_submissions: VecDeque::new(),
        }
    }

    pub fn set_limits(&mut self, limits: &Limits) {
        self.base_cost = compute_base_cost(limits);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// An update that `is_pending` is accepted at once, since its digest shows that it has passed a
    /// check. After a refusal its client would have another authority commit it again.
    pub fn add_submission(
        &mut self,
        now: Duration,
        submission: SubmissionId,
        client: ClientId,
        bodies: Vec<Bytes>,
        mut is_pending: impl FnMut(&UpdateDigest) -> bool,
    ) {
        let (mut results, mut unresolved_count) = (vec![Ok(()); bodies.len()], 0);
        let updates = UpdateDigest::compute_all(&bodies).into_iter().zip(bodies).enumerate();
        for (index, (digest, body)) in updates.filter(|(_, (digest, _))| !is_pending(digest)) {
            results[index] =
                self.enqueue_update(now, ResultSlot { client, submission, index }, digest, body);
            unresolved_count += usize::from(results[index].is_ok());
        }
        if unresolved_count == 0 {
            self.finished_submissions.push_back((submission, results));
        } else {
            self.open_submissions.insert(submission, OpenSubmission { results, unresolved_count });
        }
    }

    fn enqueue_update(
        &mut self,
        now: Duration,
        slot: ResultSlot,
        digest: UpdateDigest,
        body: Bytes,
    ) -> Result<(), Rejection> {
        let (client, byte_count) = (slot.client, body.len());
        let update = Update::parse(body).map_err(Rejection::Malformed)?;
        // Sustained floods so settle at half of the bound, which leaves capacity for new clients.
        let share = MAX_QUEUED_BYTES / 2 / self.queue.count_senders().max(1);
        let queued_cost = self.queue.get_total_cost(&client);
        if queued_cost > share as u64
            || queued_cost + byte_count as u64 > CLIENT_LIMITS.max_cost
            || self.queue.count_items(&client) + 2 > CLIENT_LIMITS.max_items
            || self.queued_byte_count + byte_count > MAX_QUEUED_BYTES
        {
            return Err(Rejection::RateLimited);
        }
        let queued = QueuedUpdate { slot, digest, update, deadline: now + QUEUE_TIMEOUT };
        self.queue
            .push(client, self.base_cost, Some(queued))
            .map_err(|_| Rejection::RateLimited)?;
        if let excess_cost @ 1.. = (byte_count as u64).saturating_sub(self.base_cost) {
            // `CLIENT_LIMITS` were checked above.
            let _ = self.queue.push(client, excess_cost, None);
        }
        self.queued_byte_count += byte_count;
        Ok(())
    }

    /// Dequeues by fair queueing over the eligible clients. The caller must resolve each slot.
    pub fn drain_updates(
        &mut self,
        is_eligible: impl Fn(&ClientId) -> bool,
    ) -> impl Iterator<Item = (ResultSlot, UpdateDigest, Update)> {
        let items = self.queue.drain_if(move |client, _| is_eligible(client));
        items.filter_map(|(_, queued)| queued).map(
            |QueuedUpdate { slot, digest, update, .. }| {
                self.queued_byte_count -= update.bytes().len();
                (slot, digest, update)
            },
        )
    }

    /// Rate limits the updates that have been queued for longer than [`QUEUE_TIMEOUT`].
    pub fn reject_overdue(&mut self, now: Duration) {
        let clients: Vec<_> = self.queue.senders().map(|(client, _)| *client).collect();
        let mut overdue_slots = Vec::new();
        for client in clients {
            let mut is_overdue = false;
            self.queue.retain(&client, |queued| {
                // An excess cost is dropped only with its update.
                let Some(queued) = queued else { return !is_overdue };
                is_overdue = queued.deadline <= now;
                if is_overdue {
                    self.queued_byte_count -= queued.update.bytes().len();
                    overdue_slots.push(queued.slot);
                }
                !is_overdue
            });
        }
        for slot in overdue_slots {
            self.resolve_slot(slot, Err(Rejection::RateLimited));
        }
    }

    pub fn reject_all(&mut self, rejection: &Rejection) {
        for (slot, ..) in Vec::from_iter(self.drain_updates(|_| true)) {
            self.resolve_slot(slot, Err(rejection.clone()));
        }
    }

    pub fn resolve_slot(&mut self, slot: ResultSlot, result: Result<(), Rejection>) {
        let Some(open) = self.open_submissions.get_mut(&slot.submission) else { return };
        open.results[slot.index] = result;
        open.unresolved_count -= 1;
        if open.unresolved_count == 0
            && let Some(finished) = self.open_submissions.remove(&slot.submission)
        {
            self.finished_submissions.push_back((slot.submission, finished.results));
        }
    }

    /// Returns a submission all of whose updates have a result.
    pub fn pop_finished(&mut self) -> Option<(SubmissionId, SubmissionResults)> {
        self.finished_submissions.pop_front()
    }
}

fn compute_base_cost(Limits { stream_rate: rate, .. }: &Limits) -> u64 {
    rate.byte_count.div_ceil(rate.update_count).min(MAX_UPDATE_BYTES as u64)
}
