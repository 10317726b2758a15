//! Authorities that prune their disks, and keep the history in their archives.

use std::{fs, path::PathBuf, time::Duration};

use quorumsync_client::{Client, api::*};
use quorumsync_types::{testing::*, *};

use crate::{
    archive::{add_directory_archive, edit_settings, run_audit, wait_until_archived},
    committee_change::Operator,
    fixture::{
        AUTHORITY, MIRROR, create_node_command, create_transfer, retry_while_behind, run_command,
        wait_for_problem, wait_for_status, wait_until_ready,
    },
    processes::NodeProcesses,
};

const MAX_TTL_MS: u64 = 2_000;
const RETENTION_S: u32 = 4;

/// Returns the nodes, of which the mirror has no archive, and the archive of each authority.
pub fn create_processes(authority_count: u16) -> (NodeProcesses, Vec<PathBuf>) {
    let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
    let ledger = TestLedger::with_parameters(8, authority_count, 100, parameters).unwrap();
    let processes = NodeProcesses::create(ledger, &[(MIRROR, Default::default())]);
    let add_archive = |node| {
        let path = add_directory_archive(&processes, node);
        fs::create_dir(&path).unwrap();
        edit_settings(&processes, node, |settings| {
            settings.storage.index_run_kib = 128;
            settings.storage.retention_s = RETENTION_S.try_into().ok();
        });
        path
    };
    let paths = processes.list_authorities().into_iter().map(add_archive).collect();
    processes.initialize_nodes();
    (processes, paths)
}

fn sign_transfer(processes: &NodeProcesses) -> Update {
    let id = UpdateId { expires_at_ms: read_unix_ms() + MAX_TTL_MS, payer: AccountId(1), nonce: 0 };
    processes.layout.ledger().sign_update(id, create_transfer(2, 40), b"")
}

/// Signs again until an update is saved within its short lifetime.
pub async fn save_transfer(processes: &NodeProcesses) -> (Update, CheckpointNumber) {
    let urls =
        processes.list_authorities().iter().map(|node| processes.urls[node].clone()).collect();
    let client = Client::new(&processes.layout.ledger().genesis, urls).unwrap();
    let mut error = None;
    for _ in 0..30 {
        let update = sign_transfer(processes);
        match client.submit(std::slice::from_ref(&update)).await.remove(0) {
            Ok(receipt) => return (update, receipt.checkpoint),
            result => error = result.err(),
        }
    }
    panic!("no transfer was saved: {error:?}");
}

pub async fn wait_until_pruned(
    processes: &NodeProcesses,
    nodes: &[NodeId],
    number: CheckpointNumber,
) {
    for node in nodes {
        wait_for_status(&processes.urls[node], |status| {
            status.sync.oldest_checkpoint > Some(number)
        })
        .await;
    }
}

pub async fn check_mirror_holds(processes: &NodeProcesses, saved: &[(Update, CheckpointNumber)]) {
    wait_until_ready(&processes.urls[&MIRROR]).await;
    let mirror = processes.connect_to(MIRROR);
    for (update, checkpoint) in saved {
        let reply = retry_while_behind(|| {
            mirror.get_update(update.id(), Consistency::Current.with_proof())
        })
        .await;
        assert_eq!(reply.verify(&processes.layout.ledger().eras).unwrap().checkpoint, *checkpoint);
    }
}

#[tokio::test]
async fn pruned_authorities_restart_together_and_serve_all_history_from_their_archives() {
    let (mut processes, _) = create_processes(4);
    let authorities = processes.list_authorities();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    let mut saved = vec![save_transfer(&processes).await];
    wait_until_pruned(&processes, &authorities, saved[0].1).await;
    saved.push(save_transfer(&processes).await);
    processes.kill_nodes(&authorities).await;
    // All history expires at once with the next checkpoint.
    tokio::time::sleep(Duration::from_secs(RETENTION_S.into())).await;
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    wait_until_pruned(&processes, &authorities, saved[1].1).await;

    processes.kill_nodes(&[AUTHORITY]).await;
    fs::remove_dir_all(processes.layout.get_data_directory(AUTHORITY)).unwrap();
    processes.start_nodes(&[AUTHORITY, MIRROR]);
    check_mirror_holds(&processes, &saved).await;
    processes.wait_until_active(&[AUTHORITY]).await;
    // The quorum now needs the authority that lost its disk.
    processes.kill_nodes(&authorities[3..]).await;
    let (_, last) = save_transfer(&processes).await;
    wait_until_pruned(&processes, &[AUTHORITY], saved[1].1).await;
    wait_until_archived(&processes, AUTHORITY, last).await;
    run_audit(&processes, &format!("verify authority-0/archive --through {last}")).unwrap();
    let status = processes.connect_to(MIRROR).get_status().await.unwrap();
    assert_eq!(status.sync.banned_peers, []);
}

#[tokio::test]
async fn authority_with_a_damaged_archive_stops_pruning_and_serves_no_wrong_data() {
    let (mut processes, paths) = create_processes(1);
    let url = processes.urls[&AUTHORITY].clone();
    processes.start_nodes(&[AUTHORITY]);
    processes.wait_until_active(&[AUTHORITY]).await;
    let saved = save_transfer(&processes).await;
    wait_until_pruned(&processes, &[AUTHORITY], CheckpointNumber(saved.1.0 + 8)).await;

    let entries = fs::read_dir(paths[0].join("segments/00000000")).unwrap();
    let is_earlier =
        |path: &PathBuf| *path.file_name().unwrap() < *format!("{:012}", saved.1.0 + 1);
    let segment = entries.map(|entry| entry.unwrap().path()).filter(is_earlier).max().unwrap();
    let original = fs::read(&segment).unwrap();
    let mut bytes = original.clone();
    *bytes.iter_mut().nth_back(1).unwrap() ^= 1;
    fs::write(&segment, bytes).unwrap();
    processes.start_nodes(&[MIRROR]);
    wait_for_problem(&url, ProblemKind::ArchiveDamaged).await;
    let (_, later) = save_transfer(&processes).await;
    let status = wait_for_status(&url, |status| status.stored_through.0 > later.0 + 40).await;
    assert!(status.sync.oldest_checkpoint <= Some(later), "{status:?}");
    let status = wait_for_status(&processes.urls[&MIRROR], |_| true).await;
    assert!(status.stored_through < saved.1 && status.sync.banned_peers.is_empty(), "{status:?}");

    fs::write(&segment, original).unwrap();
    wait_until_pruned(&processes, &[AUTHORITY], later).await;
    check_mirror_holds(&processes, &[saved]).await;
}

#[tokio::test]
async fn emptied_and_corrupted_archives_are_refilled_from_the_one_that_is_intact() {
    let (mut processes, paths) = create_processes(4);
    let authorities = processes.list_authorities();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    let (_, saved) = save_transfer(&processes).await;
    wait_until_pruned(&processes, &authorities, CheckpointNumber(saved.0 + 8)).await;
    processes.kill_nodes(&authorities[..3]).await;
    for path in &paths[..2] {
        fs::remove_dir_all(path).unwrap();
        fs::create_dir(path).unwrap();
    }
    for entry in fs::read_dir(paths[2].join("segments/00000000")).unwrap() {
        fs::write(entry.unwrap().path(), b"garbage").unwrap();
    }
    processes.start_nodes(&authorities[..3]);
    processes.wait_until_active(&authorities).await;
    let (_, last) = save_transfer(&processes).await;
    for &node in &authorities[..3] {
        let command = format!("verify {node}/archive --through {last}");
        let description = format!("the archive of {node} is whole");
        processes
            .wait_until(&description, async |processes| run_audit(processes, &command).is_ok())
            .await;
    }
    wait_until_pruned(&processes, &authorities, last).await;
}

#[tokio::test]
async fn headers_from_archives_anchor_a_closed_era_for_a_refill_a_new_mirror_and_a_client() {
    let (processes, paths) = create_processes(4);
    let (authorities, mut operator) = (processes.list_authorities(), Operator::new(processes));
    operator.processes.start_nodes(&authorities);
    operator.processes.wait_until_active(&authorities).await;
    let (update, saved) = save_transfer(&operator.processes).await;
    wait_until_pruned(&operator.processes, &authorities, saved).await;
    operator.change_era("--rules-version 2", &[]);
    let processes = &mut operator.processes;
    let (_, last) = save_transfer(processes).await;
    wait_until_pruned(processes, &authorities, last).await;
    processes.kill_nodes(&[AUTHORITY]).await;
    fs::remove_dir_all(&paths[0]).unwrap();
    fs::create_dir(&paths[0]).unwrap();
    processes.start_nodes(&[AUTHORITY, MIRROR]);
    let command = format!("verify {AUTHORITY}/archive --through {saved}");
    processes
        .wait_until("the archive is whole", async |processes| {
            run_audit(processes, &command).is_ok()
        })
        .await;
    let eras = operator.read_current(MIRROR, last).await;
    let manifest =
        operator.processes.connect_to(AUTHORITY).get_verified_manifest(saved, &eras).await;
    assert_eq!(manifest.unwrap().header.era, EraNumber::GENESIS);
    let output =
        operator.run_command(&format!("update {} --verify --at-least {last}", update.id()));
    assert!(output.unwrap().contains("(verified): applied"));
}

#[tokio::test]
async fn resent_update_from_pruned_history_is_never_called_expired() {
    let (mut processes, _) = create_processes(1);
    processes.start_nodes(&[AUTHORITY]);
    processes.wait_until_active(&[AUTHORITY]).await;
    let (old, checkpoint) = save_transfer(&processes).await;
    wait_until_pruned(&processes, &[AUTHORITY], checkpoint).await;
    let updates = [old, sign_transfer(&processes)];
    let reply = processes
        .connect_to(AUTHORITY)
        .post_updates(updates.map(|update| update.bytes().clone()).into(), false)
        .await
        .unwrap();
    let get_code = |result: &SubmitResult| match result {
        SubmitResult::Rejected { error } => Some(error.code),
        _ => None,
    };
    assert_eq!(get_code(&reply.results[0]), Some(ErrorCode::Pruned));
    assert_ne!(get_code(&reply.results[1]), Some(ErrorCode::Pruned));

    processes.kill_nodes(&[AUTHORITY]).await;
    let run_authority =
        || run_command(create_node_command(&processes.layout, AUTHORITY).as_std_mut());
    edit_settings(&processes, AUTHORITY, |settings| {
        settings.storage.retention_s = 3.try_into().ok()
    });
    assert!(run_authority().unwrap_err().contains("3 is below 4"));
    edit_settings(&processes, AUTHORITY, |settings| {
        (settings.archive, settings.storage.retention_s) = (None, None)
    });
    assert!(run_authority().unwrap_err().contains("with the [archive] that holds the rest"));
}
