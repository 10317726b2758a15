//! Nodes that start with a snapshot that is newer than their chunks.

use std::{fs, path::Path, time::Duration};

use quorumsync::testnet::Layout;
use quorumsync_client::Client;
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::TestLedger, *};
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, MIRROR, create_node_command, create_transfer, create_update_id, fetch_status_code,
    initialize_nodes, wait_for_status, wait_until_ready,
};

const MAX_TTL_MS: u64 = 4_000;

fn has_snapshot_after(data_directory: &Path, number: CheckpointNumber) -> bool {
    fs::read_dir(data_directory.join("snapshots")).unwrap().any(|entry| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        name.strip_suffix(".snapshot").is_some_and(|stem| stem.parse::<u64>().unwrap() > number.0)
    })
}

#[tokio::test]
async fn a_node_that_lacks_history_has_no_watermark_and_is_not_ready() {
    let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
    let ledger = TestLedger::with_parameters(5, 1, 100, parameters).unwrap();
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), ledger.clone()).unwrap();
    let storage = StorageSettings { index_run_kib: 64, ..StorageSettings::default() };
    let nodes = [AUTHORITY, MIRROR];
    let (urls, _ports) = initialize_nodes(&layout, nodes.map(|node| (node, storage.clone())));
    let start_node = |node| create_node_command(&layout, node).spawn().unwrap();
    let mut processes = nodes.map(start_node);
    let client = Client::new(&ledger.genesis, vec![urls[0].clone()]).unwrap();
    wait_until_ready(&urls[0]).await;
    for nonce in 0.. {
        let id = UpdateId {
            expires_at_ms: read_unix_ms() + MAX_TTL_MS * 3 / 4,
            ..create_update_id(1, nonce)
        };
        match client.submit(&[ledger.sign_update(id, create_transfer(2, 40), b"")]).await.remove(0)
        {
            Ok(_) => break,
            Err(error) => assert!(nonce < 10, "{error}"),
        }
    }
    // An authority that lacks an unexpired update answers no probe, which would hide the gap.
    tokio::time::sleep(Duration::from_millis(MAX_TTL_MS)).await;
    let checkpoint = wait_for_status(&urls[0], |_| true).await.stored_through.next();

    let data_directories = nodes.map(|node| layout.get_data_directory(node));
    for (url, data_directory) in urls.iter().zip(&data_directories) {
        wait_for_status(url, |_| has_snapshot_after(data_directory, checkpoint)).await;
    }
    let chunk_paths = data_directories.map(|path| path.join("chunks/000000000000.chunks"));
    let chunks = fs::read(&chunk_paths[0]).unwrap();
    for (process, path) in processes.iter_mut().zip(&chunk_paths) {
        process.kill().await.unwrap();
        fs::write(path, vec![0; chunks.len()]).unwrap();
    }
    processes = nodes.map(start_node);
    for url in &urls {
        let cause = Some(BehindCause::IncompleteHistory);
        let status = wait_for_status(url, |status| status.sync.behind == cause).await;
        assert_eq!((status.watermark, fetch_status_code(url, "readyz").await), (None, Some(503)));
    }

    processes[0].kill().await.unwrap();
    fs::write(&chunk_paths[0], &chunks).unwrap();
    processes[0] = start_node(AUTHORITY);
    for url in &urls {
        wait_until_ready(url).await;
    }
    assert_eq!(fs::read(&chunk_paths[1]).unwrap(), chunks);
}
