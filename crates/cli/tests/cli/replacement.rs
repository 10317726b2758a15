//! An authority that replaces a lost one, and starts from a snapshot.

use std::fs;

use quorumsync_client::Client;
use quorumsync_types::{testing::TestLedger, *};

use crate::{
    archive::{add_directory_archive, edit_settings, run_audit, wait_until_archived},
    fixture::{AUTHORITY, create_transfer, wait_for_status},
    processes::NodeProcesses,
};

const MAX_TTL_MS: u64 = 8_000;

#[tokio::test]
async fn replacement_votes_without_the_history_and_then_fills_or_adopts_an_archive() {
    let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
    let ledger = TestLedger::with_parameters(10, 4, 100, parameters).unwrap();
    let mut processes = NodeProcesses::create(ledger.clone(), &[]);
    let authorities = processes.list_authorities();
    let archives = Vec::from_iter(authorities.iter().map(|&node| {
        // A new ledger starts although every authority has the setting.
        edit_settings(&processes, node, |settings| {
            (settings.storage.index_run_kib, settings.storage.start_from_snapshot) = (128, true);
        });
        let path = add_directory_archive(&processes, node);
        fs::create_dir(&path).unwrap();
        path
    }));
    processes.initialize_nodes();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    let urls = authorities[1..3].iter().map(|node| processes.urls[node].clone()).collect();
    let client = Client::new(&ledger.genesis, urls).unwrap();
    let save_transfer = async || {
        let expires_at_ms = read_unix_ms() + MAX_TTL_MS;
        let id = UpdateId { expires_at_ms, payer: AccountId(1), nonce: 0 };
        let update = ledger.sign_update(id, create_transfer(2, 1), b"");
        client.submit(&[update]).await.remove(0).unwrap().checkpoint
    };

    for is_archive_lost in [true, false] {
        let saved = save_transfer().await;
        let url = processes.urls[&authorities[1]].clone();
        wait_for_status(&url, |status| status.stored_through.0 > saved.0 + 12).await;
        processes.kill_nodes(&[AUTHORITY]).await;
        fs::remove_dir_all(processes.layout.get_data_directory(AUTHORITY)).unwrap();
        if is_archive_lost {
            fs::remove_dir_all(&archives[0]).unwrap();
            fs::create_dir(&archives[0]).unwrap();
        }
        processes.start_nodes(&[AUTHORITY]);
        let url = processes.urls[&AUTHORITY].clone();
        let status = wait_for_status(&url, |status| status.sync.oldest_checkpoint.is_some()).await;
        assert!(status.sync.oldest_checkpoint > Some(saved), "{status:?}");
        if !is_archive_lost {
            processes.kill_nodes(&[AUTHORITY]).await;
            processes.start_nodes(&[AUTHORITY]);
        }
        let status = wait_for_status(&url, |status| status.is_ready()).await;
        let authority = processes.connect_to(authorities[1]);
        let base = status.sync.oldest_checkpoint.unwrap().previous();
        let base_ms = authority.get_checkpoint(base).await.unwrap().header.timestamp_ms;
        assert!(read_unix_ms() >= base_ms + MAX_TTL_MS, "it voted without its duplicate filter");

        // The quorum now needs the replacement.
        processes.kill_nodes(&authorities[3..]).await;
        let last = save_transfer().await;
        wait_until_archived(&processes, AUTHORITY, last).await;
        run_audit(&processes, &format!("verify authority-0/archive --through {last}")).unwrap();
        processes.start_nodes(&authorities[3..]);
        processes.wait_until_active(&authorities).await;
    }
}
