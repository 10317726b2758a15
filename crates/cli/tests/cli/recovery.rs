//! Authorities that are restored from backups.

use std::fs;

use quorumsync_types::AuthorityPhase;

use crate::proxied_committee::{Groups, ProxiedCommittee};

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

#[tokio::test]
async fn authorities_restored_one_at_a_time_cannot_fork_the_ledger() {
    let mut committee = ProxiedCommittee::start(7).await;
    committee.set_groups(split_network(0));
    RESTORED.iter().for_each(|&index| committee.back_up_disk(index));
    let receipt = committee.submit_transfer(RELAYS[0]).await;

    let mut heights_at_first_vote = Vec::new();
    for (position, index) in RESTORED.into_iter().enumerate() {
        let restarted = &RESTORED[position..];
        committee.stop_authorities(restarted).await;
        committee.restore_disk(index);
        // Those not yet restored reach it only for its start check.
        let links = restarted.iter().map(|&other| vec![index, other]);
        committee.set_groups(links.chain(split_network(position + 1)).collect());
        committee.start_authorities(restarted);
        let status = committee.wait_for_phase(index, AuthorityPhase::Active).await;
        committee.set_groups(split_network(position + 1));
        let signed_through = status.authority.unwrap().signed_through;
        heights_at_first_vote.push(status.stored_through.max(signed_through));
        if !committee.is_ready(index).await {
            committee.set_groups(vec![[&RELAYS[..], &RESTORED].concat()]);
            committee.wait_until_ready(&[index]).await;
        }
    }

    committee.set_groups(split_network(RESTORED.len()));
    committee.submit_transfer(LAGGING[0]).await;
    committee.assert_holds_receipt(LAGGING[0], &receipt).await;
    assert!(heights_at_first_vote.iter().all(|&height| height >= receipt.checkpoint));
}

#[tokio::test]
async fn ledger_resumes_after_every_signing_state_is_lost_and_a_quorum_is_unfenced() {
    let indexes = [0, 1, 2, 3];
    let mut committee = ProxiedCommittee::start(4).await;
    // Only one backup holds the second receipt.
    let first_receipt = committee.submit_transfer(0).await;
    indexes[1..].iter().for_each(|&index| committee.back_up_disk(index));
    let second_receipt = committee.submit_transfer(0).await;
    committee.back_up_disk(0);

    committee.stop_authorities(&indexes).await;
    for index in indexes {
        committee.restore_disk(index);
        fs::remove_dir_all(committee.get_data_directory(index).join("signing")).unwrap();
    }
    committee.start_authorities(&indexes);
    let newest = committee.wait_for_phase(0, AuthorityPhase::Fenced).await.stored_through;
    for index in indexes {
        committee.wait_for_status(index, |status| status.stored_through >= newest).await;
    }

    committee.stop_authorities(&indexes[1..]).await;
    indexes[1..].iter().for_each(|&index| committee.unfence_authority(index));
    committee.start_authorities(&indexes[1..]);
    committee.wait_until_ready(&indexes).await;
    let last_receipt = committee.submit_transfer(0).await;
    for receipt in [first_receipt, second_receipt, last_receipt] {
        committee.assert_holds_receipt(3, &receipt).await;
    }
}
