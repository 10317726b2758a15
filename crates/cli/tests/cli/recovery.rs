//! Authorities that are restored from backups.

use std::fs;

use quorumsync::testnet::Layout;
use quorumsync_client::api::StatusReply;
use quorumsync_types::{
    AuthorityIndex, AuthorityPhase, CheckpointDigest, CheckpointNumber, Cut, NodeId, RecoveryStep,
    Round, testing::TestLedger,
};

use crate::{
    fixture::{AUTHORITY, MIRROR, create_command, run_command, wait_for_status},
    processes::{FENCE_MESSAGE, NodeProcesses, replace_directory},
    proxied_committee::{Groups, ProxiedCommittee},
};

const LAGGING: [u16; 2] = [0, 1];
const RELAYS: [u16; 2] = [2, 3];
const RESTORED: [u16; 3] = [4, 5, 6];

/// Puts the first `moved_count` of [`RESTORED`] beside [`LAGGING`]. The others reach only
/// [`RELAYS`], so none of them holds the votes that another will forget.
fn split_network(moved_count: usize) -> Groups {
    let (moved, remaining) = RESTORED.split_at(moved_count);
    let groups = remaining.iter().map(|&index| [&RELAYS[..], &[index]].concat());
    groups.chain([[&LAGGING, moved].concat()]).collect()
}

/// Asserts what must precede a vote: the authority has built the checkpoint of `cut`, has stored or
/// signed it, so that its probe replies cover it, and holds a finalization of that round or later.
fn assert_has_reached(status: &StatusReply, cut: &Cut) {
    let authority = status.authority.as_ref().unwrap();
    let covered_through = status.stored_through.max(authority.signed_through);
    assert!(covered_through.min(authority.built_through) >= cut.number, "{cut:?}: {status:?}");
    let finalized_round = Round { epoch: authority.epoch, view: authority.finalized_view };
    assert!(finalized_round >= cut.get_round(), "{cut:?}: {status:?}");
}

#[tokio::test]
async fn authorities_restored_one_at_a_time_cannot_fork_the_ledger() {
    let mut eras = ProxiedCommittee::start(7).await;
    eras.set_groups(split_network(0));
    RESTORED.iter().for_each(|&index| eras.back_up_disk(index));
    let receipt = eras.submit_transfer(RELAYS[0]).await;

    let mut statuses_at_first_vote = Vec::new();
    for (position, index) in RESTORED.into_iter().enumerate() {
        let restarted = &RESTORED[position..];
        eras.stop_authorities(restarted).await;
        eras.restore_disk(index);
        // Those not yet restored reach it only for its start check.
        let links = restarted.iter().map(|&other| vec![index, other]);
        eras.set_groups(links.chain(split_network(position + 1)).collect());
        eras.start_authorities(restarted);
        let status = eras.wait_for_phase(index, AuthorityPhase::Active).await;
        eras.set_groups(split_network(position + 1));
        statuses_at_first_vote.push(status);
        if !eras.is_ready(index).await {
            eras.set_groups(vec![[&RELAYS[..], &RESTORED].concat()]);
            eras.wait_until_ready(&[index]).await;
        }
    }

    eras.set_groups(split_network(RESTORED.len()));
    eras.submit_transfer(LAGGING[0]).await;
    let cut = eras.assert_holds_receipt(LAGGING[0], &receipt).await;
    statuses_at_first_vote.iter().for_each(|status| assert_has_reached(status, &cut));
}

fn run_unfence(
    layout: &Layout,
    node: NodeId,
    number: CheckpointNumber,
    digest: CheckpointDigest,
) -> Result<String, String> {
    let arguments = format!("unfence --checkpoint {number} --digest {digest} --settings");
    run_command(create_command(&arguments).arg(layout.get_settings_path(node)))
}

#[tokio::test]
async fn ledger_resumes_after_every_signing_state_is_lost_and_a_quorum_is_unfenced() {
    let indexes = [0, 1, 2, 3];
    let mut eras = ProxiedCommittee::start(4).await;
    // Only one backup holds the second receipt.
    let first_receipt = eras.submit_transfer(0).await;
    indexes[1..].iter().for_each(|&index| eras.back_up_disk(index));
    let second_receipt = eras.submit_transfer(0).await;
    eras.back_up_disk(0);

    eras.stop_authorities(&indexes).await;
    for index in indexes {
        eras.restore_disk(index);
        fs::remove_dir_all(eras.get_data_directory(index).join("signing")).unwrap();
    }
    eras.start_authorities(&indexes);
    let newest = eras.wait_for_phase(0, AuthorityPhase::Fenced).await.stored_through;
    for index in indexes {
        eras.wait_for_status(index, |status| status.stored_through >= newest).await;
    }

    let digest = eras.connect_to(0).get_checkpoint(newest).await.unwrap().digest;
    eras.stop_authorities(&indexes[1..]).await;
    for &index in &indexes[1..] {
        run_unfence(&eras.layout, AuthorityIndex(index).into(), newest, digest).unwrap();
    }
    eras.start_authorities(&indexes[1..]);
    eras.wait_until_ready(&indexes).await;
    let last_receipt = eras.submit_transfer(0).await;
    for receipt in [first_receipt, second_receipt, last_receipt] {
        eras.assert_holds_receipt(3, &receipt).await;
    }
}

async fn wait_until_stored(
    processes: &mut NodeProcesses,
    nodes: &[NodeId],
    number: CheckpointNumber,
) {
    for &node in nodes {
        let has_stored = async |processes: &NodeProcesses| {
            let status = processes.connect_to(node).get_status().await;
            status.is_ok_and(|status| status.stored_through >= number)
        };
        processes.wait_until(&format!("{node} stores checkpoint {number}"), has_stored).await;
    }
}

#[tokio::test]
async fn ledger_resumes_from_the_store_of_a_mirror_after_every_authority_loses_its_disk() {
    let mirrors = [(MIRROR, Default::default())];
    let mut processes = NodeProcesses::create(TestLedger::new(5, 4, 4), &mirrors);
    let (nodes, authorities) = (processes.list_nodes(), processes.list_authorities());
    processes.initialize_nodes();
    processes.start_nodes(&nodes);
    processes.wait_until_active(&authorities).await;
    let saved = processes.save_transfer(1).await;
    wait_until_stored(&mut processes, &[MIRROR], saved).await;
    let digest = processes.connect_to(MIRROR).get_checkpoint(saved).await.unwrap().digest;
    processes.kill_nodes(&nodes).await;

    let get_directory = |node| processes.layout.get_data_directory(node);
    authorities.iter().for_each(|&node| fs::remove_dir_all(get_directory(node)).unwrap());
    replace_directory(&get_directory(MIRROR), &get_directory(AUTHORITY));
    processes.start_nodes(&nodes);
    wait_until_stored(&mut processes, &[MIRROR], saved).await;
    let newest = processes.connect_to(MIRROR).get_status().await.unwrap().stored_through;
    wait_until_stored(&mut processes, &authorities, newest).await;

    let newest_digest =
        processes.connect_to(AUTHORITY).get_checkpoint(newest).await.unwrap().digest;
    let quorum = &authorities[1..];
    processes.kill_nodes(quorum).await;
    for &node in quorum {
        run_unfence(&processes.layout, node, newest, newest_digest).unwrap();
    }
    processes.start_nodes(quorum);
    processes.wait_until_active(&authorities).await;
    let last = processes.save_transfer(2).await;
    assert!(last > newest);
    wait_until_stored(&mut processes, &nodes, last).await;
    for node in nodes {
        assert_eq!(processes.connect_to(node).get_checkpoint(saved).await.unwrap().digest, digest);
    }
}

/// Returns four authorities and a mirror, all stopped, and a checkpoint that each has stored.
async fn create_stopped_cluster() -> (NodeProcesses, CheckpointNumber) {
    let mirrors = [(MIRROR, Default::default())];
    let mut processes = NodeProcesses::create(TestLedger::new(5, 4, 4), &mirrors);
    let nodes = processes.list_nodes();
    processes.initialize_nodes();
    processes.start_nodes(&nodes);
    processes.wait_until_active(&processes.list_authorities()).await;
    let saved = processes.save_transfer(1).await;
    wait_until_stored(&mut processes, &nodes, saved).await;
    processes.kill_nodes(&nodes).await;
    (processes, saved)
}

#[tokio::test]
async fn second_init_of_every_authority_fetches_the_history_of_a_mirror_and_signs_nothing() {
    let (mut processes, saved) = create_stopped_cluster().await;
    for node in processes.list_authorities() {
        fs::remove_dir_all(processes.layout.get_data_directory(node)).unwrap();
        let settings_path = processes.layout.get_settings_path(node);
        run_command(create_command("init --settings").arg(settings_path)).unwrap();
    }
    processes.start_nodes(&[MIRROR]);
    wait_until_stored(&mut processes, &[MIRROR], saved).await;
    processes.start_nodes(&processes.list_authorities());
    for node in processes.list_authorities() {
        let has_fetched_history = |status: &StatusReply| {
            let step = status.authority.as_ref().and_then(|authority| authority.recovery_step);
            let cause = "starting: no peer has sent the finalization of its newest checkpoint";
            let names_cause = status.problems.iter().any(|problem| problem.detail.contains(cause));
            status.stored_through >= saved
                && names_cause
                && step == Some(RecoveryStep::AwaitingFinalization)
        };
        let status = wait_for_status(&processes.urls[&node], has_fetched_history).await;
        let status = status.authority.unwrap();
        assert!(status.certified_through >= saved && status.signed_through.0 == 0, "{status:?}");
    }
}

#[tokio::test]
async fn copied_data_directory_is_fenced_and_a_renamed_one_is_not() {
    let (mut processes, _) = create_stopped_cluster().await;
    let authorities = processes.list_authorities();
    for &node in &authorities {
        let path = processes.layout.get_data_directory(node);
        let backup_path = path.with_file_name("backup");
        fs::rename(&path, &backup_path).unwrap();
        if node == AUTHORITY {
            replace_directory(&backup_path, &path);
        } else {
            fs::rename(&backup_path, &path).unwrap();
        }
    }
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    for node in authorities {
        let log = processes.read_log(node);
        assert_eq!(log.contains("copied or restored"), node == AUTHORITY, "{node}: {log}");
        assert_eq!(log.contains(FENCE_MESSAGE), node == AUTHORITY, "{node}: {log}");
    }
}
