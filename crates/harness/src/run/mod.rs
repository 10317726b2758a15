//! `quorumsync-harness run`: from a scenario file to its report.

mod arguments;
mod start_up;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use quorumsync::testnet::Layout;
use quorumsync_client::{NodeClient, create_http_builder};
use quorumsync_node::raise_open_file_limit;
use quorumsync_types::{NodeId, read_unix_ms};

pub use self::arguments::RunArguments;
use crate::checker::Checker;
use crate::clients::{
    LoadShare, Recorder, add_missing_digests, create_mirror_http_client, record_run, run_load,
};
use crate::host::child::find_product_binary;
use crate::host::telemetry::{TelemetrySource, serve_telemetry};
use crate::host::{Host, Topology, WorkDirectory, assign_cores};
use crate::ledger_spec::LedgerSpec;
use crate::metrics::Metrics;
use crate::record::Record;
use crate::report::{Report, Summary, Verdict, create_charts, render_html};
use crate::scenario::Scenario;
use crate::timeline::Timeline;

/// On one machine, how long the cluster may take to become ready.
const START_UP_TIMEOUT_MS: u64 = 180_000;

struct Run<'a> {
    arguments: &'a RunArguments,
    scenario: Arc<Scenario>,
    topology: Topology,
    work_directory: WorkDirectory,
    layout: Layout,
    host: Arc<Host>,
    /// Known in advance on several machines.
    fixed_timeline: Option<Timeline>,
}

/// An error means a bad file or a failed set-up.
pub fn run_scenario(arguments: &RunArguments) -> Result<Verdict> {
    // The proxy and the clients hold thousands of sockets.
    raise_open_file_limit();
    let run = Run::set_up(arguments)?;
    let record = tokio::runtime::Runtime::new()?.block_on(async {
        let result = run.drive_cluster().await;
        run.host.stop_nodes().await?;
        result
    })?;
    let Some(record) = record else { return Ok(Verdict::Passed) };
    let verdict = run.write_reports(&record)?;
    if verdict == Verdict::Passed && arguments.work_dir.is_none() {
        for node in run.topology.list_local_nodes() {
            fs::remove_dir_all(run.layout.get_node_directory(node))?;
        }
        fs::remove_file(run.work_directory.get_cluster_directory().join("accounts.bin"))?;
    }
    Ok(verdict)
}

impl<'a> Run<'a> {
    fn set_up(arguments: &'a RunArguments) -> Result<Self> {
        let text = arguments.read_scenario_text()?;
        let scenario =
            Scenario::parse(&text).with_context(|| arguments.file.display().to_string())?;
        let scenario = Arc::new(scenario);
        let topology = arguments.create_topology(&scenario)?;
        // This precedes the first thread pool, which inherits the cores that remain.
        let cores = assign_cores(&scenario, topology.list_local_nodes())?;
        let ledger = LedgerSpec::new(&scenario).create_ledger()?;
        let fixed_timeline =
            arguments.start_at.map(|seconds| Timeline::new((seconds * 1000.0) as u64));

        let run_identity = fixed_timeline.map(|_| format!("{arguments:?}\n{text}"));
        let path = arguments.resolve_work_directory()?;
        let work_directory = WorkDirectory::open(&path, run_identity.as_deref())
            .with_context(|| format!("cannot use the work directory {}", path.display()))?;
        let resumed_at_s = fixed_timeline
            .filter(|_| work_directory.is_resumed)
            .map(|timeline| timeline.read_time_s());
        let layout = match resumed_at_s {
            Some(_) => Layout::open(&work_directory.get_cluster_directory(), ledger),
            None => Layout::create(&work_directory.get_cluster_directory(), ledger)?,
        };
        let host = Host::prepare(scenario.clone(), &topology, &layout, &cores, resumed_at_s)?;
        if let (Some(identity), None) = (&run_identity, resumed_at_s) {
            work_directory.commit_set_up(identity)?;
        }
        Ok(Self { arguments, scenario, topology, work_directory, layout, host, fixed_timeline })
    }

    /// Returns the record on host 0, and `None` on the other hosts.
    async fn drive_cluster(&self) -> Result<Option<Record>> {
        self.print_introduction();
        self.host.start_proxy(&self.topology, self.arguments.proxy_processes.map(usize::from))?;
        self.host.start_nodes().await?;
        match self.fixed_timeline {
            Some(timeline) if self.arguments.host_index != Some(0) => {
                self.host_nodes(timeline).await.map(|()| None)
            }
            _ => self.run_clients().await.map(Some),
        }
    }

    fn print_introduction(&self) {
        let Scenario { name, cluster, duration_s, byzantine_nodes, .. } = &*self.scenario;
        eprintln!(
            "Scenario {name:?}: {} authorities and {} mirrors for {duration_s} s, in {}",
            cluster.authorities,
            cluster.mirrors,
            self.work_directory.path.display()
        );
        for &node in byzantine_nodes {
            let windows = self.scenario.list_behavior_windows(node);
            let behaviors: Vec<_> =
                windows.iter().map(|window| window.behavior.to_string()).collect();
            eprintln!("  {node} is Byzantine: {}", behaviors.join(", "));
        }
    }

    async fn host_nodes(&self, timeline: Timeline) -> Result<()> {
        self.host.start_faults(timeline)?;
        if let Some(share) = self.find_load_share() {
            let http = create_http_builder().no_proxy().build()?;
            tokio::spawn(run_load(self.create_recorder(timeline, &http)?, share));
        }
        let load_end = timeline.sleep_until(self.scenario.duration_s);
        serve_telemetry(self.host.clone(), self.topology.get_telemetry_listen_address(), load_end)
            .await?;
        match self.host.collect_telemetry().error {
            Some(error) => bail!(error),
            None => Ok(()),
        }
    }

    async fn run_clients(&self) -> Result<Record> {
        // An unwritable path is reported now, not after the run.
        write_report_file(self.get_report_path(), "")?;
        let http = create_http_builder().no_proxy().build()?;
        let mut nodes = self.create_node_clients(&http)?;
        nodes.retain(|&node, _| !self.scenario.is_joiner(node));
        let remote_hosts = (self.topology.list_telemetry_urls()?.into_iter())
            .map(|url| TelemetrySource::Remote(http.clone(), url));
        let hosts: Vec<_> =
            [TelemetrySource::Local(self.host.clone())].into_iter().chain(remote_hosts).collect();

        let deadline_unix_ms = self
            .fixed_timeline
            .map_or(read_unix_ms() + START_UP_TIMEOUT_MS, |timeline| timeline.start_unix_ms);
        start_up::wait_until_ready(&self.scenario.cluster, &nodes, &hosts, deadline_unix_ms)
            .await?;
        let timeline = self.fixed_timeline.unwrap_or_else(|| Timeline::new(read_unix_ms()));
        self.host.start_faults(timeline)?;

        let recorder = self.create_recorder(timeline, &http)?;
        let share = self.find_load_share().expect("host 0 always sends");
        let evidence_directory = self.work_directory.get_cluster_directory().join("evidence");
        let result = record_run(recorder.clone(), &hosts, evidence_directory, share).await;
        join_all(hosts.iter().map(TelemetrySource::close)).await;
        let mut record = result?;
        tokio::task::block_in_place(|| add_missing_digests(&recorder, share, &mut record));
        Ok(record)
    }

    fn create_node_clients(&self, http: &reqwest::Client) -> Result<BTreeMap<NodeId, NodeClient>> {
        let mirror_http = create_mirror_http_client(&self.scenario.cluster)?;
        let create_client = |node: NodeId| {
            let http = if node.is_authority() { http } else { &mirror_http };
            Ok((
                node,
                NodeClient::with_http_client(self.topology.get_node_url(node)?, http.clone()),
            ))
        };
        self.scenario.cluster.list_nodes().map(create_client).collect()
    }

    fn create_recorder(&self, timeline: Timeline, http: &reqwest::Client) -> Result<Arc<Recorder>> {
        let (ledger, nodes) = (self.layout.ledger().clone(), self.create_node_clients(http)?);
        let mut recorder = Recorder::new(self.scenario.clone(), ledger, timeline, nodes, http)?;
        recorder.peer_addresses = self.topology.list_peer_addresses();
        Ok(Arc::new(recorder))
    }

    fn find_load_share(&self) -> Option<LoadShare> {
        let RunArguments { host_index, hosts, .. } = self.arguments;
        LoadShare::new(&self.scenario.load, host_index.unwrap_or(0), hosts.len())
    }

    fn get_report_path(&self) -> PathBuf {
        self.arguments
            .report
            .clone()
            .unwrap_or_else(|| self.work_directory.path.join("report.json"))
    }

    fn write_reports(&self, record: &Record) -> Result<Verdict> {
        let checker = Checker::new(&self.scenario, &self.layout.ledger().genesis, record);
        let metrics = Metrics::new(&checker, self.arguments.link_mbit_s);
        let report = Report::new(&checker, &metrics);
        let summary = Summary {
            report: &report,
            product_binary: &find_product_binary().unwrap_or_else(|_| "quorumsync".into()),
            genesis_path: &self.layout.get_genesis_path(),
        };
        println!("\n{summary}");
        let page =
            render_html(&summary, &create_charts(&checker, &metrics), self.scenario.duration_s)?;
        let html_path = write_report_file(self.get_report_path().with_extension("html"), &page)?;
        let json_path =
            write_report_file(self.get_report_path(), &serde_json::to_string(&report)?)?;
        println!("Reports: {} and {}", json_path.display(), html_path.display());
        Ok(report.get_verdict())
    }
}

fn write_report_file(path: PathBuf, content: &str) -> Result<PathBuf> {
    (path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&path, content)))
        .with_context(|| format!("cannot write the report {}", path.display()))?;
    Ok(path)
}
