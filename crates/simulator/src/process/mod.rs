//! One run of a node: the product's machines and executors, driven by scheduled inputs.

mod authority;
mod store;
mod sync;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_node::{NodeError, route_event};
use quorumsync_storage::{DataDirectory, MemoryFileSystem};
use quorumsync_sync::ProvenNonces;
use quorumsync_types::{
    ApprovedEraChange, Envelope, Incident, Lease, Message, NetworkEvent, NodeId, Now,
    VerifiedChunk, VerifiedEvidence, VerifiedWindow, testing::TestLedger,
};

use self::authority::{AuthorityInput, AuthorityTask};
pub(crate) use self::sync::SyncInput;
pub use self::{store::RealStore, sync::SyncTask};
use crate::{
    HostPlan, Plan, Workload, cpu_costs,
    resources::Resources,
    scheduler::{Event, ProcessId, Scheduler},
};

pub(crate) enum Input {
    Network(NetworkEvent),
    /// Some deadline may have passed.
    Timer,
    Submission(Vec<Bytes>),
    EraChange(Box<ApprovedEraChange>),
    Sync(SyncInput),
    Authority(AuthorityInput),
}

/// What a process does that the network or the workload has to know.
pub enum Effect {
    Send {
        recipients: Vec<NodeId>,
        message: Message,
        lease: Lease,
        /// Whether `message` answers a data request, and so counts against the serving budget.
        is_reply: bool,
    },
    SetAddress(NodeId, String),
    Disconnect(NodeId),
    /// An authority has built these checkpoints and holds their certificate.
    Certify(VerifiedWindow, Vec<VerifiedChunk>),
    SaveEvidence(VerifiedEvidence),
    SaveIncidents(Vec<Incident>),
    /// A mirror answers the reads with these nonces.
    DeliverProof(ProvenNonces),
}

/// What a process can use while it handles one input.
pub(crate) struct Environment<'a> {
    pub id: ProcessId,
    pub now: Now,
    pub plan: &'a Plan,
    pub workload: &'a dyn Workload,
    pub scheduler: &'a mut Scheduler,
    pub resources: &'a mut Resources,
    pub effects: Vec<Effect>,
}

impl Environment<'_> {
    fn get_host_plan(&self) -> &HostPlan {
        &self.plan.hosts[self.id.host]
    }

    fn send_message(&mut self, recipients: Vec<NodeId>, message: Message) {
        let lease = Lease::default();
        self.effects.push(Effect::Send { recipients, message, lease, is_reply: false });
    }

    /// Returns when `byte_count` bytes are durable if their write starts now.
    fn reserve_write(&mut self, byte_count: usize) -> Duration {
        let latency = self.scheduler.draw_latency(self.get_host_plan().write_latency.clone());
        self.resources.disk.reserve_transfer(self.now.monotonic, byte_count) + latency
    }

    fn schedule_input(&mut self, time: Duration, input: Input) {
        self.scheduler.schedule_at(time, Event::Input(self.id, input));
    }

    fn draw_thread_latency(&mut self) -> Duration {
        self.scheduler.draw_latency(Duration::ZERO..=self.plan.driver.max_thread_latency)
    }

    /// Schedules `input` as if another thread passed it, so that such inputs may be reordered.
    fn pass_between_threads(&mut self, input: Input) {
        let latency = self.draw_thread_latency();
        self.schedule_input(self.now.monotonic + latency, input);
    }
}

pub struct Process {
    pub sync: SyncTask,
    /// `None` on a mirror and on a scripted authority.
    pub(crate) authority: Option<AuthorityTask>,
}

impl Process {
    pub(crate) fn start(
        environment: &mut Environment,
        ledger: &TestLedger,
        disk: &MemoryFileSystem,
    ) -> Result<Self, NodeError> {
        let (workload, now) = (environment.workload, environment.now.monotonic);
        let identity = Arc::new(ledger.derive_identity(environment.get_host_plan().node));
        if let Some(store) = workload.open_size_only_store(now, environment.id.host, &identity) {
            let sync = SyncTask::with_size_only_store(environment, ledger, store, identity);
            return Ok(Self { sync, authority: None });
        }
        let directory = DataDirectory::open(Arc::new(disk.clone()), ledger.eras.ledger_id())?;
        let sync = SyncTask::open_real_store(environment, ledger, &directory, identity.clone())?;
        let runs_consensus =
            identity.node_id().is_authority() && workload.get_scripted_height(now).is_none();
        let authority = runs_consensus.then(|| {
            let store = sync.get_real_store().reader.clone();
            AuthorityTask::start(environment, ledger, &directory, identity, store)
        });
        Ok(Self { sync, authority: authority.transpose()? })
    }

    pub(crate) fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: Input,
    ) -> Result<(), NodeError> {
        let (sync_input, authority_input) = match input {
            Input::Network(event) => {
                let routed = route_event(event);
                (routed.sync.map(SyncInput::Network), routed.authority.map(AuthorityInput::Network))
            }
            Input::Timer => (None, None),
            Input::Submission(bodies) => (None, Some(AuthorityInput::Submission(bodies))),
            Input::EraChange(approved) => (None, Some(AuthorityInput::EraChange(approved))),
            Input::Sync(input) => (Some(input), None),
            Input::Authority(input) => (None, Some(input)),
        };
        if let Some(input) = sync_input {
            self.sync.handle_input(environment, input)?;
        }
        self.sync.run_machine(environment)?;
        if let Some(authority) = &mut self.authority {
            if let Some(input) = authority_input {
                authority.handle_input(environment, input)?;
            }
            let stored_through = self.sync.machine.get_stored_through();
            authority.observe_stored_through(environment.now, stored_through);
            if let Some(certificate) = self.sync.machine.get_received_certificate() {
                authority.machine.handle_certificate(environment.now, certificate.clone());
            }
            authority.advance_machines(environment, &mut self.sync)?;
            self.sync.run_machine(environment)?;
        } else if let Some(AuthorityInput::Network(event)) = authority_input {
            answer_probe(environment, &event);
        }
        Ok(())
    }

    pub(crate) fn get_deadline(&self) -> Duration {
        let authority = self.authority.as_ref().map_or(Duration::MAX, AuthorityTask::get_deadline);
        self.sync.get_deadline().min(authority)
    }
}

/// Does what a scripted authority does in place of the authority task.
fn answer_probe(environment: &mut Environment, event: &NetworkEvent) {
    let now = environment.now.monotonic;
    if let &NetworkEvent::Received(Envelope { sender, message: Message::Probe { nonce }, .. }) =
        event
        && environment.get_host_plan().node.is_authority()
        && let Some(height) = environment.workload.get_scripted_height(now)
    {
        environment.resources.reserve_cpu(now, cpu_costs::estimate_event(event));
        environment.send_message(
            vec![sender],
            Message::ProbeReply { nonce, height, direct_interval_ms: 0 },
        );
    }
}
