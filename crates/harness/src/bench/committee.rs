//! A real committee without load, on the loopback interface.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::NodeClient;
use quorumsync_node::{Node, Settings};
use quorumsync_types::NodeId;
use quorumsync_types::testing::TestLedger;
use tempfile::TempDir;

use crate::host::child::{ChildProcess, create_child_command, find_product_binary};

const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub struct CommitteeArguments {
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=256))]
    authorities: u16,
    /// The authorities' `sync.max_direct_probes_per_s` [default: the product's].
    #[arg(long, value_name = "RATE")]
    max_direct_probes_per_s: Option<u32>,
    /// The CPUs of the measured node. Keep everything else off them with `taskset`.
    #[arg(long, default_value = "0-3", value_name = "LIST")]
    cpus: String,
    /// How long each measurement lasts.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// Where the nodes keep their temporary data [default: the system's temporary directory].
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
}

/// Dropping it kills the nodes and deletes their data.
pub(super) struct RunningCommittee {
    pub ledger: TestLedger,
    /// By index.
    pub authority_addresses: Vec<String>,
    pub measured_process: ChildProcess,
    pub measured_settings: Settings,
    _other_processes: Vec<ChildProcess>,
    _ports: ReservedPorts,
    _directory: TempDir,
}

impl RunningCommittee {
    /// Starts the authorities and, if it is a mirror, the `measured` node. Returns once all are ready.
    pub async fn start(
        arguments: &CommitteeArguments,
        account_count: u64,
        measured: NodeId,
    ) -> Result<Self> {
        let parent_directory = arguments.work_dir.clone().unwrap_or_else(std::env::temp_dir);
        let (directory, mut ports) =
            (tempfile::tempdir_in(parent_directory)?, ReservedPorts::default());
        let ledger = TestLedger::new(1, arguments.authorities, account_count);
        let layout = Layout::create(directory.path(), ledger.clone())?;
        let authorities = ledger.eras.get_committee().indexes().map(NodeId::from);
        let nodes = authorities.chain(Some(measured).filter(|node| !node.is_authority()));
        let nodes = nodes.map(|node| Ok((node, ports.create_settings()?)));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        let addresses = nodes.iter().map(|(_, settings)| settings.get_advertised_address());
        let authority_addresses = Vec::from_iter(addresses.take(arguments.authorities.into()));
        // The measured node comes last.
        nodes.sort_by_key(|&(node, _)| node == measured);
        let mut processes = Vec::new();
        for (node, settings) in &mut nodes {
            settings.authority_addresses.clone_from(&authority_addresses);
            settings.sync.max_direct_probes_per_s = arguments.max_direct_probes_per_s;
            let cpus = (*node == measured).then_some(&*arguments.cpus);
            processes.push(start_node(&layout, *node, settings.clone(), cpus)?);
        }
        let deadline = Instant::now() + START_TIMEOUT;
        for (node, settings) in &nodes {
            let client = connect_to(settings)?;
            while !client.get_status().await.is_ok_and(|status| status.is_ready()) {
                ensure!(Instant::now() < deadline, "{node} is not ready after {START_TIMEOUT:?}");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        let (measured_process, (_, measured_settings)) =
            processes.pop().zip(nodes.pop()).expect("a committee has a member");
        Ok(Self {
            ledger,
            authority_addresses,
            measured_process,
            measured_settings,
            _other_processes: processes,
            _ports: ports,
            _directory: directory,
        })
    }
}

pub(super) fn connect_to(settings: &Settings) -> Result<NodeClient> {
    Ok(NodeClient::new(format!("http://{}", settings.http_address).parse()?)?)
}

fn start_node(
    layout: &Layout,
    node: NodeId,
    settings: Settings,
    cpus: Option<&str>,
) -> Result<ChildProcess> {
    let (path, binary) = (layout.write_node(node, settings)?, find_product_binary()?);
    Node::load(&path)?.initialize_in_new_ledger()?;
    let mut command =
        create_child_command(if cpus.is_some() { "taskset".as_ref() } else { &binary });
    if let Some(cpus) = cpus {
        command.args(["--cpu-list", cpus]).arg(binary);
    }
    let log = File::create(layout.get_node_directory(node).join("node.log"))?;
    let role = if node.is_authority() { "authority" } else { "mirror" };
    Ok(ChildProcess::spawn(command.args([role, "--settings"]).arg(path).stderr(log))?)
}
