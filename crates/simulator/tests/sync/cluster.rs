//! A simulation that a test controls step by step.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_harness::byzantine::FaultSwitch;
use quorumsync_node::sync::SyncExecutor;
use quorumsync_simulator::{
    DriverPlan, FaultAction, HostAction, HostIndex, NetworkConditions, NetworkPlan, Plan,
    Simulation, TcpPlan,
};
use quorumsync_storage::{EvidenceStore, StoreReader};
use quorumsync_sync::{Command, SyncMachine};
use quorumsync_types::{
    EraDescriptor, FeedBatch, Incident, IncidentKind, Lease, Message, NodeId, SyncCounters,
    SyncStatus, VerifiedChunk, VerifiedWindow, testing::GENESIS_TIMESTAMP_MS,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Fault, MILLISECOND, SECOND, authority,
    chain::{CHECKPOINT_INTERVAL_MS, Chain},
    mirror,
    replica::Replica,
    workload::{Observations, ScriptedWorkload},
};

pub const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(CHECKPOINT_INTERVAL_MS);
/// The checkpoints that a feed tree needs to form.
const SETTLING_CHECKPOINT_COUNT: u32 = 16;

pub struct Cluster {
    pub chain: Chain,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub one_way_delay: Duration,
    pub replicas: BTreeMap<NodeId, Replica>,
    /// Its hosts are the `replicas`, in their order.
    simulation: Simulation<ScriptedWorkload>,
    partitioned_hosts: Vec<HostIndex>,
}

pub struct Process<'a> {
    pub machine: &'a SyncMachine,
    pub store: &'a StoreReader,
    pub evidence: &'a EvidenceStore,
    pub executor: &'a SyncExecutor,
}

impl Cluster {
    /// Starts all nodes at genesis.
    pub fn start(seed: u64, authority_count: u16, mirror_count: u32) -> Self {
        Self::start_with_segments(seed, authority_count, mirror_count, 16 << 10)
    }

    /// Like [`Self::start`]. Connections share a link in units of `segment_bytes`.
    pub fn start_with_segments(
        seed: u64,
        authority_count: u16,
        mirror_count: u32,
        segment_bytes: usize,
    ) -> Self {
        let (chain, mut rng) = (Chain::new(seed, authority_count), ChaCha8Rng::seed_from_u64(seed));
        let ids = (0..authority_count).map(authority).chain((0..mirror_count).map(mirror));
        let replicas: BTreeMap<_, _> =
            ids.clone().map(|id| (id, Replica::new(rng.random()))).collect();
        let mut plan = Plan::generate_fault_free(seed, authority_count, mirror_count);
        plan.hosts = replicas.iter().map(|(&id, replica)| replica.to_host_plan(id)).collect();
        plan.network = NetworkPlan {
            local_delay: Duration::ZERO,
            tcp: TcpPlan::UNLIMITED,
            segment_bytes,
            ..plan.network
        };
        plan.driver = DriverPlan {
            max_thread_latency: Duration::ZERO,
            timer_resolution: Duration::from_nanos(1),
            ..DriverPlan::default()
        };
        let observations = vec![Observations::default(); replicas.len()];
        let workload = ScriptedWorkload {
            observations,
            faults: replicas.keys().map(|_| FaultSwitch::default()).collect(),
            ..ScriptedWorkload::default()
        };
        let mut cluster = Self {
            simulation: Simulation::new(plan, chain.ledger.clone(), workload),
            chain,
            now: Duration::ZERO,
            rng,
            one_way_delay: MILLISECOND,
            replicas,
            partitioned_hosts: Vec::new(),
        };
        cluster.run_for(SECOND);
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

    pub fn get_observations(&mut self, id: NodeId) -> &mut Observations {
        let host = self.get_host_index(id);
        &mut self.simulation.workload.observations[host]
    }

    /// Returns `None` if the node is stopped.
    pub fn find_process(&self, id: NodeId) -> Option<Process<'_>> {
        let task = &self.simulation.hosts[self.get_host_index(id)].process.as_ref()?.sync;
        let store = task.get_real_store();
        Some(Process {
            machine: &task.machine,
            store: &store.reader,
            evidence: &store.evidence,
            executor: &store.executor,
        })
    }

    pub fn get_process(&self, id: NodeId) -> Process<'_> {
        self.find_process(id).unwrap()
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
        let host = self.get_host_index(id);
        self.simulation.hosts[host].disk = self.replicas[&id].disk.clone();
        self.apply_settings();
        self.simulation.start_process(host).unwrap();
    }

    /// Cuts the node's power, which drops its unsynced writes.
    pub fn stop_node(&mut self, id: NodeId) {
        let host = self.get_host_index(id);
        for action in [HostAction::LosePower, HostAction::ResetConnections] {
            self.simulation.apply_fault(FaultAction::Host(host, action)).unwrap();
        }
    }

    pub fn reset_connections(&mut self, id: NodeId) {
        let action = FaultAction::Host(self.get_host_index(id), HostAction::ResetConnections);
        self.simulation.apply_fault(action).unwrap();
    }

    /// Makes the node's disk crash after `mutation_count` further writes, which stops its process.
    pub fn schedule_crash(&mut self, id: NodeId, mutation_count: u64) {
        let action = HostAction::FailDisk {
            after_mutation_count: mutation_count,
            fault: quorumsync_storage::Fault::Crash,
        };
        self.simulation.apply_fault(FaultAction::Host(self.get_host_index(id), action)).unwrap();
    }

    pub fn stall_disk(&mut self, id: NodeId, duration: Duration) {
        let action = FaultAction::Host(self.get_host_index(id), HostAction::StallDisk(duration));
        self.simulation.apply_fault(action).unwrap();
    }

    pub fn set_max_cpu_wait(&mut self, id: NodeId, duration: Duration) {
        let action =
            FaultAction::Host(self.get_host_index(id), HostAction::SetMaxCpuWait(duration));
        self.simulation.apply_fault(action).unwrap();
    }

    /// Stops the node but keeps its host reachable, so that a test can send messages in its name.
    pub fn impersonate_node(&mut self, id: NodeId) {
        self.stop_node(id);
        self.simulation.attach_host(self.get_host_index(id));
    }

    pub fn publish_batch(&mut self, batch: &FeedBatch) {
        let batch = self.chain.commit_batch(batch);
        self.command_authorities(|| Command::PublishFeed(batch.clone()));
    }

    pub fn publish_batch_from(&mut self, root: NodeId, batch: &FeedBatch) {
        let batch = self.chain.commit_batch(batch);
        self.publish_committed_batch(root, batch);
    }

    pub fn publish_committed_batch(&mut self, root: NodeId, batch: FeedBatch) {
        let command = Command::PublishFeed(batch);
        self.simulation.schedule_command(self.now, self.get_host_index(root), command);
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

    /// Closes the era, and keeps its members. `edit_era` changes the next one.
    pub fn close_era(&mut self, edit_era: impl FnOnce(&mut EraDescriptor)) {
        let members =
            Vec::from_iter(self.chain.ledger.eras.get_committee().indexes().map(|it| it.0));
        let mut next = self.chain.ledger.describe_era(&members, &[]);
        edit_era(&mut next);
        let window = self.chain.close_era(next);
        self.store_checkpoints(window, Vec::new());
        self.run_for(CHECKPOINT_INTERVAL);
    }

    fn store_checkpoints(&mut self, window: VerifiedWindow, chunks: Vec<VerifiedChunk>) {
        self.simulation.workload.certified_at.insert(self.now, window.last_number());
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
        let (time, host) = (after + Duration::from_micros(1), self.get_host_index(id));
        self.simulation.schedule_command(time, host, Command::RequestProbe { after });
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
        self.apply_settings();
        while !condition(self) {
            if self.now >= started_at + timeout {
                return None;
            }
            self.simulation.run_step(started_at + timeout).unwrap();
            self.now = self.simulation.get_time();
        }
        Some(self.now - started_at)
    }

    /// The message bypasses the fault of `sender`.
    pub fn send_message(&mut self, sender: NodeId, recipient: NodeId, message: Message) {
        let host = self.get_host_index(sender);
        self.simulation.send_message(host, &[recipient], message, Lease::default()).unwrap();
    }

    pub fn send_packed_message(&mut self, sender: NodeId, recipient: NodeId, message: Message) {
        let host = self.get_host_index(sender);
        self.simulation.send_packed_message(host, recipient, message);
    }

    fn get_host_index(&self, id: NodeId) -> HostIndex {
        self.replicas.range(..id).count()
    }

    /// Passes on what the test has set since the last step.
    fn apply_settings(&mut self) {
        let simulation = &mut self.simulation;
        let conditions =
            NetworkConditions { extra_delay: self.one_way_delay, ..Default::default() };
        let (mut actions, mut partitioned_hosts) =
            (vec![FaultAction::SetConditions(conditions)], Vec::new());
        for (index, (&id, replica)) in self.replicas.iter().enumerate() {
            let downlink = replica.downlink_bytes_per_second.map_or(u64::MAX, u64::from);
            let milliseconds = replica.unix_offset_ms as i64 - GENESIS_TIMESTAMP_MS as i64;
            let host_actions = [
                HostAction::SetLinkRate { bytes_per_second: downlink },
                HostAction::LimitUplink {
                    bytes_per_second: replica.uplink_bytes_per_second.into(),
                },
                HostAction::SetDiskRate { bytes_per_second: replica.disk_bytes_per_second.into() },
                HostAction::SetClockOffset { milliseconds },
            ];
            actions.extend(host_actions.map(|action| FaultAction::Host(index, action)));
            partitioned_hosts.extend((replica.partition_side != 0).then_some(index));
            simulation.plan.hosts[index] = replica.to_host_plan(id);
            simulation.workload.faults[index].set_fault(replica.fault);
        }
        if partitioned_hosts != self.partitioned_hosts {
            self.partitioned_hosts.clone_from(&partitioned_hosts);
            actions.push(FaultAction::Partition(partitioned_hosts));
        }
        actions.into_iter().for_each(|action| simulation.apply_fault(action).unwrap());
    }

    fn command_authorities(&mut self, create_command: impl Fn() -> Command) {
        for host in 0..self.chain.ledger.eras.get_committee().size() {
            self.simulation.schedule_command(self.now, host, create_command());
        }
    }
}
