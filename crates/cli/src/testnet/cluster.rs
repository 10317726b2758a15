//! The processes of a test network.

use std::{
    fs::{self, File},
    io,
    net::Ipv4Addr,
    path::PathBuf,
    process::Stdio,
};

use anyhow::{Result, bail, ensure};
use futures::future::select_all;
use quorumsync_client::Url;
use quorumsync_node::{Node, Settings};
use quorumsync_types::{MirrorId, NodeId};
use tokio::process::{Child, Command};

use super::{Layout, ReservedPorts};

/// One process per node, each running the current executable.
pub struct Testnet {
    nodes: Vec<NodeProcess>,
    _reserved_ports: ReservedPorts,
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
        let mut ports = ReservedPorts::new(host);
        let eras = &layout.ledger().eras;
        let ids = eras
            .get_committee()
            .indexes()
            .map(NodeId::from)
            .chain((0..mirror_count).map(|id| MirrorId(id).into()));
        let nodes: Vec<_> =
            ids.map(|id| Ok((id, ports.create_settings()?))).collect::<Result<_>>()?;
        let authority_addresses: Vec<_> = nodes[..eras.get_committee().size()]
            .iter()
            .map(|(_, settings)| settings.get_advertised_address())
            .collect();
        let nodes = nodes.into_iter().map(|(id, mut settings)| {
            settings.authority_addresses = authority_addresses.clone();
            NodeProcess::start(layout, id, settings)
        });
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, _reserved_ports: ports })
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
        Node::load(&settings_path)?.initialize_in_new_ledger()?;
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
