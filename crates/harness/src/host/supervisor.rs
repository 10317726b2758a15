//! The process of one node, and the faults that hit it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::spawn_blocking;

use super::child::ChildProcess;
use super::node_files::NodeFiles;
use super::sockets::{SocketTable, TrafficCounter};
use super::telemetry::NodeTelemetry;
use super::threads::ThreadSampler;
use crate::byzantine::ByzantinePlan;
use crate::record::{MachineUsage, ResourceUsage};
use crate::scenario::{Action, FaultEvent};

const QUIESCENCE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct Supervisor {
    pub files: Arc<NodeFiles>,
    /// The CPU time that slowdowns have taken from the node's cores.
    pub stolen_ns: Arc<AtomicU64>,
    http_port: u16,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    process: Option<ChildProcess>,
    is_paused: bool,
    crashes: Vec<String>,
    traffic: TrafficCounter,
    threads: ThreadSampler,
}

impl Supervisor {
    pub fn new(files: NodeFiles, http_port: u16) -> Self {
        Self {
            files: Arc::new(files),
            stolen_ns: Arc::default(),
            http_port,
            state: Mutex::default(),
        }
    }

    /// Calls must not overlap.
    pub async fn apply_event(&self, event: &FaultEvent) -> Result<()> {
        match event.action {
            Action::Kill => self.kill_process().await,
            Action::Restart => self.start_process().await,
            Action::Pause => self.set_paused(true),
            Action::Resume => self.set_paused(false),
            Action::PowerLoss => {
                self.kill_process().await?;
                self.apply_disk_event(event).await
            }
            Action::WipeDisk
            | Action::BackupDisk
            | Action::RestoreDisk
            | Action::CorruptDisk
            | Action::DetachArchive
            | Action::AttachArchive
            | Action::WipeArchive
            | Action::CorruptArchive => self.apply_disk_event(event).await,
            Action::Partition | Action::Heal | Action::StallConnections => Ok(()),
        }
    }

    /// First kills the process if it still runs.
    pub async fn start_process(&self) -> Result<()> {
        self.kill_process().await?;
        let files = self.files.clone();
        let mut command = spawn_blocking(move || files.create_command()).await??;
        self.state.lock().process = Some(ChildProcess::spawn(&mut command)?);
        Ok(())
    }

    pub async fn kill_process(&self) -> Result<()> {
        let process = {
            let mut state = self.state.lock();
            self.detect_crash(&mut state);
            state.is_paused = false;
            state.process.take()
        };
        if let Some(process) = process {
            process.send_signal(Signal::KILL)?;
            spawn_blocking(move || drop(process)).await?;
        }
        Ok(())
    }

    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let mut state = self.state.lock();
        state.is_paused = is_paused;
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        Ok(state.process.iter().try_for_each(|process| process.send_signal(signal))?)
    }

    /// A running node is paused meanwhile, so that its files are those of one instant.
    async fn apply_disk_event(&self, event: &FaultEvent) -> Result<()> {
        let was_paused = self.state.lock().is_paused;
        self.set_paused(true)?;
        while !self.state.lock().process.as_ref().map_or(Ok(true), ChildProcess::is_quiescent)? {
            tokio::time::sleep(QUIESCENCE_POLL_INTERVAL).await;
        }
        let (files, event) = (self.files.clone(), event.clone());
        spawn_blocking(move || files.apply_event(&event)).await??;
        self.set_paused(was_paused)
    }

    /// Includes the node's traffic if `sockets` is given, and a mirror's threads if `is_detailed`.
    pub fn collect_telemetry(
        &self,
        machine: MachineUsage,
        sockets: Option<&SocketTable>,
        is_detailed: bool,
    ) -> NodeTelemetry {
        let node = self.files.node;
        let action_counts =
            self.files.byzantine_plan.as_ref().map(ByzantinePlan::read_action_counts);
        let mut state = self.state.lock();
        self.detect_crash(&mut state);
        let State { process, traffic, threads, crashes, .. } = &mut *state;
        let thread_usage = (is_detailed && !node.is_authority()).then(|| {
            threads.sample_threads(process.iter().flat_map(ChildProcess::list_thread_ids).collect())
        });
        let mut usage = process.as_ref().map(ChildProcess::read_resource_usage).unwrap_or_default();
        let inodes = process.iter().flat_map(ChildProcess::list_socket_inodes);
        (usage.egress_bytes, usage.ingress_bytes) =
            sockets.map(|sockets| traffic.add_sample(sockets, inodes, self.http_port)).unzip();
        (usage.machine, usage.threads) = (machine, thread_usage);
        self.add_emulated_usage(&mut usage);
        NodeTelemetry { node, usage, crashes: crashes.clone(), action_counts }
    }

    /// Accounts for the cores and the disk that the scenario gives the node.
    fn add_emulated_usage(&self, usage: &mut ResourceUsage) {
        if !self.files.cores.is_empty() {
            usage.machine.core_count = self.files.cores.len();
        }
        usage.machine.stolen_s += self.stolen_ns.load(Ordering::Relaxed) as f64 / 1e9;
        if let Some(slow_disk) = &self.files.slow_disk {
            let disk = slow_disk.read_usage().ok();
            usage.machine.disk_busy_s = disk.as_ref().map(|disk| disk.busy_s);
            if let Some((threads, disk)) = usage.threads.as_mut().zip(disk) {
                threads.awaits_disk |= disk.has_waiting_thread && usage.rss_mib > 0.0;
            }
        }
    }

    /// The main thread is first. Empty while the node is stopped.
    pub fn list_thread_ids(&self) -> Vec<u64> {
        self.state.lock().process.iter().flat_map(ChildProcess::list_thread_ids).collect()
    }

    fn detect_crash(&self, state: &mut State) {
        if let Some(status) = state.process.as_mut().and_then(ChildProcess::poll_exit_status) {
            state.process = None;
            state.crashes.push(format!("{status}; {}", self.files.describe_log()));
        }
    }
}
