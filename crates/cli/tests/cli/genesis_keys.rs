//! A mirror's copy of the genesis keys saves bytes, and its loss costs nothing else.

use std::fs;

use quorumsync_client::Client;
use quorumsync_node::Settings;
use quorumsync_types::{testing::TestLedger, *};

use crate::{
    fixture::{AUTHORITY, MIRROR, create_transfer, create_update_id},
    processes::NodeProcesses,
};

const ACCOUNT_COUNT: u64 = 200;

/// Returns the counters and the log of a mirror that has caught up after `edit_file` has changed its
/// accounts file.
async fn catch_up_with_accounts_file(
    edit_file: impl FnOnce(&mut Vec<u8>),
) -> (SyncCounters, String) {
    let ledger = TestLedger::new(1, 1, ACCOUNT_COUNT);
    let mut processes = NodeProcesses::create(ledger.clone(), &[(MIRROR, Default::default())]);
    processes.initialize_nodes();
    processes.start_nodes(&[AUTHORITY]);
    processes.wait_until_active(&[AUTHORITY]).await;
    let updates =
        Vec::from_iter((0..ACCOUNT_COUNT).map(|payer| {
            ledger.sign_update(create_update_id(payer, 0), create_transfer(0, 1), b"")
        }));
    let client = Client::new(&ledger.genesis, vec![processes.urls[&AUTHORITY].clone()]).unwrap();
    let receipts = client.submit(&updates).await;
    let last = receipts.into_iter().map(|receipt| receipt.unwrap().checkpoint).max().unwrap();

    let settings_path = processes.layout.get_settings_path(MIRROR);
    let mut settings = Settings::load(&settings_path).unwrap();
    let mut content = fs::read(&settings.accounts).unwrap();
    edit_file(&mut content);
    settings.accounts = settings_path.with_file_name("accounts.bin");
    fs::write(&settings.accounts, content).unwrap();
    fs::write(settings_path, toml::to_string(&settings).unwrap()).unwrap();
    processes.kill_nodes(&[AUTHORITY]).await;
    processes.start_nodes(&[MIRROR]);
    let has_tried =
        async |processes: &NodeProcesses| processes.read_log(MIRROR).contains("genesis keys");
    processes.wait_until("the mirror has tried to load the keys", has_tried).await;
    processes.start_nodes(&[AUTHORITY]);

    let (mirror, mut counters) = (processes.connect_to(MIRROR), SyncCounters::default());
    let has_caught_up = async |_: &NodeProcesses| {
        let Ok(status) = mirror.get_status().await else { return false };
        counters = status.sync.counters;
        status.sync.stored_through >= last && counters.update_bytes > 0
    };
    processes.wait_until("the mirror has caught up", has_caught_up).await;
    (counters, processes.read_log(MIRROR))
}

#[tokio::test]
async fn mirror_with_a_damaged_key_column_catches_up_and_blames_nobody() {
    let (intact, damaged, truncated) = tokio::join!(
        catch_up_with_accounts_file(|_| {}),
        catch_up_with_accounts_file(|content| *content.last_mut().unwrap() ^= 1),
        catch_up_with_accounts_file(|content| content.truncate(content.len() - 1)),
    );
    for ((counters, log), expected) in [
        (intact, "loaded the genesis keys"),
        (damaged, "accounts.bin: key column does not match"),
        (truncated, "accounts.bin: its key column is truncated"),
    ] {
        assert!(log.contains(expected), "{log}");
        assert_eq!(counters.incidents, 0, "{expected}");
        let chunk_bytes = counters.update_bytes_by_range + counters.update_bytes_by_audit;
        assert!((1..chunk_bytes).contains(&counters.chunk_wire_bytes), "{counters:?}");
    }
}
