//! The command line of `quorumsync-harness run`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::host::Topology;
use crate::scenario::{Network, Scenario};

const DEMO_SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// A scenario file, or `demo` for the built-in demonstration.
    pub file: PathBuf,
    /// Where to write the JSON report. The HTML report gets the same name with `.html`
    /// [default: report.json in the work directory].
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Where to keep the nodes' files [default: a new temporary directory, from which the nodes'
    /// data is deleted if the run passes].
    #[arg(long, value_name = "DIR")]
    pub work_dir: Option<PathBuf>,
    /// Run on these machines. Start the same command on each.
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "start_at"])]
    pub hosts: Vec<String>,
    /// This machine's index in --hosts. Host 0 runs the clients and the checker.
    #[arg(long, requires = "hosts")]
    pub host_index: Option<usize>,
    /// When the load starts. The nodes start at once, and must be ready by then.
    #[arg(long, requires = "hosts", value_name = "UNIX_SECONDS")]
    pub start_at: Option<f64>,
    /// The first of the ports used with --hosts: two for each host and three for each node.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// Leave the scenario's `[network]` to the real network.
    #[arg(long)]
    pub external_network: bool,
    /// The processes of this host's proxy [default: enough for the limit on open files].
    #[arg(long, value_name = "COUNT")]
    pub proxy_processes: Option<NonZeroUsize>,
    /// The measured rate of a node's link, for catch_up_floor_ratio [default: node_mbit_s].
    #[arg(long)]
    pub link_mbit_s: Option<f64>,
}

impl RunArguments {
    pub(super) fn read_scenario_text(&self) -> Result<String> {
        if self.file == Path::new("demo") && !self.file.is_file() {
            return Ok(DEMO_SCENARIO.to_owned());
        }
        std::fs::read_to_string(&self.file)
            .with_context(|| format!("cannot read {}", self.file.display()))
    }

    pub(super) fn create_topology(&self, scenario: &Scenario) -> Result<Topology> {
        let network = if self.external_network { Network::default() } else { scenario.network };
        match self.host_index {
            None => Topology::for_one_machine(scenario, network),
            Some(index) => Topology::for_several_machines(
                scenario,
                network,
                &self.hosts,
                index,
                self.base_port,
            ),
        }
    }

    pub(super) fn resolve_work_directory(&self) -> Result<PathBuf> {
        match &self.work_dir {
            Some(path) => Ok(path.clone()),
            None => Ok(tempfile::Builder::new().prefix("quorumsync-harness-").tempdir()?.keep()),
        }
    }
}
