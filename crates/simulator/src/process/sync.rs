//! The simulated driver of the sync task. It charges each input and each job to the CPU and the disk.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumsync_node::{MAX_EVENT_BATCH, sync::SyncExecutor};
use quorumsync_storage::{
    DataDirectory, EraStore, EvidenceStore, StorageError, StoreOptions, open_store,
};
use quorumsync_sync::{Action, Command, Completion, Job, Payload, SyncConfig, SyncMachine};
use quorumsync_types::{
    CheckpointHeader, Contact, Identity, Message, NetworkEvent, SyncMessage, testing::TestLedger,
};
use quorumsync_wire::Codec;
use rand::RngExt;

use super::{
    Effect, Environment, Input,
    store::{RealStore, Store},
};
use crate::{SizeOnlyStore, cpu_costs, scheduler::Event};

/// The most time that one piece of work reserves, so that a change of a rate applies to the rest.
const MAX_TIME_SLICE: Duration = Duration::from_millis(20);

pub(crate) enum SyncInput {
    Network(NetworkEvent),
    Command(Command),
    Complete(Completion),
    Execute(Job),
    ContinueWrite(PendingWrite),
}

/// A job that runs once the CPU and the disk have spent these amounts on it.
pub(crate) struct PendingWrite {
    job: Job,
    cpu_time: Duration,
    byte_count: usize,
}

pub struct SyncTask {
    pub machine: SyncMachine,
    pub(super) store: Store,
    stored: CheckpointHeader,
    /// The inputs that wait for the task. Messages keep their leases meanwhile.
    inbox: VecDeque<SyncInput>,
    busy_until: Duration,
    /// The earliest time of the next advance.
    next_advance_time: Duration,
    has_new_input: bool,
}

impl SyncTask {
    pub(super) fn open_real_store(
        environment: &mut Environment,
        ledger: &TestLedger,
        directory: &DataDirectory,
        identity: Arc<Identity>,
    ) -> Result<Self, StorageError> {
        let options = environment.get_host_plan().storage.to_options();
        let balances = ledger.create_accounts().balances;
        let (writer, reader) =
            open_store(directory, &ledger.genesis, move || Ok(balances.clone()), options)?;
        let era_store = EraStore::load(directory, ledger.eras.clone())?;
        era_store.recover_eras(&reader)?;
        let evidence = EvidenceStore::open(directory, &ledger.eras)?;
        let (executor, machine) = SyncExecutor::create_with_machine(
            create_config(environment, ledger, identity),
            writer,
            reader.clone(),
            evidence.clone(),
            era_store,
            environment.now,
        );
        let stored = reader.get_stored_header();
        let store = Store::Real(Box::new(RealStore { reader, evidence, executor }));
        Ok(Self::new(environment, machine, store, stored))
    }

    pub(super) fn with_size_only_store(
        environment: &mut Environment,
        ledger: &TestLedger,
        store: SizeOnlyStore,
        identity: Arc<Identity>,
    ) -> Self {
        let (update_padding, stored) = (store.get_update_padding(), store.get_stored_header());
        let config = SyncConfig { update_padding, ..create_config(environment, ledger, identity) };
        let machine = SyncMachine::new(config, stored, environment.now);
        Self::new(environment, machine, Store::SizeOnly(Box::new(store)), stored)
    }

    fn new(
        environment: &Environment,
        mut machine: SyncMachine,
        store: Store,
        stored: CheckpointHeader,
    ) -> Self {
        if environment.get_host_plan().storage.start_from_snapshot {
            let retention_s = environment.get_host_plan().storage.retention_s;
            let retention = retention_s.map(|seconds| Duration::from_secs(seconds.get().into()));
            machine.start_from_snapshot(retention);
        }
        let (inbox, busy_until, next_advance_time) = Default::default();
        Self { machine, store, stored, inbox, busy_until, next_advance_time, has_new_input: true }
    }

    /// Panics if the workload has opened a size-only store.
    pub fn get_real_store(&self) -> &RealStore {
        match &self.store {
            Store::Real(store) => store,
            Store::SizeOnly(_) => panic!("the task has a size-only store"),
        }
    }

    pub(super) fn queue_command(&mut self, command: Command) {
        self.inbox.push_back(SyncInput::Command(command));
    }

    /// Jobs run on other threads, so they do not wait for the task.
    pub(super) fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: SyncInput,
    ) -> Result<(), StorageError> {
        match input {
            SyncInput::Execute(job) => return self.execute_job(environment, job),
            SyncInput::ContinueWrite(write) => continue_write(environment, write),
            input => self.inbox.push_back(input),
        }
        Ok(())
    }

    pub(super) fn get_deadline(&self) -> Duration {
        let time = if self.inbox.is_empty() { self.get_advance_time() } else { Duration::ZERO };
        time.max(self.busy_until)
    }

    /// Advances only when the real driver would, so that a missing deadline shows as a stall.
    fn get_advance_time(&self) -> Duration {
        let time = if self.has_new_input { Duration::ZERO } else { self.machine.get_deadline() };
        time.max(self.next_advance_time).max(self.machine.get_batch_end().unwrap_or_default())
    }

    /// Alternates between batches of inputs and advances, until the task is busy or has no work.
    pub(super) fn run_machine(
        &mut self,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        let (now, mut has_advanced) = (environment.now, false);
        while self.busy_until <= now.monotonic {
            let is_advance_due = self.get_advance_time() <= now.monotonic
                && (self.has_new_input || (self.inbox.is_empty() && !has_advanced));
            let cost = if is_advance_due {
                (self.has_new_input, has_advanced) = (false, true);
                self.next_advance_time =
                    now.monotonic + environment.plan.driver.min_advance_interval;
                self.machine.advance(now);
                cpu_costs::ADVANCE
            } else if self.inbox.is_empty() {
                break;
            } else {
                self.handle_batch(environment)
            };
            self.busy_until = environment.resources.reserve_cpu(now.monotonic, cost);
            while let Some(action) = self.machine.poll_action() {
                self.perform_action(environment, action)?;
            }
        }
        Ok(())
    }

    /// Returns the CPU time of the batch.
    fn handle_batch(&mut self, environment: &Environment) -> Duration {
        let (now, mut cost) = (environment.now, Duration::ZERO);
        self.has_new_input = true;
        for _ in 0..MAX_EVENT_BATCH {
            match self.inbox.pop_front() {
                Some(SyncInput::Network(event)) => {
                    cost += cpu_costs::estimate_event(&event);
                    self.machine.handle_event(now, event);
                }
                Some(SyncInput::Command(command)) => self.machine.handle_command(now, command),
                Some(SyncInput::Complete(result)) => self.machine.handle_completion(now, result),
                _ => break,
            }
            if environment.resources.scale_cost(cost) > MAX_TIME_SLICE {
                break;
            }
        }
        cost
    }

    fn perform_action(
        &mut self,
        environment: &mut Environment,
        action: Action,
    ) -> Result<(), StorageError> {
        match action {
            Action::Send(peer, message) => environment.send_message(vec![peer], message),
            Action::Multicast(peers, message) => environment.send_message(peers, message),
            Action::SendReply(ticket, message) => {
                let recipients = vec![ticket.peer];
                let sent = Input::Sync(SyncInput::Complete(Completion::Sent(ticket)));
                let lease = environment.scheduler.create_lease(Event::Input(environment.id, sent));
                environment.effects.push(Effect::Send {
                    recipients,
                    message,
                    lease,
                    is_reply: true,
                });
            }
            Action::SetAddress(peer, address) => {
                environment.effects.push(Effect::SetAddress(peer, address))
            }
            Action::Disconnect(peer) => environment.effects.push(Effect::Disconnect(peer)),
            Action::DeliverProof(proven) => environment.effects.push(Effect::DeliverProof(proven)),
            // Its CPU time was charged with the replies.
            Action::Verify(batch) => {
                environment.pass_between_threads(Input::Sync(SyncInput::Complete(batch.run())))
            }
            Action::Execute(job) => return self.start_job(environment, job),
        }
        Ok(())
    }

    fn start_job(&mut self, environment: &mut Environment, job: Job) -> Result<(), StorageError> {
        let (mut cpu_time, mut byte_count) = (Duration::ZERO, 0);
        match &job {
            Job::Store(batch) => {
                byte_count = self.store.measure_chunks(&batch.writes.chunks);
                cpu_time = cpu_costs::estimate_storing(byte_count);
                if let Some(snapshot) = &batch.writes.snapshot {
                    let account_count = snapshot.header().account_count;
                    byte_count += account_count as usize * size_of::<u64>();
                    cpu_time += cpu_costs::estimate_state_load(account_count);
                }
            }
            Job::WriteChunks(batch) => {
                byte_count = self.store.measure_chunks(&batch.chunks);
                cpu_time = cpu_costs::estimate_storing(byte_count);
            }
            Job::SaveEvidence(proof) => {
                environment.effects.push(Effect::SaveEvidence(proof.clone()))
            }
            Job::SaveIncidents(incidents) => {
                environment.effects.push(Effect::SaveIncidents(incidents.clone()))
            }
            Job::SaveFork(_) | Job::SaveEras(_) => {}
            _ => return self.start_read(environment, job),
        }
        continue_write(environment, PendingWrite { job, cpu_time, byte_count });
        Ok(())
    }

    fn start_read(&mut self, environment: &mut Environment, job: Job) -> Result<(), StorageError> {
        let latency = environment.get_host_plan().read_latency.clone();
        let latency = environment.scheduler.draw_latency(latency);
        if latency.is_zero() {
            return self.execute_job(environment, job);
        }
        let input = Input::Sync(SyncInput::Execute(job));
        environment.schedule_input(environment.now.monotonic + latency, input);
        Ok(())
    }

    /// Delays the completion by the costs that only the result of `job` shows.
    fn execute_job(&mut self, environment: &mut Environment, job: Job) -> Result<(), StorageError> {
        let (now, mut cpu_time) = (environment.now.monotonic, Duration::ZERO);
        if let Job::CacheUpdates(_, Payload::Chunks(chunks)) = &job {
            cpu_time = cpu_costs::estimate_digests(self.store.measure_chunks(chunks));
        }
        let (completion, mut time) = (self.store.execute_job(job)?, now);
        match &completion {
            Completion::Served { reply, byte_count, .. } => {
                cpu_time = cpu_costs::estimate_reading(*byte_count);
                if self.needs_disk_read(reply, *byte_count) {
                    time = environment.resources.reserve_read(now, *byte_count);
                }
            }
            Completion::Stored(report) => {
                let previous = std::mem::replace(&mut self.stored, report.stored);
                let byte_count = self.stored.cumulative_byte_count - previous.cumulative_byte_count;
                cpu_time = cpu_costs::estimate_commit(byte_count as usize, previous.account_count);
            }
            _ => {}
        }
        time = time.max(environment.resources.reserve_cpu(now, cpu_time));
        time += environment.draw_thread_latency();
        if time == now {
            self.inbox.push_back(SyncInput::Complete(completion));
        } else {
            environment.schedule_input(time, Input::Sync(SyncInput::Complete(completion)));
        }
        Ok(())
    }

    /// The chunk log bypasses the page cache, so only the store's own cache saves a read.
    fn needs_disk_read(&self, reply: &Message, byte_count: usize) -> bool {
        let Message::Sync(SyncMessage::Chunk(reply)) = reply else { return false };
        let chunks_per_checkpoint =
            self.stored.cumulative_chunk_count.div_ceil(self.stored.number.0.max(1)).max(1);
        let distance = self.stored.number.0.abs_diff(reply.position.checkpoint.0);
        (distance * chunks_per_checkpoint) as usize * byte_count
            > StoreOptions::default().chunk_cache_byte_count
    }
}

/// Reserves the next time slice of `write`. CPU and disk work on it at the same time.
fn continue_write(environment: &mut Environment, mut write: PendingWrite) {
    let (now, resources) = (environment.now.monotonic, &mut *environment.resources);
    let duration =
        resources.scale_cost(write.cpu_time).max(resources.disk.compute_duration(write.byte_count));
    let slice_count = duration.div_duration_f64(MAX_TIME_SLICE) as u32 + 1;
    let (cpu_time, byte_count) =
        (write.cpu_time / slice_count, write.byte_count / slice_count as usize);
    let computed_at = resources.reserve_cpu(now, cpu_time);
    let (written_at, input) = if slice_count == 1 {
        (environment.reserve_write(byte_count), SyncInput::Execute(write.job))
    } else {
        write.cpu_time -= cpu_time;
        write.byte_count -= byte_count;
        (resources.disk.reserve_transfer(now, byte_count), SyncInput::ContinueWrite(write))
    };
    environment.schedule_input(computed_at.max(written_at), Input::Sync(input));
}

fn create_config(
    environment: &mut Environment,
    ledger: &TestLedger,
    identity: Arc<Identity>,
) -> SyncConfig {
    let host = environment.get_host_plan();
    SyncConfig {
        eras: ledger.eras.clone(),
        genesis_account_count: ledger.genesis.account_count,
        identity,
        contact: Contact { address: host.node.to_string(), zone: format!("zone-{}", host.zone) },
        static_peers: Vec::new(),
        served_bytes_per_second: host.served_bytes_per_second,
        chunk_cache_bytes: SyncConfig::DEFAULT_CHUNK_CACHE_BYTES,
        seed: environment.scheduler.rng.random(),
        update_padding: Default::default(),
        // Simulated updates have constant memos, whose compression would take the load off the links.
        codec: Codec::new_plain(),
    }
}
