//! The nodes of one machine: their files, their processes, their proxy and their faults.

pub mod child;
pub mod contention;
mod cores;
mod counter_sum;
pub mod counters;
mod detail_schedule;
mod node_files;
mod slowdown;
pub(crate) mod sockets;
mod supervisor;
pub mod telemetry;
mod threads;
pub(crate) mod topology;
mod work_directory;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quorumsync::testnet::Layout;
use quorumsync_types::read_unix_ms;
use rayon::prelude::*;
use tokio::task::JoinSet;

pub use self::cores::{CoreAssignment, assign_cores};
use self::detail_schedule::DetailSchedule;
use self::node_files::NodeFiles;
use self::sockets::SocketTable;
use self::supervisor::Supervisor;
use self::telemetry::HostTelemetry;
pub use self::topology::Topology;
pub use self::work_directory::WorkDirectory;
use crate::byzantine::write_json;
use crate::proxy::{ProxyPlan, ProxyPool};
use crate::scenario::{ClusterState, Metric, ProcessState, Scenario};
use crate::timeline::Timeline;

pub struct Host {
    scenario: Arc<Scenario>,
    supervisors: Vec<Supervisor>,
    proxy: OnceLock<Arc<ProxyPool>>,
    /// Faults up to this time belong to an earlier harness process of the same run.
    resumed_at_s: f64,
    started_unix_ms: u64,
    /// A file on the disk that holds the nodes' data.
    genesis_path: PathBuf,
    core_count: usize,
    detail_schedule: Mutex<DetailSchedule>,
    tasks: Mutex<JoinSet<()>>,
    error: OnceLock<String>,
}

impl Host {
    /// Sets up the local nodes' files, which exist already if `resumed_at_s` is given.
    pub fn prepare(
        scenario: Arc<Scenario>,
        topology: &Topology,
        layout: &Layout,
        cores: &CoreAssignment,
        resumed_at_s: Option<f64>,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            supervisors: prepare_nodes(&scenario, topology, layout, cores, resumed_at_s.is_none())?,
            proxy: OnceLock::new(),
            resumed_at_s: resumed_at_s.unwrap_or(f64::NEG_INFINITY),
            started_unix_ms: read_unix_ms(),
            genesis_path: layout.get_genesis_path(),
            core_count: std::thread::available_parallelism()?.get(),
            detail_schedule: Mutex::default(),
            tasks: Mutex::default(),
            error: OnceLock::new(),
            scenario,
        }))
    }

    /// Starts `process_count` processes, or by default as many as the connections need.
    pub fn start_proxy(
        self: &Arc<Self>,
        topology: &Topology,
        process_count: Option<usize>,
    ) -> Result<()> {
        let Some(network) = topology.proxied_network else { return Ok(()) };
        let plan = ProxyPlan {
            network,
            endpoints: topology.list_proxy_endpoints(&self.scenario),
            listeners: topology.list_proxy_listeners().collect(),
        };
        let process_count = process_count.unwrap_or_else(|| plan.estimate_process_count());
        let (pool, failure) = ProxyPool::start(plan, process_count)?;
        self.proxy.get_or_init(|| pool);
        self.spawn_task(failure);
        Ok(())
    }

    /// Puts each node into the state that the schedule gives it at `resumed_at_s`.
    pub async fn start_nodes(&self) -> Result<()> {
        let cluster_state = ClusterState::compute_at(&self.scenario.schedule, self.resumed_at_s);
        for supervisor in &self.supervisors {
            let state = cluster_state.get_process_state(supervisor.files.node);
            if state != ProcessState::Stopped && !self.scenario.is_joiner(supervisor.files.node) {
                supervisor.start_process().await?;
                supervisor.set_paused(state == ProcessState::Paused)?;
            }
        }
        Ok(())
    }

    /// Tells the Byzantine nodes when the load starts, and runs the fault schedule.
    pub fn start_faults(self: &Arc<Self>, timeline: Timeline) -> Result<()> {
        for (index, supervisor) in self.supervisors.iter().enumerate() {
            if let Some(plan) = &supervisor.files.byzantine_plan {
                write_json(&plan.load_start_file, &timeline.start_unix_ms)?;
            }
            self.spawn_task(self.clone().apply_node_faults(index, timeline));
            let host = self.clone();
            self.spawn_task(async move {
                slowdown::apply_slowdowns(&host.scenario, &host.supervisors[index], timeline).await
            });
        }
        self.spawn_task(self.clone().apply_network_faults(timeline));
        Ok(())
    }

    /// Each node has its own task, so that a slow disk copy delays no other node's faults.
    async fn apply_node_faults(self: Arc<Self>, index: usize, timeline: Timeline) -> Result<()> {
        let supervisor = &self.supervisors[index];
        let node = supervisor.files.node;
        if self.scenario.is_joiner(node) {
            supervisor.files.initialize_joiner().await?;
            supervisor.start_process().await?;
        }
        for event in &self.scenario.schedule {
            if event.at_s > self.resumed_at_s && event.affects(node) {
                timeline.sleep_until(event.at_s).await;
                (supervisor.apply_event(event).await)
                    .with_context(|| format!("cannot apply {} to {node}", event.action))?;
            }
        }
        Ok(())
    }

    async fn apply_network_faults(self: Arc<Self>, timeline: Timeline) -> Result<()> {
        let Some(proxy) = self.proxy.get() else { return Ok(()) };
        for event in &self.scenario.schedule {
            timeline.sleep_until(event.at_s).await;
            proxy.apply_event(event)?;
        }
        Ok(())
    }

    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        let host = self.clone();
        self.tasks.lock().spawn(async move {
            if let Err(error) = task.await {
                host.error.get_or_init(|| format!("{error:#}"));
            }
        });
    }

    pub fn collect_telemetry(&self) -> HostTelemetry {
        let sampled_unix_ms = read_unix_ms();
        let counters = counters::read_host_counters(&self.genesis_path);
        let machine = counters::summarize_machine(&counters, self.core_count);
        let is_egress_expected = (self.scenario.expectations.iter())
            .any(|expectation| expectation.metric == Metric::AuthorityEgressMaxMbitS);
        let nodes = self.detail_schedule.lock().run_sample(|is_detailed| {
            // On a kernel without socket diagnostics, the traffic has no samples.
            let sockets =
                (is_detailed || is_egress_expected).then(SocketTable::read).and_then(Result::ok);
            (self.supervisors.iter())
                .map(|supervisor| {
                    supervisor.collect_telemetry(machine, sockets.as_ref(), is_detailed)
                })
                .collect()
        });
        HostTelemetry {
            started_unix_ms: self.started_unix_ms,
            sampled_unix_ms,
            nodes,
            counters,
            error: self.error.get().cloned(),
        }
    }

    pub async fn stop_nodes(&self) -> Result<()> {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        try_join_all(self.supervisors.iter().map(Supervisor::kill_process)).await?;
        Ok(())
    }
}

fn prepare_nodes(
    scenario: &Scenario,
    topology: &Topology,
    layout: &Layout,
    cores: &CoreAssignment,
    is_new: bool,
) -> Result<Vec<Supervisor>> {
    let prepare_node = |node| {
        if is_new {
            layout.write_node(node, topology.create_settings(scenario, node))?;
        }
        let cores = cores.get(&node).cloned().unwrap_or_default();
        let files = NodeFiles::open(scenario, layout, node, cores, is_new)?;
        anyhow::Ok(Supervisor::new(files, topology.get_http_port(node)))
    };
    (Vec::from_iter(topology.list_local_nodes()).into_par_iter())
        .map(|node| prepare_node(node).with_context(|| format!("cannot set up {node}")))
        .collect()
}
