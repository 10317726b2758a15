//! One node's files and command line. Every method that is not async blocks.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use quorumsync::testnet::Layout;
use quorumsync_node::Node;
use quorumsync_types::NodeId;

use super::child::{create_child_command, find_product_binary};
use crate::byzantine::{ByzantinePlan, write_json};
use crate::disk;
use crate::ledger_spec::LedgerSpec;
use crate::power_loss::PowerLoss;
use crate::random::create_rng;
use crate::scenario::{ARCHIVE_DIRECTORY, Action, FaultEvent, Scenario};
use crate::slow_disk::SlowDisk;

const LOG_TAIL_LINE_COUNT: usize = 4;
const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct NodeFiles {
    pub node: NodeId,
    pub byzantine_plan: Option<ByzantinePlan>,
    /// Empty if the node may use every core of the harness.
    pub cores: Vec<usize>,
    /// Present only if a slowdown affects the node's disk.
    pub slow_disk: Option<SlowDisk>,
    has_cpu_contention: bool,
    seed: u64,
    directory: PathBuf,
    settings_path: PathBuf,
    data_directory: PathBuf,
    /// Present only if the node ever loses power, since logging slows its writes.
    power_loss: Option<PowerLoss>,
}

impl NodeFiles {
    /// Initializes the data directory if `is_new`; otherwise uses it as it is.
    pub fn open(
        scenario: &Scenario,
        layout: &Layout,
        node: NodeId,
        cores: Vec<usize>,
        is_new: bool,
    ) -> Result<Self> {
        let mut files = Self {
            node,
            byzantine_plan: None,
            cores,
            slow_disk: None,
            has_cpu_contention: scenario.has_cpu_contention(node),
            seed: scenario.seed,
            directory: layout.get_node_directory(node),
            settings_path: layout.get_settings_path(node),
            data_directory: layout.get_data_directory(node),
            power_loss: None,
        };
        if is_new {
            if scenario.is_joiner(node) {
                fs::create_dir(&files.data_directory)?;
            } else {
                Node::load(&files.settings_path)?.initialize_in_new_ledger()?;
            }
            if scenario.get_archive_settings(node).is_some() {
                fs::create_dir(files.directory.join(ARCHIVE_DIRECTORY))?;
            }
        }
        if !scenario.is_honest(node) {
            let plan = files.create_byzantine_plan(scenario);
            write_json(&files.get_plan_path(), &plan)?;
            files.byzantine_plan = Some(plan);
        }
        if scenario.has_fault(node, Action::PowerLoss) {
            files.power_loss = Some(PowerLoss::create(&files.data_directory, &files.directory)?);
        }
        if scenario.list_slowdowns(node).iter().any(|slowdown| slowdown.affects_disk()) {
            files.slow_disk = Some(SlowDisk::create(&files.directory)?);
        }
        Ok(files)
    }

    /// Waits until an era lists this joiner, and runs `init`.
    pub async fn initialize_joiner(&self) -> Result<()> {
        let node = loop {
            match Node::load_with_peers(&self.settings_path).await {
                Ok(node) => break node,
                Err(_) => tokio::time::sleep(JOIN_POLL_INTERVAL).await,
            }
        };
        if self.data_directory.read_dir()?.next().is_none() {
            node.initialize()?;
        }
        Ok(())
    }

    fn create_byzantine_plan(&self, scenario: &Scenario) -> ByzantinePlan {
        let (node, ledger) = (self.node, LedgerSpec::new(scenario));
        ByzantinePlan {
            node,
            windows: scenario.list_behavior_windows(node),
            colluders: scenario
                .byzantine_nodes
                .iter()
                .copied()
                .filter(|&other| other != node)
                .collect(),
            load_start_file: self.directory.join("load-start.json"),
            action_counts_file: self.directory.join("action-counts.json"),
            ledger,
        }
    }

    fn get_plan_path(&self) -> PathBuf {
        self.directory.join("plan.json")
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub fn create_command(&self) -> Result<Command> {
        let mut command;
        if self.byzantine_plan.is_some() {
            command =
                self.create_confined_command(format!("/proc/{}/exe", std::process::id()).as_ref());
            command.args(["byzantine-node", "--plan"]).arg(self.get_plan_path());
        } else {
            command = self.create_confined_command(&find_product_binary()?);
            command.arg(if self.node.is_authority() { "authority" } else { "mirror" });
        }
        let log = File::options().append(true).create(true).open(self.get_log_path())?;
        command.arg("--settings").arg(&self.settings_path);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if let Some(power_loss) = &self.power_loss {
            power_loss.preload_library(&mut command)?;
        }
        if let Some(slow_disk) = &self.slow_disk {
            slow_disk.preload_library(&mut command);
        }
        Ok(command)
    }

    fn create_confined_command(&self, program: &Path) -> Command {
        if self.cores.is_empty() {
            return create_child_command(program);
        }
        let cores: Vec<_> = self.cores.iter().map(ToString::to_string).collect();
        let mut command = create_child_command("taskset".as_ref());
        command.args(["--cpu-list", &cores.join(",")]);
        if self.has_cpu_contention {
            // The I/O class would otherwise follow the CPU policy, and starve behind other nodes' writes.
            command.args(["ionice", "--class", "best-effort", "chrt", "--idle", "0"]);
        }
        command.arg(program);
        command
    }

    /// Applies the part of `event` that concerns the disk.
    pub fn apply_event(&self, event: &FaultEvent) -> Result<()> {
        let (data, backup) = (&self.data_directory, &self.directory.join("backup"));
        let [archive, detached] =
            [ARCHIVE_DIRECTORY, "detached-archive"].map(|name| self.directory.join(name));
        let mut rng = create_rng(self.seed, &format!("{} {event:?}", self.node));
        match event.action {
            Action::WipeDisk => disk::clear_directory(data)?,
            Action::BackupDisk => disk::copy_directory(data, backup)?,
            Action::RestoreDisk => disk::copy_directory(backup, data)?,
            Action::CorruptDisk | Action::CorruptArchive => {
                let segments = &archive.join("segments");
                let directory = if event.action.affects_archive() { segments } else { data };
                for path in disk::corrupt_files(directory, event.corruption, &mut rng)? {
                    eprintln!("{}: {:?} {}", event.action, event.corruption.mode, path.display());
                }
            }
            Action::WipeArchive => disk::clear_directory(&archive)?,
            // A file takes the directory's name, so that a write in progress cannot create it again.
            Action::DetachArchive => {
                fs::rename(&archive, detached)?;
                File::create_new(archive)?;
            }
            Action::AttachArchive => {
                fs::remove_file(&archive)?;
                fs::rename(detached, archive)?;
            }
            _ => {}
        }
        match (&self.power_loss, event.action) {
            (Some(power_loss), Action::PowerLoss) => power_loss.drop_volatile_writes(&mut rng)?,
            (Some(power_loss), Action::WipeDisk | Action::RestoreDisk) => power_loss.clear_log()?,
            _ => {}
        }
        Ok(())
    }

    /// The log's path and its last lines.
    pub fn describe_log(&self) -> String {
        let path = self.get_log_path();
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
        format!("{} ends with {tail:?}", path.display())
    }
}
