//! Runs the authority machine on tokio. It makes no decisions.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use quorumsync_authority::{
    Action, Authority, AuthorityConfig, Completion, Job, SubmissionId, SubmissionResults,
};
use quorumsync_ordering::{
    Consensus, ConsensusConfig, ConsensusHandle, SimplexVerifier, spawn_consensus_thread,
};
use quorumsync_storage::StorageError;
use quorumsync_transport::Outbound;
use quorumsync_types::{AuthorityStatus, Lease, NetworkEvent, NodeId};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

use super::{AuthorityExecutor, AuthorityHandle, handle::Submission};
use crate::{
    NodeContext, NodeError,
    clock::{read_clock, sleep_until},
    files::read_accounts,
    sync::SyncHandle,
    task::{MAX_EVENT_BATCH, STATUS_INTERVAL, propagate_panic},
};

/// Further callers of [`AuthorityHandle::submit`] wait. The machine takes each submission at once.
const MAX_QUEUED_SUBMISSIONS: usize = 256;
/// A job that takes this long delays a view, which is worth a line in the log.
const SLOW_JOB_DURATION: Duration = Duration::from_millis(250);

/// Creates the authority task. The future runs until storage or consensus fails, or `events` closes.
pub fn start(
    context: Arc<NodeContext>,
    sync: SyncHandle,
    events: mpsc::UnboundedReceiver<NetworkEvent>,
) -> Result<(AuthorityHandle, impl Future<Output = Result<(), NodeError>>), NodeError> {
    let (executor, machine) = create_executor_and_machine(&context)?;
    let config = ConsensusConfig {
        committee: context.committee.clone(),
        key: context.identity.key().clone(),
        seed: rand::random(),
    };
    let consensus = Consensus::open(&context.directory, config)?;
    let (submission_sender, submissions) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
    let (status, status_receiver) = watch::channel(machine.get_status());
    let authorities = context.committee.indexes().map(NodeId::from);
    let driver = Driver {
        machine,
        executor: Arc::new(executor),
        consensus: spawn_consensus_thread(consensus).map_err(NodeError::Runtime)?,
        sync,
        outbound: context.outbound.clone(),
        peers: authorities.filter(|&peer| peer != context.identity.node_id()).collect(),
        events,
        submissions,
        replies: HashMap::new(),
        next_submission_id: 0,
        jobs: JoinSet::new(),
        status,
        status_due_at: Duration::ZERO,
    };
    Ok((AuthorityHandle { submissions: submission_sender, status: status_receiver }, driver.run()))
}

fn create_executor_and_machine(
    context: &NodeContext,
) -> Result<(AuthorityExecutor, Authority), StorageError> {
    let config = AuthorityConfig {
        genesis: context.genesis.clone(),
        identity: context.identity.clone(),
        verifier: Arc::new(SimplexVerifier::new(context.committee.clone())),
        seed: rand::random(),
    };
    let (path, genesis) = (context.settings.accounts.clone(), context.genesis.clone());
    AuthorityExecutor::create_with_machine(
        config,
        &context.directory,
        context.store.clone(),
        move || Ok(read_accounts(&path, &genesis).map_err(io::Error::other)?.keys),
        read_clock(),
    )
}

fn run_job(executor: &AuthorityExecutor, job: Job) -> Result<Completion, StorageError> {
    let kind = match job {
        Job::CheckSubmissions(_) | Job::CheckCommitments(_) => "signature check",
        Job::Build(_) => "checkpoint build",
        Job::Write(_) => "log write",
        Job::Replay | Job::Compact(_) => return executor.execute(job),
    };
    let start_time = read_clock().monotonic;
    let result = executor.execute(job);
    let duration = read_clock().monotonic - start_time;
    if duration >= SLOW_JOB_DURATION {
        tracing::warn!(duration_ms = duration.as_millis(), "slow {kind}");
    }
    result
}

struct Driver {
    machine: Authority,
    executor: Arc<AuthorityExecutor>,
    consensus: ConsensusHandle,
    sync: SyncHandle,
    outbound: Arc<dyn Outbound>,
    /// All other authorities.
    peers: Vec<NodeId>,
    events: mpsc::UnboundedReceiver<NetworkEvent>,
    submissions: mpsc::Receiver<Submission>,
    /// The submissions that the machine has not answered yet.
    replies: HashMap<SubmissionId, oneshot::Sender<SubmissionResults>>,
    next_submission_id: u64,
    jobs: JoinSet<Result<Completion, StorageError>>,
    status: watch::Sender<AuthorityStatus>,
    status_due_at: Duration,
}

impl Driver {
    async fn run(mut self) -> Result<(), NodeError> {
        let mut stored_through = self.sync.watch_stored_through();
        // Sync may have stored more since the machine read the store.
        stored_through.mark_changed();
        let mut events = Vec::new();
        loop {
            self.advance_machine();
            let machine = &mut self.machine;
            tokio::select! {
                event_count = self.events.recv_many(&mut events, MAX_EVENT_BATCH) => {
                    if event_count == 0 {
                        return Ok(());
                    }
                    let now = read_clock();
                    events.drain(..).for_each(|event| machine.handle_network_event(now, event));
                }
                event = self.consensus.receive_event() => {
                    machine.handle_consensus_event(read_clock(), event?);
                }
                Some(result) = self.jobs.join_next() => {
                    let completion = propagate_panic(result).await?;
                    machine.handle_completion(read_clock(), completion);
                }
                Some(submission) = self.submissions.recv() => self.start_submission(submission),
                Ok(()) = stored_through.changed() => {
                    let number = *stored_through.borrow_and_update();
                    machine.handle_stored_through(read_clock(), number);
                }
                () = sleep_until(machine.get_deadline()) => {}
            }
        }
    }

    fn start_submission(&mut self, Submission { client, bodies, reply }: Submission) {
        let id = SubmissionId(self.next_submission_id);
        self.next_submission_id += 1;
        self.replies.insert(id, reply);
        self.machine.handle_submission(read_clock(), id, client, bodies);
    }

    fn advance_machine(&mut self) {
        let now = read_clock();
        if self.machine.get_deadline() <= now.monotonic {
            self.machine.handle_timeout(now);
        }
        while let Some(action) = self.machine.poll_action() {
            self.perform_action(action);
        }
        if now.monotonic >= self.status_due_at {
            self.status_due_at = now.monotonic + STATUS_INTERVAL;
            self.status.send_replace(self.machine.get_status());
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send(peer, message) => self.outbound.send(peer, message, Lease::default()),
            Action::Broadcast(message) => self.outbound.multicast(&self.peers, message),
            Action::Consensus(command) => self.consensus.send_command(command),
            Action::Execute(job) => {
                let executor = self.executor.clone();
                self.jobs.spawn_blocking(move || run_job(&executor, job));
            }
            Action::AnswerSubmission(id, results) => {
                if let Some(reply) = self.replies.remove(&id) {
                    // The client may have disconnected.
                    let _ = reply.send(results);
                }
            }
            Action::StoreCheckpoints(window, chunks) => self.sync.store_checkpoint(window, chunks),
            Action::ObserveCertificate(certificate) => self.sync.observe_certificate(&certificate),
            Action::PublishFeed(commitment, updates) => self.sync.publish_feed(commitment, updates),
            Action::ReportEvidence(evidence) => self.sync.report_evidence(evidence),
            Action::ReportIncident(incident) => self.sync.report_incident(incident),
        }
    }
}
