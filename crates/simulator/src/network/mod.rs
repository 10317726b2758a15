//! A model of the transport: one ordered connection per lane and pair of hosts, dialed on demand.

mod stream;
mod tcp;
mod topology;

use std::{collections::VecDeque, time::Duration};

use foldhash::{HashMap, HashSet};
use quorumsync_transport::{HANDSHAKE_TIMEOUT, HEARTBEAT_INTERVAL, LaneLimits, STALL_TIMEOUT};
use quorumsync_types::{Envelope, Lane, Lease, NetworkEvent, NodeId};
use rand::RngExt;

pub use self::tcp::TcpPlan;
use self::{stream::Stream, topology::Topology};
use crate::{
    HostIndex, NetworkConditions, Plan,
    scheduler::{Event, Scheduler},
};

/// One-way delays of the TCP and TLS handshakes and the hello.
const HANDSHAKE_DELAY_COUNT: u32 = 5;
const MAX_DIAL_BACKOFF: Duration = Duration::from_millis(500);
/// How often a handshake with a paused process looks again.
const HANDSHAKE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How far a stream may run ahead of its links, so that a small frame needs one event only.
const TRANSMIT_LOOKAHEAD: Duration = Duration::from_millis(1);
/// How often a stream whose receiver holds too many leases looks again.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A scheduled step of a connection. It is void once that connection has closed.
pub(crate) struct NetworkStep {
    endpoint: Endpoint,
    generation: u32,
    kind: StepKind,
}

enum StepKind {
    FinishDial { deadline: Duration },
    CheckStall,
    Transmit,
    ReportArrival { byte_count: usize, elapsed: Duration },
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
    /// When an open connection that delivers no heartbeats in some direction is closed.
    stall_deadline: Option<Duration>,
    generation: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionState {
    Closed,
    Dialing,
    Open,
}

/// Schedules its steps as events, which the event loop passes to [`Self::run_step`].
/// The hash tables are never iterated, so their order has no effect.
pub(crate) struct Network {
    topology: Topology,
    connections: Vec<Connection>,
    connection_indexes: HashMap<([HostIndex; 2], Lane), usize>,
    /// By host, the mirrors that it can dial. Every host can dial every authority.
    known_mirrors: Vec<HashSet<NodeId>>,
    stalled_streams: HashSet<([HostIndex; 2], Lane)>,
    deliveries: VecDeque<(HostIndex, NetworkEvent)>,
}

impl Network {
    pub fn new(plan: &Plan) -> Self {
        Self {
            topology: Topology::new(plan),
            connections: Vec::new(),
            connection_indexes: HashMap::default(),
            known_mirrors: vec![HashSet::default(); plan.hosts.len()],
            stalled_streams: HashSet::default(),
            deliveries: VecDeque::new(),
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
        scheduler: &mut Scheduler,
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

    pub fn disconnect_peer(&mut self, scheduler: &mut Scheduler, host: HostIndex, peer: NodeId) {
        for lane in Lane::ALL {
            if let Some(endpoint) = self.find_endpoint(host, peer, lane) {
                self.close_connection(scheduler, endpoint.connection);
            }
        }
    }

    pub fn reset_connections(&mut self, scheduler: &mut Scheduler, host: HostIndex) {
        for index in 0..self.connections.len() {
            if self.connections[index].hosts.contains(&host) {
                self.close_connection(scheduler, index);
            }
        }
    }

    /// Prepares for a new process, which resets the connections that a power loss left open.
    pub fn attach_host(&mut self, scheduler: &mut Scheduler, host: HostIndex) {
        self.reset_connections(scheduler, host);
        self.known_mirrors[host].clear();
        let interface = &mut self.topology.interfaces[host];
        (interface.is_listening, interface.is_paused) = (true, false);
    }

    pub fn set_paused(&mut self, scheduler: &mut Scheduler, host: HostIndex, is_paused: bool) {
        self.topology.interfaces[host].is_paused = is_paused;
        self.apply_reachability(scheduler, |hosts| hosts.contains(&host));
    }

    /// Silences `host` without telling its peers.
    pub fn detach_host(&mut self, scheduler: &mut Scheduler, host: HostIndex) {
        self.topology.interfaces[host].is_listening = false;
        self.apply_reachability(scheduler, |hosts| hosts.contains(&host));
    }

    pub fn set_partition(&mut self, scheduler: &mut Scheduler, hosts: &[HostIndex]) {
        for (host, interface) in self.topology.interfaces.iter_mut().enumerate() {
            interface.partition_side = hosts.contains(&host);
        }
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn cut_links(&mut self, scheduler: &mut Scheduler, links: Vec<[HostIndex; 2]>) {
        self.topology.cut_links = links.into_iter().collect();
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn route_twins(&mut self, scheduler: &mut Scheduler, hosts: &[HostIndex]) {
        for (host, interface) in self.topology.interfaces.iter_mut().enumerate() {
            interface.twin_side = hosts.contains(&host);
        }
        self.apply_reachability(scheduler, |_| true);
    }

    pub fn stall_streams(
        &mut self,
        scheduler: &mut Scheduler,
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

    pub fn run_step(&mut self, scheduler: &mut Scheduler, step: NetworkStep) {
        let NetworkStep { endpoint, generation, kind } = step;
        let connection = &mut self.connections[endpoint.connection];
        if generation != connection.generation {
            return;
        }
        let stream = &mut connection.streams[endpoint.side];
        match kind {
            StepKind::FinishDial { deadline } => {
                return self.finish_dial(scheduler, endpoint, deadline);
            }
            StepKind::CheckStall => {
                if connection.stall_deadline.is_some_and(|deadline| deadline <= scheduler.now) {
                    self.close_connection(scheduler, endpoint.connection);
                }
                return;
            }
            StepKind::Transmit => stream.is_transmit_scheduled = false,
            StepKind::ReportArrival { byte_count, elapsed } => {
                let Connection { hosts, lane, .. } = *connection;
                let (peer, lease) =
                    (self.topology.get_node(hosts[endpoint.side]), Lease::default());
                let event = NetworkEvent::Receiving { peer, lane, byte_count, elapsed, lease };
                return self.deliveries.push_back((hosts[1 - endpoint.side], event));
            }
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
            let streams = hosts.map(|host| {
                let limits = LaneLimits::new(self.topology.get_node(host), lane);
                Stream::new(limits, self.topology.plan.network.tcp)
            });
            let (state, stall_deadline, generation) = (ConnectionState::Closed, None, 0);
            self.connections.push(Connection {
                hosts,
                streams,
                lane,
                state,
                stall_deadline,
                generation,
            });
            self.connections.len() - 1
        });
        Some(Endpoint { connection, side: usize::from(host > remote) })
    }

    /// Stalls, resumes or closes the open connections whose hosts `is_affected` selects.
    fn apply_reachability(
        &mut self,
        scheduler: &mut Scheduler,
        is_affected: impl Fn([HostIndex; 2]) -> bool,
    ) {
        for connection in 0..self.connections.len() {
            let Connection { hosts, state, .. } = self.connections[connection];
            if state != ConnectionState::Open || !is_affected(hosts) {
                continue;
            }
            if self.topology.has_route(hosts) {
                self.resume_streams(scheduler, connection);
            } else {
                self.close_connection(scheduler, connection);
            }
        }
    }

    fn start_dial(&mut self, scheduler: &mut Scheduler, connection: usize, backoff: Duration) {
        self.connections[connection].state = ConnectionState::Dialing;
        let delay = self.topology.draw_one_way_delay(scheduler, self.connections[connection].hosts);
        let time = scheduler.now + backoff + delay * HANDSHAKE_DELAY_COUNT;
        let kind = StepKind::FinishDial { deadline: time + HANDSHAKE_TIMEOUT };
        self.schedule_step(scheduler, time, Endpoint { connection, side: 0 }, kind);
    }

    /// The kernel of a paused process accepts a connection, whose handshake then waits.
    fn finish_dial(&mut self, scheduler: &mut Scheduler, endpoint: Endpoint, deadline: Duration) {
        let hosts = self.connections[endpoint.connection].hosts;
        let is_paused = self.topology.is_any_paused(hosts);
        if !self.topology.is_reachable(hosts) || (is_paused && deadline <= scheduler.now) {
            self.close_connection(scheduler, endpoint.connection);
        } else if is_paused {
            let time = scheduler.now + HANDSHAKE_RETRY_INTERVAL;
            self.schedule_step(scheduler, time, endpoint, StepKind::FinishDial { deadline });
        } else {
            self.open_connection(scheduler, endpoint.connection);
        }
    }

    fn open_connection(&mut self, scheduler: &mut Scheduler, connection: usize) {
        self.connections[connection].state = ConnectionState::Open;
        self.notify_hosts(connection, |peer, lane| NetworkEvent::Connected { peer, lane });
        self.resume_streams(scheduler, connection);
    }

    /// Loses every queued frame and every frame in flight. Authorities dial each other again.
    fn close_connection(&mut self, scheduler: &mut Scheduler, index: usize) {
        if self.connections[index].state == ConnectionState::Open {
            self.notify_hosts(index, |peer, lane| NetworkEvent::Disconnected { peer, lane });
        }
        let connection = &mut self.connections[index];
        (connection.state, connection.stall_deadline) = (ConnectionState::Closed, None);
        connection.generation += 1;
        let tcp = self.topology.plan.network.tcp;
        connection.streams.iter_mut().for_each(|stream| stream.discard_frames(tcp));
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

    /// Transmits what can pass, and starts or cancels the stall timeout.
    fn resume_streams(&mut self, scheduler: &mut Scheduler, connection: usize) {
        let Connection { hosts, lane, stall_deadline, .. } = self.connections[connection];
        let paths = [hosts, [hosts[1], hosts[0]]];
        let is_stalled = !self.topology.is_reachable(hosts)
            || self.topology.is_any_paused(hosts)
            || paths.iter().any(|&path| self.stalled_streams.contains(&(path, lane)));
        if !is_stalled {
            self.connections[connection].stall_deadline = None;
        } else if stall_deadline.is_none() {
            let time = scheduler.now + STALL_TIMEOUT - scheduler.draw_delay(HEARTBEAT_INTERVAL);
            self.connections[connection].stall_deadline = Some(time);
            let endpoint = Endpoint { connection, side: 0 };
            self.schedule_step(scheduler, time, endpoint, StepKind::CheckStall);
        }
        for side in 0..2 {
            self.transmit_frames(scheduler, Endpoint { connection, side });
        }
    }

    fn transmit_frames(&mut self, scheduler: &mut Scheduler, endpoint: Endpoint) {
        let Connection { hosts, lane, .. } = self.connections[endpoint.connection];
        let path = [hosts[endpoint.side], hosts[1 - endpoint.side]];
        loop {
            let stream = &mut self.connections[endpoint.connection].streams[endpoint.side];
            if stream.is_transmit_scheduled
                || !stream.can_transmit()
                || !self.topology.is_reachable(path)
                || self.topology.interfaces[path[0]].is_paused
                || self.stalled_streams.contains(&(path, lane))
            {
                return;
            }
            let busy_until = stream.busy_until.max(scheduler.now);
            if busy_until > scheduler.now + TRANSMIT_LOOKAHEAD {
                return self.schedule_transmit(scheduler, busy_until, endpoint);
            } else if let Some(frame) = stream.take_transmitted_frame() {
                let delay = self.topology.draw_one_way_delay(scheduler, path);
                let arrival =
                    stream.last_arrival.max(busy_until.max(stream.retransmitted_at) + delay);
                stream.last_arrival = arrival;
                self.schedule_step(scheduler, arrival, endpoint, StepKind::Arrive(frame));
            } else {
                let max_bytes = match stream.window.get_free_bytes(scheduler.now) {
                    Ok(free_bytes) => free_bytes.min(self.topology.plan.network.segment_bytes),
                    Err(time) => return self.schedule_transmit(scheduler, time, endpoint),
                };
                let byte_count = stream.take_segment(max_bytes);
                stream.record_segment(self.topology.send_segment(scheduler, path, byte_count));
                if lane != Lane::Control
                    && let Some((byte_count, elapsed)) = stream.take_arrival_report()
                {
                    let time = stream.busy_until + self.topology.get_min_delay(path);
                    let kind = StepKind::ReportArrival { byte_count, elapsed };
                    self.schedule_step(scheduler, time, endpoint, kind);
                }
            }
        }
    }

    fn schedule_transmit(&mut self, scheduler: &mut Scheduler, time: Duration, endpoint: Endpoint) {
        self.connections[endpoint.connection].streams[endpoint.side].is_transmit_scheduled = true;
        self.schedule_step(scheduler, time, endpoint, StepKind::Transmit);
    }

    fn read_frames(&mut self, scheduler: &mut Scheduler, endpoint: Endpoint) {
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
        scheduler: &mut Scheduler,
        time: Duration,
        endpoint: Endpoint,
        kind: StepKind,
    ) {
        let generation = self.connections[endpoint.connection].generation;
        scheduler.schedule_at(time, Event::Network(NetworkStep { endpoint, generation, kind }));
    }
}
