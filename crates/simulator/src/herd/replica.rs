//! The driver of one node's sync machine.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumsync_sync::{Action, Command, Job, SyncMachine};
use quorumsync_types::{
    CheckpointNumber, Envelope, Lease, Message, NetworkEvent, Now, testing::TestLedger,
};

use super::{chain::Chain, store::ModelStore};
use crate::{
    Interceptor, Role,
    process::{
        Environment, Input,
        sync::{SyncInput, create_config, perform_action},
    },
};

/// The real driver also handles its inputs in batches when it is busy.
const MIN_ADVANCE_INTERVAL: Duration = Duration::from_millis(4);

pub(super) struct Replica<'a> {
    pub machine: SyncMachine,
    pub interceptor: Option<Box<dyn Interceptor>>,
    /// The time of the earliest scheduled [`Input::Timer`].
    pub timer_time: Duration,
    store: ModelStore<'a>,
    chunk_bytes: usize,
    advanced_at: Duration,
    has_new_input: bool,
    /// What every honest authority answers, with the time of its arrival.
    probe_replies: VecDeque<(Duration, Message)>,
}

impl<'a> Replica<'a> {
    pub fn start(
        environment: &mut Environment,
        ledger: &TestLedger,
        chain: &'a Chain,
        stored_through: CheckpointNumber,
    ) -> Self {
        let identity = Arc::new(ledger.derive_identity(environment.get_host_plan().node));
        let store = ModelStore::new(chain, &identity, stored_through);
        let config = create_config(environment, ledger, identity);
        Self {
            machine: SyncMachine::new(config, store.get_stored_header(), environment.now),
            interceptor: None,
            timer_time: Duration::MAX,
            store,
            chunk_bytes: chain.get_chunk_bytes(),
            advanced_at: Duration::ZERO,
            has_new_input: true,
            probe_replies: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.has_new_input = true;
        match input {
            Input::Network(event) => self.machine.handle_event(now, event),
            Input::CurrentRead => {
                self.handle_command(now, Command::RequestProbe { after: now.monotonic });
            }
            Input::Sync(SyncInput::Execute(job)) => {
                self.machine.handle_completion(now, self.store.execute_job(job));
            }
            Input::Sync(SyncInput::Complete(completion)) => {
                self.machine.handle_completion(now, completion);
            }
            _ => {}
        }
    }

    pub fn handle_command(&mut self, now: Now, command: Command) {
        self.has_new_input = true;
        self.machine.handle_command(now, command);
    }

    pub fn get_deadline(&self) -> Duration {
        let machine = if self.has_new_input { Duration::ZERO } else { self.machine.get_deadline() };
        (self.interceptor.iter().map(|interceptor| interceptor.get_deadline()))
            .chain(self.probe_replies.front().map(|&(time, _)| time))
            .fold(machine, Duration::min)
            .max(self.advanced_at + MIN_ADVANCE_INTERVAL)
    }

    /// A probe that is sent now is answered with `signed_through`.
    pub fn advance_machine(
        &mut self,
        environment: &mut Environment,
        signed_through: CheckpointNumber,
    ) {
        let now = environment.now;
        self.deliver_probe_replies(environment);
        (self.has_new_input, self.advanced_at) = (false, now.monotonic);
        self.machine.advance(now);
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::Multicast(_, Message::Probe { nonce }) => {
                    let arrival = now.monotonic + 2 * environment.plan.network.zone_delay;
                    let reply = Message::ProbeReply { nonce, height: signed_through };
                    self.probe_replies.push_back((arrival, reply));
                }
                Action::Execute(job @ Job::Serve(..)) => {
                    self.handle_input(now, Input::Sync(SyncInput::Execute(job)));
                }
                Action::Execute(Job::Store(batch)) => {
                    let time =
                        environment.reserve_disk(batch.writes.chunks.len() * self.chunk_bytes);
                    environment
                        .schedule_input(time, Input::Sync(SyncInput::Execute(Job::Store(batch))));
                }
                action => perform_action(environment, action),
            }
        }
    }

    fn deliver_probe_replies(&mut self, environment: &Environment) {
        let now = environment.now;
        while let Some((_, reply)) =
            self.probe_replies.pop_front_if(|(time, _)| *time <= now.monotonic)
        {
            let authorities = environment.plan.hosts.iter().filter(|host| host.node.is_authority());
            for host in authorities.filter(|host| host.role == Role::Honest) {
                let (sender, message, lease) = (host.node, reply.clone(), Lease::default());
                let envelope = Envelope { sender, message, byte_count: 0, lease };
                self.machine.handle_event(now, NetworkEvent::Received(envelope));
            }
        }
    }
}
