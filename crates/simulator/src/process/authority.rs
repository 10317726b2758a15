//! The simulated driver of the authority task and of its consensus thread.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_authority::{
    Action, Authority, AuthorityConfig, CERTIFICATE_TIMEOUT, ClientId, Completion, Job,
    SubmissionId,
};
use quorumsync_node::{NodeError, authority::AuthorityExecutor};
use quorumsync_ordering::{Consensus, ConsensusConfig, FinalizationVerifier};
use quorumsync_storage::{DataDirectory, StoreReader};
use quorumsync_sync::Command;
use quorumsync_types::{
    ApprovedEraChange, CheckpointNumber, ConsensusEvent, Identity, NetworkEvent, Now, encoded_len,
    testing::TestLedger,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Effect, Environment, Input, sync::SyncTask};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum AuthorityInput {
    Network(NetworkEvent),
    Submission(Vec<Bytes>),
    EraChange(Box<ApprovedEraChange>),
    Execute(Job),
    Complete(Completion),
    Consensus(Vec<ConsensusEvent>),
}

pub(crate) struct AuthorityTask {
    pub machine: Authority,
    pub consensus: Consensus,
    executor: AuthorityExecutor,
    next_status_time: Duration,
    submission_count: u64,
    stored_through: Option<CheckpointNumber>,
    /// When the newest events of consensus reach the machine. Later ones must not overtake them.
    consensus_output_time: Duration,
}

impl AuthorityTask {
    pub fn start(
        environment: &mut Environment,
        ledger: &TestLedger,
        directory: &DataDirectory,
        identity: Arc<Identity>,
        store: StoreReader,
    ) -> Result<Self, NodeError> {
        let (eras, rng) = (&ledger.eras, &mut environment.scheduler.rng);
        let mut seed_rng = ChaCha8Rng::from_seed(rng.random());
        // The times of a plan count from the first vote, before which no certificate exists.
        let skips_wait =
            environment.id.start_count == 1 || !environment.plan.waits_for_certificates;
        let config = AuthorityConfig {
            genesis: ledger.genesis.clone(),
            eras: eras.clone(),
            identity: identity.clone(),
            verifier: Arc::new(FinalizationVerifier),
            generate_seed: Box::new(move || seed_rng.random()),
            certificate_timeout: if skips_wait { Duration::ZERO } else { CERTIFICATE_TIMEOUT },
            core_count: NonZeroUsize::new(4).expect("4 is not zero"),
            max_direct_probes_per_s: if environment.plan.uses_relays { 0 } else { u32::MAX },
        };
        let keys = ledger.create_accounts().keys;
        let load_keys = move || Ok(keys.clone().into());
        let (executor, machine) = AuthorityExecutor::create_with_machine(
            config,
            directory,
            store,
            load_keys,
            environment.now,
        )?;
        let config = ConsensusConfig {
            committee: machine.get_committee().clone(),
            index: identity.node_id().as_authority().expect("the host is an authority"),
            key: identity.key().clone(),
            seed: rng.random(),
        };
        Ok(Self {
            machine,
            consensus: Consensus::open(directory, config)?,
            executor,
            next_status_time: Duration::ZERO,
            submission_count: 0,
            stored_through: None,
            consensus_output_time: Duration::ZERO,
        })
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: AuthorityInput,
    ) -> Result<(), NodeError> {
        let now = environment.now;
        match input {
            AuthorityInput::Network(event) => self.machine.handle_network_event(now, event),
            AuthorityInput::Submission(bodies) => {
                self.submission_count += 1;
                let client = ClientId::Token([environment.scheduler.rng.random_range(0..3); 32]);
                self.machine.handle_submission(
                    now,
                    SubmissionId(self.submission_count),
                    client,
                    bodies,
                );
            }
            // The operator submits again whatever the answer is.
            AuthorityInput::EraChange(approved) => {
                _ = self.machine.handle_era_change(now, *approved)
            }
            AuthorityInput::Execute(job) => {
                let completion = AuthorityInput::Complete(self.executor.execute(job)?);
                environment.pass_between_threads(Input::Authority(completion));
            }
            AuthorityInput::Complete(completion) => self.machine.handle_completion(now, completion),
            AuthorityInput::Consensus(events) => {
                events
                    .into_iter()
                    .for_each(|event| self.machine.handle_consensus_event(now, event));
            }
        }
        Ok(())
    }

    pub fn observe_stored_through(&mut self, now: Now, number: CheckpointNumber) {
        if self.stored_through.replace(number) != Some(number) {
            self.machine.handle_stored_through(now, number);
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.machine.get_deadline().min(self.consensus.get_deadline().unwrap_or(Duration::MAX))
    }

    pub fn advance_machines(
        &mut self,
        environment: &mut Environment,
        sync: &mut SyncTask,
    ) -> Result<(), NodeError> {
        let now = environment.now;
        self.machine.handle_new_era(now);
        if self.next_status_time <= now.monotonic {
            self.next_status_time = now.monotonic + STATUS_INTERVAL;
            self.machine.observe_sync_status(&sync.machine.get_status(), CheckpointNumber::GENESIS);
        }
        if self.machine.get_deadline() <= now.monotonic {
            self.machine.handle_timeout(now);
        }
        while let Some(action) = self.machine.poll_action() {
            self.perform_action(environment, sync, action)?;
        }
        if self.consensus.get_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            self.consensus.handle_timeout(now.monotonic)?;
        }
        let events = self.consensus.take_events()?;
        if !events.is_empty() {
            let has_fsync = events.iter().any(is_vote);
            let time = if has_fsync { environment.reserve_write(0) } else { now.monotonic };
            self.consensus_output_time = self.consensus_output_time.max(time);
            let input = Input::Authority(AuthorityInput::Consensus(events));
            environment.schedule_input(self.consensus_output_time, input);
        }
        Ok(())
    }

    fn perform_action(
        &mut self,
        environment: &mut Environment,
        sync: &mut SyncTask,
        action: Action,
    ) -> Result<(), NodeError> {
        let now = environment.now;
        let mut command_sync = |command| sync.queue_command(command);
        match action {
            Action::Send(peer, message) => environment.send_message(vec![peer], message),
            Action::Multicast(peers, message) => environment.send_message(peers, message),
            Action::Broadcast(message) => {
                environment.send_message(self.machine.get_peers().to_vec(), message)
            }
            Action::Consensus(command) => self.consensus.handle_command(now.monotonic, command)?,
            Action::Execute(Job::Write(batch)) => {
                let time = environment.reserve_write(encoded_len(&batch.records));
                let input = AuthorityInput::Execute(Job::Write(batch));
                environment.schedule_input(time, Input::Authority(input));
            }
            Action::Execute(job) => {
                environment.pass_between_threads(Input::Authority(AuthorityInput::Execute(job)))
            }
            // Clients trust only certificates, and resend whatever the answer is.
            Action::AnswerSubmission(..) => {}
            Action::StoreCheckpoints(window, chunks) => {
                environment.effects.push(Effect::Certify(window.clone(), chunks.clone()));
                command_sync(Command::StoreCheckpoint(window, chunks));
            }
            Action::ObserveCertificate(certificate) => {
                command_sync(Command::ObserveCertificate(certificate))
            }
            Action::PublishFeed(batch) => command_sync(Command::PublishFeed(batch)),
            Action::ReportEvidence(evidence) => command_sync(Command::ReportEvidence(evidence)),
            Action::ReportFork(record) => command_sync(Command::ReportFork(record)),
            Action::ReportIncident(incident) => command_sync(Command::ReportIncident(incident)),
        }
        Ok(())
    }
}

fn is_vote(event: &ConsensusEvent) -> bool {
    matches!(event, ConsensusEvent::Send { message, .. } if message.get_vote_round().is_some())
}
