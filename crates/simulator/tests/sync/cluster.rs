//! Replicas on the simulator's network. After every step it checks that no watermark has fallen,
//! and that no mirror considers itself fresher than it is.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_simulator::{HostIndex, Network, NetworkConditions, NetworkStep, Plan, Scheduler};
use quorumsync_sync::{Action, Command, Completion, Job};
use quorumsync_transport::LaneLimits;
use quorumsync_types::{
    CheckpointNumber, Envelope, FeedBatch, Incident, IncidentKind, Lease, Message, NetworkEvent,
    NodeId, SyncCounters, SyncMessage, SyncStatus, VerifiedChunk, VerifiedWindow, encoded_len,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    MILLISECOND, SECOND, authority,
    chain::{CHECKPOINT_INTERVAL_MS, Chain},
    faults::Fault,
    mirror,
    replica::{Process, Replica},
};

pub const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(CHECKPOINT_INTERVAL_MS);
/// The checkpoints that a feed tree needs to form.
const SETTLING_CHECKPOINT_COUNT: u32 = 16;

enum Event {
    NetworkStep(NetworkStep),
    /// For the process of a node with this `start_count`.
    Input(NodeId, u32, Input),
    /// The timeout of [`Cluster::run_until`].
    Timeout,
}

impl From<NetworkStep> for Event {
    fn from(step: NetworkStep) -> Self {
        Self::NetworkStep(step)
    }
}

enum Input {
    Network(NetworkEvent),
    Timer,
    /// A frame that a [`Fault`] has held back, with its recipient.
    DelayedFrame(NodeId, Envelope),
    Command(Command),
    Job(Job),
    Completion(Completion),
}

pub struct Cluster {
    pub chain: Chain,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub one_way_delay: Duration,
    pub replicas: BTreeMap<NodeId, Replica>,
    scheduler: Scheduler<Event>,
    /// Its hosts are the `replicas`, in their order.
    network: Network<Event>,
    partitioned_hosts: Vec<HostIndex>,
    certified_at: BTreeMap<Duration, CheckpointNumber>,
}

impl Cluster {
    /// Starts all nodes at genesis.
    pub fn start(seed: u64, authority_count: u16, mirror_count: u32) -> Self {
        let (chain, mut rng) = (Chain::new(seed, authority_count), ChaCha8Rng::seed_from_u64(seed));
        let ids = (0..authority_count).map(authority).chain((0..mirror_count).map(mirror));
        let replicas =
            ids.clone().map(|id| (id, Replica::new(&chain.ledger, id, rng.random()))).collect();
        let mut plan = Plan::generate_fault_free(seed, authority_count, mirror_count);
        plan.network.local_delay = Duration::ZERO;
        plan.network.tcp = quorumsync_simulator::TcpPlan::UNLIMITED;
        plan.hosts.iter_mut().for_each(|host| host.zone = 0);
        let mut scheduler = Scheduler::new(seed);
        scheduler.now = SECOND;
        let mut cluster = Self {
            chain,
            now: scheduler.now,
            rng,
            one_way_delay: MILLISECOND,
            replicas,
            scheduler,
            network: Network::new(&plan),
            partitioned_hosts: Vec::new(),
            certified_at: BTreeMap::new(),
        };
        ids.for_each(|id| cluster.start_node(id));
        cluster
    }

    /// Starts four authorities, and certifies empty checkpoints until the feed tree has formed.
    pub fn start_with_feed(seed: u64, mirror_count: u32) -> Self {
        let mut cluster = Self::start(seed, 4, mirror_count);
        cluster.run_load(SETTLING_CHECKPOINT_COUNT, 0);
        for id in (0..mirror_count).map(mirror) {
            assert!(cluster.get_status(id).feed_parent.is_some(), "{id} has no feed parent");
        }
        cluster
    }

    pub fn get_replica(&mut self, id: NodeId) -> &mut Replica {
        self.replicas.get_mut(&id).unwrap()
    }

    pub fn get_process(&self, id: NodeId) -> &Process {
        self.replicas[&id].process.as_ref().unwrap()
    }

    pub fn get_status(&self, id: NodeId) -> SyncStatus {
        self.get_process(id).machine.get_status()
    }

    pub fn get_counters(&self, id: NodeId) -> SyncCounters {
        self.get_status(id).counters
    }

    pub fn has_incident(&self, id: NodeId, peer: NodeId, kind: IncidentKind) -> bool {
        self.find_latest_incident(id, peer, kind).is_some()
    }

    pub fn find_latest_incident(
        &self,
        id: NodeId,
        peer: NodeId,
        kind: IncidentKind,
    ) -> Option<Incident> {
        let incidents = self.get_process(id).evidence.list_incidents();
        incidents.into_iter().find(|incident| (incident.peer, incident.kind) == (peer, kind))
    }

    /// Returns the mirror with the most children among those that an authority feeds.
    pub fn find_busiest_root_relay(&self) -> NodeId {
        let has_root_parent = |&id: &NodeId| {
            self.get_status(id).feed_parent.is_some_and(|parent| parent.is_authority())
        };
        let relays = self.replicas.keys().copied().filter(has_root_parent);
        relays.max_by_key(|&id| self.get_status(id).feed_child_count).unwrap()
    }

    pub fn set_fault(&mut self, ids: impl IntoIterator<Item = NodeId>, fault: Fault) {
        ids.into_iter().for_each(|id| self.get_replica(id).fault = Some(fault));
    }

    pub fn start_node(&mut self, id: NodeId) {
        let replica = self.replicas.get_mut(&id).unwrap();
        replica.start_process(&self.chain.ledger, self.rng.random(), replica.read_clock(self.now));
        let host = self.get_host_index(id);
        self.network.attach_host(&mut self.scheduler, host);
        self.schedule_input(self.now, id, Input::Timer);
    }

    /// Cuts the node's power, which drops its unsynced writes.
    pub fn stop_node(&mut self, id: NodeId) {
        let replica = self.get_replica(id);
        replica.disk.lose_power();
        replica.process = None;
        let host = self.get_host_index(id);
        self.network.detach_host(&mut self.scheduler, host);
        self.network.reset_connections(&mut self.scheduler, host);
    }

    /// Stops the node but keeps its host reachable, so that a test can send messages in its name.
    pub fn impersonate_node(&mut self, id: NodeId) {
        self.stop_node(id);
        let host = self.get_host_index(id);
        self.network.attach_host(&mut self.scheduler, host);
    }

    pub fn publish_batch(&mut self, batch: &FeedBatch) {
        self.command_authorities(|| Command::PublishFeed(batch.clone()));
    }

    /// Certifies one checkpoint per batch, and hands them to the running authorities.
    pub fn certify_batches(&mut self, batches: Vec<FeedBatch>) {
        let (window, chunks) = self.chain.certify_batches(batches);
        self.store_checkpoints(window, chunks);
    }

    /// Publishes `batch_count` batches evenly over one checkpoint interval, and certifies them.
    pub fn run_streamed_checkpoint(&mut self, batch_count: u32, updates_per_batch: usize) {
        let batches =
            Vec::from_iter((0..batch_count).map(|_| self.chain.create_batch(updates_per_batch)));
        for batch in &batches {
            self.publish_batch(batch);
            self.run_for(CHECKPOINT_INTERVAL / batch_count);
        }
        self.certify_group(batches);
    }

    /// Certifies one checkpoint that holds all `batches`.
    pub fn certify_group(&mut self, batches: Vec<FeedBatch>) {
        let (window, chunks) = self.chain.certify_groups(vec![batches]);
        self.store_checkpoints(window, chunks);
    }

    fn store_checkpoints(&mut self, window: VerifiedWindow, chunks: Vec<VerifiedChunk>) {
        self.certified_at.insert(self.now, window.last_number());
        self.command_authorities(|| Command::StoreCheckpoint(window.clone(), chunks.clone()));
    }

    /// Publishes and certifies checkpoints at the normal pace.
    pub fn run_load(&mut self, checkpoint_count: u32, updates_per_checkpoint: usize) {
        for _ in 0..checkpoint_count {
            let batch = self.chain.create_batch(updates_per_checkpoint);
            self.run_checkpoint(&batch.clone(), batch);
        }
    }

    /// Runs for one checkpoint interval, in which the feed may differ from the certified set.
    pub fn run_checkpoint(&mut self, published: &FeedBatch, certified: FeedBatch) {
        self.publish_batch(published);
        self.certify_batches(vec![certified]);
        self.run_for(CHECKPOINT_INTERVAL);
    }

    /// Certifies checkpoints without a feed, as fast as the authorities store them.
    pub fn create_history(&mut self, checkpoint_count: usize, updates_per_checkpoint: usize) {
        for counts in vec![updates_per_checkpoint; checkpoint_count].chunks(200) {
            let batches = counts.iter().map(|&count| self.chain.create_batch(count)).collect();
            self.certify_batches(batches);
            self.run_for(CHECKPOINT_INTERVAL);
        }
    }

    /// Performs a `current` read. Returns its latency, or `None` after `timeout`.
    pub fn read_current(&mut self, id: NodeId, timeout: Duration) -> Option<Duration> {
        let after = self.now;
        self.schedule_input(
            after + Duration::from_micros(1),
            id,
            Input::Command(Command::RequestProbe { after }),
        );
        self.run_until(timeout, |cluster| {
            cluster.get_process(id).machine.get_fresh_time() > Some(after)
        })
    }

    #[track_caller]
    pub fn wait_until_current(&mut self, id: NodeId, timeout: Duration) -> Duration {
        let latency = self.read_current(id, timeout);
        latency.unwrap_or_else(|| {
            panic!("{id} is not current after {timeout:?}: {:?}", self.get_status(id))
        })
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns the time until `condition` held, or `None` after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Option<Duration> {
        let started_at = self.now;
        self.apply_network_settings();
        self.scheduler.schedule_after(timeout, Event::Timeout);
        while !condition(self) {
            if self.now >= started_at + timeout {
                return None;
            }
            self.run_step();
        }
        Some(self.now - started_at)
    }

    pub fn send_message(&mut self, sender: NodeId, recipient: NodeId, message: Message) {
        self.send_with_lease(sender, recipient, message, Lease::default());
    }

    fn send_with_lease(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        mut message: Message,
        lease: Lease,
    ) {
        let byte_count = encoded_len(&message);
        assert!(byte_count <= LaneLimits::new(sender, message.lane()).max_message_bytes);
        self.get_replica(sender).sent_frame_count +=
            usize::from(matches!(message, Message::Sync(SyncMessage::Feed(_))));
        let replica = &self.replicas[&sender];
        let delay = replica.fault.map_or(Some(Duration::ZERO), |fault| {
            fault.alter_message(&mut message, &replica.identity, &self.chain.ledger)
        });
        let frame = Envelope { sender, message, byte_count, lease: Lease::default() };
        match delay {
            Some(Duration::ZERO) => self.send_frame(recipient, Envelope { lease, ..frame }),
            Some(delay) => {
                self.schedule_input(self.now + delay, sender, Input::DelayedFrame(recipient, frame))
            }
            None => {}
        }
    }

    fn send_frame(&mut self, recipient: NodeId, frame: Envelope) {
        let host = self.get_host_index(frame.sender);
        self.network.send_frame(&mut self.scheduler, host, recipient, frame);
    }

    fn get_host_index(&self, id: NodeId) -> HostIndex {
        self.replicas.range(..id).count()
    }

    /// Passes on the delay, link rates and partition that the test has set since the last step.
    fn apply_network_settings(&mut self) {
        let extra_delay = self.one_way_delay;
        self.network.set_conditions(NetworkConditions { extra_delay, ..Default::default() });
        let mut partitioned_hosts = Vec::new();
        for (host, replica) in self.replicas.values().enumerate() {
            let downlink = replica.downlink_bytes_per_second.map_or(u64::MAX, u64::from);
            self.network.set_link_rates(host, replica.uplink_bytes_per_second.into(), downlink);
            partitioned_hosts.extend((replica.partition_side != 0).then_some(host));
        }
        if partitioned_hosts != self.partitioned_hosts {
            self.network.set_partition(&mut self.scheduler, &partitioned_hosts);
            self.partitioned_hosts = partitioned_hosts;
        }
    }

    fn command_authorities(&mut self, create_command: impl Fn() -> Command) {
        for index in self.chain.ledger.committee.indexes() {
            self.schedule_input(self.now, index.into(), Input::Command(create_command()));
        }
    }

    fn create_event(&self, id: NodeId, input: Input) -> Event {
        Event::Input(id, self.replicas[&id].start_count, input)
    }

    fn schedule_input(&mut self, time: Duration, id: NodeId, input: Input) {
        self.scheduler.schedule_at(time, self.create_event(id, input));
    }

    fn run_step(&mut self) {
        if let Some((host, event)) = self.network.poll_delivery() {
            let id = *self.replicas.keys().nth(host).unwrap();
            return self.deliver_input(id, Input::Network(event));
        }
        let event =
            self.scheduler.pop_event(Duration::MAX).expect("the timeout is still scheduled");
        self.now = self.scheduler.now;
        match event {
            Event::NetworkStep(step) => self.network.run_step(&mut self.scheduler, step),
            Event::Input(id, start_count, input)
                if self.replicas[&id].start_count == start_count =>
            {
                self.deliver_input(id, input)
            }
            Event::Input(..) | Event::Timeout => {}
        }
    }

    fn deliver_input(&mut self, id: NodeId, input: Input) {
        let replica = self.replicas.get_mut(&id).unwrap();
        let now = replica.read_clock(self.now);
        let Some(Process { machine, executor, timer_time, .. }) = &mut replica.process else {
            return;
        };
        match input {
            Input::Network(NetworkEvent::Received(Envelope {
                sender,
                message: Message::Probe { nonce },
                ..
            })) => {
                let height = self.chain.get_header().number;
                self.send_message(id, sender, Message::ProbeReply { nonce, height });
            }
            Input::Network(event) => machine.handle_event(now, event),
            Input::Timer if *timer_time > self.now => return,
            Input::Timer => {}
            Input::DelayedFrame(recipient, frame) => return self.send_frame(recipient, frame),
            Input::Command(command) => machine.handle_command(now, command),
            Input::Job(job) => match executor.execute(job) {
                Ok(completion) => machine.handle_completion(now, completion),
                Err(error) => {
                    assert!(replica.disk.has_crashed(), "{id} stopped: {error}");
                    return self.stop_node(id);
                }
            },
            Input::Completion(completion) => machine.handle_completion(now, completion),
        }
        self.advance_node(id);
    }

    fn advance_node(&mut self, id: NodeId) {
        let replica = self.replicas.get_mut(&id).unwrap();
        let now = replica.read_clock(self.now);
        let Process { machine, timer_time, .. } = replica.process.as_mut().unwrap();
        machine.advance(now);
        assert!(machine.get_deadline() > self.now, "{id} would busy-loop");
        if let watermark @ Some(_) = machine.get_watermark() {
            assert!(watermark >= replica.highest_watermark, "the watermark of {id} fell");
            replica.highest_watermark = watermark;
        }
        let fresh_time = machine.get_fresh_time().unwrap_or_default();
        if let Some((_, &certified)) = self.certified_at.range(..fresh_time).next_back() {
            assert!(
                machine.get_stored_through() >= certified,
                "{id} reports a stale state as fresh"
            );
        }
        let actions: Vec<_> = std::iter::from_fn(|| machine.poll_action()).collect();
        let deadline = machine.get_deadline();
        if std::mem::replace(timer_time, deadline) != deadline {
            self.schedule_input(deadline, id, Input::Timer);
        }
        actions.into_iter().for_each(|action| self.perform_action(id, action));
    }

    fn perform_action(&mut self, id: NodeId, action: Action) {
        let host = self.get_host_index(id);
        match action {
            Action::Send(peer, message) => self.send_message(id, peer, message),
            Action::SendReply(ticket, message) => {
                let peer = ticket.peer;
                let sent = self.create_event(id, Input::Completion(Completion::Sent(ticket)));
                self.send_with_lease(id, peer, message, self.scheduler.create_lease(sent));
            }
            Action::Multicast(peers, message) => {
                for peer in peers {
                    self.send_message(id, peer, message.clone());
                }
            }
            Action::SetAddress(peer, address) => self.network.set_address(host, peer, &address),
            Action::Disconnect(peer) => {
                self.network.disconnect_peer(&mut self.scheduler, host, peer)
            }
            Action::Execute(job) => {
                let (replica, mut duration) = (&self.replicas[&id], MILLISECOND / 10);
                if let Job::Store(batch) = &job {
                    let byte_count: usize =
                        batch.writes.chunks.iter().map(|chunk| chunk.bytes().len()).sum();
                    duration = replica.fsync_latency
                        + SECOND * byte_count as u32 / replica.disk_bytes_per_second;
                }
                self.schedule_input(self.now + duration, id, Input::Job(job));
            }
        }
    }
}
