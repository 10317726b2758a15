//! Node processes that a test starts and kills one by one.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{Client, NodeClient, Url};
use quorumsync_node::{Node, Settings, StorageSettings};
use quorumsync_types::{testing::TestLedger, *};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::Child;

use crate::fixture::{TIMEOUT, create_node_command, create_transfer, create_update_id};

/// What an authority logs when it raises a fence.
pub const FENCE_MESSAGE: &str = "is fenced because";

pub struct NodeProcesses {
    pub layout: Layout,
    processes: BTreeMap<NodeId, Child>,
    pub urls: BTreeMap<NodeId, Url>,
    /// A library that later starts preload.
    pub preload_path: Option<PathBuf>,
    /// The binary of later starts, if not this build's.
    pub binary_path: Option<PathBuf>,
    pub directory: TempDir,
    pub ports: ReservedPorts,
}

impl NodeProcesses {
    /// Writes the keys and settings of all authorities and of `mirrors`, but no data directory.
    pub fn create(ledger: TestLedger, mirrors: &[(NodeId, StorageSettings)]) -> Self {
        let (directory, mut ports) = (TempDir::new().unwrap(), ReservedPorts::default());
        let authorities =
            ledger.eras.get_committee().indexes().map(|index| (index.into(), Default::default()));
        let nodes: Vec<(NodeId, _)> = (authorities.chain(mirrors.iter().cloned()))
            .map(|(node, storage)| (node, Settings { storage, ..ports.create_settings().unwrap() }))
            .collect();
        let authority_addresses: Vec<_> = nodes[..ledger.eras.get_committee().size()]
            .iter()
            .map(|(_, settings)| settings.peer_address.to_string())
            .collect();
        let (layout, mut urls) =
            (Layout::create(directory.path(), ledger).unwrap(), BTreeMap::new());
        for (node, mut settings) in nodes {
            urls.insert(node, format!("http://{}", settings.http_address).parse().unwrap());
            settings.authority_addresses = authority_addresses.clone();
            layout.write_node(node, settings).unwrap();
        }
        Self {
            layout,
            processes: BTreeMap::new(),
            urls,
            preload_path: None,
            binary_path: None,
            directory,
            ports,
        }
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.urls.keys().copied().collect()
    }

    pub fn list_authorities(&self) -> Vec<NodeId> {
        self.layout.ledger().eras.get_committee().indexes().map(NodeId::from).collect()
    }

    pub fn initialize_nodes(&self) {
        for node in self.list_nodes() {
            Node::load(&self.layout.get_settings_path(node))
                .unwrap()
                .initialize_in_new_ledger()
                .unwrap();
        }
    }

    /// Each start empties the node's log.
    pub fn start_nodes(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            let log = fs::File::create(self.layout.get_node_directory(node).join("node.log"));
            let mut command = create_node_command(&self.layout, node);
            if let Some(path) = &self.binary_path {
                let original = std::mem::replace(&mut command, tokio::process::Command::new(path));
                command.args(original.as_std().get_args()).kill_on_drop(true);
            }
            command.envs(self.preload_path.iter().map(|path| ("LD_PRELOAD", path)));
            self.processes.insert(node, command.stderr(log.unwrap()).spawn().unwrap());
        }
    }

    pub fn signal_nodes(&self, nodes: &[NodeId], signal: Signal) {
        for node in nodes {
            let pid = Pid::from_raw(self.processes[node].id().unwrap() as i32).unwrap();
            kill_process(pid, signal).unwrap();
        }
    }

    pub async fn kill_nodes(&mut self, nodes: &[NodeId]) {
        self.assert_running();
        let mut processes: Vec<_> =
            nodes.iter().flat_map(|node| self.processes.remove(node)).collect();
        futures::future::try_join_all(processes.iter_mut().map(Child::kill)).await.unwrap();
    }

    /// Sends SIGTERM, and expects a clean exit.
    pub async fn stop_node(&mut self, node: NodeId) {
        self.signal_nodes(&[node], Signal::TERM);
        assert!(self.processes.remove(&node).unwrap().wait().await.unwrap().success());
    }

    pub fn read_log(&self, node: NodeId) -> String {
        fs::read_to_string(self.layout.get_node_directory(node).join("node.log")).unwrap()
    }

    pub fn connect_to(&self, node: NodeId) -> NodeClient {
        NodeClient::new(self.urls[&node].clone()).unwrap()
    }

    /// Transfers `amount` from account 1 to account 2, and returns the checkpoint that holds it.
    pub async fn save_transfer(&self, amount: u64) -> CheckpointNumber {
        let ledger = self.layout.ledger();
        let urls = self.list_authorities().iter().map(|node| self.urls[node].clone()).collect();
        let update = ledger.sign_update(create_update_id(1, 0), create_transfer(2, amount), b"");
        let client = Client::new(&ledger.genesis, urls).unwrap();
        client.submit(&[update]).await.remove(0).unwrap().checkpoint
    }

    pub async fn wait_until_active(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.wait_until(&format!("{node} is active"), async |processes| {
                let status = processes.connect_to(node).get_status().await.ok();
                let authority = status.and_then(|status| status.authority);
                authority.is_some_and(|status| status.phase == AuthorityPhase::Active)
            })
            .await;
        }
    }

    /// Fails at once if a node exits.
    pub async fn wait_until(
        &mut self,
        description: &str,
        mut condition: impl AsyncFnMut(&Self) -> bool,
    ) {
        let poll_condition = async {
            while !condition(self).await {
                self.assert_running();
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let result = tokio::time::timeout(TIMEOUT, poll_condition).await;
        result.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
    }

    fn assert_running(&mut self) {
        let mut processes = self.processes.iter_mut();
        let exit =
            processes.find_map(|(&node, process)| Some((node, process.try_wait().unwrap()?)));
        if let Some((node, status)) = exit {
            panic!("{node} ended with {status}: {}", self.read_log(node));
        }
    }
}

/// Replaces the directory `destination`, if it exists, by a copy of `source`.
pub fn replace_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    assert!(Command::new("cp").arg("-R").args([source, destination]).status().unwrap().success());
}
