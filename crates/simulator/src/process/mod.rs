//! One run of a node: the product's machines and executors, driven by scheduled inputs.

mod authority;
pub(crate) mod sync;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_node::{NodeError, route_event};
use quorumsync_storage::{DataDirectory, MemoryFileSystem};
use quorumsync_types::{
    Lease, Message, NetworkEvent, NodeId, Now, VerifiedChunk, VerifiedEvidence, VerifiedWindow,
    testing::TestLedger,
};

use self::{
    authority::{AuthorityInput, AuthorityTask},
    sync::{SyncInput, SyncTask},
};
use crate::{
    HostPlan, Plan,
    scheduler::{Bandwidth, Event, ProcessId, Scheduler},
};

/// The most that work waits for a thread, or a result for the task that asked for it.
const MAX_THREAD_LATENCY: Duration = Duration::from_millis(1);

pub(crate) enum Input {
    Network(NetworkEvent),
    /// Some deadline may have passed.
    Timer,
    Submission(Vec<Bytes>),
    /// A `current` read arrives at a mirror.
    CurrentRead,
    Sync(SyncInput),
    Authority(AuthorityInput),
}

/// What a process does that the network or the checker has to know.
pub(crate) enum Effect {
    Send {
        recipients: Vec<NodeId>,
        message: Message,
        lease: Lease,
    },
    SetAddress(NodeId, String),
    Disconnect(NodeId),
    /// An authority has built these checkpoints and holds their certificate.
    Certify(VerifiedWindow, Vec<VerifiedChunk>),
    SaveEvidence(VerifiedEvidence),
}

/// What a process can use while it handles one input.
pub(crate) struct Environment<'a> {
    pub id: ProcessId,
    pub now: Now,
    pub plan: &'a Plan,
    pub scheduler: &'a mut Scheduler<Event>,
    pub disk_bandwidth: &'a mut Bandwidth,
    pub effects: Vec<Effect>,
}

impl Environment<'_> {
    pub fn get_host_plan(&self) -> &HostPlan {
        &self.plan.hosts[self.id.host]
    }

    fn send_message(&mut self, recipients: Vec<NodeId>, message: Message) {
        self.effects.push(Effect::Send { recipients, message, lease: Lease::default() });
    }

    /// Returns when a disk operation on `byte_count` bytes ends if it starts now.
    pub fn reserve_disk(&mut self, byte_count: usize) -> Duration {
        let latency = self.scheduler.draw_delay(self.get_host_plan().max_disk_latency);
        self.disk_bandwidth.reserve_transfer(self.now.monotonic, byte_count) + latency
    }

    pub fn schedule_input(&mut self, time: Duration, input: Input) {
        self.scheduler.schedule_at(time, Event::Input(self.id, input));
    }

    /// Schedules `input` as if another thread passed it, so that such inputs may be reordered.
    fn pass_between_threads(&mut self, input: Input) {
        let latency = self.scheduler.draw_delay(MAX_THREAD_LATENCY);
        self.schedule_input(self.now.monotonic + latency, input);
    }
}

pub(crate) struct Process {
    pub sync: SyncTask,
    pub authority: Option<AuthorityTask>,
}

impl Process {
    pub fn start(
        environment: &mut Environment,
        ledger: &TestLedger,
        disk: &MemoryFileSystem,
    ) -> Result<Self, NodeError> {
        let directory = DataDirectory::open(Arc::new(disk.clone()), ledger.committee.ledger_id())?;
        let identity = Arc::new(ledger.derive_identity(environment.get_host_plan().node));
        let sync = SyncTask::start(environment, ledger, &directory, identity.clone())?;
        let authority = identity.node_id().is_authority().then(|| {
            AuthorityTask::start(environment, ledger, &directory, identity, sync.store.clone())
        });
        Ok(Self { sync, authority: authority.transpose()? })
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: Input,
    ) -> Result<(), NodeError> {
        let now = environment.now;
        let (sync_input, authority_input) = match input {
            Input::Network(event) => {
                let routed = route_event(event);
                (routed.sync.map(SyncInput::Network), routed.authority.map(AuthorityInput::Network))
            }
            Input::Timer => (None, None),
            Input::Submission(bodies) => (None, Some(AuthorityInput::Submission(bodies))),
            Input::CurrentRead => (Some(SyncInput::CurrentRead), None),
            Input::Sync(input) => (Some(input), None),
            Input::Authority(input) => (None, Some(input)),
        };
        if let Some(input) = sync_input {
            self.sync.handle_input(environment, input)?;
        }
        if let Some(authority) = &mut self.authority {
            if let Some(input) = authority_input {
                authority.handle_input(environment, input)?;
            }
            authority.observe_stored_through(now, self.sync.machine.get_stored_through());
            authority.advance_machines(environment, &mut self.sync)?;
        }
        self.sync.advance_machine(environment);
        Ok(())
    }

    pub fn get_deadline(&self) -> Duration {
        let authority = self.authority.as_ref().map_or(Duration::MAX, AuthorityTask::get_deadline);
        self.sync.machine.get_deadline().min(authority)
    }
}
