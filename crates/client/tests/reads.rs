mod support;

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::Query,
    http::{StatusCode, Uri},
    routing::get,
};
use quorumsync_client::{ClientError, Subscription, api::*};
use quorumsync_types::{testing::TestLedger, *};
use support::{
    create_absence_reply, create_checkpoint_reply, encode_empty_line, serve_update, start_mirror,
};
use tokio::time::{Instant, timeout};

fn create_committee(seed: u64) -> Arc<EraTable> {
    TestLedger::new(seed, 1, 2).eras
}

fn encode_line(number: u64) -> String {
    encode_empty_line(&TestLedger::new(1, 1, 2), number)
}

/// Subscribes to a mirror whose whole reply to the parameter `from` is `create_body(from)`.
async fn create_subscription(create_body: fn(u64) -> String) -> Subscription {
    let handle_request = async move |Query(query): Query<StreamQuery>| create_body(query.from);
    let mirror = start_mirror(Router::new().route("/v1/checkpoints/stream", get(handle_request)));
    let query = StreamQuery { from: 1, accounts: None, proof: true };
    Subscription::new(mirror.await, create_committee(1), query)
}

#[tokio::test]
async fn subscription_resumes_after_a_connection_ends_within_a_line() {
    let mut subscription = create_subscription(|from| {
        encode_line(from) + &encode_line(from + 1) + &encode_line(from + 2)[..40]
    })
    .await;
    for number in 1..=5 {
        assert_eq!(subscription.receive_checkpoint().await.unwrap().context.checkpoint.0, number);
    }
}

#[tokio::test]
async fn subscription_rejects_a_gap_a_repeat_and_a_malformed_line() {
    let bodies: [fn(u64) -> String; 3] = [
        |from| encode_line(from) + &encode_line(from + 2),
        |from| encode_line(from) + &encode_line(from),
        |from| encode_line(from) + "{\n",
    ];
    for create_body in bodies {
        let mut subscription = create_subscription(create_body).await;
        subscription.receive_checkpoint().await.unwrap();
        let result = subscription.receive_checkpoint().await;
        assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
    }
}

#[tokio::test]
async fn expiry_from_a_mirror_of_another_ledger_is_rejected() {
    let (status, expires_at_ms) = (UpdateStatus::Expired, testing::GENESIS_TIMESTAMP_MS + 1);
    let ledger = TestLedger::new(1, 1, 2);
    let header = CheckpointHeader {
        number: CheckpointNumber(1),
        timestamp_ms: expires_at_ms,
        ..ledger.genesis.to_header()
    };
    let checkpoint = create_checkpoint_reply(&ledger, header, Vec::new());
    let context = ReadContext::new(&checkpoint.header, ConsistencyLabel::Current);
    let reply = UpdateReply {
        context,
        status,
        update: None,
        opened_account: None,
        proof: None,
        freshness: None,
    };
    let router = Router::new()
        .route("/v1/updates/{id}", serve_update(&ledger, reply, header.number))
        .route("/v1/updates/{id}/absence", get(Json(create_absence_reply(&checkpoint))));
    let mirror = start_mirror(router.route("/v1/checkpoints/1", get(Json(checkpoint)))).await;
    let id = UpdateId { expires_at_ms, payer: AccountId(0), nonce: 0 };
    let get_update = async |seed| {
        mirror.get_verified_update(id, Consistency::Current, &create_committee(seed)).await
    };
    assert_eq!(get_update(1).await.unwrap().status, status);
    assert!(matches!(get_update(2).await, Err(ClientError::Verification(_))));
}

#[tokio::test]
async fn status_without_problems_is_ready_only_if_its_other_fields_agree() {
    for (phase, behind, expected) in [
        (None, None, true),
        (Some(AuthorityPhase::Active), None, true),
        (None, Some(BehindCause::NoQuorum), false),
        (Some(AuthorityPhase::Fenced), None, false),
        (Some(AuthorityPhase::Starting), None, false),
    ] {
        let reply = serde_json::json!({
            "ledger_id": create_committee(1).ledger_id(),
            "node": "mirror-0",
            "zone": "default",
            "version": "0.1.0",
            "stored_through": 0,
            "lag_ms": 0,
            "warnings": [],
            "sync": SyncStatus { behind, ..Default::default() },
            "authority": phase.map(|phase| AuthorityStatus { phase, ..Default::default() }),
        });
        let node = start_mirror(Router::new().route("/v1/status", get(Json(reply)))).await;
        assert_eq!(node.get_status().await.unwrap().is_ready(), expected, "{phase:?} {behind:?}");
    }
}

#[tokio::test]
async fn subscription_advances_although_each_call_is_dropped_before_the_stream_opens() {
    let handle_request = async |Query(query): Query<StreamQuery>| {
        tokio::time::sleep(Duration::from_millis(100)).await;
        encode_line(query.from)
    };
    let mirror = start_mirror(Router::new().route("/v1/checkpoints/stream", get(handle_request)));
    let query = StreamQuery { from: 1, accounts: None, proof: true };
    let mut subscription = Subscription::new(mirror.await, create_committee(1), query);
    let (mut numbers, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(10));
    while numbers.len() < 2 && Instant::now() < deadline {
        let result = timeout(Duration::from_millis(10), subscription.receive_checkpoint()).await;
        numbers.extend(result.map(|checkpoint| checkpoint.unwrap().context.checkpoint.0));
    }
    assert_eq!(numbers, [1, 2]);
}

/// Subscribes through a proxy that answers `status` to a URL longer than `max_url_length`.
async fn subscribe_through_proxy(status: StatusCode, max_url_length: usize) -> Subscription {
    let handle_request = async move |url: Uri, Query(query): Query<StreamQuery>| {
        if url.to_string().len() > max_url_length {
            return Err((status, "<html></html>"));
        }
        assert_eq!(query.accounts.unwrap().0.len(), 1000);
        Ok(encode_line(query.from))
    };
    let proxy = start_mirror(Router::new().route("/v1/checkpoints/stream", get(handle_request)));
    let accounts = Some(AccountList((100_000..101_000).map(AccountId).collect()));
    let query = StreamQuery { from: 1, accounts, proof: true };
    Subscription::new(proxy.await, create_committee(1), query)
}

#[tokio::test]
async fn subscription_to_a_thousand_accounts_fits_a_request_line_of_8_kib() {
    let mut subscription = subscribe_through_proxy(StatusCode::URI_TOO_LONG, 8000).await;
    timeout(Duration::from_secs(10), subscription.receive_checkpoint()).await.unwrap().unwrap();
}

#[tokio::test]
async fn subscription_reports_a_lasting_refusal_by_a_proxy_and_retries_others() {
    for status in [StatusCode::URI_TOO_LONG, StatusCode::FORBIDDEN] {
        let mut subscription = subscribe_through_proxy(status, 0).await;
        let result = timeout(Duration::from_secs(10), subscription.receive_checkpoint()).await;
        let error = result.expect("the refusal is retried").unwrap_err();
        assert!(error.to_string().contains(status.as_str()), "{error}");
    }
    for status in [StatusCode::BAD_GATEWAY, StatusCode::NOT_FOUND, StatusCode::TOO_MANY_REQUESTS] {
        let mut subscription = subscribe_through_proxy(status, 0).await;
        let result = timeout(Duration::from_millis(400), subscription.receive_checkpoint()).await;
        assert!(result.is_err(), "{status} ended the subscription");
    }
}
