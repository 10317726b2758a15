//! Runs the authority machine on tokio. It makes no decisions.

use std::{
    collections::HashMap, io, num::NonZeroUsize, sync::Arc, thread::available_parallelism,
    time::Duration,
};

use quorumsync_authority::{
    Action, Authority, AuthorityConfig, CERTIFICATE_TIMEOUT, Completion, SubmissionId,
    SubmissionResults,
};
use quorumsync_ordering::{
    Consensus, ConsensusConfig, ConsensusHandle, FinalizationVerifier, OrderingError,
    spawn_consensus_thread,
};
use quorumsync_storage::StorageError;
use quorumsync_transport::Outbound;
use quorumsync_types::{AuthorityPhase, AuthorityStatus, CheckpointNumber, Lease, Now};
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
    time::timeout,
};

use super::{
    AuthorityExecutor, AuthorityHandle,
    busy_times::{BusyTimeRecorder, WorkKind},
    handle::{EraChangeRequest, Submission},
};
use crate::{
    NodeContext, NodeError,
    clock::{read_clock, sleep_until},
    event_queues::EventReceiver,
    genesis_keys::load_keys,
    runtime::begin_batch,
    sync::SyncHandle,
    task::{create_status_timer, propagate_panic},
};

/// Further callers of [`AuthorityHandle::submit_updates`] wait. The machine takes each submission at once.
const MAX_QUEUED_SUBMISSIONS: usize = 256;
/// Thousands of mirrors send a small message every 100 us, and a wake-up costs more than the message does.
/// See journal/freshness-proofs.md.
const RELAY_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// How long a node outlives its consensus engine, for sync to find a fork.
const FORK_DETECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Creates the authority task. The future runs until storage or consensus fails.
pub(crate) fn start(
    context: Arc<NodeContext>,
    sync: SyncHandle,
    events: EventReceiver,
) -> Result<(AuthorityHandle, impl Future<Output = Result<(), NodeError>>), NodeError> {
    let (mut executor, machine) = create_executor_and_machine(&context)?;
    executor.starts_from_snapshot = context.starts_from_snapshot;
    let config = ConsensusConfig {
        committee: machine.get_committee().clone(),
        index: context.identity.node_id().as_authority().expect("identity is an authority's"),
        key: context.identity.key().clone(),
        seed: rand::random(),
    };
    let consensus = Consensus::open(&context.directory, config)?;
    let (submission_sender, submissions) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
    let (status, status_receiver) = watch::channel(machine.get_status());
    let (era_change_sender, era_changes) = mpsc::channel(1);
    let (archive_sender, archived_through) = watch::channel(CheckpointNumber::GENESIS);
    let (era_sender, new_eras) = watch::channel(());
    context.eras.add_observer(move |_| era_sender.send_replace(()));
    let executor = Arc::new(executor);
    let driver = Driver {
        machine,
        executor: executor.clone(),
        consensus: spawn_consensus_thread(consensus).map_err(NodeError::Runtime)?,
        sync,
        outbound: context.outbound.clone(),
        events,
        submissions,
        era_changes,
        new_eras,
        archived_through,
        replies: HashMap::new(),
        next_submission_id: 0,
        has_reported_fork: false,
        consensus_event_count: 0,
        jobs: JoinSet::new(),
        busy_times: Arc::default(),
        status,
    };
    Ok((
        AuthorityHandle {
            submissions: submission_sender,
            era_changes: era_change_sender,
            archived_through: archive_sender,
            status: status_receiver,
            admission: executor.get_admission_view(),
        },
        driver.run(),
    ))
}

fn create_executor_and_machine(
    context: &NodeContext,
) -> Result<(AuthorityExecutor, Authority), StorageError> {
    let config = AuthorityConfig {
        genesis: context.genesis.clone(),
        eras: context.eras.clone(),
        identity: context.identity.clone(),
        verifier: Arc::new(FinalizationVerifier),
        generate_seed: Box::new(|| UnwrapErr(SysRng).random()),
        certificate_timeout: CERTIFICATE_TIMEOUT,
        core_count: available_parallelism().unwrap_or(NonZeroUsize::MIN),
        max_direct_probes_per_s: context.settings.sync.get_max_direct_probes_per_s(),
    };
    let (path, genesis) = (context.settings.accounts.clone(), context.genesis.clone());
    let codec = context.codec.clone();
    let load_genesis_keys = move || {
        let keys = load_keys(&path, &genesis).map_err(io::Error::other)?;
        Ok(codec.set_genesis_keys(keys))
    };
    AuthorityExecutor::create_with_machine(
        config,
        &context.directory,
        context.store.clone(),
        load_genesis_keys,
        read_clock(),
    )
}

struct Driver {
    machine: Authority,
    executor: Arc<AuthorityExecutor>,
    consensus: ConsensusHandle,
    sync: SyncHandle,
    outbound: Arc<dyn Outbound>,
    events: EventReceiver,
    submissions: mpsc::Receiver<Submission>,
    era_changes: mpsc::Receiver<EraChangeRequest>,
    /// Changes whenever the table grows.
    new_eras: watch::Receiver<()>,
    archived_through: watch::Receiver<CheckpointNumber>,
    /// The submissions that the machine has not answered yet.
    replies: HashMap<SubmissionId, oneshot::Sender<SubmissionResults>>,
    next_submission_id: u64,
    has_reported_fork: bool,
    consensus_event_count: u64,
    jobs: JoinSet<Result<Completion, StorageError>>,
    busy_times: Arc<BusyTimeRecorder>,
    status: watch::Sender<AuthorityStatus>,
}

impl Driver {
    async fn run(mut self) -> Result<(), NodeError> {
        let (sync, status) = (self.sync.clone(), self.status.clone());
        let result = tokio::select! {
            biased;
            () = sync.wait_until_forked() => Ok(()),
            result = self.run_machine() => result,
        };
        // This stops consensus, and refuses messages and submissions.
        drop(self);
        match result {
            // The library promises nothing beyond f faults, so a fork may be the cause.
            Err(error @ NodeError::Ordering(OrderingError::Stopped)) => {
                timeout(FORK_DETECTION_TIMEOUT, sync.wait_until_forked()).await.or(Err(error))?
            }
            result => result?,
        }
        let mut status_timer = create_status_timer();
        loop {
            status.send_modify(|status| status.phase = AuthorityPhase::Halted);
            record_progress(&sync, &status.borrow(), 0);
            status_timer.tick().await;
        }
    }

    /// Returns `Ok` once the machine has reported a fork.
    async fn run_machine(&mut self) -> Result<(), NodeError> {
        let mut stored_through = self.sync.watch_stored_through();
        // Sync may have stored more since the machine read the store.
        stored_through.mark_changed();
        let mut certificates = self.sync.watch_received_certificate();
        certificates.mark_changed();
        self.new_eras.mark_changed();
        let (mut events, mut status_timer) = (Vec::new(), create_status_timer());
        self.advance_machine();
        while !self.has_reported_fork {
            let machine = &mut self.machine;
            let now;
            tokio::select! {
                () = self.events.receive_batch(&mut events) => {
                    now = read_clock();
                    events.drain(..).for_each(|event| machine.handle_network_event(now, event));
                }
                event = self.consensus.receive_event() => {
                    now = read_clock();
                    self.consensus_event_count += 1;
                    machine.handle_consensus_event(now, event?);
                }
                Some(result) = self.jobs.join_next() => {
                    now = read_clock();
                    machine.handle_completion(now, propagate_panic(result).await?);
                }
                Some(submission) = self.submissions.recv() => {
                    now = read_clock();
                    self.start_submission(now, submission);
                }
                Some((approved, reply)) = self.era_changes.recv() => {
                    now = read_clock();
                    // The client may have disconnected.
                    let _ = reply.send(machine.handle_era_change(now, approved));
                }
                Ok(()) = self.new_eras.changed() => {
                    now = read_clock();
                    machine.handle_new_era(now);
                }
                Ok(()) = stored_through.changed() => {
                    now = read_clock();
                    let number = *stored_through.borrow_and_update();
                    machine.handle_stored_through(now, number);
                }
                Ok(()) = certificates.changed() => {
                    now = read_clock();
                    if let Some(certificate) = certificates.borrow_and_update().clone() {
                        machine.handle_certificate(now, certificate);
                    }
                }
                _ = status_timer.tick() => {
                    now = read_clock();
                    machine.observe_sync_status(&self.sync.get_status(), *self.archived_through.borrow());
                    self.publish_status();
                }
                () = sleep_until(machine.get_deadline()) => now = read_clock(),
            }
            self.advance_machine();
            if self.machine.is_relaying() {
                begin_batch(RELAY_BATCH_INTERVAL);
            }
            self.busy_times.record_work(WorkKind::StateMachine, now.monotonic);
        }
        Ok(())
    }

    fn start_submission(&mut self, now: Now, Submission { client, bodies, reply }: Submission) {
        let id = SubmissionId(self.next_submission_id);
        self.next_submission_id += 1;
        self.replies.insert(id, reply);
        self.machine.handle_submission(now, id, client, bodies);
    }

    fn advance_machine(&mut self) {
        let now = read_clock();
        if self.machine.get_deadline() <= now.monotonic {
            self.machine.handle_timeout(now);
        }
        while !self.has_reported_fork
            && let Some(action) = self.machine.poll_action()
        {
            self.perform_action(action);
        }
    }

    fn publish_status(&self) {
        let busy_ms = self.busy_times.get_totals();
        let status = AuthorityStatus { busy_ms, ..self.machine.get_status() };
        record_progress(&self.sync, &status, self.consensus_event_count);
        self.status.send_replace(status);
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send(peer, message) => self.outbound.send(peer, message, Lease::default()),
            Action::Multicast(peers, message) => self.outbound.multicast(&peers, message),
            Action::Broadcast(message) => {
                self.outbound.multicast(self.machine.get_peers(), message)
            }
            Action::Consensus(command) => self.consensus.send_command(command),
            Action::Execute(job) => {
                let (executor, busy_times) = (self.executor.clone(), self.busy_times.clone());
                self.jobs.spawn_blocking(move || {
                    let (kind, start_time) = (WorkKind::from_job(&job), read_clock().monotonic);
                    let result = executor.execute(job);
                    if let Some(kind) = kind {
                        busy_times.record_work(kind, start_time);
                    }
                    result
                });
            }
            Action::AnswerSubmission(id, results) => {
                if let Some(reply) = self.replies.remove(&id) {
                    // The client may have disconnected.
                    let _ = reply.send(results);
                }
            }
            Action::StoreCheckpoints(window, chunks) => self.sync.store_checkpoint(window, chunks),
            Action::ObserveCertificate(certificate) => self.sync.observe_certificate(&certificate),
            Action::PublishFeed(batch) => self.sync.publish_feed(batch),
            Action::ReportEvidence(evidence) => self.sync.report_evidence(evidence),
            Action::ReportFork(record) => {
                self.has_reported_fork = true;
                self.sync.report_fork(record);
            }
            Action::ReportIncident(incident) => {
                let monitor = &self.sync.get_monitors().invalid_messages;
                monitor.record_incident(read_clock().monotonic, &incident);
                self.sync.report_incident(incident);
            }
        }
    }
}

fn record_progress(sync: &SyncHandle, status: &AuthorityStatus, consensus_event_count: u64) {
    let monitor = &sync.get_monitors().progress;
    monitor.record_authority_status(read_clock().monotonic, status, consensus_event_count);
}
