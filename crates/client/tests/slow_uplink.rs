//! Submissions that exceed what the client's link carries before a resend.

mod support;

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, body::Body, http::StatusCode, routing::post};
use futures::StreamExt;
use quorumsync_client::{Client, RetryPolicy, api::*};
use quorumsync_types::{testing::TestLedger, *};
use tokio::{sync::Mutex, time::Instant};

const SEGMENT_BYTES: usize = 16 << 10;

/// One link, which the request bodies share segment by segment.
struct Link {
    segment_time: Duration,
    idle_at: Instant,
    byte_count: usize,
}

async fn receive_request(link: &Mutex<Link>, body: Body) -> Option<SubmitRequest> {
    let (mut frames, mut json) = (body.into_data_stream(), Vec::new());
    while let Some(frame) = frames.next().await {
        for segment in frame.ok()?.chunks(SEGMENT_BYTES) {
            let mut link = link.lock().await;
            let duration = link.segment_time * segment.len() as u32 / SEGMENT_BYTES as u32;
            link.idle_at = link.idle_at.max(Instant::now()) + duration;
            link.byte_count += segment.len();
            if !duration.is_zero() {
                tokio::time::sleep_until(link.idle_at).await;
            }
            json.extend_from_slice(segment);
        }
    }
    serde_json::from_slice(&json).ok()
}

/// Submits 24 requests' worth of updates to authorities that reply `commit_time` after a request's
/// last byte. The first `unavailable_count` of the four refuse it at once instead. Returns the bytes
/// sent, as a multiple of one copy.
async fn submit_updates(
    policy: RetryPolicy,
    segment_time: Duration,
    commit_time: Duration,
    unavailable_count: usize,
) -> f64 {
    let ledger = TestLedger::new(1, 4, 2);
    let link = Arc::new(Mutex::new(Link { segment_time, idle_at: Instant::now(), byte_count: 0 }));
    let mut urls = Vec::new();
    for authority in 0..4 {
        let (ledger, link) = (ledger.clone(), link.clone());
        let handle_request = async move |body: Body| {
            let Some(request) =
                receive_request(&link, body).await.filter(|_| authority >= unavailable_count)
            else {
                let error = ApiError::new(ErrorCode::Unavailable, "no quorum");
                return Err((StatusCode::SERVICE_UNAVAILABLE, Json(error)));
            };
            tokio::time::sleep(commit_time).await;
            let updates = request.updates.into_iter().map(|body| Update::parse(body.0).unwrap());
            let updates = Vec::from_iter(updates);
            // Each proof has one chunk.
            let proofs = updates.chunks(32).map(|part| support::prove_updates(&ledger, part));
            let proofs = proofs.map(|proof| Base64::from_value(&proof)).collect();
            let ledger_id = ledger.eras.ledger_id();
            Ok(Json(SubmitReply { ledger_id, results: Vec::new(), proofs }))
        };
        let router = Router::new().route("/v1/updates", post(handle_request));
        urls.push(support::start_mirror(router).await.url().clone());
    }
    let updates = Vec::from_iter((0..1000).map(|nonce| {
        let id = UpdateId { expires_at_ms: 1, payer: AccountId(1), nonce };
        ledger.sign_update(id, Operation::Transfer { payee: AccountId(0), amount: 1 }, &[0; 3600])
    }));

    let client = Client::new(&ledger.genesis, urls).unwrap().with_retry_policy(policy);
    let receipt_count = client.submit(&updates).await.into_iter().flatten().count();
    assert_eq!(receipt_count, updates.len());
    let json_bytes = updates.iter().map(|update| update.bytes().len() * 4 / 3).sum::<usize>();
    link.lock().await.byte_count as f64 / json_bytes as f64
}

#[tokio::test]
async fn resends_of_a_large_submission_do_not_fill_a_slow_uplink() {
    let policy =
        RetryPolicy { resend_after: Duration::from_millis(300), timeout: Duration::from_secs(20) };
    // At 1.6 MB/s the link needs 3 s, or ten times `resend_after`.
    let copy_count = submit_updates(policy, Duration::from_millis(10), Duration::ZERO, 0).await;
    assert!(copy_count < 3.0, "sent {copy_count} copies");
}

#[tokio::test]
async fn slow_commits_do_not_serialize_a_large_submission() {
    let policy =
        RetryPolicy { resend_after: Duration::from_millis(500), timeout: Duration::from_secs(20) };
    submit_updates(policy, Duration::ZERO, Duration::from_millis(1100), 0).await;
}

#[tokio::test]
async fn requests_that_each_take_longer_than_a_resend_are_not_all_resent() {
    let policy =
        RetryPolicy { resend_after: Duration::from_millis(150), timeout: Duration::from_secs(30) };
    // One request needs 260 ms.
    let copy_count = submit_updates(policy, Duration::from_millis(20), Duration::ZERO, 0).await;
    assert!(copy_count < 2.5, "sent {copy_count} copies");
}

#[tokio::test]
async fn refused_requests_are_not_resent_while_their_next_copy_is_uploading() {
    let policy =
        RetryPolicy { resend_after: Duration::from_millis(150), timeout: Duration::from_secs(40) };
    // The refusals alone cost a third of a copy.
    let copy_count = submit_updates(policy, Duration::from_millis(20), Duration::ZERO, 1).await;
    assert!(copy_count < 2.5, "sent {copy_count} copies");
}
