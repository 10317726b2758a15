//! The processes of a test network.

use std::{
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    process::Stdio,
};

use anyhow::{Result, bail, ensure};
use futures::future::select_all;
use quorumsync_client::Url;
use quorumsync_node::{Node, Settings};
use quorumsync_types::{MirrorId, NodeId};
use tokio::{
    net::TcpSocket,
    process::{Child, Command},
};

use super::Layout;

/// Binds a loopback port without listening on it. While the socket lives, the operating system
/// assigns the port to nobody else, but a node can listen on it.
pub fn reserve_port() -> io::Result<TcpSocket> {
    reserve_port_on(Ipv4Addr::LOCALHOST)
}

fn reserve_port_on(host: Ipv4Addr) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((host, 0).into())?;
    Ok(socket)
}

/// One process per node, each running the current executable.
pub struct Testnet {
    nodes: Vec<NodeProcess>,
    _reserved_ports: Vec<TcpSocket>,
}

struct NodeProcess {
    id: NodeId,
    url: Url,
    log_path: PathBuf,
    child: Child,
}

impl Testnet {
    /// Writes, initializes and starts every authority of `layout`, and `mirror_count` mirrors.
    pub fn start(layout: &Layout, mirror_count: u32, host: Ipv4Addr) -> Result<Self> {
        let mut reserved_ports = Vec::new();
        let mut reserve_address = || -> io::Result<SocketAddr> {
            reserved_ports.push_mut(reserve_port_on(host)?).local_addr()
        };
        let committee = &layout.ledger().committee;
        let ids = committee
            .indexes()
            .map(NodeId::from)
            .chain((0..mirror_count).map(|id| MirrorId(id).into()));
        let addresses = ids
            .map(|id| Ok((id, reserve_address()?, reserve_address()?)))
            .collect::<io::Result<Vec<_>>>()?;
        let authority_addresses: Vec<_> = addresses[..committee.size()]
            .iter()
            .map(|(_, peer_address, _)| peer_address.to_string())
            .collect();
        let nodes = addresses.into_iter().map(|(id, peer_address, http_address)| {
            let settings = Settings {
                peer_address,
                http_address,
                authority_addresses: authority_addresses.clone(),
                ..Settings::default()
            };
            NodeProcess::start(layout, id, settings)
        });
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, _reserved_ports: reserved_ports })
    }

    pub fn list_authority_urls(&self) -> Vec<Url> {
        self.list_urls(NodeId::is_authority)
    }

    pub fn list_mirror_urls(&self) -> Vec<Url> {
        self.list_urls(|id| !id.is_authority())
    }

    /// Fails when a node fails. A node that a signal stops is only logged, so that users can
    /// try out faults.
    pub async fn supervise_nodes(&mut self) -> Result<()> {
        while !self.nodes.is_empty() {
            let (status, index, _) =
                select_all(self.nodes.iter_mut().map(|node| Box::pin(node.child.wait()))).await;
            let (status, node) = (status?, self.nodes.remove(index));
            let log = fs::read_to_string(&node.log_path)?;
            ensure!(
                status.code().is_none_or(|code| code == 0),
                "{} failed with {status}: {}",
                node.id,
                log.lines().last().unwrap_or_default()
            );
            tracing::warn!(node = %node.id, %status, "stopped");
        }
        bail!("every node has stopped")
    }

    /// Kills every node and waits for its exit.
    pub async fn stop(self) -> io::Result<()> {
        for mut node in self.nodes {
            node.child.kill().await?;
        }
        Ok(())
    }

    fn list_urls(&self, is_selected: fn(NodeId) -> bool) -> Vec<Url> {
        self.nodes.iter().filter(|node| is_selected(node.id)).map(|node| node.url.clone()).collect()
    }
}

impl NodeProcess {
    fn start(layout: &Layout, id: NodeId, settings: Settings) -> Result<Self> {
        let url = format!("http://{}", settings.http_address).parse()?;
        let settings_path = layout.write_node(id, settings)?;
        Node::load(&settings_path)?.initialize()?;
        let log_path = layout.get_node_directory(id).join("node.log");
        let child = Command::new(std::env::current_exe()?)
            .args([if id.is_authority() { "authority" } else { "mirror" }, "--settings"])
            .arg(settings_path)
            .stdin(Stdio::null())
            .stderr(File::create(&log_path)?)
            .kill_on_drop(true)
            .spawn()?;
        Ok(Self { id, url, log_path, child })
    }
}
