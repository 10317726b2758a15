//! A user-space network between the nodes: zone delays, bandwidth caps, partitions and stalls.
//!
//! Each node advertises a loopback port of the proxy, which identifies a connection's target,
//! and dials from its own loopback address, which identifies the source. On several machines
//! every host's proxy listens on the advertised ports of all nodes, and relays a connection for
//! a remote node to that node's proxy. Each proxy applies the caps of its own nodes.

mod flow;
mod link;
mod link_table;
mod pool;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use quorumsync_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::flow::Flow;
use self::link::Link;
pub use self::pool::{ProxyPlan, ProxyPool, ProxyWorkerArguments, run_proxy_worker};
use crate::scenario::{Action, FaultEvent, Network, Partitions};

/// Keeps the kernel from queueing megabytes in front of a capped link.
const RECEIVE_BUFFER_SIZE: usize = 128 << 10;

/// How the proxy reaches a node.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Route {
    /// The node runs on this host and listens on this address.
    Local(SocketAddr),
    /// The `host:port` of the relay listener on the node's host.
    Relay(String),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Endpoint {
    pub node: NodeId,
    pub zone_index: usize,
    /// Replaces the network's `zone_rtt_ms`.
    pub zone_rtt_ms: Option<f64>,
    /// Replaces the network's `node_mbit_s`.
    pub link_mbit_s: Option<f64>,
    pub source_address: IpAddr,
    pub route: Route,
}

impl Endpoint {
    fn is_local(&self) -> bool {
        matches!(self.route, Route::Local(_))
    }
}

/// Whose connections a listener accepts.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum ListenerKind {
    /// Local nodes that dial the endpoint with this index.
    Advertised(usize),
    /// Other hosts' proxies, which first send the source's and the target's endpoint index.
    Relay,
    /// The local endpoint with this index, for the S3 server at this address in another zone.
    Bucket(usize, SocketAddr),
}

/// The network interface of a local node.
struct Interface {
    uplink: Option<Link>,
    downlink: Option<Link>,
}

pub struct Proxy {
    endpoints: Vec<Endpoint>,
    interfaces: BTreeMap<NodeId, Interface>,
    /// Keyed by the sender's and the receiver's zone index.
    zone_links: BTreeMap<(usize, usize), Link>,
    zone_rtt_ms: f64,
    partitions: watch::Sender<Partitions>,
    /// The nodes of every `stall_connections` so far, in order.
    stalled_nodes: watch::Sender<Vec<NodeId>>,
}

impl Proxy {
    /// `endpoints` must have the same order on every host.
    pub fn new(network: Network, endpoints: Vec<Endpoint>) -> Arc<Self> {
        Self::with_link_slots(
            network,
            endpoints,
            std::iter::repeat_with(|| &*Box::leak(Box::default())),
        )
    }

    /// Proxies with the same arguments share each link's capacity through `link_file`.
    fn with_shared_links(
        network: Network,
        endpoints: Vec<Endpoint>,
        link_file: &File,
    ) -> io::Result<Arc<Self>> {
        let zone_count =
            endpoints.iter().map(|endpoint| endpoint.zone_index + 1).max().unwrap_or(1);
        let slots = link_table::map_link_table(link_file, 2 * endpoints.len() + zone_count.pow(2))?;
        Ok(Self::with_link_slots(network, endpoints, slots.iter()))
    }

    fn with_link_slots(
        network: Network,
        endpoints: Vec<Endpoint>,
        mut slots: impl Iterator<Item = &'static AtomicU64>,
    ) -> Arc<Self> {
        let mut create_link =
            |mbit_s| Link::new(mbit_s, slots.next().expect("every link has a slot"));
        let zone_links = network
            .zone_mbit_s
            .map(|mbit_s| create_zone_links(mbit_s, &endpoints, &mut create_link));
        let mut create_interface = |endpoint: &Endpoint| Interface {
            uplink: endpoint.link_mbit_s.or(network.node_mbit_s).map(&mut create_link),
            downlink: endpoint.link_mbit_s.or(network.node_mbit_s).map(&mut create_link),
        };
        let local_endpoints = endpoints.iter().filter(|endpoint| endpoint.is_local());
        Arc::new(Self {
            interfaces: local_endpoints
                .map(|endpoint| (endpoint.node, create_interface(endpoint)))
                .collect(),
            zone_links: zone_links.unwrap_or_default(),
            zone_rtt_ms: network.zone_rtt_ms,
            partitions: watch::Sender::default(),
            stalled_nodes: watch::Sender::default(),
            endpoints,
        })
    }

    /// Applies a `partition`, `heal` or `stall_connections`; ignores other events.
    pub fn apply_event(&self, event: &FaultEvent) {
        self.partitions.send_modify(|partitions| partitions.apply_event(event));
        if event.action == Action::StallConnections {
            self.stalled_nodes.send_modify(|nodes| nodes.extend(&event.nodes));
        }
    }

    /// Returns only on an error of the listener. Dropping the future closes its connections.
    pub async fn serve_listener(
        self: Arc<Self>,
        listener: TcpListener,
        kind: ListenerKind,
    ) -> io::Result<()> {
        let mut connections = JoinSet::new();
        loop {
            let (stream, _) = listener.accept().await?;
            let proxy = self.clone();
            connections.spawn(async move {
                match kind {
                    ListenerKind::Bucket(index, server) => {
                        proxy.serve_bucket(stream, index, server).await
                    }
                    _ => proxy.serve_connection(stream, kind).await,
                }
            });
            // A connection fails whenever one of its nodes is down, which is no error of the proxy.
            while connections.try_join_next().is_some() {}
        }
    }

    /// A partition closes new connections at once, and stalls established ones until it heals.
    async fn serve_connection(
        self: Arc<Self>,
        mut inbound: TcpStream,
        kind: ListenerKind,
    ) -> io::Result<()> {
        let indexes = self.identify_endpoints(&mut inbound, kind).await?;
        let [Some(source), Some(target)] = indexes.map(|index| self.endpoints.get(index)) else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        if matches!(kind, ListenerKind::Advertised(_)) && !source.is_local() {
            // Hosts on one machine share the advertised ports, and the kernel chose the wrong one.
            let mut outbound = connect_route(&source.route, indexes).await?;
            [&inbound, &outbound].iter().try_for_each(|stream| stream.set_nodelay(true))?;
            return tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await.map(drop);
        }
        if !self.partitions.borrow().are_connected(source.node, target.node) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let stall = self.wait_for_stall([source.node, target.node]);
        let mut outbound = connect_route(&target.route, indexes).await?;
        let flows = [self.create_flow(source, target), self.create_flow(target, source)];
        tokio::select! {
            biased;
            () = stall => {}
            result = forward_both(&mut inbound, &mut outbound, flows) => return result,
        }
        // Each side sees a healthy TCP connection until it closes its own end.
        let discard_bytes =
            async |mut stream: TcpStream| drop(copy(&mut stream, &mut sink()).await);
        tokio::join!(discard_bytes(inbound), discard_bytes(outbound));
        Ok(())
    }

    async fn serve_bucket(
        &self,
        mut inbound: TcpStream,
        index: usize,
        server: SocketAddr,
    ) -> io::Result<()> {
        let node = self.endpoints[index].node;
        let Interface { uplink, downlink } = &self.interfaces[&node];
        let flows = [uplink, downlink].map(|link| Flow {
            sender: node,
            receiver: node,
            links: link.iter().collect(),
            delay: self.get_zone_delay(&self.endpoints[index]),
            partitions: &self.partitions,
        });
        forward_both(&mut inbound, &mut TcpStream::connect(server).await?, flows).await
    }

    /// Completes at the first `stall_connections` after this call that selects one of `nodes`.
    fn wait_for_stall(&self, nodes: [NodeId; 2]) -> impl Future<Output = ()> {
        let mut stalled_nodes = self.stalled_nodes.subscribe();
        let start_index = stalled_nodes.borrow().len();
        let is_stalled = move |stalled: &Vec<NodeId>| {
            stalled[start_index..].iter().any(|node| nodes.contains(node))
        };
        // The wait cannot fail, because the future borrows the channel's sender.
        async move { drop(stalled_nodes.wait_for(is_stalled).await) }
    }

    /// The endpoint indexes of the source and the target of `stream`.
    async fn identify_endpoints(
        &self,
        stream: &mut TcpStream,
        kind: ListenerKind,
    ) -> io::Result<[usize; 2]> {
        match kind {
            ListenerKind::Relay => {
                Ok([stream.read_u32().await? as usize, stream.read_u32().await? as usize])
            }
            ListenerKind::Bucket(index, _) => Ok([index; 2]),
            ListenerKind::Advertised(target_index) => {
                let address = stream.peer_addr()?.ip();
                let source_index = (self.endpoints.iter())
                    .position(|endpoint| endpoint.source_address == address)
                    .ok_or(io::ErrorKind::AddrNotAvailable)?;
                Ok([source_index, target_index])
            }
        }
    }

    fn get_zone_delay(&self, endpoint: &Endpoint) -> Duration {
        Duration::from_secs_f64(endpoint.zone_rtt_ms.unwrap_or(self.zone_rtt_ms) / 2000.0)
    }

    /// The sender's proxy applies the uplink, the zone link and the delay; the receiver's proxy
    /// applies the downlink.
    fn create_flow(&self, sender: &Endpoint, receiver: &Endpoint) -> Flow<'_> {
        let sender_interface = self.interfaces.get(&sender.node);
        let receiver_interface = self.interfaces.get(&receiver.node);
        let leaves_zone = sender.is_local() && sender.zone_index != receiver.zone_index;
        let links = [
            sender_interface.and_then(|interface| interface.uplink.as_ref()),
            self.zone_links.get(&(sender.zone_index, receiver.zone_index)).filter(|_| leaves_zone),
            receiver_interface.and_then(|interface| interface.downlink.as_ref()),
        ];
        let zone_delay = self.get_zone_delay(sender).max(self.get_zone_delay(receiver));
        Flow {
            sender: sender.node,
            receiver: receiver.node,
            links: links.into_iter().flatten().collect(),
            delay: if leaves_zone { zone_delay } else { Duration::ZERO },
            partitions: &self.partitions,
        }
    }
}

async fn forward_both(
    inbound: &mut TcpStream,
    outbound: &mut TcpStream,
    [request, reply]: [Flow<'_>; 2],
) -> io::Result<()> {
    for stream in [&*inbound, &*outbound] {
        stream.set_nodelay(true)?;
        socket2::SockRef::from(stream).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    }
    let (inbound_reader, inbound_writer) = inbound.split();
    let (outbound_reader, outbound_writer) = outbound.split();
    tokio::try_join!(
        request.forward_bytes(inbound_reader, outbound_writer),
        reply.forward_bytes(outbound_reader, inbound_writer),
    )
    .map(drop)
}

async fn connect_route(route: &Route, endpoint_indexes: [usize; 2]) -> io::Result<TcpStream> {
    match route {
        Route::Local(address) => TcpStream::connect(address).await,
        Route::Relay(address) => {
            let mut stream = TcpStream::connect(address).await?;
            let preamble = endpoint_indexes.map(|index| (index as u32).to_be_bytes());
            stream.write_all(preamble.as_flattened()).await?;
            Ok(stream)
        }
    }
}

/// A zone that spans several hosts divides its cap among them by their node counts.
fn create_zone_links(
    mbit_s: f64,
    endpoints: &[Endpoint],
    create_link: &mut impl FnMut(f64) -> Link,
) -> BTreeMap<(usize, usize), Link> {
    let mut zones: BTreeMap<usize, Vec<&Endpoint>> = BTreeMap::new();
    for endpoint in endpoints {
        zones.entry(endpoint.zone_index).or_default().push(endpoint);
    }
    let mut links = BTreeMap::new();
    for (&sender_zone, members) in &zones {
        let local_count = members.iter().filter(|endpoint| endpoint.is_local()).count();
        let local_mbit_s = mbit_s * local_count as f64 / members.len() as f64;
        links.extend(zones.keys().map(|&zone| ((sender_zone, zone), create_link(local_mbit_s))));
    }
    links
}
