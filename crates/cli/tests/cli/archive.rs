//! Archives of real processes, and audits of them.

use std::{fs, path::PathBuf};

use quorumsync_client::api::StatusReply;
use quorumsync_node::{ArchiveSettings, Settings};
use quorumsync_types::{testing::*, *};

use crate::{
    fixture::{AUTHORITY, MIRROR, create_command, run_command, wait_for_problem, wait_for_status},
    processes::NodeProcesses,
};

/// Returns one authority and one mirror that write a snapshot after every four checkpoints.
pub fn create_processes() -> NodeProcesses {
    let processes =
        NodeProcesses::create(TestLedger::new(7, 1, 100), &[(MIRROR, Default::default())]);
    for node in [AUTHORITY, MIRROR] {
        edit_settings(&processes, node, |settings| settings.storage.index_run_kib = 128);
    }
    processes.initialize_nodes();
    processes
}

pub fn edit_settings(processes: &NodeProcesses, node: NodeId, edit: impl FnOnce(&mut Settings)) {
    let path = processes.layout.get_settings_path(node);
    let mut settings = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    edit(&mut settings);
    fs::write(path, toml::to_string(&settings).unwrap()).unwrap();
}

pub fn create_archive_settings(url: &str) -> ArchiveSettings {
    ArchiveSettings { interval_s: 1.try_into().unwrap(), ..ArchiveSettings::new(url) }
}

/// Returns the path of the archive, which does not exist yet.
pub fn add_directory_archive(processes: &NodeProcesses, node: NodeId) -> PathBuf {
    let archive = create_archive_settings("archive");
    edit_settings(processes, node, |settings| settings.archive = Some(archive));
    processes.layout.get_node_directory(node).join("archive")
}

pub async fn wait_until_archived(
    processes: &NodeProcesses,
    node: NodeId,
    number: CheckpointNumber,
) -> StatusReply {
    wait_for_status(&processes.urls[&node], |status| {
        status.archive.as_ref().is_some_and(|archive| archive.archived_through >= Some(number))
    })
    .await
}

pub fn run_audit(processes: &NodeProcesses, arguments: &str) -> Result<String, String> {
    let mut command = create_command(arguments);
    run_command(command.current_dir(&processes.directory).env("QUORUMSYNC_GENESIS", "genesis.json"))
}

/// Every audit of the archive `source` through `last` must print what one of the authority's data
/// directory does.
pub fn compare_audits(processes: &NodeProcesses, source: &str, last: CheckpointNumber) {
    for (command, range) in [
        ("verify", format!("--through {last}")),
        ("export updates", format!("--through {last}")),
        ("export balances", format!("--as-of {last}")),
    ] {
        let [expected, actual] = ["authority-0/data", source]
            .map(|source| run_audit(processes, &format!("{command} {source} {range}")).unwrap());
        assert!(actual == expected && actual.lines().count() > 1, "{command}: {actual}");
    }
}

#[tokio::test]
async fn audits_of_an_archive_match_those_of_the_data_directory_and_find_damage() {
    let mut processes = create_processes();
    let path = add_directory_archive(&processes, AUTHORITY);
    fs::create_dir(&path).unwrap();
    processes.start_nodes(&[AUTHORITY]);
    let saved = processes.save_transfer(40).await;
    let last = CheckpointNumber(saved.0 + 8);
    let status = wait_until_archived(&processes, AUTHORITY, last).await;
    assert!(status.disk.unwrap().available_bytes > 0 && status.archive.unwrap().lag_ms.is_some());
    processes.kill_nodes(&[AUTHORITY]).await;
    compare_audits(&processes, "authority-0/archive", last);
    fs::remove_file(processes.directory.path().join("accounts.bin")).unwrap();
    run_audit(&processes, "verify authority-0/archive").unwrap();
    let error = run_audit(&processes, "verify authority-0/archive --through 9999").unwrap_err();
    assert!(error.contains("is missing from authority-0/archive"), "{error}");

    let entries = fs::read_dir(path.join("segments/00000000")).unwrap();
    let segments = entries.map(|entry| entry.unwrap().path());
    let segment = segments
        .filter(|path| *path.file_name().unwrap() < *format!("{:012}", saved.0 + 1))
        .max()
        .unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    // The last byte is the update's outcome, and its signature precedes that.
    *bytes.iter_mut().nth_back(1).unwrap() ^= 1;
    fs::write(&segment, bytes).unwrap();
    for command in ["verify", "export updates"] {
        let error = run_audit(&processes, &format!("{command} authority-0/archive")).unwrap_err();
        assert!(error.starts_with(&format!("error: checkpoint {saved} is damaged")), "{error}");
    }
    fs::remove_file(&segment).unwrap();
    let error = run_audit(&processes, "verify authority-0/archive").unwrap_err();
    assert!(error.contains("no segment of"), "{error}");
}

#[tokio::test]
async fn mirror_reports_a_missing_archive_and_prunes_only_what_it_has_archived() {
    let mut processes = create_processes();
    let path = add_directory_archive(&processes, MIRROR);
    edit_settings(&processes, MIRROR, |settings| settings.storage.retention_s = 1.try_into().ok());
    processes.start_nodes(&[AUTHORITY, MIRROR]);
    let (saved, url) = (processes.save_transfer(40).await, processes.urls[&MIRROR].clone());
    let detail = wait_for_problem(&url, ProblemKind::ArchiveFailed).await;
    assert!(detail.ends_with("archive/ does not exist"), "{detail}");
    let status = wait_for_status(&url, |status| status.stored_through.0 > saved.0 + 16).await;
    assert_eq!(status.sync.oldest_checkpoint, None);

    fs::create_dir(&path).unwrap();
    let status = wait_for_status(&url, |status| status.sync.oldest_checkpoint > Some(saved)).await;
    compare_audits(
        &processes,
        "mirror-0/archive",
        status.sync.oldest_checkpoint.unwrap().previous(),
    );
    // The authority would close the gap at once.
    processes.kill_nodes(&[AUTHORITY, MIRROR]).await;
    let segments = fs::read_dir(path.join("segments/00000000")).unwrap();
    fs::remove_file(segments.map(|entry| entry.unwrap().path()).min().unwrap()).unwrap();
    processes.start_nodes(&[MIRROR]);
    let detail = wait_for_problem(&url, ProblemKind::ArchiveDamaged).await;
    assert!(detail.contains("lacks intact checkpoints 1 to"), "{detail}");

    processes.start_nodes(&[AUTHORITY]);
    let last = status.sync.oldest_checkpoint.unwrap().previous();
    wait_until_archived(&processes, MIRROR, last).await;
    compare_audits(&processes, "mirror-0/archive", last);
}

#[test]
fn invalid_archive_settings_refuse_the_start() {
    let processes = create_processes();
    let path = processes.layout.get_settings_path(MIRROR);
    let original = fs::read_to_string(&path).unwrap();
    let secret_path = processes.layout.get_node_directory(MIRROR).join("secret");
    quorumsync_node::files::create_file(&secret_path, 0o600, |file| {
        std::io::Write::write_all(file, b"secret_access_key = hunter2\n")
    })
    .unwrap();
    let bucket = "url = 's3://bucket'\nendpoint = 'http://127.0.0.1:1'";
    for (table, expected) in [
        ("", "missing field `url`"),
        ("url = 'data/archive'", "is within data_directory"),
        ("url = 'archive'\ninterval_s = 0", "interval_s"),
        ("url = 's3://bucket'", "invalid endpoint: it is required"),
        (bucket, "invalid credentials: it is required"),
        (&format!("{bucket}\ncredentials = 'settings.toml'"), "must have mode 600"),
        (&format!("{bucket}\ncredentials = 'secret'"), "expected the lines access_key_id"),
    ] {
        fs::write(&path, format!("{original}\n[archive]\n{table}\n")).unwrap();
        let error = run_command(create_command("mirror --settings").arg(&path)).unwrap_err();
        assert!(error.contains(expected) && !error.contains("hunter2"), "{table}: {error}");
    }
}

#[test]
fn archive_within_the_data_directory_is_refused_if_the_settings_path_has_dot_components() {
    let processes = create_processes();
    edit_settings(&processes, MIRROR, |settings| {
        settings.archive = Some(create_archive_settings("data/archive"));
        // A start that accepts the archive fails too, instead of running.
        settings.accounts = "missing.bin".into();
    });
    let directory = processes.layout.get_node_directory(MIRROR);
    let path = directory.join("..").join(directory.file_name().unwrap()).join("settings.toml");
    let error = run_command(create_command("mirror --settings").arg(&path)).unwrap_err();
    assert!(error.contains("is within data_directory"), "{error}");
}
