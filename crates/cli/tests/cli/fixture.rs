use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{
    Client, ClientError, NodeClient, Url,
    api::{ErrorCode, StatusReply},
};
use quorumsync_node::{Node, Settings, StorageSettings};
use quorumsync_types::{testing::TestLedger, *};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const AUTHORITY: NodeId = NodeId::Authority(AuthorityIndex(0));
pub const MIRROR: NodeId = NodeId::Mirror(MirrorId(0));
pub const NEW_MIRROR: NodeId = NodeId::Mirror(MirrorId(1));
/// Bounds each wait for a condition.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// A mirror waits a second before it answers `behind`.
const MAX_BEHIND_COUNT: usize = 60;

pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorumsync"));
    command.args(arguments.split(' '));
    command
}

/// The node is killed when its process handle is dropped.
pub fn create_node_command(layout: &Layout, node: NodeId) -> tokio::process::Command {
    let arguments = if node.is_authority() { "authority --settings" } else { "mirror --settings" };
    let mut command = tokio::process::Command::from(create_command(arguments));
    command.arg(layout.get_settings_path(node)).kill_on_drop(true);
    command
}

/// Returns standard output on success, and standard error on a failure that is not a panic.
pub fn run_command(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    match output.status.code() {
        Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
        Some(1 | 2) => Err(String::from_utf8(output.stderr).unwrap()),
        _ => panic!("{command:?} crashed: {output:?}"),
    }
}

/// Compiles the C file `name` of this directory for `LD_PRELOAD`, and returns the library's path.
pub fn compile_preload_library(name: &str, output_directory: &Path) -> PathBuf {
    let source_path = format!("{}/tests/cli/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let path = output_directory.join(format!("{name}.so"));
    let status =
        Command::new("cc").args(["-shared", "-fPIC", &source_path, "-o"]).arg(&path).status();
    assert!(status.unwrap().success());
    path
}

/// A running `quorumsync testnet`.
pub struct Cluster {
    pub ledger: TestLedger,
    pub directory: TempDir,
    process: Child,
}

impl Cluster {
    pub fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let mut command = create_command("testnet --mirrors 1 --accounts 100 --seed 5 --directory");
        let process = command.arg(directory.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut cluster = Self { ledger: TestLedger::new(5, 4, 100), directory, process };
        let mut lines = BufReader::new(cluster.process.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("Ready")), "testnet exited");
        cluster
    }

    /// The nodes' capacity then does not depend on the machine's size. Only Linux applies the limit.
    pub fn start_on_two_cores() -> Self {
        let start_cluster = || {
            #[cfg(target_os = "linux")]
            {
                use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
                let (allowed, mut selected) = (sched_getaffinity(None).unwrap(), CpuSet::new());
                let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
                cpus.take(2).for_each(|cpu| selected.set(cpu));
                sched_setaffinity(None, &selected).unwrap();
            }
            Self::start()
        };
        std::thread::spawn(start_cluster).join().unwrap()
    }

    pub fn get_layout(&self) -> Layout {
        Layout::open(self.directory.path(), self.ledger.clone())
    }

    pub fn load_settings(&self, node: NodeId) -> Settings {
        Settings::load(&self.get_layout().get_settings_path(node)).unwrap()
    }

    pub fn get_url(&self, node: NodeId) -> Url {
        format!("http://{}", self.load_settings(node).http_address).parse().unwrap()
    }

    pub fn connect_to(&self, node: NodeId) -> NodeClient {
        NodeClient::new(self.get_url(node)).unwrap()
    }

    pub fn create_client(&self) -> Client {
        let urls =
            self.ledger.eras.get_committee().indexes().map(|index| self.get_url(index.into()));
        Client::new(&self.ledger.genesis, urls.collect()).unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command
            .current_dir(&self.directory)
            .env("QUORUMSYNC_GENESIS", "genesis.json")
            .env("QUORUMSYNC_AUTHORITIES", self.get_url(AUTHORITY).as_str())
            .env("QUORUMSYNC_MIRROR", self.get_url(MIRROR).as_str());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Result<String, String> {
        run_command(&mut self.create_command(arguments))
    }

    /// Like [`Self::run_command`], but repeats a read that the mirror refuses as `behind`.
    pub fn run_read(&self, arguments: &str) -> String {
        let mut results = (0..MAX_BEHIND_COUNT).map(|_| self.run_command(arguments));
        let result =
            results.find(|result| !result.as_ref().is_err_and(|error| error.contains("is behind")));
        result.expect("the mirror stayed behind").unwrap()
    }

    pub fn interrupt(&mut self) -> ExitStatus {
        if self.process.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.process), Signal::INT).unwrap();
        }
        self.process.wait().unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.interrupt();
    }
}

/// Initializes `nodes`, of which the first is the only authority, and returns their URLs.
pub fn initialize_nodes<const N: usize>(
    layout: &Layout,
    nodes: [(NodeId, StorageSettings); N],
) -> ([Url; N], ReservedPorts) {
    let (mut ports, mut authority_address) = (ReservedPorts::default(), None);
    let urls = nodes.map(|(node, storage)| {
        let settings = ports.create_settings().unwrap();
        let url = format!("http://{}", settings.http_address);
        let authority_addresses =
            vec![authority_address.get_or_insert(settings.peer_address).to_string()];
        let path = layout.write_node(node, Settings { authority_addresses, storage, ..settings });
        Node::load(&path.unwrap()).unwrap().initialize_in_new_ledger().unwrap();
        url.parse().unwrap()
    });
    (urls, ports)
}

pub fn create_update_id(payer: u64, nonce: u64) -> UpdateId {
    UpdateId { expires_at_ms: read_unix_ms() + 120_000, payer: AccountId(payer), nonce }
}

pub fn create_transfer(payee: u64, amount: u64) -> Operation {
    Operation::Transfer { payee: AccountId(payee), amount }
}

pub async fn retry_while_behind<T>(read: impl AsyncFn() -> Result<T, ClientError>) -> T {
    for _ in 0..MAX_BEHIND_COUNT {
        match read().await {
            Err(error) if error.code() == Some(ErrorCode::Behind) => {}
            result => return result.unwrap(),
        }
    }
    panic!("the mirror stayed behind");
}

/// Returns `None` if the node does not reply.
pub async fn fetch_status_code(url: &Url, route: &str) -> Option<u16> {
    let reply = reqwest::get(url.join(route).unwrap()).await;
    reply.ok().map(|reply| reply.status().as_u16())
}

pub async fn wait_until_ready(url: &Url) {
    let poll_readiness = async {
        while fetch_status_code(url, "readyz").await != Some(200) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_readiness).await.expect("the node did not become ready");
}

/// Returns the first status of the node at `url` that satisfies `condition`.
pub async fn wait_for_status(url: &Url, condition: impl Fn(&StatusReply) -> bool) -> StatusReply {
    let (node, deadline) = (NodeClient::new(url.clone()).unwrap(), Instant::now() + TIMEOUT);
    loop {
        match node.get_status().await {
            Ok(status) if condition(&status) => return status,
            result => assert!(Instant::now() < deadline, "the status stayed {result:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until status, `/readyz`, the metrics and the `status` command of the node at `url` all
/// report a problem of `kind`, and returns the detail of the first.
pub async fn wait_for_problem(url: &Url, kind: ProblemKind) -> String {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let status = wait_for_status(url, |status| status.has_problem(kind)).await;
        let fetch_route = |route| reqwest::get(url.join(route).unwrap());
        let readiness = fetch_route("readyz").await.unwrap();
        let readiness = format!("{} {}", readiness.status(), readiness.text().await.unwrap());
        let metrics = fetch_route("metrics").await.unwrap().text().await.unwrap();
        let table =
            tokio::process::Command::from(create_command(&format!("status {url}"))).output();
        let table = String::from_utf8(table.await.unwrap().stdout).unwrap();

        let mut expected = vec![
            (&readiness, format!("{kind}: ")),
            (&metrics, format!("quorumsync_problem{{kind=\"{kind}\"}} 1")),
            (&table, format!("{kind}: ")),
        ];
        if kind.fails_readiness() {
            let gauge = if status.authority.is_some() { "authority_is_active" } else { "is_ready" };
            expected.push((&readiness, "503 Service Unavailable".to_owned()));
            expected.push((&metrics, format!("quorumsync_{gauge} 0")));
            expected.push((&table, "1 not ready".to_owned()));
        }
        let Some((text, part)) = expected.iter().find(|(text, part)| !text.contains(part)) else {
            return status
                .problems
                .into_iter()
                .find(|problem| problem.kind == kind)
                .unwrap()
                .detail;
        };
        assert!(Instant::now() < deadline, "{part:?} is missing from {text}");
    }
}

/// Rewrites the settings of [`MIRROR`], and returns them.
pub fn limit_to_one_http_thread(layout: &Layout) -> Settings {
    let path = layout.get_settings_path(MIRROR);
    let mut settings = Settings::load(&path).unwrap();
    settings.http.max_threads = Some(1.try_into().unwrap());
    fs::write(path, toml::to_string(&settings).unwrap()).unwrap();
    settings
}
