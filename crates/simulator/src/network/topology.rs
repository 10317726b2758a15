//! Which hosts reach each other, and with what delay and bandwidth.

use std::time::Duration;

use quorumsync_types::NodeId;
use rand::RngExt;

use super::tcp::{PACKET_PAYLOAD_BYTES, Segment};
use crate::{
    HostIndex, NetworkConditions, NetworkPlan, Plan, Role, resources::Bandwidth,
    scheduler::Scheduler,
};

/// The CPU time for sending a byte, relative to receiving and storing one. See journal/herd-rate.md.
const SENDING_COST_PERCENT: usize = 35;

pub(crate) struct Topology {
    pub plan: Plan,
    pub conditions: NetworkConditions,
    pub interfaces: Vec<Interface>,
    /// Pairs of hosts, each in any order.
    pub cut_links: foldhash::HashSet<[HostIndex; 2]>,
    /// Indexed by the sending and then the receiving zone.
    zone_links: Vec<Vec<Bandwidth>>,
    hosts_by_node: foldhash::HashMap<NodeId, Vec<HostIndex>>,
}

/// One host's attachment to the network.
pub(crate) struct Interface {
    pub is_listening: bool,
    /// The kernel of a paused process receives, but the process sends nothing.
    pub is_paused: bool,
    pub partition_side: bool,
    pub twin_side: bool,
    pub uplink: Bandwidth,
    pub downlink: Bandwidth,
    /// Both directions share it.
    processor: Option<Bandwidth>,
}

impl Topology {
    pub fn new(plan: &Plan) -> Self {
        let zone_count = plan.hosts.iter().map(|host| host.zone + 1).max().unwrap_or(0);
        let zone_link = Bandwidth::new(plan.network.zone_bytes_per_second);
        let mut hosts_by_node = foldhash::HashMap::<_, Vec<_>>::default();
        let mut interfaces = Vec::new();
        for (index, host) in plan.hosts.iter().enumerate() {
            hosts_by_node.entry(host.node).or_default().push(index);
            interfaces.push(Interface {
                is_listening: false,
                is_paused: false,
                partition_side: false,
                twin_side: false,
                uplink: Bandwidth::new(host.link_bytes_per_second),
                downlink: Bandwidth::new(host.link_bytes_per_second),
                processor: host.processed_bytes_per_second.map(Bandwidth::new),
            });
        }
        let zone_links = vec![vec![zone_link; zone_count]; zone_count];
        Self {
            plan: plan.clone(),
            conditions: NetworkConditions::default(),
            interfaces,
            cut_links: foldhash::HashSet::default(),
            zone_links,
            hosts_by_node,
        }
    }

    pub fn get_node(&self, host: HostIndex) -> NodeId {
        self.plan.hosts[host].node
    }

    /// Returns the host that `source` finds at the address of `node`.
    pub fn resolve_node(&self, source: HostIndex, node: NodeId) -> Option<HostIndex> {
        let hosts = self.hosts_by_node.get(&node).filter(|_| node != self.get_node(source))?;
        hosts.iter().copied().find(|&host| self.has_route([source, host]))
    }

    pub fn has_route(&self, hosts: [HostIndex; 2]) -> bool {
        let [first, second] = hosts.map(|host| match self.plan.hosts[host].role {
            Role::Twin { side } => (true, side),
            Role::Honest | Role::Byzantine => (false, self.interfaces[host].twin_side),
        });
        let involves_twin = first.0 || second.0;
        !involves_twin || first.1 == second.1
    }

    pub fn is_reachable(&self, hosts: [HostIndex; 2]) -> bool {
        let [first, second] = hosts.map(|host| &self.interfaces[host]);
        first.is_listening
            && second.is_listening
            && first.partition_side == second.partition_side
            && self.has_route(hosts)
            && ![hosts, [hosts[1], hosts[0]]].iter().any(|link| self.cut_links.contains(link))
    }

    pub fn is_any_paused(&self, hosts: [HostIndex; 2]) -> bool {
        hosts.iter().any(|&host| self.interfaces[host].is_paused)
    }

    /// Starts the transfer of `byte_count` bytes of payload from the first host to the second.
    pub fn send_segment(
        &mut self,
        scheduler: &mut Scheduler,
        path: [HostIndex; 2],
        byte_count: usize,
    ) -> Segment {
        let NetworkPlan { tcp, zone_loss_probability, .. } = self.plan.network;
        let mut loss = self.conditions.loss_probability;
        if self.crosses_zones(path) {
            loss += (1.0 - loss) * zone_loss_probability;
        }
        let packet_count = byte_count.div_ceil(PACKET_PAYLOAD_BYTES) as i32;
        Segment {
            byte_count,
            sent_at: self.reserve_path(scheduler.now, path, tcp.add_headers(byte_count)),
            round_trip: 2 * self.get_min_delay(path),
            has_lost_packet: loss > 0.0
                && !scheduler.rng.random_bool((1.0 - loss).powi(packet_count)),
        }
    }

    /// Charges a segment to every link on its path, and returns when the slowest has carried it.
    /// A connection has one segment in transfer at a time, so busy ones share a link equally.
    fn reserve_path(
        &mut self,
        now: Duration,
        [sender, receiver]: [HostIndex; 2],
        byte_count: usize,
    ) -> Duration {
        let sent = self.interfaces[sender].uplink.reserve_transfer(now, byte_count);
        let received = self.interfaces[receiver].downlink.reserve_transfer(now, byte_count);
        let [source, destination] = [sender, receiver].map(|host| self.plan.hosts[host].zone);
        let mut end = sent.max(received);
        for (host, cost) in
            [(sender, byte_count * SENDING_COST_PERCENT / 100), (receiver, byte_count)]
        {
            if let Some(processor) = &mut self.interfaces[host].processor {
                end = end.max(processor.reserve_transfer(now, cost));
            }
        }
        if source != destination {
            end = end.max(self.zone_links[source][destination].reserve_transfer(now, byte_count));
        }
        end
    }

    pub fn draw_one_way_delay(&self, scheduler: &mut Scheduler, hosts: [HostIndex; 2]) -> Duration {
        let base = self.get_base_delay(hosts);
        let jitter = scheduler.draw_delay(base / 8 + self.conditions.max_jitter);
        base + self.conditions.extra_delay + jitter
    }

    pub fn get_min_delay(&self, hosts: [HostIndex; 2]) -> Duration {
        self.get_base_delay(hosts) + self.conditions.extra_delay
    }

    fn crosses_zones(&self, [first, second]: [HostIndex; 2]) -> bool {
        self.plan.hosts[first].zone != self.plan.hosts[second].zone
    }

    fn get_base_delay(&self, hosts: [HostIndex; 2]) -> Duration {
        let network = &self.plan.network;
        if self.crosses_zones(hosts) { network.zone_delay } else { network.local_delay }
    }
}
