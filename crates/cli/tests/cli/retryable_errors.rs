use std::fs;

use quorumsync::testnet::Layout;
use quorumsync_client::{
    Client,
    api::{ApiError, Base64, ErrorCode, SubmitRequest},
};
use quorumsync_node::StorageSettings;
use quorumsync_types::{UpdateId, testing::TestLedger};
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, Cluster, TIMEOUT, create_node_command, create_transfer, create_update_id,
    initialize_nodes,
};

/// An authority cannot tell these requests from ones that are ahead of its own state.
#[tokio::test]
async fn an_authority_that_may_lag_gives_retryable_errors() {
    let (cluster, http) = (Cluster::start(), reqwest::Client::new());
    let url = cluster.get_url(AUTHORITY);
    let post_update = |id| {
        let update = cluster.ledger.sign_update(id, create_transfer(2, 1), b"");
        let request = SubmitRequest { updates: vec![Base64(update.bytes().clone())] };
        http.post(url.join("v1/updates").unwrap()).json(&request)
    };
    let late_id = UpdateId { expires_at_ms: u64::MAX, ..create_update_id(1, 0) };
    for (request, expected) in [
        (post_update(create_update_id(100, 0)), ErrorCode::UnknownPayer),
        (post_update(late_id), ErrorCode::ExpiryTooLate),
        (http.get(url.join("v1/checkpoints/1000000").unwrap()), ErrorCode::Unavailable),
    ] {
        // A busy authority may first give another retryable error.
        let receive_expected_error = async {
            loop {
                let reply = request.try_clone().unwrap().send().await.unwrap();
                assert!(reply.headers().contains_key("retry-after"), "{reply:?}");
                let status = reply.status();
                if reply.json::<ApiError>().await.unwrap().code == expected {
                    return status;
                }
            }
        };
        assert_eq!(tokio::time::timeout(TIMEOUT, receive_expected_error).await.unwrap(), 503);
    }
}

#[tokio::test]
async fn resubmission_that_meets_a_damaged_index_is_unavailable_until_the_rebuild() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(5, 1, 100));
    let layout = Layout::create(directory.path(), ledger.clone()).unwrap();
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let ([url], _ports) = initialize_nodes(&layout, [(AUTHORITY, storage)]);
    let _authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    let client = Client::new(&ledger.genesis, vec![url.clone()]).unwrap();
    let updates = [ledger.sign_update(create_update_id(1, 0), create_transfer(2, 1), b"")];
    let receipt = client.submit(&updates).await.remove(0).unwrap();

    let request = SubmitRequest { updates: vec![Base64(updates[0].bytes().clone())] };
    let request = reqwest::Client::new().post(url.join("v1/updates").unwrap()).json(&request);
    // The update may not be in a file yet, or the scrub may rebuild that before the request.
    let receive_index_error = async {
        loop {
            for entry in fs::read_dir(layout.get_data_directory(AUTHORITY).join("index")).unwrap() {
                let path = entry.unwrap().path();
                if path.extension() == Some("run".as_ref()) {
                    fs::write(path, "").unwrap();
                }
            }
            let reply = request.try_clone().unwrap().send().await.unwrap();
            let status = reply.status();
            match reply.json::<ApiError>().await {
                Ok(error) if error.message.contains("history index") => {
                    return (status, error.code);
                }
                _ => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            }
        }
    };
    let (status, code) = tokio::time::timeout(TIMEOUT, receive_index_error).await.unwrap();
    assert_eq!((status.as_u16(), code), (503, ErrorCode::Unavailable));
    assert_eq!(client.submit(&updates).await.remove(0).unwrap().checkpoint, receipt.checkpoint);
}
