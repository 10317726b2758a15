//! Data directories that version 0.1.0 wrote. `tests/released/generate` describes their history.

use std::{fs, process::Command};

use quorumsync_client::api::Consistency;
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::*, *};

use crate::{
    fixture::{MIRROR, create_command, retry_while_behind, run_command},
    processes::{FENCE_MESSAGE, NodeProcesses},
};

pub const PRUNED_MIRROR: NodeId = NodeId::Mirror(MirrorId(1));
/// The sum of the saved transfers to account 2.
const TRANSFERRED_AMOUNT: u64 = 210;

/// Returns four authorities and two mirrors, none of them running.
pub fn extract_released_data() -> NodeProcesses {
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let mirrors = [MIRROR, PRUNED_MIRROR].map(|node| (node, storage.clone()));
    let processes = NodeProcesses::create(TestLedger::new(9, 4, 74), &mirrors);
    extract_archive("0.1.0", &processes);
    processes
}

pub fn extract_archive(name: &str, processes: &NodeProcesses) {
    let path = format!("{}/tests/released/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("tar");
    run_command(command.args(["-xf", &path]).current_dir(&processes.directory)).unwrap();
}

#[tokio::test]
async fn released_data_verifies_and_its_ledger_continues() {
    let mut processes = extract_released_data();
    let root = processes.directory.path().to_owned();
    let run_audit = |arguments: &str| {
        let mut command = create_command(&format!("{arguments} --genesis genesis.json"));
        run_command(command.current_dir(&root)).unwrap()
    };
    let (nodes, authorities) = (processes.list_nodes(), processes.list_authorities());
    let unpruned_nodes = [&authorities[..], &[MIRROR]].concat();
    for node in &unpruned_nodes {
        let expected = fs::read_to_string(root.join(format!("{node}/verify.txt"))).unwrap();
        assert_eq!(run_audit(&format!("verify {node}/data")), expected);
    }
    let proof_count =
        run_audit("evidence verify mirror-0/data/evidence").matches("valid proof").count();
    assert!(proof_count > 0);

    processes.start_nodes(&nodes);
    processes.wait_until_active(&authorities).await;
    let checkpoint = processes.save_transfer(5).await;
    for node in [MIRROR, PRUNED_MIRROR] {
        let mirror = processes.connect_to(node);
        let read_balance = || mirror.get_balance(AccountId(2), Consistency::Current.with_proof());
        let reply = retry_while_behind(read_balance).await;
        assert_eq!(reply.verify(&processes.layout.ledger().eras), Ok(()));
        assert_eq!(reply.balance.0, INITIAL_BALANCE + TRANSFERRED_AMOUNT + 5);
        assert_eq!(reply.context.oldest_checkpoint.is_some(), node == PRUNED_MIRROR);
    }
    let mirror = processes.connect_to(MIRROR);
    let read_indexed = || mirror.get_balance(AccountId(2), Consistency::AsOf(CheckpointNumber(1)));
    assert_eq!(retry_while_behind(read_indexed).await.balance.0, INITIAL_BALANCE);
    assert_eq!(mirror.get_evidence().await.unwrap().evidence.len(), proof_count);

    run_audit(&format!("verify {MIRROR}/data --through {checkpoint}"));
    for node in nodes {
        let log = processes.read_log(node);
        assert!(!log.contains(FENCE_MESSAGE) && !log.contains("damaged"), "{node}: {log}");
    }
}
