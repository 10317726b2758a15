//! How the other tasks of a node use the sync task.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use quorumsync_storage::StoreReader;
use quorumsync_sync::{Command, ProvenNonces, SyncMachine};
use quorumsync_types::{
    BehindCause, CheckpointNumber, FeedBatch, ForkRecord, Incident, Lease, Nonce, Now, SyncStatus,
    VerifiedCertificate, VerifiedChunk, VerifiedEvidence, VerifiedWindow,
};
use tokio::sync::{Notify, Semaphore, mpsc::UnboundedSender, watch};

use super::{NonceProof, expiring_watch::ExpiringWatch, proof_requests::ProofRequests};
use crate::{
    clock::{measure_clock_divergence, read_clock},
    health::TaskMonitors,
};

/// Bounds the queued feed batches and incidents. Further ones are dropped.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What a command counts as at least, so that the bound limits their number too.
const MIN_COMMAND_BYTES: usize = 1 << 10;

/// Reads the sync machine's published state, and sends it commands. Cloning is cheap.
///
/// The `wait_` methods have no timeout: the caller drops the future instead.
#[derive(Clone)]
pub struct SyncHandle(Arc<Shared>);

struct Shared {
    store: StoreReader,
    commands: UnboundedSender<(Command, Lease)>,
    queue_budget: Arc<Semaphore>,
    stored_through: watch::Sender<CheckpointNumber>,
    forked_at: watch::Sender<Option<CheckpointNumber>>,
    watermark: ExpiringWatch<CheckpointNumber>,
    fresh_time: ExpiringWatch<Now>,
    received_certificate: watch::Sender<Option<VerifiedCertificate>>,
    status: Mutex<SyncStatus>,
    monitors: TaskMonitors,
    /// The latest time, in nanoseconds, after which a read needs a probe. One value instead of a
    /// queue, so that the sync task's work does not grow with the read rate.
    probe_needed_after: AtomicU64,
    probe_requested: Notify,
    proof_requests: ProofRequests,
}

impl SyncHandle {
    pub(super) fn new(
        machine: &SyncMachine,
        store: StoreReader,
        commands: UnboundedSender<(Command, Lease)>,
    ) -> Self {
        Self(Arc::new(Shared {
            store,
            commands,
            queue_budget: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            stored_through: watch::Sender::new(machine.get_stored_through()),
            forked_at: watch::Sender::new(machine.get_forked_at()),
            watermark: ExpiringWatch::default(),
            fresh_time: ExpiringWatch::default(),
            received_certificate: watch::Sender::new(None),
            status: Mutex::new(machine.get_status()),
            monitors: TaskMonitors::default(),
            probe_needed_after: AtomicU64::new(0),
            probe_requested: Notify::new(),
            proof_requests: ProofRequests::default(),
        }))
    }

    /// Completes once the store holds every checkpoint that was certified before this call. It
    /// never completes on an authority.
    pub async fn wait_until_current(&self) {
        self.wait_until_fresh(Duration::ZERO).await;
    }

    /// Completes once the store holds every checkpoint that was certified more than
    /// `max_staleness` before this call.
    pub async fn wait_until_fresh(&self, max_staleness: Duration) {
        let now = read_clock();
        // The monotonic time after which `probe_time` must lie to be younger than `max_age`.
        let compute_cutoff = |probe_time: Now, max_age: Duration| {
            let divergence = measure_clock_divergence(probe_time, now);
            now.monotonic.saturating_sub(max_age.saturating_sub(divergence))
        };
        // Probing at half the allowed age spares a steady reader from ever waiting.
        let fresh_time = self.0.fresh_time.get_value().unwrap_or_default();
        let refresh_after = compute_cutoff(fresh_time, max_staleness / 2);
        if fresh_time.monotonic <= refresh_after {
            self.0.probe_needed_after.fetch_max(refresh_after.as_nanos() as u64, Ordering::SeqCst);
            self.0.probe_requested.notify_one();
        }
        let is_within_bound = |time: Now| time.monotonic > compute_cutoff(time, max_staleness);
        self.0.fresh_time.wait_for_value(is_within_bound).await;
    }

    /// Like [`Self::wait_until_current`], and returns the proof of it for whoever chose `nonce`.
    pub async fn wait_for_proof(&self, nonce: Nonce) -> NonceProof {
        let arrival_time = read_clock().monotonic;
        let proof = self.0.proof_requests.wait_for_proof(nonce).await;
        // The probe that carries the nonce is also the mirror's own.
        self.0.fresh_time.wait_for_value(|time| time.monotonic > arrival_time).await;
        proof
    }

    pub async fn wait_for_watermark(&self, number: CheckpointNumber) {
        self.0.watermark.wait_for_value(|watermark| watermark >= number).await;
    }

    pub async fn wait_until_stored(&self, number: CheckpointNumber) {
        wait_for_value(&self.0.stored_through, |stored_through| *stored_through >= number).await;
    }

    pub async fn wait_until_forked(&self) {
        wait_for_value(&self.0.forked_at, Option::is_some).await;
    }

    /// See [`SyncMachine::get_forked_at`].
    pub fn get_forked_at(&self) -> Option<CheckpointNumber> {
        *self.0.forked_at.borrow()
    }

    pub fn report_fork(&self, record: ForkRecord) {
        self.send_command(Command::ReportFork(record));
    }

    pub fn watch_stored_through(&self) -> watch::Receiver<CheckpointNumber> {
        self.0.stored_through.subscribe()
    }

    /// See [`SyncMachine::get_received_certificate`].
    pub fn watch_received_certificate(&self) -> watch::Receiver<Option<VerifiedCertificate>> {
        self.0.received_certificate.subscribe()
    }

    /// The heights are exact; the other fields may be a tenth of a second old.
    pub fn get_status(&self) -> SyncStatus {
        let status = self.0.status.lock().clone();
        // Reads answer from the store, which runs ahead of the machine. A status must not show a
        // lower watermark than an earlier read did.
        let has_watermark = self.0.watermark.get_value().is_some();
        let stored_through = self.0.store.get_stored_through();
        SyncStatus {
            watermark: has_watermark.then_some(stored_through),
            stored_through,
            oldest_checkpoint: self.0.store.get_pruned_through().to_oldest_held(),
            forked_at: self.get_forked_at(),
            verified_through: status.verified_through.max(stored_through),
            target: status.target.max(stored_through),
            ..status
        }
    }

    /// The authority task records in them too.
    pub(crate) fn get_monitors(&self) -> &TaskMonitors {
        &self.0.monitors
    }

    /// See [`Command::StoreCheckpoint`].
    pub fn store_checkpoint(&self, window: VerifiedWindow, chunks: Vec<VerifiedChunk>) {
        self.send_command(Command::StoreCheckpoint(window, chunks));
    }

    pub fn observe_certificate(&self, certificate: &VerifiedCertificate) {
        self.send_command(Command::ObserveCertificate(certificate.clone()));
    }

    pub fn publish_feed(&self, batch: FeedBatch) {
        let byte_count = batch.count_bytes() + batch.count_omitted_bytes();
        self.send_unless_full(byte_count, Command::PublishFeed(batch));
    }

    pub fn report_evidence(&self, evidence: VerifiedEvidence) {
        self.send_command(Command::ReportEvidence(evidence));
    }

    pub fn report_incident(&self, incident: Incident) {
        self.send_unless_full(incident.detail.len(), Command::ReportIncident(incident));
    }

    fn send_unless_full(&self, byte_count: usize, command: Command) {
        let cost = byte_count.clamp(MIN_COMMAND_BYTES, MAX_QUEUED_BYTES) as u32;
        if let Ok(permit) = self.0.queue_budget.clone().try_acquire_many_owned(cost) {
            let _ = self.0.commands.send((command, Lease::new(permit)));
        }
    }

    /// For commands that must not be lost. Each needs a new certificate or proof, or a retry timer.
    fn send_command(&self, command: Command) {
        // The channel closes only when the sync task has failed, which stops the node.
        let _ = self.0.commands.send((command, Lease::default()));
    }

    pub(super) async fn receive_probe_request(&self) -> Command {
        tokio::select! {
            () = self.0.probe_requested.notified() => Command::RequestProbe {
                after: Duration::from_nanos(self.0.probe_needed_after.load(Ordering::SeqCst)),
            },
            nonces = self.0.proof_requests.receive_nonces() => Command::RequestProof(nonces),
        }
    }

    pub(super) fn deliver_proof(&self, proven: ProvenNonces) {
        self.0.proof_requests.deliver_proof(proven);
    }

    pub(super) fn publish_progress(&self, machine: &SyncMachine) {
        publish_value(&self.0.forked_at, machine.get_forked_at());
        publish_value(&self.0.stored_through, machine.get_stored_through());
        publish_value(&self.0.received_certificate, machine.get_received_certificate().cloned());
        self.0.watermark.publish_value(machine.get_watermark(), machine.get_input_time());
        self.0.fresh_time.publish_value(machine.get_fresh_reading(), machine.get_input_time());
    }

    pub(super) fn publish_status(&self, status: SyncStatus) {
        let (now, is_current) =
            (read_clock(), status.watermark.is_some() && status.behind.is_none());
        let timestamp_ms = is_current.then(|| self.0.store.get_stored_header().timestamp_ms);
        self.0.monitors.mirror_clock.record_checkpoint(now, timestamp_ms);
        self.0.monitors.progress.record_sync_status(now.monotonic, &status);
        // A mirror that follows the ledger is briefly catching up after every checkpoint.
        let get_fault =
            |status: &SyncStatus| status.behind.filter(|&cause| cause != BehindCause::CatchingUp);
        let fault = get_fault(&status);
        let previous = std::mem::replace(&mut *self.0.status.lock(), status);
        match (get_fault(&previous), fault) {
            (earlier, Some(cause)) if earlier != fault => tracing::info!(%cause, "behind"),
            (Some(cause), None) => tracing::info!(%cause, "a cause of being behind has ended"),
            _ => {}
        }
    }
}

fn publish_value<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value) != *current);
}

async fn wait_for_value<T>(sender: &watch::Sender<T>, condition: impl FnMut(&T) -> bool) {
    sender
        .subscribe()
        .wait_for(condition)
        .await
        .expect("the borrowed sender keeps the channel open");
}
