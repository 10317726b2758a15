//! Carries out fault actions, and starts and ends processes.

use std::{sync::Arc, time::Duration};

use quorumsync_node::{
    NodeError,
    authority::{UnfenceError, UnfenceOptions, initialize, unfence},
};
use quorumsync_storage::{
    Anchor, Corruption, DataDirectory, Fault, FileSystem, MemoryFileSystem, file_system::OpenMode,
    open_store,
};
use quorumsync_types::{AuthorityIndex, Era, testing::TestLedger};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    DiskInspection, FaultAction, HostAction, HostIndex, InterceptorContext, Statistics, Violation,
    Workload, cpu_costs,
    process::{Input, Process},
    report::ensure,
    scheduler::Event,
    simulation::Simulation,
};

const MAX_RESTART_DELAY: Duration = Duration::from_secs(1);

impl<W: Workload> Simulation<W> {
    pub fn apply_fault(&mut self, action: FaultAction) -> Result<(), Violation> {
        tracing::info!(time = ?self.scheduler.now, "{action:?}");
        match action {
            FaultAction::Host(host, action) => return self.apply_host_action(host, action),
            FaultAction::Partition(hosts) => {
                self.network.set_partition(&mut self.scheduler, &hosts)
            }
            FaultAction::CutLinks(links) => self.network.cut_links(&mut self.scheduler, links),
            FaultAction::RouteTwins(hosts) => self.network.route_twins(&mut self.scheduler, &hosts),
            FaultAction::StallStreams(streams) => {
                self.network.stall_streams(&mut self.scheduler, streams)
            }
            FaultAction::SetConditions(conditions) => self.network.set_conditions(conditions),
        }
        Ok(())
    }

    fn apply_host_action(&mut self, index: HostIndex, action: HostAction) -> Result<(), Violation> {
        use HostAction::{
            CopyDisk, CorruptDisk, DeleteFiles, RestoreDirectories, RestoreDisk, TruncateVoteLogs,
            WipeDisk,
        };
        if matches!(action, RestoreDirectories { .. }) && !self.workload.can_lose_data(index) {
            return Ok(());
        }
        let loses_data = matches!(
            action,
            WipeDisk
                | RestoreDisk
                | CopyDisk { .. }
                | TruncateVoteLogs
                | CorruptDisk(_)
                | DeleteFiles(_)
                | RestoreDirectories { .. }
        );
        if loses_data {
            self.kill_process(index);
            if !self.workload.can_lose_data(index) {
                return Ok(());
            }
            self.workload.inspect_disks(DiskInspection::BeforeLoss, &self.hosts);
            self.workload.observe_data_loss(index, action);
            self.statistics.add_count("disks_damaged", 1);
        }
        let (host, rng) = (&mut self.hosts[index], &mut self.scheduler.rng);
        match action {
            HostAction::Start if host.process.is_none() => self.begin_start_up(index)?,
            HostAction::Start => {}
            HostAction::Kill => self.kill_process(index),
            HostAction::LosePower => self.cut_power(index),
            HostAction::SetPaused(true) => {
                host.paused_inputs.get_or_insert_default();
                self.network.set_paused(&mut self.scheduler, index, true);
            }
            HostAction::SetPaused(false) => {
                let inputs = host.paused_inputs.take().unwrap_or_default();
                self.network.set_paused(&mut self.scheduler, index, false);
                for input in inputs {
                    self.deliver_input(index, input)?;
                }
            }
            HostAction::FailDisk { after_mutation_count, fault } => {
                host.expects_io_error = fault != Fault::DiskFull;
                host.disk.fail_after(after_mutation_count, fault);
            }
            HostAction::RepairDisk => {
                host.expects_io_error = false;
                host.disk.clear_faults();
            }
            HostAction::StallDisk(duration) => {
                host.resources.stall_disk(self.scheduler.now + duration)
            }
            HostAction::WipeDisk => host.disk = MemoryFileSystem::new(rng.random()),
            HostAction::Initialize => {
                let (directory, authority) = self.open_stopped_authority(index);
                initialize(&directory, authority).expect("the disk has no fault");
            }
            HostAction::Unfence => self.unfence_authority(index, None),
            HostAction::UnfenceWithout { absent } => self.unfence_authority(index, Some(absent)),
            HostAction::RewriteFiles => host.disk = host.disk.copy_files(),
            HostAction::BackUpDisk => host.backup = Some(host.disk.create_backup()),
            HostAction::RestoreDisk => {
                host.disk = host.backup.as_ref().unwrap_or(&host.disk).create_backup()
            }
            CopyDisk { source } => self.hosts[index].disk = self.hosts[source].disk.create_backup(),
            RestoreDirectories { mask } => {
                let backup = host.backup.as_ref().unwrap_or(&host.disk).create_backup();
                // A copy has no pending disk fault.
                host.disk = host.disk.create_backup();
                restore_directories(&host.disk, &backup, mask).expect("the disk has no fault");
                self.start_process(index)?;
            }
            DeleteFiles(prefix) => {
                for path in host.disk.list_files().iter().filter(|path| path.starts_with(prefix)) {
                    host.disk
                        .corrupt_file(path, Corruption::Delete)
                        .expect("the listed file exists");
                }
            }
            HostAction::TruncateVoteLogs => truncate_vote_logs(&host.disk),
            HostAction::CorruptDisk(corruption) => {
                if let Some(path) = host.disk.list_files().choose(rng) {
                    tracing::info!("corrupting {path}");
                    host.disk.corrupt_file(path, corruption).expect("the listed file exists");
                }
            }
            HostAction::SetClockOffset { milliseconds } => host.clock_offset_ms = milliseconds,
            HostAction::LimitUplink { bytes_per_second } => {
                self.network.set_uplink_rate(index, bytes_per_second)
            }
            HostAction::SetLinkRate { bytes_per_second } => {
                self.network.set_link_rates(index, bytes_per_second, bytes_per_second)
            }
            HostAction::SetDiskRate { bytes_per_second } => {
                host.resources.set_disk_rate(bytes_per_second)
            }
            HostAction::SetCpuCores(cores) => host.resources.set_cpu_cores(cores),
            HostAction::SetMaxCpuWait(duration) => host.max_cpu_wait = duration,
            HostAction::EndCpuWait => {
                for (id, input) in std::mem::take(&mut host.waiting_inputs) {
                    if self.hosts[index].process_id == id {
                        self.deliver_input(index, input)?;
                    }
                }
            }
            HostAction::ResetConnections => {
                self.network.reset_connections(&mut self.scheduler, index)
            }
        }
        if loses_data {
            self.workload.inspect_disks(DiskInspection::AfterLoss, &self.hosts);
        }
        Ok(())
    }

    fn open_stopped_authority(&self, index: HostIndex) -> (DataDirectory, AuthorityIndex) {
        let file_system = Arc::new(self.hosts[index].disk.clone());
        let directory = DataDirectory::open(file_system, self.ledger.eras.ledger_id());
        let authority = self.plan.hosts[index].node.as_authority();
        (directory.expect("the host is stopped"), authority.expect("the host is an authority"))
    }

    fn unfence_authority(&mut self, index: HostIndex, absent: Option<HostIndex>) {
        self.workload.inspect_disks(DiskInspection::BeforeUnfence, &self.hosts);
        let ((directory, authority), ledger) = (self.open_stopped_authority(index), &self.ledger);
        let balances = ledger.create_accounts().balances;
        let load_balances = move || Ok(balances.clone());
        let (mut writer, store) = open_store(
            &directory,
            &ledger.genesis,
            load_balances,
            self.plan.hosts[index].storage.to_options(),
        )
        .expect("the disk has no fault");
        let absent_authorities =
            Vec::from_iter(absent.and_then(|host| self.plan.hosts[host].node.as_authority()));
        let head = store.get_stored_header().to_vote();
        let options =
            UnfenceOptions { checkpoint: head.number, digest: head.digest, absent_authorities };
        match unfence(&directory, &mut writer, &store, &ledger.eras, authority, options) {
            Ok(()) => self.workload.observe_unfence(index),
            Err(
                error @ (UnfenceError::LaterCertificate { .. }
                | UnfenceError::WrongEra { .. }
                | UnfenceError::NotMember(_)
                | UnfenceError::IncompleteHistory),
            ) => tracing::info!("{error}"),
            Err(error) => panic!("unfence failed: {error}"),
        }
    }

    fn begin_start_up(&mut self, index: HostIndex) -> Result<(), Violation> {
        let cost = cpu_costs::estimate_start_up(self.ledger.genesis.account_count);
        let time = self.hosts[index].resources.reserve_cpu(self.scheduler.now, cost);
        if time == self.scheduler.now {
            return self.start_process(index);
        }
        self.schedule_start(index, time);
        Ok(())
    }

    fn schedule_start(&mut self, index: HostIndex, time: Duration) {
        let host = &mut self.hosts[index];
        (host.is_start_pending, host.timer_time) = (true, time);
        self.scheduler.schedule_at(time, Event::Input(host.process_id, Input::Timer));
    }

    /// Runs a new process on a stopped host at once, without the time of a start-up.
    pub fn start_process(&mut self, index: HostIndex) -> Result<(), Violation> {
        let Some(ledger) = self.create_process_ledger(index) else { return Ok(()) };
        self.workload.observe_start(index);
        let host = &mut self.hosts[index];
        host.process_id.start_count += 1;
        (host.paused_inputs, host.timer_time) = (None, Duration::ZERO);
        host.is_start_pending = false;
        let disk = host.disk.clone();
        let (slot, mut environment) = self.borrow_process(index);
        match Process::start(&mut environment, &ledger, &disk) {
            Ok(process) => *slot = Some(process),
            Err(error) => return self.handle_process_failure(index, &error),
        }
        let (now, node) = (environment.now, self.plan.hosts[index].node);
        let seed = self.scheduler.rng.random();
        let context = InterceptorContext { host: index, node, ledger: &ledger, now, seed };
        self.hosts[index].interceptor = self.workload.create_interceptor(context);
        self.attach_host(index);
        self.deliver_input(index, Input::Timer)
    }

    /// Gives a new process its own era table. A joiner gets the eras up to the first that lists it,
    /// as it would from any node, and cannot start before that era.
    fn create_process_ledger(&self, index: HostIndex) -> Option<TestLedger> {
        let ledger = self.ledger.with_own_table();
        let mut transitions = self.ledger.eras.iter().filter_map(Era::to_transition);
        if let Some(authority) = self.plan.hosts[index].node.as_authority() {
            while ledger.eras.get_key(authority).is_err() {
                ledger.append_transition(transitions.next()?);
            }
        }
        Some(ledger)
    }

    /// Makes a host reachable, with or without a process.
    pub fn attach_host(&mut self, index: HostIndex) {
        self.network.attach_host(&mut self.scheduler, index);
    }

    /// Ends a process whose disk failed, with or without a power loss, and restarts it later.
    pub(crate) fn handle_process_failure(
        &mut self,
        index: HostIndex,
        error: &NodeError,
    ) -> Result<(), Violation> {
        let (host, node) = (&mut self.hosts[index], self.plan.hosts[index].node);
        ensure!(Robustness, std::mem::take(&mut host.expects_io_error), "{node} stopped: {error}");
        tracing::info!("{node} stopped: {error}");
        self.statistics.add_count("crashes_at_a_write", 1);
        if host.disk.has_crashed() && self.scheduler.rng.random_bool(0.8) {
            self.cut_power(index);
        } else {
            host.disk.clear_faults();
            self.kill_process(index);
        }
        let delay = self.scheduler.draw_delay(MAX_RESTART_DELAY);
        self.schedule_start(index, self.scheduler.now + delay);
        Ok(())
    }

    fn kill_process(&mut self, index: HostIndex) {
        self.end_process(index);
        self.network.detach_host(&mut self.scheduler, index);
        self.network.reset_connections(&mut self.scheduler, index);
    }

    fn cut_power(&mut self, index: HostIndex) {
        self.statistics.add_count("power_losses", self.hosts[index].process.is_some().into());
        self.end_process(index);
        self.network.detach_host(&mut self.scheduler, index);
        self.hosts[index].disk.lose_power();
    }

    pub(crate) fn end_process(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        (host.interceptor, host.is_start_pending) = (None, false);
        if let Some(process) = host.process.take() {
            add_counters(&mut self.statistics, &process);
        }
    }
}

fn restore_directories(
    disk: &MemoryFileSystem,
    backup: &MemoryFileSystem,
    mask: u8,
) -> std::io::Result<()> {
    let logs = ["signing/", "consensus/", "pending/", "retained/", "admitted/"];
    let is_selected = |path: &String| {
        mask >> logs.iter().position(|log| path.starts_with(log)).unwrap_or(logs.len()) & 1 == 1
    };
    for path in disk.list_files().into_iter().filter(is_selected) {
        disk.corrupt_file(&path, Corruption::Delete)?;
    }
    for path in backup.list_files().into_iter().filter(is_selected) {
        let source = backup.open_file(&path, OpenMode::Read)?;
        let parent = path.rsplit_once('/').map_or("", |(parent, _)| parent);
        disk.create_directory(parent)?;
        let target = disk.open_file(&path, OpenMode::Truncate)?;
        target.write_at(0, &source.read_range(0, source.get_length()? as usize)?)?;
        target.sync()?;
        disk.sync_directory(parent)?;
    }
    Ok(())
}

fn truncate_vote_logs(disk: &MemoryFileSystem) {
    // A power loss can undo every rename of the anchor, whose name would reveal the truncation.
    for path in disk.list_files().iter().filter(|path| path.starts_with("signing/")) {
        if path.ends_with(Anchor::EXTENSION) {
            let first_path = format!("signing/{:012}.{}", 0, Anchor::EXTENSION);
            // An injected fault only leaves the truncation detectable.
            let _ = disk.rename_file(path, &first_path);
        }
    }
    for log in ["signing/", "consensus/"] {
        let paths = disk.list_files().into_iter().filter(|path| path.starts_with(log));
        let (heads, segments): (Vec<_>, Vec<_>) = paths.partition(|path| path.contains("/head"));
        let deletions = heads.iter().map(|path| (path, Corruption::Delete));
        let truncation = segments.iter().max().map(|path| (path, Corruption::Truncate));
        for (path, corruption) in deletions.chain(truncation) {
            disk.corrupt_file(path, corruption).expect("the listed file exists");
        }
    }
}

fn add_counters(statistics: &mut Statistics, process: &Process) {
    let status = process.sync.machine.get_status();
    let counters = status.counters;
    statistics.add_count("checkpoints_from_feed", counters.checkpoints_from_feed);
    statistics.add_count("checkpoints_from_sketch", counters.checkpoints_from_sketch);
    statistics.add_count("checkpoints_from_chunks", counters.checkpoints_from_chunks);
    statistics.add_count("fallbacks_to_chunks", counters.fallbacks_to_chunks);
    statistics.add_count("pruned_stores", u64::from(status.oldest_checkpoint.is_some()));
    statistics.add_count("chunks_repaired", counters.chunks_repaired);
    if let Some(authority) = &process.authority {
        let counters = authority.machine.get_status().counters;
        statistics.add_count("cuts_rejected", counters.cuts_rejected);
        statistics.add_count("messages_throttled", counters.messages_throttled);
        statistics.add_count("pulls_served", counters.pulls_served);
    }
}
