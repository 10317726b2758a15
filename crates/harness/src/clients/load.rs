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
use crate::record::{Inclusion, Receipt, Record, Submission};
use crate::scenario::Load;

/// Updates are signed, and released for sending, in slices of this length.
const SLICE_S: f64 = 0.005;
const MAX_SIGNED_SLICES: usize = 200;

/// Each reply costs a certificate verification, so updates for one authority share a request.
const SLICES_PER_BATCH: u64 = 20;
/// Shifts each authority's batches against those of the previous one, as clients are independent.
const BATCH_OFFSET_SLICES: u64 = 7;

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
        let batch_number = (find_due_slice(plan) / SLICES_PER_BATCH) as usize;
        (batch_number + plan.authority_index) % self.sender_count == self.rank
    }

    fn is_recorded(self) -> bool {
        self.rank == 0
    }
}

/// Returns the number of the slice at whose end the batch of `plan` is due.
fn find_due_slice(plan: &UpdatePlan) -> u64 {
    let offset = plan.authority_index as u64 * BATCH_OFFSET_SLICES;
    let slice_number = (plan.scheduled_s / SLICE_S) as u64 + 1;
    (slice_number + offset).next_multiple_of(SLICES_PER_BATCH) - offset
}

struct PlannedUpdate {
    plan: UpdatePlan,
    /// `None` if another host sends the update.
    signed: Option<(UpdateDigest, Bytes)>,
}

#[derive(Clone, Default)]
struct Batch {
    updates: Vec<Update>,
    /// The index of each update in the record's submissions.
    submission_indexes: Vec<usize>,
    /// The index of each sampled update in the record's visibility samples.
    sample_indexes: Vec<usize>,
    /// That of the first update.
    due_slice: Option<u64>,
}

/// Returns once every update has a result and every sampled one is visible.
pub async fn run_load(recorder: Arc<Recorder>, share: LoadShare) {
    let (slice_sender, mut slices) = mpsc::channel(MAX_SIGNED_SLICES);
    let mut dispatcher = Dispatcher::new(recorder.clone(), share);
    let timeline = recorder.timeline;
    tokio::task::spawn_blocking(move || sign_slices(&recorder, share, &slice_sender));
    while let Some((slice_number, updates)) = slices.recv().await {
        timeline.sleep_until(slice_number as f64 * SLICE_S).await;
        dispatcher.dispatch_updates(updates);
        dispatcher.flush_batches(slice_number);
    }
    dispatcher.flush_batches(u64::MAX);
    dispatcher.submissions.join_all().await;
    dispatcher.visibility.wait_for_samples().await;
}

/// Computes the digests of the updates that other hosts sent, which the checker needs. Signing them
/// during the load would take the cores that time it.
pub fn add_missing_digests(recorder: &Recorder, share: LoadShare, record: &mut Record) {
    const UPDATES_PER_ROUND: usize = 1 << 16;
    if share.sender_count == 1 {
        return;
    }
    let plans = draw_slices(recorder).flat_map(|(_, plans)| plans).take(record.submissions.len());
    let mut missing = plans.enumerate().filter(|(_, plan)| !share.contains_update(plan)).peekable();
    while missing.peek().is_some() {
        let round = Vec::from_iter(missing.by_ref().take(UPDATES_PER_ROUND)).into_par_iter();
        let digests: Vec<_> = round
            .map(|(index, plan)| {
                (index, UpdateDigest::compute(&plan.sign_update(&recorder.ledger)))
            })
            .collect();
        for (index, digest) in digests {
            record.submissions[index].digest = digest;
        }
    }
}

/// Iterates over the slices of the workload with their numbers, which start at 1.
fn draw_slices(recorder: &Recorder) -> impl Iterator<Item = (u64, Vec<UpdatePlan>)> {
    let mut workload = Workload::new(&recorder.scenario, recorder.timeline.start_unix_ms);
    let slice_count = (recorder.scenario.duration_s / SLICE_S).ceil() as u64;
    (1..=slice_count).map(move |number| (number, workload.draw_plans(number as f64 * SLICE_S)))
}

/// Signs ahead of the schedule, and sends each slice with its number.
fn sign_slices(
    recorder: &Recorder,
    share: LoadShare,
    slices: &mpsc::Sender<(u64, Vec<PlannedUpdate>)>,
) {
    // Below this many signatures, waking another thread costs more than it saves.
    const MIN_UPDATES_PER_THREAD: usize = 16;
    let sign_update = |plan: UpdatePlan| {
        let bytes = share.contains_update(&plan).then(|| plan.sign_update(&recorder.ledger));
        PlannedUpdate { plan, signed: bytes.map(|bytes| (UpdateDigest::compute(&bytes), bytes)) }
    };
    for (slice_number, mut plans) in draw_slices(recorder) {
        plans.retain(|plan| share.is_recorded() || share.contains_update(plan));
        let plans = plans.into_par_iter().with_min_len(MIN_UPDATES_PER_THREAD);
        if slices.blocking_send((slice_number, plans.map(sign_update).collect())).is_err() {
            return;
        }
    }
}

struct Dispatcher {
    recorder: Arc<Recorder>,
    share: LoadShare,
    /// By the index of the authority to try first.
    batches: Vec<Batch>,
    submissions: JoinSet<()>,
    visibility: VisibilitySampler,
}

impl Dispatcher {
    fn new(recorder: Arc<Recorder>, share: LoadShare) -> Self {
        Self {
            share,
            batches: vec![Batch::default(); recorder.scenario.cluster.authorities.into()],
            submissions: JoinSet::new(),
            visibility: VisibilitySampler::new(recorder.clone()),
            recorder,
        }
    }

    fn dispatch_updates(&mut self, updates: Vec<PlannedUpdate>) {
        let first_index = {
            let submissions = &mut self.recorder.record.lock().submissions;
            submissions.extend(updates.iter().map(|PlannedUpdate { plan, signed }| {
                let UpdatePlan { id, kind, scheduled_s, .. } = *plan;
                let digest = signed.as_ref().map(|&(digest, _)| digest).unwrap_or_default();
                Submission { id, digest, kind, scheduled_s, receipt: None }
            }));
            submissions.len() - updates.len()
        };
        for (PlannedUpdate { plan, signed }, submission_index) in
            updates.into_iter().zip(first_index..)
        {
            if let Some((_, bytes)) = signed {
                self.dispatch_update(&plan, submission_index, bytes);
            }
        }
    }

    fn dispatch_update(&mut self, plan: &UpdatePlan, submission_index: usize, bytes: Bytes) {
        let Ok(update) = Update::parse(bytes.clone()) else {
            return self.post_malformed_update(plan.authority_index, bytes);
        };
        let batch = &mut self.batches[plan.authority_index];
        if self.share.is_recorded() {
            batch.sample_indexes.extend(self.visibility.sample_update(plan, submission_index));
        }
        batch.updates.push(update);
        batch.submission_indexes.push(submission_index);
        batch.due_slice.get_or_insert_with(|| find_due_slice(plan));
    }

    /// Submits the batches that are due at the end of the slice `slice_number`.
    fn flush_batches(&mut self, slice_number: u64) {
        while self.submissions.try_join_next().is_some() {}
        let congestion =
            self.submissions.len() as f64 / (CONGESTED_BATCH_COUNT * self.batches.len()) as f64;
        let delay_slices = (SLICES_PER_BATCH as f64 * congestion.powi(2)) as u64;
        for authority_index in 0..self.batches.len() {
            let batch = &mut self.batches[authority_index];
            if let Some(due_slice) =
                batch.due_slice.filter(|due_slice| due_slice + delay_slices <= slice_number)
            {
                let batch = std::mem::take(batch);
                self.submit_batch(authority_index, batch, due_slice as f64 * SLICE_S);
            }
        }
    }

    fn submit_batch(&mut self, authority_index: usize, batch: Batch, due_s: f64) {
        let Batch { updates, submission_indexes, sample_indexes, .. } = batch;
        let recorder = self.recorder.clone();
        self.submissions.spawn(async move {
            record_send_time(&recorder, due_s, &sample_indexes);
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
fn record_send_time(recorder: &Recorder, due_s: f64, sample_indexes: &[usize]) {
    let mut record = recorder.record.lock();
    let sent_s = recorder.timeline.read_time_s();
    let max_delay_s = record.load_delays_s.entry(due_s as u64).or_default();
    *max_delay_s = max_delay_s.max(sent_s - due_s);
    for &index in sample_indexes {
        if let Some(sample) = record.visibility_samples.get_mut(index) {
            sample.sent_s = sent_s;
        }
    }
}
