//! A ledger in which a release certified legacy state roots, and then could not start again.
//! `tests/released/generate-legacy-root` describes its history.

use quorumsync_client::api::Consistency;
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::*, *};

use crate::{
    fixture::{
        MIRROR, create_command, retry_while_behind, run_command, wait_for_status, wait_until_ready,
    },
    processes::NodeProcesses,
    released_data::{PRUNED_MIRROR, extract_archive},
};

const EMPTY_MIRROR: NodeId = NodeId::Mirror(MirrorId(2));
const SNAPSHOT_MIRROR: NodeId = NodeId::Mirror(MirrorId(3));
const ACCOUNT: AccountId = AccountId(2);
const BALANCE: u64 = INITIAL_BALANCE + 7;

#[tokio::test]
async fn ledger_with_legacy_roots_verifies_syncs_and_continues() {
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let mirrors = [MIRROR, PRUNED_MIRROR, EMPTY_MIRROR, SNAPSHOT_MIRROR];
    let settings = mirrors.map(|node| {
        (node, StorageSettings { start_from_snapshot: node == SNAPSHOT_MIRROR, ..storage.clone() })
    });
    let mut processes = NodeProcesses::create(TestLedger::new(9, 4, 2_047), &settings);
    extract_archive("legacy-root", &processes);
    let root = processes.directory.path().to_owned();
    let verify_node = |node: NodeId| {
        let mut command = create_command(&format!("verify {node}/data --genesis genesis.json"));
        run_command(command.current_dir(&root)).unwrap();
    };
    let authorities = processes.list_authorities();
    authorities.iter().copied().chain([MIRROR]).for_each(verify_node);

    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    // No transfer is needed to end the legacy roots.
    for node in mirrors {
        processes.start_nodes(&[node]);
        wait_until_ready(&processes.urls[&node]).await;
        let mirror = processes.connect_to(node);
        let read_balance = || mirror.get_balance(ACCOUNT, Consistency::Current.with_proof());
        let reply = retry_while_behind(read_balance).await;
        assert_eq!(reply.verify(&processes.layout.ledger().committee), Ok(()));
        assert_eq!(reply.balance.0, BALANCE);
    }
    processes.save_transfer(5).await;
    authorities.iter().copied().chain([MIRROR, EMPTY_MIRROR]).for_each(verify_node);
}

#[tokio::test]
#[should_panic(expected = "the pruned mirror started empty")]
async fn pruned_mirror_whose_only_snapshot_has_a_legacy_root_keeps_its_history() {
    let mirrors = [(PRUNED_MIRROR, StorageSettings::default())];
    let mut processes = NodeProcesses::create(TestLedger::new(9, 4, 2_047), &mirrors);
    extract_archive("legacy-root", &processes);
    // Further pruning leaves a base that holds only its header.
    let path = processes.directory.path().join("mirror-1/data/snapshots/000000000012.base");
    let base = std::fs::read(&path).unwrap();
    std::fs::write(&path, &base[..base.len() - 2_047 * size_of::<u64>()]).unwrap();
    processes.start_nodes(&[PRUNED_MIRROR]);
    let status = wait_for_status(&processes.urls[&PRUNED_MIRROR], |_| true).await;
    assert!(status.sync.stored_through.0 >= 28, "the pruned mirror started empty");
}
