//! Runs the harness as a process. It needs both binaries: use `cargo test --workspace`.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::thread::available_parallelism;

use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A cluster needs up to a core on average, and more in bursts.
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new((available_parallelism().unwrap().get() / CORES_PER_CLUSTER).max(2))
});

/// A directory for one test.
pub struct Sandbox {
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl Sandbox {
    pub fn new() -> Self {
        let permit = futures::executor::block_on(CLUSTER_PERMITS.acquire()).unwrap();
        Self { directory: tempfile::tempdir().unwrap(), _permit: permit }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_scenario(&self, text: &str) {
        fs::write(self.get_path("scenario.toml"), text).unwrap();
    }

    pub fn start_harness(&self, options: &str) -> Child {
        Command::new(std::env::var_os("CARGO_BIN_EXE_quorumsync-harness").unwrap())
            .args(["run", "scenario.toml"])
            .args(options.split_whitespace())
            .current_dir(&self.directory)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    pub fn run_harness(&mut self, scenario_text: &str, expected_status: i32) -> String {
        self.write_scenario(scenario_text);
        self.wait_for_harness(self.start_harness("--work-dir ."), expected_status)
    }

    /// Returns the harness's output. The directory is kept if the exit status is unexpected.
    pub fn wait_for_harness(&mut self, harness: Child, expected_status: i32) -> String {
        let output = harness.wait_with_output().unwrap();
        let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        self.directory.disable_cleanup(output.status.code() != Some(expected_status));
        assert_eq!(output.status.code(), Some(expected_status), "{text}");
        text
    }

    pub fn read_report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }

    /// The processes whose command line names this directory.
    pub fn count_processes(&self) -> usize {
        let directory = self.directory.path().canonicalize().unwrap();
        (fs::read_dir("/proc").unwrap().flatten())
            .flat_map(|entry| fs::read_to_string(entry.path().join("cmdline")))
            .filter(|command_line| command_line.contains(directory.to_str().unwrap()))
            .count()
    }
}
