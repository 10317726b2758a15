//! Starts that are refused or have to wait.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use quorumsync_node::Settings;
use quorumsync_storage::{DataDirectory, DiskFileSystem, Wal};
use quorumsync_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;

use crate::{
    fixture::{AUTHORITY, TIMEOUT, compile_preload_library, create_node_command, wait_for_status},
    legacy_root::extract_legacy_root_data,
    processes::{FENCE_MESSAGE, NodeProcesses, replace_directory},
    released_data::{PRUNED_MIRROR, extract_released_data},
};

/// Maps each path under `directory` to its content, or to `None` for a subdirectory.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut tree = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            tree.extend(read_tree(&path));
        }
        tree.insert(path.clone(), fs::read(path).ok());
    }
    tree
}

async fn assert_refused_without_change(processes: &NodeProcesses, node: NodeId, message: &str) {
    let data_directory = processes.layout.get_data_directory(node);
    let expected = read_tree(&data_directory);
    let output = create_node_command(&processes.layout, node).output();
    let output = tokio::time::timeout(TIMEOUT, output).await.expect("the node started").unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && log.contains(message), "{log}");
    assert!(read_tree(&data_directory) == expected, "the data directory changed: {log}");
}

#[tokio::test]
async fn an_authority_keeps_its_history_when_it_refuses_a_pruned_mirrors_snapshots() {
    let processes = extract_released_data();
    let get_path = |node| processes.layout.get_data_directory(node).join("snapshots");
    replace_directory(&get_path(PRUNED_MIRROR), &get_path(AUTHORITY));
    assert_refused_without_change(&processes, AUTHORITY, "holds no history before").await;
}

#[tokio::test]
async fn a_log_of_a_later_format_version_is_refused_without_any_change() {
    for name in ["signing", "consensus", "pending", "retained", "admitted"] {
        let processes = extract_released_data();
        {
            let disk = DiskFileSystem::new(processes.layout.get_data_directory(AUTHORITY)).unwrap();
            let ledger_id = processes.layout.ledger().eras.ledger_id();
            let directory = DataDirectory::open(std::sync::Arc::new(disk), ledger_id).unwrap();
            Wal::open(&directory.with_format_version(99), name).unwrap().0.sync().unwrap();
        }
        assert_refused_without_change(&processes, AUTHORITY, "format version 99").await;
    }
}

#[tokio::test]
async fn another_ledgers_file_anywhere_in_the_history_is_refused_without_any_change() {
    let (other_ledger, first_number) = (extract_legacy_root_data(), 1_000_u64);
    for (name, format_name) in [
        ("chunks", (|number| format!("{number:012}.chunks")) as fn(u64) -> String),
        ("manifests", |number| format!("{number:012}.manifests")),
        ("snapshots", |number| format!("{number:012}.snapshot")),
        ("index", |number| format!("{number:012}-{number:012}-0-0.run")),
    ] {
        let processes = extract_released_data();
        let get_directory = |processes: &NodeProcesses| {
            processes.layout.get_data_directory(PRUNED_MIRROR).join(name)
        };
        let get_path =
            |index: u64| get_directory(&processes).join(format_name(first_number + index));
        (0..200).for_each(|index| fs::write(get_path(index), "damaged").unwrap());
        let foreign_file = fs::read_dir(get_directory(&other_ledger)).unwrap().next().unwrap();
        fs::copy(foreign_file.unwrap().path(), get_path(100)).unwrap();
        // Opening the store removes this file.
        fs::write(get_directory(&processes).join("unfinished.tmp"), "").unwrap();
        assert_refused_without_change(&processes, PRUNED_MIRROR, "belongs to ledger").await;
    }
}

#[tokio::test]
async fn an_address_in_use_or_a_missing_accounts_file_is_refused_without_any_change() {
    let processes = extract_released_data();
    let settings = Settings::load(&processes.layout.get_settings_path(AUTHORITY)).unwrap();
    for (name, address) in
        [("peer_address", settings.peer_address), ("http_address", settings.http_address)]
    {
        let _listener = TcpListener::bind(address).unwrap();
        assert_refused_without_change(&processes, AUTHORITY, &format!("listen on {name}")).await;
    }
    fs::remove_file(&settings.accounts).unwrap();
    let snapshots = processes.layout.get_data_directory(PRUNED_MIRROR).join("snapshots");
    for entry in fs::read_dir(snapshots).unwrap() {
        fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    for node in [AUTHORITY, PRUNED_MIRROR] {
        assert_refused_without_change(&processes, node, "accounts.bin").await;
    }
}

/// Returns an authority whose start waits, and the file whose removal ends the lack of space.
async fn start_on_full_disk(processes: &mut NodeProcesses) -> (Child, PathBuf) {
    let root = processes.directory.path();
    let trigger_path = root.join("disk-full");
    fs::write(&trigger_path, "").unwrap();
    let log = fs::File::create(processes.layout.get_node_directory(AUTHORITY).join("node.log"));
    let mut command = create_node_command(&processes.layout, AUTHORITY);
    command.env("LD_PRELOAD", compile_preload_library("full_disk", root)).stderr(log.unwrap());
    let process = command.env("DISK_FULL_PATH", &trigger_path).spawn().unwrap();
    let has_failed =
        async |processes: &NodeProcesses| processes.read_log(AUTHORITY).contains("no space left");
    processes.wait_until("a write fails", has_failed).await;
    (process, trigger_path)
}

#[tokio::test]
async fn the_first_start_after_an_upgrade_waits_for_space_on_a_full_disk() {
    let mut processes = extract_released_data();
    let (_process, trigger_path) = start_on_full_disk(&mut processes).await;
    assert!(processes.read_log(AUTHORITY).contains("the start resumes"));

    let url = processes.urls[&AUTHORITY].clone();
    let fetch_route = |route| reqwest::get(url.join(route).unwrap());
    processes.wait_until("the node listens", async |_| fetch_route("livez").await.is_ok()).await;
    let assert_reply = async |route, expected_status: u16, expected_text| {
        let reply = fetch_route(route).await.unwrap();
        let (status, text) = (reply.status(), reply.text().await.unwrap());
        assert!(status == expected_status && text.contains(expected_text), "{route}: {text}");
    };
    assert_reply("livez", 200, "ok").await;
    assert_reply("readyz", 503, "disk_full").await;
    assert_reply("metrics", 200, "\nquorumsync_sync_is_disk_full 1").await;
    assert_reply("metrics", 200, "\nquorumsync_problem{kind=\"disk_full\"} 1").await;
    let reply = reqwest::Client::new().post(url.join("livez").unwrap()).send().await.unwrap();
    let (status, text) = (reply.status(), reply.text().await.unwrap());
    assert!(status == 405 && text.contains("method_not_allowed"), "{status}: {text}");

    fs::remove_file(trigger_path).unwrap();
    wait_for_status(&url, |_| true).await;
    assert_reply("metrics", 200, "\nquorumsync_sync_is_disk_full 0").await;
    assert_reply("v1/checkpoints/1", 200, "digest").await;
    assert!(!processes.read_log(AUTHORITY).contains(FENCE_MESSAGE));
}

#[tokio::test]
async fn a_start_that_waits_for_space_applies_sighup_and_keeps_the_result() {
    const TOKENS: [&str; 2] = ["first-token-0123456789", "second-token-0123456789"];
    let mut processes = extract_released_data();
    let (process, trigger_path) = start_on_full_disk(&mut processes).await;
    let url = processes.urls[&AUTHORITY].clone();
    let fetch_status_codes = async |route| {
        let mut status_codes = Vec::new();
        for token in TOKENS {
            let request = reqwest::Client::new().get(url.join(route).unwrap()).bearer_auth(token);
            status_codes.extend(request.send().await.map(|reply| reply.status().as_u16()));
        }
        status_codes
    };
    let settings_path = processes.layout.get_settings_path(AUTHORITY);
    let tokens_path = processes.directory.path().join("tokens");
    let reload_token = |token: &str| {
        fs::write(&tokens_path, token).unwrap();
        fs::set_permissions(&tokens_path, fs::Permissions::from_mode(0o600)).unwrap();
        kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    };
    let mut settings = Settings::load(&settings_path).unwrap();
    settings.http.tokens = Some(tokens_path.clone());
    fs::write(&settings_path, toml::to_string(&settings).unwrap()).unwrap();
    reload_token(TOKENS[0]);
    let is_reloaded = async |_: &_| fetch_status_codes("metrics").await == [200, 401];
    processes.wait_until("the waiting node requires the token", is_reloaded).await;

    fs::remove_file(trigger_path).unwrap();
    let is_started = async |_: &_| fetch_status_codes("v1/status").await == [200, 401];
    processes.wait_until("the started node requires the token", is_started).await;
    // The reload during the wait has set `http.tokens`, which no later reload may remove.
    settings.http.tokens = None;
    fs::write(&settings_path, toml::to_string(&settings).unwrap()).unwrap();
    reload_token(TOKENS[1]);
    let is_reloaded = async |_: &_| fetch_status_codes("v1/status").await == [401, 200];
    processes.wait_until("the started node requires the next token", is_reloaded).await;
}
