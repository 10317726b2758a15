use axum::{
    Router,
    http::{StatusCode, Uri},
};
use quorumsync_client::{Url, api::*};
use quorumsync_types::*;
use tokio::{net::TcpListener, task::block_in_place};

use crate::fixture::{Cluster, MIRROR, create_transfer, create_update_id, retry_while_behind};

/// Starts a mirror that answers for `saved_id` with what `upstream` says of `absent_id`, if the
/// path ends with that ID and one of `suffixes`.
async fn start_lying_mirror(
    upstream: Url,
    [saved_id, absent_id]: [UpdateId; 2],
    suffixes: &'static [&'static str],
) -> String {
    let forward_request = async move |uri: Uri| {
        let mut path = uri.to_string();
        if suffixes.iter().any(|suffix| uri.path().ends_with(&format!("{saved_id}{suffix}"))) {
            path = path.replace(&saved_id.to_string(), &absent_id.to_string());
        }
        let reply = reqwest::get(upstream.join(&path).unwrap()).await.unwrap();
        (StatusCode::from_u16(reply.status().as_u16()).unwrap(), reply.bytes().await.unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_update_that_is_not_saved_verifies_as_expired() {
    let cluster = Cluster::start();
    let (mirror, eras) = (cluster.connect_to(MIRROR), &cluster.ledger.eras);
    let saved_id = UpdateId { expires_at_ms: read_unix_ms() + 15_000, ..create_update_id(1, 2) };
    let absent_id = UpdateId { nonce: 1, ..saved_id };
    let updates = [0, 2, 4].map(|nonce| {
        cluster.ledger.sign_update(UpdateId { nonce, ..saved_id }, create_transfer(2, 1), b"")
    });
    assert!(cluster.create_client().submit(&updates).await.iter().all(Result::is_ok));

    let read_status = async || {
        Ok(mirror.get_verified_update(absent_id, Consistency::Current, eras).await?.status)
    };
    while retry_while_behind(read_status).await == UpdateStatus::NotFound {}
    let output = block_in_place(|| cluster.run_read(&format!("update {absent_id} --verify")));
    assert!(output.ends_with("expired (verified): it will never be saved\n"), "{output}");

    for suffixes in [&[""][..], &["", "/absence"]] {
        let url =
            start_lying_mirror(cluster.get_url(MIRROR), [saved_id, absent_id], suffixes).await;
        let command = format!("update {saved_id} --mirror {url}");
        let output = block_in_place(|| cluster.run_read(&command));
        assert!(output.contains("expired, says the mirror"), "{output}");
        let command = format!("{command} --at-least 1 --verify");
        let error = block_in_place(|| cluster.run_command(&command)).unwrap_err();
        assert!(error.contains("the reply failed verification"), "{error}");
    }
}
