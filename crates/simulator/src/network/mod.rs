//! A model of the transport: one ordered connection per lane and pair of hosts, dialed on demand.

mod stream;
mod topology;

use std::{collections::VecDeque, marker::PhantomData, time::Duration};

use foldhash::{HashMap, HashSet};
use quorumsync_transport::LaneLimits;
use quorumsync_types::{Envelope, Lane, NetworkEvent, NodeId};
use rand::RngExt;

use self::{stream::Stream, topology::Topology};
use crate::{HostIndex, NetworkConditions, Plan, scheduler::Scheduler};

/// One-way delays of the TCP and TLS handshakes and the hello.
const HANDSHAKE_DELAY_COUNT: u32 = 5;
const MAX_DIAL_BACKOFF: Duration = Duration::from_millis(500);
/// How long a connection to an unreachable host stays open, at most.
const MAX_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(12);
/// How far a stream may run ahead of its links, so that a small frame needs one event only.
const TRANSMIT_LOOKAHEAD: Duration = Duration::from_millis(1);
/// How often a stream whose receiver holds too many leases looks again.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A scheduled step of a connection. It is void once that connection has closed.
pub struct NetworkStep {
    endpoint: Endpoint,
    generation: u32,
    kind: StepKind,
}

enum StepKind {
    FinishDial,
    CheckKeepalive,
    Transmit,
    Arrive(Envelope),
    Read,
}

/// One side of a connection, and the stream that it sends.
#[derive(Clone, Copy)]
struct Endpoint {
    connection: usize,
    side: usize,
}

struct Connection {
    hosts: [HostIndex; 2],
    streams: [Stream; 2],
    lane: Lane,
    state: ConnectionState,
    generation: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionState {
    Closed,
    Dialing,
    Open,
}

/// Schedules its steps as events of type `E`, which the event loop passes to [`Self::run_step`].
/// The hash tables are never iterated, so their order has no effect.
pub struct Network<E> {
    topology: Topology,
    connections: Vec<Connection>,
    connection_indexes: HashMap<([HostIndex; 2], Lane), usize>,
    /// By host, the mirrors that it can dial. Every host can dial every authority.
    known_mirrors: Vec<HashSet<NodeId>>,
    stalled_streams: HashSet<([HostIndex; 2], Lane)>,
    deliveries: VecDeque<(HostIndex, NetworkEvent)>,
    event_type: PhantomData<E>,
}

impl<E: From<NetworkStep>> Network<E> {
    pub fn new(plan: &Plan) -> Self {
        Self {
            topology: Topology::new(plan),
            connections: Vec::new(),
            connection_indexes: HashMap::default(),
            known_mirrors: vec![HashSet::default(); plan.hosts.len()],
            stalled_streams: HashSet::default(),
            deliveries: VecDeque::new(),
            event_type: PhantomData,
        }
    }

    pub fn poll_delivery(&mut self) -> Option<(HostIndex, NetworkEvent)> {
        self.deliveries.pop_front()
    }

    /// A node's address is its name.
    pub fn set_address(&mut self, host: HostIndex, peer: NodeId, address: &str) {
        if address == peer.to_string() {
            self.known_mirrors[host].insert(peer);
        } else {
            self.known_mirrors[host].remove(&peer);
        }
    }

    pub fn send_frame(
        &mut self,
        scheduler: &mut Scheduler<E>,
        host: HostIndex,
        recipient: NodeId,
        frame: Envelope,
    ) {
        let Some(endpoint) = self.find_endpoint(host, recipient, frame.message.lane()) else {
            return;
        };
        let connection = &mut self.connections[endpoint.connection];
        let is_deliverable = connection.state == ConnectionState::Open
            || recipient.is_authority()
            || self.known_mirrors[host].contains(&recipient);
        if !is_deliverable || scheduler.rng.random_bool(self.topology.conditions.drop_probability) {
            return;
        }
        connection.streams[endpoint.side].enqueue_frame(frame);
        match connection.state {
            ConnectionState::Closed => {
                self.start_dial(scheduler, endpoint.connection, Duration::ZERO)
            }
            ConnectionState::Dialing => {}
            ConnectionState::Open => self.transmit_frames(scheduler, endpoint),
        }
    }

    pub fn disconnect_peer(&mut self, scheduler: &mut Scheduler<E>, host: HostIndex, peer: NodeId) {
        for lane in Lane::ALL {
            if let Some(endpoint) = self.find_endpoint(host, peer, lane) {
                self.close_connection(scheduler, endpoint.connection);
            }
        }
    }

    pub fn reset_connections(&mut self, scheduler: &mut Scheduler<E>, host: HostIndex) {
        for index in 0..self.connections.len() {
            if self.connections[index].hosts.contains(&host) {
                self.close_connection(scheduler, index);
            }
        }
    }

    /// Prepares for a new process, which resets the connections that a power loss left open.
    pub fn attach_host(&mut self, scheduler: &mut Scheduler<E>, host: HostIndex) {
        self.reset_connections(scheduler, host);
        self.known_mirrors[host].clear();
        self.topology.interfaces[host].is_listening = true;
    }

    /// Silences `host` without telling its peers.
    pub fn detach_host(&mut self, scheduler: &mut Scheduler<E>, host: HostIndex) {
        self.topology.interfaces[host].is_listening = false;
        self.apply_reachability(scheduler, |hosts| hosts.contains(&host));
    }

    pub fn set_partition(&mut self, scheduler: &mut Scheduler<E>, hosts: &[HostIndex]) {
        for (host, interface) in self.topology.interfaces.iter_mut().enumerate() {
            interface.partition_side = hosts.contains(&host);
        }
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn cut_links(&mut self, scheduler: &mut Scheduler<E>, links: Vec<[HostIndex; 2]>) {
        self.topology.cut_links = links.into_iter().collect();
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn route_twins(&mut self, scheduler: &mut Scheduler<E>, hosts: &[HostIndex]) {
        for (host, interface) in self.topology.interfaces.iter_mut().enumerate() {
            interface.twin_side = hosts.contains(&host);
        }
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn stall_streams(
        &mut self,
        scheduler: &mut Scheduler<E>,
        streams: Vec<([HostIndex; 2], Lane)>,
    ) {
        self.stalled_streams = streams.into_iter().collect();
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.topology.conditions = conditions;
    }

    /// Sets what `host` can send and receive from now on, in bytes per second.
    pub fn set_link_rates(&mut self, host: HostIndex, uplink: u64, downlink: u64) {
        let interface = &mut self.topology.interfaces[host];
        interface.uplink.bytes_per_second = uplink;
        interface.downlink.bytes_per_second = downlink;
    }

    pub fn set_uplink_rate(&mut self, host: HostIndex, bytes_per_second: u64) {
        self.topology.interfaces[host].uplink.bytes_per_second = bytes_per_second;
    }

    pub fn run_step(&mut self, scheduler: &mut Scheduler<E>, step: NetworkStep) {
        let NetworkStep { endpoint, generation, kind } = step;
        let connection = &mut self.connections[endpoint.connection];
        if generation != connection.generation {
            return;
        }
        let stream = &mut connection.streams[endpoint.side];
        match kind {
            StepKind::FinishDial | StepKind::CheckKeepalive
                if !self.topology.is_reachable(connection.hosts) =>
            {
                return self.close_connection(scheduler, endpoint.connection);
            }
            StepKind::FinishDial => return self.open_connection(scheduler, endpoint.connection),
            StepKind::CheckKeepalive => return,
            StepKind::Transmit => stream.is_transmit_scheduled = false,
            StepKind::Arrive(frame) => stream.buffer_arrival(frame),
            StepKind::Read => stream.is_read_scheduled = false,
        }
        self.read_frames(scheduler, endpoint);
        self.transmit_frames(scheduler, endpoint);
    }

    fn find_endpoint(&mut self, host: HostIndex, peer: NodeId, lane: Lane) -> Option<Endpoint> {
        let remote = self.topology.resolve_node(host, peer)?;
        let hosts = [host.min(remote), host.max(remote)];
        let connection = *self.connection_indexes.entry((hosts, lane)).or_insert_with(|| {
            let streams =
                hosts.map(|host| Stream::new(LaneLimits::new(self.topology.get_node(host), lane)));
            let state = ConnectionState::Closed;
            self.connections.push(Connection { hosts, streams, lane, state, generation: 0 });
            self.connections.len() - 1
        });
        Some(Endpoint { connection, side: usize::from(host > remote) })
    }

    /// Stalls, resumes or closes the open connections whose hosts `is_affected` selects.
    fn apply_reachability(
        &mut self,
        scheduler: &mut Scheduler<E>,
        is_affected: impl Fn([HostIndex; 2]) -> bool,
    ) {
        for connection in 0..self.connections.len() {
            let Connection { hosts, state, .. } = self.connections[connection];
            if state != ConnectionState::Open || !is_affected(hosts) {
                continue;
            }
            if !self.topology.has_route(hosts) {
                self.close_connection(scheduler, connection);
            } else if self.topology.is_reachable(hosts) {
                self.resume_streams(scheduler, connection);
            } else {
                let time = scheduler.now + scheduler.draw_delay(MAX_KEEPALIVE_TIMEOUT);
                self.schedule_step(
                    scheduler,
                    time,
                    Endpoint { connection, side: 0 },
                    StepKind::CheckKeepalive,
                );
            }
        }
    }

    fn start_dial(&mut self, scheduler: &mut Scheduler<E>, connection: usize, backoff: Duration) {
        self.connections[connection].state = ConnectionState::Dialing;
        let delay = self.topology.draw_one_way_delay(scheduler, self.connections[connection].hosts);
        let time = scheduler.now + backoff + delay * HANDSHAKE_DELAY_COUNT;
        self.schedule_step(scheduler, time, Endpoint { connection, side: 0 }, StepKind::FinishDial);
    }

    fn open_connection(&mut self, scheduler: &mut Scheduler<E>, connection: usize) {
        self.connections[connection].state = ConnectionState::Open;
        self.notify_hosts(connection, |peer, lane| NetworkEvent::Connected { peer, lane });
        self.resume_streams(scheduler, connection);
    }

    /// Loses every queued frame and every frame in flight. Authorities dial each other again.
    fn close_connection(&mut self, scheduler: &mut Scheduler<E>, index: usize) {
        if self.connections[index].state == ConnectionState::Open {
            self.notify_hosts(index, |peer, lane| NetworkEvent::Disconnected { peer, lane });
        }
        let connection = &mut self.connections[index];
        connection.state = ConnectionState::Closed;
        connection.generation += 1;
        connection.streams.iter_mut().for_each(Stream::discard_frames);
        if connection.hosts.iter().all(|&host| self.topology.get_node(host).is_authority()) {
            let backoff = scheduler.draw_delay(MAX_DIAL_BACKOFF);
            self.start_dial(scheduler, index, backoff);
        }
    }

    fn notify_hosts(&mut self, connection: usize, create_event: fn(NodeId, Lane) -> NetworkEvent) {
        let Connection { hosts: [first, second], lane, .. } = self.connections[connection];
        for (host, remote) in [(first, second), (second, first)] {
            if self.topology.interfaces[host].is_listening {
                self.deliveries
                    .push_back((host, create_event(self.topology.get_node(remote), lane)));
            }
        }
    }

    fn resume_streams(&mut self, scheduler: &mut Scheduler<E>, connection: usize) {
        for side in 0..2 {
            self.transmit_frames(scheduler, Endpoint { connection, side });
        }
    }

    fn transmit_frames(&mut self, scheduler: &mut Scheduler<E>, endpoint: Endpoint) {
        let Connection { hosts, lane, .. } = self.connections[endpoint.connection];
        let path = [hosts[endpoint.side], hosts[1 - endpoint.side]];
        loop {
            let stream = &mut self.connections[endpoint.connection].streams[endpoint.side];
            if stream.is_transmit_scheduled
                || !stream.can_transmit()
                || !self.topology.is_reachable(path)
                || self.stalled_streams.contains(&(path, lane))
            {
                return;
            }
            let busy_until = stream.busy_until.max(scheduler.now);
            if busy_until > scheduler.now + TRANSMIT_LOOKAHEAD {
                stream.is_transmit_scheduled = true;
                self.schedule_step(scheduler, busy_until, endpoint, StepKind::Transmit);
            } else if let Some(frame) = stream.take_transmitted_frame() {
                let delay = self.topology.draw_one_way_delay(scheduler, path);
                let arrival = stream.last_arrival.max(busy_until + delay);
                stream.last_arrival = arrival;
                self.schedule_step(scheduler, arrival, endpoint, StepKind::Arrive(frame));
            } else {
                let byte_count = stream.take_segment(self.topology.plan.network.segment_bytes);
                stream.busy_until = self.topology.reserve_path(scheduler.now, path, byte_count);
            }
        }
    }

    fn read_frames(&mut self, scheduler: &mut Scheduler<E>, endpoint: Endpoint) {
        let connection = &mut self.connections[endpoint.connection];
        let receiver = connection.hosts[1 - endpoint.side];
        let stream = &mut connection.streams[endpoint.side];
        while let Some(frame) = stream.read_frame() {
            self.deliveries.push_back((receiver, NetworkEvent::Received(frame)));
        }
        if stream.has_unread_frames() && !std::mem::replace(&mut stream.is_read_scheduled, true) {
            self.schedule_step(
                scheduler,
                scheduler.now + READ_RETRY_INTERVAL,
                endpoint,
                StepKind::Read,
            );
        }
    }

    fn schedule_step(
        &self,
        scheduler: &mut Scheduler<E>,
        time: Duration,
        endpoint: Endpoint,
        kind: StepKind,
    ) {
        let generation = self.connections[endpoint.connection].generation;
        scheduler.schedule_at(time, NetworkStep { endpoint, generation, kind }.into());
    }
}
