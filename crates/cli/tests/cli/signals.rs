//! SIGHUP and SIGTERM, and the files that SIGHUP reloads.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{Url, api::Base64};
use quorumsync_node::{
    Settings, StorageSettings,
    files::{edit_json, write_json},
};
use quorumsync_types::{testing::TestLedger, *};
use rustix::{
    fs::{CWD, Mode, mkfifoat},
    process::{Pid, Signal, kill_process},
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines},
    net::TcpStream,
    process::{Child, ChildStderr},
    time::timeout,
};

use crate::fixture::{
    AUTHORITY, MIRROR, TIMEOUT, create_node_command, create_transfer, create_update_id,
    fetch_status_code, initialize_nodes, wait_for_status, wait_until_ready,
};

/// The files of one authority and one mirror.
struct Network {
    layout: Layout,
    urls: [Url; 2],
    directory: TempDir,
    _ports: ReservedPorts,
}

impl Network {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let layout = Layout::create(directory.path(), TestLedger::new(1, 1, 2)).unwrap();
        let nodes = [AUTHORITY, MIRROR].map(|node| (node, StorageSettings::default()));
        let (urls, ports) = initialize_nodes(&layout, nodes);
        Self { layout, urls, directory, _ports: ports }
    }

    fn start_node(&self, node: NodeId) -> Process {
        let mut child =
            create_node_command(&self.layout, node).stderr(Stdio::piped()).spawn().unwrap();
        Process { log: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn edit_authority_settings(&self, edit: impl FnOnce(&mut Settings)) {
        let path = self.layout.get_settings_path(AUTHORITY);
        let mut settings = Settings::load(&path).unwrap();
        edit(&mut settings);
        fs::write(path, toml::to_string(&settings).unwrap()).unwrap();
    }
}

struct Process {
    child: Child,
    log: Lines<BufReader<ChildStderr>>,
}

impl Process {
    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.child.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Sends SIGHUP, and returns the log through the line with its result.
    async fn reload_files(&mut self) -> String {
        self.send_signal(Signal::HUP);
        let mut log = String::new();
        while !log.contains("reloaded") && !log.contains("reload failed") {
            log += &timeout(TIMEOUT, self.log.next_line()).await.unwrap().unwrap().unwrap();
        }
        log
    }
}

/// Replaces the file at `path` by a FIFO, which blocks its reader, and returns the file's content.
pub fn replace_with_fifo(path: &Path) -> Vec<u8> {
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    content
}

/// Completes once the FIFO at `path` has a reader.
async fn open_fifo(path: &Path) -> File {
    let open = async {
        loop {
            match tokio::net::unix::pipe::OpenOptions::new().open_sender(path) {
                Ok(sender) => return sender.into_blocking_fd().unwrap().into(),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(TIMEOUT, open).await.expect("the node did not open the FIFO")
}

#[tokio::test]
async fn sighup_during_the_start_does_not_stop_a_node() {
    let network = Network::new();
    let path = Settings::load(&network.layout.get_settings_path(AUTHORITY)).unwrap().key;
    let key = replace_with_fifo(&path);
    let mut process = network.start_node(AUTHORITY);
    let mut fifo = open_fifo(&path).await;
    process.send_signal(Signal::HUP);
    fifo.write_all(&key).unwrap();
    drop(fifo);
    tokio::select! {
        status = process.child.wait() => panic!("the node exited: {status:?}"),
        () = wait_until_ready(&network.urls[0]) => {}
    }
}

#[tokio::test]
async fn sigterm_ends_a_blocked_start_with_status_0() {
    // The first is read with the settings, and the second while the store opens.
    for name in ["genesis.json", "accounts.bin"] {
        let network = Network::new();
        replace_with_fifo(&network.get_path(name));
        let mut process = network.start_node(AUTHORITY);
        let _fifo = open_fifo(&network.get_path(name)).await;
        process.send_signal(Signal::TERM);
        let status = timeout(Duration::from_secs(30), process.child.wait()).await;
        assert_eq!(status.expect(name).unwrap().code(), Some(0), "{name}");
    }
}

#[tokio::test]
async fn requests_that_were_sent_before_sigterm_get_their_replies() {
    let network = Network::new();
    let processes = [AUTHORITY, MIRROR].map(|node| network.start_node(node));
    let ([authority_url, mirror_url], ledger) = (&network.urls, TestLedger::new(1, 1, 2));
    wait_until_ready(authority_url).await;
    wait_until_ready(mirror_url).await;
    let update = ledger.sign_update(create_update_id(0, 0), create_transfer(1, 1), b"");
    let body = serde_json::json!({ "updates": [Base64(update.bytes().clone())] }).to_string();
    let submission = format!(
        "POST /v1/updates?wait=true HTTP/1.1\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let format_request = |route| format!("GET {route} HTTP/1.1\r\n\r\n");
    // The empty request is an idle connection.
    let mirror_cases = vec![
        (String::new(), ""),
        (format_request("/v1/accounts/1/balance?at_least=999999"), r#""code":"behind""#),
        (format_request("/v1/accounts/1/balance?at_least=1"), r#""balance":"#),
        (format_request("/v1/checkpoints/stream?from=1"), "this node is stopping"),
    ];
    let authority_cases = vec![(submission, r#""status":"saved""#)];
    let nodes = processes.into_iter().zip(&network.urls).zip([authority_cases, mirror_cases]);
    for ((mut process, url), cases) in nodes.rev() {
        let mut connections = Vec::new();
        for (request, expected) in cases {
            let mut connection = TcpStream::connect(url.authority()).await.unwrap();
            connection.write_all(request.as_bytes()).await.unwrap();
            connections.push((connection, expected));
        }
        process.send_signal(Signal::TERM);
        for (mut connection, expected) in connections {
            let mut reply = String::new();
            timeout(TIMEOUT, connection.read_to_string(&mut reply)).await.unwrap().unwrap();
            assert!(reply.contains(expected), "{expected} is missing from {reply}");
        }
        assert!(timeout(TIMEOUT, process.child.wait()).await.unwrap().unwrap().success());
        while let Some(line) = process.log.next_line().await.unwrap() {
            assert!(!line.contains("requests are in flight"), "{line}");
        }
    }
}

#[tokio::test]
async fn reload_applies_a_new_revocations_setting_and_names_what_needs_a_restart() {
    let network = Network::new();
    network.edit_authority_settings(|settings| settings.revocations = None);
    let [mut authority, _mirror] = [AUTHORITY, MIRROR].map(|node| network.start_node(node));
    wait_until_ready(&network.urls[1]).await;

    let (ledger, path) = (TestLedger::new(1, 1, 2), network.get_path("new-revocations.json"));
    let revocation =
        Revocation::issue(MirrorId(0), &ledger.derive_operator_key(), ledger.eras.ledger_id());
    write_json(&path, &[revocation]).unwrap();
    network.edit_authority_settings(|settings| settings.revocations = Some(path.clone()));
    let log = authority.reload_files().await;
    assert!(log.contains("reloaded") && !log.contains("restart"), "{log}");
    wait_for_status(&network.urls[1], |status| status.has_problem(ProblemKind::ConnectionRejected))
        .await;

    fs::write(path, "[]").unwrap();
    network.edit_authority_settings(|settings| settings.zone = "other".into());
    let log = authority.reload_files().await;
    assert!(log.contains("need a restart"), "{log}");
    wait_until_ready(&network.urls[1]).await;
}

#[tokio::test]
async fn reload_applies_a_new_tokens_setting_and_refuses_an_empty_file() {
    let network = Network::new();
    let (mut authority, url) = (network.start_node(AUTHORITY), &network.urls[0]);
    wait_until_ready(url).await;
    let path = network.get_path("tokens.txt");
    network.edit_authority_settings(|settings| settings.http.tokens = Some(path.clone()));
    for (content, expected_message, expected_code) in [
        ("", "the file is empty", 200),
        ("0123456789abcdef", "reloaded", 401),
        ("# No client is admitted.", "holds no token", 401),
    ] {
        fs::write(&path, content).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        let log = authority.reload_files().await;
        assert!(log.contains(expected_message), "{log}");
        assert_eq!(fetch_status_code(url, "v1/status").await, Some(expected_code));
    }

    fs::write(network.layout.get_settings_path(AUTHORITY), "").unwrap();
    assert!(authority.reload_files().await.contains("need a restart"));
    assert_eq!(fetch_status_code(url, "v1/status").await, Some(401));
}

#[test]
fn editing_a_list_keeps_its_owner_and_mode() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("revocations.json");
    fs::write(&path, "[]").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(&path, Some(1), Some(2)).unwrap();
    }
    let read_access = || {
        fs::metadata(&path)
            .map(|metadata| (metadata.uid(), metadata.gid(), metadata.mode()))
            .unwrap()
    };
    let expected = read_access();
    edit_json(&path, |list: &mut Vec<u32>| list.push(1)).unwrap();
    assert_eq!(read_access(), expected);
}

#[cfg(target_os = "linux")]
#[test]
fn a_list_can_be_edited_without_owning_it() {
    let directory = TempDir::new().unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
    let path = directory.path().join("revocations.json");
    fs::write(&path, "[]").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    let edit_list = move || {
        if rustix::process::geteuid().is_root() {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(1)).unwrap();
        }
        edit_json(&path, |list: &mut Vec<u32>| list.push(1)).unwrap();
        fs::read_to_string(path).unwrap()
    };
    assert_eq!(std::thread::spawn(edit_list).join().unwrap(), "[\n  1\n]\n");
}
