//! The simulated driver of the sync task.

use std::sync::Arc;

use quorumsync_node::sync::{SyncExecutor, SyncSettings};
use quorumsync_storage::{DataDirectory, EvidenceStore, StorageError, StoreReader, open_store};
use quorumsync_sync::{Action, Command, Completion, Job, SyncConfig, SyncMachine};
use quorumsync_types::{Contact, Identity, NetworkEvent, Now, testing::TestLedger};
use rand::RngExt;

use super::{Effect, Environment, Input};
use crate::scheduler::Event;

pub(crate) enum SyncInput {
    Network(NetworkEvent),
    CurrentRead,
    Execute(Job),
    Complete(Completion),
}

pub(crate) struct SyncTask {
    pub machine: SyncMachine,
    pub store: StoreReader,
    executor: SyncExecutor,
    has_new_input: bool,
}

impl SyncTask {
    pub fn start(
        environment: &mut Environment,
        ledger: &TestLedger,
        directory: &DataDirectory,
        identity: Arc<Identity>,
    ) -> Result<Self, StorageError> {
        let settings = environment.get_host_plan().storage.clone();
        let (balances, options) = (ledger.create_accounts().balances, settings.to_options());
        let (writer, store) =
            open_store(directory, &ledger.genesis, move || Ok(balances.clone()), options)?;
        let evidence = EvidenceStore::open(directory, &ledger.committee)?;
        let config = create_config(environment, ledger, identity);
        let (executor, mut machine) = SyncExecutor::create_with_machine(
            config,
            writer,
            store.clone(),
            evidence,
            environment.now,
        );
        if settings.start_from_snapshot {
            machine.start_from_snapshot();
        }
        Ok(Self { machine, store, executor, has_new_input: true })
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: SyncInput,
    ) -> Result<(), StorageError> {
        let now = environment.now;
        self.has_new_input |= !matches!(input, SyncInput::Execute(_));
        match input {
            SyncInput::Network(event) => self.machine.handle_event(now, event),
            SyncInput::CurrentRead => {
                self.handle_command(now, Command::RequestProbe { after: now.monotonic })
            }
            SyncInput::Execute(job) => {
                let completion = self.executor.execute(job)?;
                environment.pass_between_threads(Input::Sync(SyncInput::Complete(completion)));
            }
            SyncInput::Complete(completion) => self.machine.handle_completion(now, completion),
        }
        Ok(())
    }

    pub fn handle_command(&mut self, now: Now, command: Command) {
        self.has_new_input = true;
        self.machine.handle_command(now, command);
    }

    /// Advances only when the real driver would, so that a missing deadline shows as a stall.
    pub fn advance_machine(&mut self, environment: &mut Environment) {
        let is_due = self.machine.get_deadline() <= environment.now.monotonic;
        if std::mem::take(&mut self.has_new_input) || is_due {
            self.machine.advance(environment.now);
            while let Some(action) = self.machine.poll_action() {
                perform_action(environment, action);
            }
        }
    }
}

pub(crate) fn create_config(
    environment: &mut Environment,
    ledger: &TestLedger,
    identity: Arc<Identity>,
) -> SyncConfig {
    let host = environment.get_host_plan();
    SyncConfig {
        committee: ledger.committee.clone(),
        parameters: ledger.genesis.parameters.clone(),
        identity,
        contact: Contact { address: host.node.to_string(), zone: format!("zone-{}", host.zone) },
        static_peers: Vec::new(),
        served_bytes_per_second: SyncSettings::default().get_served_bytes_per_second(host.node),
        seed: environment.scheduler.rng.random(),
    }
}

pub(crate) fn perform_action(environment: &mut Environment, action: Action) {
    match action {
        Action::Send(peer, message) => environment.send_message(vec![peer], message),
        Action::Multicast(peers, message) => environment.send_message(peers, message),
        Action::SendReply(ticket, message) => {
            let recipients = vec![ticket.peer];
            let sent = Input::Sync(SyncInput::Complete(Completion::Sent(ticket)));
            let lease = environment.scheduler.create_lease(Event::Input(environment.id, sent));
            environment.effects.push(Effect::Send { recipients, message, lease });
        }
        Action::SetAddress(peer, address) => {
            environment.effects.push(Effect::SetAddress(peer, address))
        }
        Action::Disconnect(peer) => environment.effects.push(Effect::Disconnect(peer)),
        Action::Execute(job) => {
            if let Job::SaveEvidence(evidence) = &job {
                environment.effects.push(Effect::SaveEvidence(evidence.clone()));
            }
            let byte_count = match &job {
                Job::Store(batch) => {
                    batch.writes.chunks.iter().map(|chunk| chunk.bytes().len()).sum()
                }
                _ => 0,
            };
            let time = environment.reserve_disk(byte_count);
            environment.schedule_input(time, Input::Sync(SyncInput::Execute(job)));
        }
    }
}
