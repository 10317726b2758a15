//! Child processes that cannot outlive the harness.

use std::convert::Infallible;
use std::ffi::OsString;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::record::ResourceUsage;

/// The `quorumsync` binary beside the harness executable, or else in `PATH`.
pub fn find_product_binary() -> Result<PathBuf> {
    let sibling = env::current_exe()?.with_file_name("quorumsync");
    let search_path = env::var_os("PATH").unwrap_or_default();
    let installed = env::split_paths(&search_path).map(|directory| directory.join("quorumsync"));
    [sibling.clone()].into_iter().chain(installed).find(|path| path.is_file()).with_context(|| {
        format!(
            "{} does not exist, and PATH has no quorumsync; build or install both binaries",
            sibling.display()
        )
    })
}

/// Returns a command that runs `program` through the harness's `exec-child` subcommand.
///
/// The kernel kills the child when the *thread* that spawned it exits, so spawn it from the main
/// thread or a runtime worker, never from the blocking pool.
pub fn create_child_command(program: &Path) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.args(["exec-child", &std::process::id().to_string(), "--"]).arg(program);
    command
}

#[derive(Debug, clap::Args)]
pub struct ExecChildArguments {
    parent_id: u32,
    program: PathBuf,
    arguments: Vec<OsString>,
}

/// Asks for SIGKILL at the parent's death, then replaces this process with the program.
pub fn exec_child(arguments: ExecChildArguments) -> Result<Infallible> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(parent_id() == arguments.parent_id, "process {} has exited", arguments.parent_id);
    Err(Command::new(&arguments.program).args(arguments.arguments).exec())
        .with_context(|| format!("cannot run {}", arguments.program.display()))
}

/// A child that is killed and reaped when this value is dropped.
pub struct ChildProcess(Child);

impl ChildProcess {
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        command.spawn().map(Self)
    }

    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(rustix::process::kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Whether every thread has stopped after a SIGSTOP, or the process has exited.
    pub fn is_quiescent(&self) -> io::Result<bool> {
        let options = WaitIdOptions::STOPPED
            | WaitIdOptions::EXITED
            | WaitIdOptions::NOHANG
            | WaitIdOptions::NOWAIT;
        Ok(rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.0)), options)?.is_some())
    }

    /// After a status is returned the process ID is free, so the caller must drop `self`.
    pub fn poll_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// The user and system time of all threads, exited ones included.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        const USER_TIME_FIELD_INDEX: usize = 11;
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0.id()))?;
        let (_name, fields) = stat.rsplit_once(')').context("the stat file has no command name")?;
        let fields = fields.split_whitespace().skip(USER_TIME_FIELD_INDEX).take(2);
        let tick_count = fields.map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        Ok(Duration::from_secs_f64(tick_count / rustix::param::clock_ticks_per_second() as f64))
    }

    pub fn list_socket_inodes(&self) -> impl Iterator<Item = u64> + use<> {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", self.0.id())).into_iter().flatten();
        descriptors.filter_map(|entry| {
            let target = fs::read_link(entry.ok()?.path()).ok()?;
            target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
        })
    }

    pub fn list_thread_ids(&self) -> Vec<u64> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id())).into_iter().flatten();
        threads.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect()
    }

    /// Leaves out the fields that need the host's counters, or a list of sockets or threads.
    pub fn read_resource_usage(&self) -> ResourceUsage {
        let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", self.0.id()));
        let text: String = ["status", "io"].into_iter().flat_map(read_file).collect();
        let read_field = |field: &str| -> Option<u64> {
            text.split_whitespace().skip_while(|&word| word != field).nth(1)?.parse().ok()
        };
        let read_mib = |field| read_field(field).unwrap_or(0) as f64 / 1024.0;
        ResourceUsage {
            rss_mib: read_mib("VmRSS:"),
            peak_rss_mib: read_mib("VmHWM:"),
            cpu_s: self.read_cpu_time().unwrap_or_default().as_secs_f64(),
            disk_write_bytes: read_field("write_bytes:").unwrap_or(0),
            ..ResourceUsage::default()
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Both calls fail only if the child is already reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
