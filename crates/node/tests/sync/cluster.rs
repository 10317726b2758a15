//! A discrete-event network of replicas. After every step it checks that no watermark has fallen,
//! and that no mirror considers itself fresher than it is.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_sync::{Action, Command, Completion, Job};
use quorumsync_transport::LaneLimits;
use quorumsync_types::{
    CheckpointNumber, Envelope, FeedBatch, IncidentKind, Lane, Lease, Message, NetworkEvent,
    NodeId, SyncCounters, SyncStatus, encoded_len,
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
    Network(NetworkEvent),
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
    /// By time and sequence number, with the recipient and its `start_count`.
    events: BTreeMap<(Duration, u64), (NodeId, u32, Event)>,
    event_count: u64,
    /// Holds both directions of each connection.
    connections: BTreeSet<(NodeId, NodeId, Lane)>,
    certified_at: BTreeMap<Duration, CheckpointNumber>,
}

impl Cluster {
    /// Starts all nodes at genesis.
    pub fn start(seed: u64, authority_count: u16, mirror_count: u32) -> Self {
        let (chain, mut rng) = (Chain::new(seed, authority_count), ChaCha8Rng::seed_from_u64(seed));
        let ids = (0..authority_count).map(authority).chain((0..mirror_count).map(mirror));
        let replicas =
            ids.clone().map(|id| (id, Replica::new(&chain.ledger, id, rng.random()))).collect();
        let mut cluster = Self {
            chain,
            now: SECOND,
            rng,
            one_way_delay: MILLISECOND,
            replicas,
            events: BTreeMap::new(),
            event_count: 0,
            connections: BTreeSet::new(),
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
        let incidents = self.get_process(id).evidence.list_incidents();
        incidents.iter().any(|incident| (incident.peer, incident.kind) == (peer, kind))
    }

    pub fn set_fault(&mut self, ids: impl IntoIterator<Item = NodeId>, fault: Fault) {
        ids.into_iter().for_each(|id| self.get_replica(id).fault = Some(fault));
    }

    pub fn start_node(&mut self, id: NodeId) {
        let replica = self.replicas.get_mut(&id).unwrap();
        replica.start_process(&self.chain.ledger, self.rng.random(), replica.read_clock(self.now));
    }

    /// Cuts the node's power, which drops its unsynced writes.
    pub fn stop_node(&mut self, id: NodeId) {
        let replica = self.get_replica(id);
        replica.disk.lose_power();
        replica.process = None;
        let closed: Vec<_> =
            self.connections.extract_if(.., |key| key.0 == id || key.1 == id).collect();
        for (node, peer, lane) in closed {
            self.schedule_event(
                self.now,
                node,
                Event::Network(NetworkEvent::Disconnected { peer, lane }),
            );
        }
    }

    pub fn publish_batch(&mut self, batch: &FeedBatch) {
        self.command_authorities(|| Command::PublishFeed(batch.clone()));
    }

    /// Certifies one checkpoint per batch, and hands them to the running authorities.
    pub fn certify_batches(&mut self, batches: Vec<FeedBatch>) {
        let (window, chunks) = self.chain.certify_batches(batches);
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
        self.schedule_event(
            after + Duration::from_micros(1),
            id,
            Event::Command(Command::RequestProbe { after }),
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
        while !condition(self) {
            if !self.run_step(started_at + timeout) {
                return None;
            }
        }
        Some(self.now - started_at)
    }

    /// Sends `message`, and returns when it has left the sender.
    pub fn send_message(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        mut message: Message,
    ) -> Duration {
        let (lane, byte_count) = (message.lane(), encoded_len(&message));
        assert!(byte_count <= LaneLimits::new(sender, lane).max_message_bytes);
        let side = self
            .replicas
            .get(&recipient)
            .filter(|peer| peer.process.is_some())
            .map(|peer| peer.partition_side);
        let replica = self.replicas.get_mut(&sender).unwrap();
        let delay = replica.fault.map_or(Some(Duration::ZERO), |fault| {
            fault.alter_message(&mut message, &replica.identity, &self.chain.ledger)
        });
        let Some(delay) = delay.filter(|_| side == Some(replica.partition_side)) else {
            return self.now;
        };
        let idle_at = &mut replica.uplink_idle_at[lane as usize];
        let sent_at =
            self.now.max(*idle_at) + SECOND * byte_count as u32 / replica.uplink_bytes_per_second;
        *idle_at = sent_at;
        for (node, peer) in [(sender, recipient), (recipient, sender)] {
            if self.connections.insert((node, peer, lane)) {
                self.schedule_event(
                    self.now,
                    node,
                    Event::Network(NetworkEvent::Connected { peer, lane }),
                );
            }
        }
        let event = NetworkEvent::Received(Envelope {
            sender,
            message,
            byte_count,
            lease: Lease::default(),
        });
        let mut received_at = sent_at + self.one_way_delay;
        let receiver = self.get_replica(recipient);
        if let Some(rate) = receiver.downlink_bytes_per_second {
            let idle_at = &mut receiver.downlink_idle_at[lane as usize];
            received_at = received_at.max(*idle_at) + SECOND * byte_count as u32 / rate;
            *idle_at = received_at;
        }
        self.schedule_event(received_at + delay, recipient, Event::Network(event));
        sent_at
    }

    fn command_authorities(&mut self, create_command: impl Fn() -> Command) {
        for index in self.chain.ledger.committee.indexes() {
            self.schedule_event(self.now, index.into(), Event::Command(create_command()));
        }
    }

    fn schedule_event(&mut self, time: Duration, id: NodeId, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (id, self.replicas[&id].start_count, event));
    }

    /// Runs the next timer or event. Returns `false` if there is none until `end`.
    fn run_step(&mut self, end: Duration) -> bool {
        let timers = self.replicas.iter().filter_map(|(&id, replica)| {
            Some((replica.process.as_ref()?.machine.get_deadline(), id))
        });
        let event_time = self.events.keys().next().map_or(Duration::MAX, |key| key.0);
        if let Some((time, id)) = timers.min().filter(|&(time, _)| time <= end.min(event_time)) {
            self.now = self.now.max(time);
            self.advance_node(id);
        } else if event_time <= end {
            let (id, start_count, event) = self.events.pop_first().unwrap().1;
            self.now = event_time;
            if self.replicas[&id].start_count == start_count {
                self.deliver_event(id, event);
            }
        } else {
            self.now = end;
            return false;
        }
        true
    }

    fn deliver_event(&mut self, id: NodeId, event: Event) {
        let replica = self.replicas.get_mut(&id).unwrap();
        let now = replica.read_clock(self.now);
        let Some(Process { machine, executor, .. }) = &mut replica.process else { return };
        match event {
            Event::Network(NetworkEvent::Received(Envelope {
                sender,
                message: Message::Probe { nonce },
                ..
            })) => {
                let height = self.chain.get_header().number;
                self.send_message(id, sender, Message::ProbeReply { nonce, height });
            }
            Event::Network(event) => machine.handle_event(now, event),
            Event::Command(command) => machine.handle_command(now, command),
            Event::Job(job) => match executor.execute(job) {
                Ok(completion) => machine.handle_completion(now, completion),
                Err(error) => {
                    assert!(replica.disk.has_crashed(), "{id} stopped: {error}");
                    return self.stop_node(id);
                }
            },
            Event::Completion(completion) => machine.handle_completion(now, completion),
        }
        self.advance_node(id);
    }

    fn advance_node(&mut self, id: NodeId) {
        let replica = self.replicas.get_mut(&id).unwrap();
        let now = replica.read_clock(self.now);
        let machine = &mut replica.process.as_mut().unwrap().machine;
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
        for action in std::iter::from_fn(|| machine.poll_action()).collect::<Vec<_>>() {
            self.perform_action(id, action);
        }
    }

    fn perform_action(&mut self, id: NodeId, action: Action) {
        match action {
            Action::Send(peer, message) => {
                self.send_message(id, peer, message);
            }
            Action::SendReply(ticket, message) => {
                let sent_at = self.send_message(id, ticket.peer, message);
                self.schedule_event(sent_at, id, Event::Completion(Completion::Sent(ticket)));
            }
            Action::Multicast(peers, message) => {
                for peer in peers {
                    self.send_message(id, peer, message.clone());
                }
            }
            Action::SetAddress(..) | Action::Disconnect(_) => {}
            Action::Execute(job) => {
                let (replica, mut duration) = (&self.replicas[&id], MILLISECOND / 10);
                if let Job::Store(batch) = &job {
                    let byte_count: usize =
                        batch.writes.chunks.iter().map(|chunk| chunk.bytes().len()).sum();
                    duration = replica.fsync_latency
                        + SECOND * byte_count as u32 / replica.disk_bytes_per_second;
                }
                self.schedule_event(self.now + duration, id, Event::Job(job));
            }
        }
    }
}
