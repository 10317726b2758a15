//! Runs the sync machine on tokio. It makes no decisions.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use quorumsync_storage::{StorageError, StoreWriter};
use quorumsync_sync::{Action, Command, Completion, Job, ReplyTicket, SyncConfig, SyncMachine};
use quorumsync_transport::Outbound;
use quorumsync_types::{Contact, DataRequest, Lease, Nonce};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::JoinSet,
    time::Interval,
};

use super::{SyncExecutor, SyncHandle, cpu_load::CpuLoad, store_tasks::StoreTasks};
use crate::{
    EventReceiver, NodeContext, NodeError,
    archive::ARCHIVE_PEER_ID,
    clock::{read_clock, sleep_until},
    memory_budget::MemoryBudget,
    runtime::{has_spare_cores, postpone_wake_ups},
    task::{MAX_EVENT_BATCH, create_status_timer, propagate_panic},
};

/// Waking a thread costs about as much as reading a cached chunk, so reads share a task.
const CHUNK_READS_PER_TASK: usize = 4;
/// Bounds the accumulated inputs that are handled between two advances.
const MAX_INPUT_BATCH_COUNT: usize = 32;

/// Creates the sync task. The future runs until storage fails.
pub fn start(
    context: &NodeContext,
    writer: StoreWriter,
    events: EventReceiver,
) -> (SyncHandle, impl Future<Output = Result<(), NodeError>> + use<>) {
    let flusher = writer.get_flusher();
    let (store, evidence) = (context.store.clone(), context.evidence.clone());
    let (mut executor, mut machine) = SyncExecutor::create_with_machine(
        create_config(context),
        writer,
        store,
        evidence,
        context.era_store.clone(),
        read_clock(),
    );
    executor.set_archive_source(context.archive_source.clone());
    machine.set_nonce_generator(Box::new(Nonce::generate));
    if context.starts_from_snapshot {
        // A skip would discard history that the archive may lack.
        let retention_s =
            context.settings.storage.retention_s.filter(|_| context.settings.archive.is_none());
        let retention = retention_s.map(|seconds| Duration::from_secs(seconds.get().into()));
        machine.start_from_snapshot(retention);
    }
    let (command_sender, commands) = unbounded_channel();
    let (ticket_sender, sent_tickets) = unbounded_channel();
    let handle = SyncHandle::new(&machine, context.store.clone(), command_sender);
    let executor = Arc::new(executor);
    let driver = Driver {
        machine,
        store_tasks: StoreTasks::new(executor.clone(), flusher),
        executor,
        outbound: context.outbound.clone(),
        handle: handle.clone(),
        events,
        commands,
        ticket_sender,
        sent_tickets,
        jobs: JoinSet::new(),
        has_spare_cores: has_spare_cores(),
        status_timer: create_status_timer(),
        cpu_load: CpuLoad::new(read_clock().monotonic),
    };
    (handle, driver.run())
}

fn create_config(context: &NodeContext) -> SyncConfig {
    let settings = &context.settings;
    SyncConfig {
        update_padding: Default::default(),
        eras: context.eras.clone(),
        genesis_account_count: context.genesis.account_count,
        identity: context.identity.clone(),
        contact: Contact {
            address: settings.get_advertised_address(),
            zone: settings.zone.clone(),
        },
        static_peers: settings
            .sync
            .peers
            .iter()
            .map(|peer| (peer.id, peer.address.clone()))
            .chain(
                settings.sync.archive.iter().map(|archive| (ARCHIVE_PEER_ID, archive.url.clone())),
            )
            .collect(),
        served_bytes_per_second: settings.sync.get_served_bytes_per_second(),
        chunk_cache_bytes: MemoryBudget::measure(context.genesis.account_count)
            .fit_buffer(SyncConfig::DEFAULT_CHUNK_CACHE_BYTES),
        seed: rand::random(),
        codec: context.codec.clone(),
    }
}

struct Driver {
    machine: SyncMachine,
    executor: Arc<SyncExecutor>,
    store_tasks: StoreTasks,
    outbound: Arc<dyn Outbound>,
    handle: SyncHandle,
    events: EventReceiver,
    commands: UnboundedReceiver<(Command, Lease)>,
    ticket_sender: UnboundedSender<ReplyTicket>,
    sent_tickets: UnboundedReceiver<ReplyTicket>,
    jobs: JoinSet<Result<Vec<Completion>, StorageError>>,
    has_spare_cores: bool,
    status_timer: Interval,
    cpu_load: CpuLoad,
}

impl Driver {
    async fn run(mut self) -> Result<(), NodeError> {
        loop {
            self.advance_machine();
            if let Some(batch_end) = self.machine.get_batch_end() {
                postpone_wake_ups(batch_end);
                sleep_until(batch_end).await;
                for _ in 0..MAX_INPUT_BATCH_COUNT {
                    let Some(result) = self.handle_inputs().now_or_never() else { break };
                    result?;
                }
            } else {
                let deadline = self.machine.get_deadline();
                tokio::select! {
                    result = self.handle_inputs() => result?,
                    () = sleep_until(deadline) => {}
                }
            }
        }
    }

    /// Waits for inputs of one kind, and passes them to the machine. It is cancel safe.
    async fn handle_inputs(&mut self) -> Result<(), NodeError> {
        let (machine, mut events, mut tickets) = (&mut self.machine, Vec::new(), Vec::new());
        tokio::select! {
            () = self.events.receive_batch(&mut events) => {
                let now = read_clock();
                events.into_iter().for_each(|event| machine.handle_event(now, event));
                self.cpu_load.busy_time += read_clock().monotonic - now.monotonic;
            }
            Some((command, _lease)) = self.commands.recv() => {
                machine.handle_command(read_clock(), command);
            }
            command = self.handle.receive_probe_request() => machine.handle_command(read_clock(), command),
            _ = self.sent_tickets.recv_many(&mut tickets, MAX_EVENT_BATCH) => {
                let now = read_clock();
                for ticket in tickets {
                    machine.handle_completion(now, Completion::Sent(ticket));
                }
            }
            Some(result) = self.jobs.join_next() => {
                for completion in propagate_panic(result).await? {
                    machine.handle_completion(read_clock(), completion);
                }
            }
            completion = self.store_tasks.receive_completion() => {
                machine.handle_completion(read_clock(), completion?);
            }
            _ = self.status_timer.tick() => {
                if let Some(share) = self.cpu_load.end_period(read_clock().monotonic) {
                    machine.set_cpu_load(share);
                }
                self.handle.publish_status(machine.get_status());
            }
        }
        Ok(())
    }

    fn advance_machine(&mut self) {
        // A relay forwards a certificate before it spends milliseconds on the checkpoint.
        self.perform_actions();
        let now = read_clock();
        self.machine.advance(now);
        self.perform_actions();
        self.cpu_load.busy_time += read_clock().monotonic - now.monotonic;
        self.handle.publish_progress(&self.machine);
    }

    fn perform_actions(&mut self) {
        let mut chunk_reads = Vec::new();
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::Execute(
                    job @ Job::Serve(
                        ReplyTicket { is_archive_read: false, .. },
                        DataRequest::Chunk(_),
                    ),
                ) => chunk_reads.push(job),
                action => self.perform_action(action),
            }
        }
        while !chunk_reads.is_empty() {
            self.start_jobs(
                chunk_reads.drain(..chunk_reads.len().min(CHUNK_READS_PER_TASK)).collect(),
            );
        }
    }

    fn start_jobs(&mut self, jobs: Vec<Job>) {
        let executor = self.executor.clone();
        self.jobs
            .spawn_blocking(move || jobs.into_iter().map(|job| executor.execute(job)).collect());
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send(peer, message) => self.outbound.send(peer, message, Lease::default()),
            Action::SendReply(ticket, message) => {
                let peer = ticket.peer;
                let guard =
                    TicketGuard { ticket: Some(ticket), sender: self.ticket_sender.clone() };
                self.outbound.send(peer, message, Lease::new(guard));
            }
            Action::Multicast(peers, message) => self.outbound.multicast(&peers, message),
            Action::SetAddress(peer, address) => self.outbound.set_address(peer, address),
            Action::DeliverProof(proven) => self.handle.deliver_proof(proven),
            Action::Disconnect(peer) => self.outbound.disconnect(peer),
            Action::Verify(batch) if self.has_spare_cores => {
                self.jobs.spawn_blocking(|| Ok(vec![batch.run()]));
            }
            // A worker runs a lone batch right after this task, and so wakes no thread for it.
            Action::Verify(batch) => _ = self.jobs.spawn(async { Ok(vec![batch.run()]) }),
            Action::Execute(job) if StoreTasks::is_store_job(&job) => {
                self.store_tasks.start_job(job)
            }
            Action::Execute(job) => self.start_jobs(vec![job]),
        }
    }
}

/// Returns a ticket to the driver when the transport is done with its reply.
struct TicketGuard {
    ticket: Option<ReplyTicket>,
    sender: UnboundedSender<ReplyTicket>,
}

impl Drop for TicketGuard {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket.take() {
            // The channel is closed once the driver has stopped.
            let _ = self.sender.send(ticket);
        }
    }
}
