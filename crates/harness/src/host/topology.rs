//! Where each node runs, and the addresses that it uses.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use quorumsync::testnet::ReservedPorts;
use quorumsync_client::Url;
use quorumsync_node::{Settings, sync::SyncSettings};
use quorumsync_types::{EraNumber, NodeId};

use crate::proxy::{Endpoint, ListenerKind, Route};
use crate::scenario::{Action, Network, Scenario};

const LOOPBACK: Ipv4Addr = Ipv4Addr::LOCALHOST;

/// Behind the proxy, the node with index i dials from this address plus i.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

struct HostAddresses {
    name: String,
    telemetry_port: u16,
    relay_port: u16,
}

struct NodeAddresses {
    host_index: usize,
    source_address: IpAddr,
    peer_port: u16,
    http_port: u16,
    proxy_port: u16,
    /// The proxy's port for the node's S3 server, and the address of that server.
    bucket_route: Option<(u16, SocketAddr)>,
}

pub struct Topology {
    hosts: Vec<HostAddresses>,
    nodes: BTreeMap<NodeId, NodeAddresses>,
    local_host_index: usize,
    listen_address: Ipv4Addr,
    /// What the proxy emulates. `None` if the nodes connect directly.
    pub proxied_network: Option<Network>,
    _reserved_ports: ReservedPorts,
}

impl Topology {
    /// Takes ports from the operating system, and keeps them reserved while their nodes are down.
    pub fn for_one_machine(scenario: &Scenario, network: Network) -> Result<Self> {
        let mut ports = ReservedPorts::default();
        let topology = Self::assign_addresses(scenario, network, &[LOOPBACK.to_string()], || {
            Ok(ports.reserve_address().context("cannot reserve a port")?.port())
        })?;
        Ok(Self { _reserved_ports: ports, ..topology })
    }

    /// Uses consecutive ports from `base_port`, so that every host derives the same addresses.
    pub fn for_several_machines(
        scenario: &Scenario,
        network: Network,
        host_names: &[String],
        local_host_index: usize,
        base_port: u16,
    ) -> Result<Self> {
        let host_count = host_names.len();
        ensure!(
            local_host_index < host_count,
            "--host-index {local_host_index} is out of range for {host_count} hosts"
        );
        let mut ports = base_port..=u16::MAX;
        let topology = Self::assign_addresses(scenario, network, host_names, || {
            ports.next().with_context(|| format!("--base-port {base_port} leaves too few ports"))
        })?;
        Ok(Self { local_host_index, listen_address: Ipv4Addr::UNSPECIFIED, ..topology })
    }

    fn assign_addresses(
        scenario: &Scenario,
        network: Network,
        host_names: &[String],
        mut allocate_port: impl FnMut() -> Result<u16>,
    ) -> Result<Self> {
        let mut hosts = Vec::new();
        for name in host_names {
            let (telemetry_port, relay_port) = (allocate_port()?, allocate_port()?);
            hosts.push(HostAddresses { name: name.clone(), telemetry_port, relay_port });
        }
        let mut nodes = BTreeMap::new();
        for (index, node) in scenario.cluster.list_nodes().enumerate() {
            let candidates = list_candidate_hosts(scenario, node, hosts.len())?;
            let addresses = NodeAddresses {
                host_index: candidates[index % candidates.len()],
                source_address: Ipv4Addr::from(FIRST_SOURCE_ADDRESS.to_bits() + index as u32)
                    .into(),
                peer_port: allocate_port()?,
                http_port: allocate_port()?,
                proxy_port: allocate_port()?,
                bucket_route: (find_bucket_server(scenario, node)
                    .filter(|_| needs_proxy(scenario, network)))
                .map(|server| allocate_port().map(|port| (port, server)))
                .transpose()?,
            };
            nodes.insert(node, addresses);
        }
        Ok(Self {
            hosts,
            nodes,
            local_host_index: 0,
            listen_address: LOOPBACK,
            proxied_network: needs_proxy(scenario, network).then_some(network),
            _reserved_ports: ReservedPorts::default(),
        })
    }

    pub fn list_local_nodes(&self) -> impl Iterator<Item = NodeId> {
        (self.nodes.iter().filter(|(_, addresses)| addresses.host_index == self.local_host_index))
            .map(|(&node, _)| node)
    }

    pub fn get_http_port(&self, node: NodeId) -> u16 {
        self.nodes[&node].http_port
    }

    pub fn get_node_url(&self, node: NodeId) -> Result<Url> {
        let addresses = &self.nodes[&node];
        create_url(&self.hosts[addresses.host_index].name, addresses.http_port)
    }

    /// The telemetry URLs of all hosts but host 0.
    pub fn list_telemetry_urls(&self) -> Result<Vec<Url>> {
        self.hosts[1..].iter().map(|host| create_url(&host.name, host.telemetry_port)).collect()
    }

    pub fn get_telemetry_listen_address(&self) -> SocketAddr {
        (self.listen_address, self.hosts[self.local_host_index].telemetry_port).into()
    }

    pub fn create_settings(&self, scenario: &Scenario, node: NodeId) -> Settings {
        let addresses = &self.nodes[&node];
        let authorities =
            self.nodes.iter().filter(|&(&node, _)| scenario.is_member(EraNumber::GENESIS, node));
        let mut settings = Settings {
            zone: scenario.get_zone_name(node).to_owned(),
            peer_address: (self.listen_address, addresses.peer_port).into(),
            http_address: (self.listen_address, addresses.http_port).into(),
            http: quorumsync_node::HttpSettings { allow_insecure: true, ..Default::default() },
            advertised_address: Some(self.get_advertised_address(addresses)),
            source_address: self.proxied_network.map(|_| addresses.source_address),
            authority_addresses: authorities
                .map(|(_, peer)| self.get_advertised_address(peer))
                .collect(),
            sync: SyncSettings {
                archive: scenario.get_source_archive(node),
                max_direct_probes_per_s: scenario.max_direct_probes_per_s,
                ..Default::default()
            },
            storage: scenario.get_storage_settings(node),
            archive: scenario.get_archive_settings(node),
            ..Settings::default()
        };
        let endpoints = (settings.archive.iter_mut().map(|archive| &mut archive.endpoint))
            .chain(settings.sync.archive.iter_mut().map(|archive| &mut archive.endpoint));
        if let Some((port, server)) = addresses.bucket_route {
            for endpoint in endpoints.flatten().filter(|text| parse_server(text) == Some(server)) {
                *endpoint = format!("http://{LOOPBACK}:{port}");
            }
        }
        settings
    }

    pub fn list_peer_addresses(&self) -> BTreeMap<NodeId, String> {
        let nodes = self.nodes.iter();
        nodes.map(|(&node, addresses)| (node, self.get_advertised_address(addresses))).collect()
    }

    fn get_advertised_address(&self, addresses: &NodeAddresses) -> String {
        match self.proxied_network {
            Some(_) => format!("{LOOPBACK}:{}", addresses.proxy_port),
            None => format!("{}:{}", self.hosts[addresses.host_index].name, addresses.peer_port),
        }
    }

    pub fn list_proxy_endpoints(&self, scenario: &Scenario) -> Vec<Endpoint> {
        let create_endpoint = |(&node, addresses): (&NodeId, &NodeAddresses)| {
            let host = &self.hosts[addresses.host_index];
            let route = if addresses.host_index == self.local_host_index {
                Route::Local((LOOPBACK, addresses.peer_port).into())
            } else {
                Route::Relay(format!("{}:{}", host.name, host.relay_port))
            };
            let zone_index = scenario.get_zone_index(node);
            Endpoint {
                node,
                zone_index,
                zone_rtt_ms: scenario.zones.get(zone_index).and_then(|zone| zone.rtt_ms),
                link_mbit_s: scenario.find_link_mbit_s(node),
                source_address: addresses.source_address,
                route,
            }
        };
        self.nodes.iter().map(create_endpoint).collect()
    }

    pub fn list_proxy_listeners(&self) -> impl Iterator<Item = (SocketAddr, ListenerKind)> {
        let relay_address = (self.listen_address, self.hosts[self.local_host_index].relay_port);
        (self.nodes.values().enumerate())
            .map(|(index, node)| {
                ((LOOPBACK, node.proxy_port).into(), ListenerKind::Advertised(index))
            })
            .chain(self.nodes.values().enumerate().filter_map(|(index, node)| {
                let (port, server) =
                    node.bucket_route.filter(|_| node.host_index == self.local_host_index)?;
                Some(((LOOPBACK, port).into(), ListenerKind::Bucket(index, server)))
            }))
            .chain([(relay_address.into(), ListenerKind::Relay)])
    }
}

fn find_bucket_server(scenario: &Scenario, node: NodeId) -> Option<SocketAddr> {
    let own = scenario.get_archive_settings(node).and_then(|archive| archive.endpoint);
    parse_server(&own.or(scenario.get_source_archive(node).and_then(|archive| archive.endpoint))?)
}

fn parse_server(endpoint: &str) -> Option<SocketAddr> {
    endpoint.strip_prefix("http://")?.parse().ok()
}

fn create_url(host_name: &str, port: u16) -> Result<Url> {
    let url = format!("http://{host_name}:{port}").parse();
    url.with_context(|| format!("--hosts has the invalid name {host_name:?}"))
}

/// The proxy costs two more copies of every byte, so it runs only when something depends on it.
fn needs_proxy(scenario: &Scenario, network: Network) -> bool {
    network != Network::default()
        || scenario
            .schedule
            .iter()
            .any(|event| matches!(event.action, Action::Partition | Action::StallConnections))
}

/// Host 0 keeps the record, so by default it runs no node unless it is the only host.
fn list_candidate_hosts(
    scenario: &Scenario,
    node: NodeId,
    host_count: usize,
) -> Result<Vec<usize>> {
    let zone_index = scenario.get_zone_index(node);
    let hosts = scenario.zones.get(zone_index).and_then(|zone| {
        zone.authority_hosts.as_ref().filter(|_| node.is_authority()).or(zone.hosts.as_ref())
    });
    match hosts {
        _ if host_count == 1 => Ok(vec![0]),
        None => Ok((1..host_count).collect()),
        Some(selection) => {
            let max_index = selection.get_max_index().unwrap_or(0) as usize;
            ensure!(
                max_index < host_count,
                "zone[{zone_index}].hosts: index {max_index} is out of range for {host_count} hosts"
            );
            Ok((0..host_count).filter(|&index| selection.contains(index as u32)).collect())
        }
    }
}
