//! Submits the workload through the client library, in an open loop.

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_client::IndexedResult;
use quorumsync_types::{AuthorityIndex, Update, UpdateDigest};
use rayon::prelude::*;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::Recorder;
use super::visibility::VisibilitySampler;
use super::workload::{UpdatePlan, Workload};
use crate::record::{Inclusion, Receipt, Submission};
use crate::scenario::Load;

/// Updates are signed, and released for sending, in slices of this length.
const SLICE_S: f64 = 0.005;
const MAX_SIGNED_SLICES: usize = 200;

/// Each reply costs a certificate verification, so updates for one authority share a request.
const BATCH_INTERVAL_S: f64 = 0.1;

/// With this many batches per authority unanswered the interval is doubled, and it grows with their
/// square. A stalled cluster so gets the same load in larger batches, and the retries of many small
/// ones do not take the CPU that the nodes need to recover.
const CONGESTED_BATCH_COUNT: usize = 15;

/// The part of the load that one host sends. All hosts draw the same workload.
#[derive(Clone, Copy, Debug)]
pub struct LoadShare {
    /// The host's rank among the senders. Host 0, which keeps the record, has rank 0.
    rank: usize,
    sender_count: usize,
}

impl LoadShare {
    /// Returns `None` if the host sends nothing.
    pub fn new(load: &Load, host_index: usize, host_count: usize) -> Option<Self> {
        let is_selected =
            |&index: &usize| load.hosts.as_ref().is_some_and(|hosts| hosts.contains(index as u32));
        let senders: Vec<_> =
            std::iter::once(0).chain((1..host_count).filter(is_selected)).collect();
        Some(Self { rank: senders.binary_search(&host_index).ok()?, sender_count: senders.len() })
    }

    /// The senders take turns at each authority's batches, which so keep their size.
    pub fn contains_update(self, plan: &UpdatePlan) -> bool {
        let batch_number = (plan.scheduled_s / BATCH_INTERVAL_S) as usize;
        (batch_number + plan.authority_index) % self.sender_count == self.rank
    }

    fn is_recorded(self) -> bool {
        self.rank == 0
    }
}

struct SignedUpdate {
    plan: UpdatePlan,
    digest: UpdateDigest,
    bytes: Bytes,
}

#[derive(Clone, Default)]
struct Batch {
    updates: Vec<Update>,
    /// The index of each update in the record's submissions.
    submission_indexes: Vec<usize>,
    /// [`BATCH_INTERVAL_S`] after the scheduled time of the first update.
    due_s: Option<f64>,
}

/// Returns once every update has a result and every sampled one is visible.
pub async fn run_load(recorder: Arc<Recorder>, share: LoadShare) {
    let (slice_sender, mut slices) = mpsc::channel(MAX_SIGNED_SLICES);
    let mut dispatcher = Dispatcher::new(recorder.clone(), share);
    let timeline = recorder.timeline;
    tokio::task::spawn_blocking(move || sign_slices(&recorder, share, &slice_sender));
    while let Some((end_s, updates)) = slices.recv().await {
        timeline.sleep_until(end_s).await;
        updates.into_iter().for_each(|update| dispatcher.dispatch_update(update));
        if end_s >= dispatcher.next_flush_s {
            dispatcher.flush_batches(end_s);
        }
    }
    dispatcher.flush_batches(timeline.read_time_s());
    dispatcher.submissions.join_all().await;
    dispatcher.visibility.wait_for_samples().await;
}

/// Signs ahead of the schedule, and sends each slice with the time at which it ends.
fn sign_slices(
    recorder: &Recorder,
    share: LoadShare,
    slices: &mpsc::Sender<(f64, Vec<SignedUpdate>)>,
) {
    // Below this many signatures, waking another thread costs more than it saves.
    const MIN_UPDATES_PER_THREAD: usize = 16;
    let mut workload = Workload::new(&recorder.scenario, recorder.timeline.start_unix_ms);
    let sign_update = |plan: UpdatePlan| {
        let bytes = plan.sign_update(&recorder.ledger);
        SignedUpdate { plan, digest: UpdateDigest::compute(&bytes), bytes }
    };
    let slice_count = (recorder.scenario.duration_s / SLICE_S).ceil() as u64;
    for end_s in (1..=slice_count).map(|number| number as f64 * SLICE_S) {
        let mut plans = workload.draw_plans(end_s);
        // The checker needs the digest of every update.
        plans.retain(|plan| share.is_recorded() || share.contains_update(plan));
        let plans = plans.into_par_iter().with_min_len(MIN_UPDATES_PER_THREAD);
        if slices.blocking_send((end_s, plans.map(sign_update).collect())).is_err() {
            return;
        }
    }
}

struct Dispatcher {
    recorder: Arc<Recorder>,
    share: LoadShare,
    /// By the index of the authority to try first.
    batches: Vec<Batch>,
    next_flush_s: f64,
    submissions: JoinSet<()>,
    visibility: VisibilitySampler,
}

impl Dispatcher {
    fn new(recorder: Arc<Recorder>, share: LoadShare) -> Self {
        Self {
            share,
            batches: vec![Batch::default(); recorder.scenario.cluster.authorities.into()],
            next_flush_s: 0.0,
            submissions: JoinSet::new(),
            visibility: VisibilitySampler::new(recorder.clone()),
            recorder,
        }
    }

    fn dispatch_update(&mut self, SignedUpdate { plan, digest, bytes }: SignedUpdate) {
        let UpdatePlan { id, kind, scheduled_s, authority_index, .. } = plan;
        let submission_index = {
            let submissions = &mut self.recorder.record.lock().submissions;
            submissions.push(Submission { id, digest, kind, scheduled_s, receipt: None });
            submissions.len() - 1
        };
        if !self.share.contains_update(&plan) {
            return;
        }
        let Ok(update) = Update::parse(bytes.clone()) else {
            return self.post_malformed_update(authority_index, bytes);
        };
        if self.share.is_recorded() {
            self.visibility.sample_update(&plan);
        }
        let batch = &mut self.batches[authority_index];
        batch.updates.push(update);
        batch.submission_indexes.push(submission_index);
        batch.due_s.get_or_insert(scheduled_s + BATCH_INTERVAL_S);
    }

    fn flush_batches(&mut self, now_s: f64) {
        while self.submissions.try_join_next().is_some() {}
        let congestion =
            self.submissions.len() as f64 / (CONGESTED_BATCH_COUNT * self.batches.len()) as f64;
        self.next_flush_s = now_s + BATCH_INTERVAL_S * (1.0 + congestion.powi(2));
        for authority_index in 0..self.batches.len() {
            let batch = std::mem::take(&mut self.batches[authority_index]);
            self.submit_batch(authority_index, batch);
        }
    }

    fn submit_batch(&mut self, authority_index: usize, batch: Batch) {
        let Batch { updates, submission_indexes, due_s: Some(due_s) } = batch else { return };
        let recorder = self.recorder.clone();
        self.submissions.spawn(async move {
            record_delay(&recorder, due_s);
            let record_results = |results: Vec<IndexedResult>| {
                let received_s = recorder.timeline.read_time_s();
                let submissions = &mut recorder.record.lock().submissions;
                for (index, result) in results {
                    // The record is empty once the checker has taken it.
                    let submission = submissions.get_mut(submission_indexes[index]);
                    if let (Some(submission), Ok(receipt)) = (submission, result) {
                        let inclusion =
                            Inclusion { checkpoint: receipt.checkpoint, outcome: receipt.outcome };
                        submission.receipt = Some(Receipt { received_s, inclusion });
                        recorder.observe_checkpoint(receipt.checkpoint);
                        let era = receipt.proof.checkpoint.get_header().era;
                        recorder.receipts.lock().entry(era).or_insert(receipt);
                    }
                }
            };
            let members =
                recorder.scenario.list_members(recorder.ledger.eras.get_current().number());
            let first_index = Some(members[authority_index % members.len()].into());
            recorder.client.submit_with_callback(first_index, &updates, record_results).await;
        });
    }

    /// The library's retry loop takes only well-formed updates, so this one is posted once. The
    /// checker verifies that it is never saved, whatever the reply.
    fn post_malformed_update(&mut self, authority_index: usize, bytes: Bytes) {
        let authority = self.recorder.nodes[&AuthorityIndex(authority_index as u16).into()].clone();
        self.submissions.spawn(async move {
            super::recorder::await_reply(authority.post_updates(vec![bytes], false)).await;
        });
    }
}

/// Reads the clock under the record's lock, so that the wait for it counts.
fn record_delay(recorder: &Recorder, due_s: f64) {
    let mut record = recorder.record.lock();
    let max_delay_s = record.load_delays_s.entry(due_s as u64).or_default();
    *max_delay_s = max_delay_s.max(recorder.timeline.read_time_s() - due_s);
}
