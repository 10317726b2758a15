//! A faulty node chooses neither the time, the memory nor the output of its client.

mod support;

use std::{convert::Infallible, time::Duration};

use axum::{
    Json, Router,
    body::Body,
    http::StatusCode,
    routing::{any, get},
};
use futures::{StreamExt, stream};
use quorumsync_client::{
    Client, ClientError, Receipt, RetryPolicy, SubmitError, Subscription, api::*,
};
use quorumsync_types::{testing::TestLedger, *};
use serde_json::json;
use support::{create_checkpoint_reply, create_transfer, prove_updates, start_mirror};

fn create_ledger() -> TestLedger {
    TestLedger::new(1, 4, 2)
}

/// Submits transfers with the nonces below `update_count` to a single mock authority.
async fn submit_transfers(router: Router, update_count: u64) -> Vec<Result<Receipt, SubmitError>> {
    let (ledger, url) = (create_ledger(), start_mirror(router).await.url().clone());
    let policy = RetryPolicy { timeout: Duration::from_secs(3), ..RetryPolicy::default() };
    let updates: Vec<_> =
        (0..update_count).map(|nonce| create_transfer(&ledger, nonce, 1)).collect();
    Client::new(&ledger.genesis, vec![url])
        .unwrap()
        .with_retry_policy(policy)
        .submit(&updates)
        .await
}

#[test]
fn a_slice_proof_of_only_parent_nodes_does_not_decode() {
    let bytes = encode(&(1_u64 << 48, vec![0_u8; 1_000]));
    assert!(decode::<SliceProof>(&bytes).is_err());
}

#[test]
fn an_inclusion_proof_with_more_chunks_than_any_manifest_does_not_decode() {
    let ledger = create_ledger();
    let mut proof = prove_updates(&ledger, &[create_transfer(&ledger, 0, 1)]);
    let bytes = SliceProof::build(Domain::CHUNK, &[], &[]);
    proof.chunks = vec![ChunkSlice { chunk_index: 0, update_indexes: Vec::new(), bytes }; 100_000];
    assert!(decode::<InclusionProof>(&encode(&proof)).is_err());
}

#[tokio::test]
async fn no_proof_is_verified_after_an_unrelated_or_repeated_one() {
    let ledger = create_ledger();
    let count_receipts = async |nonces: [u64; 3]| {
        let prove_transfer = |nonce| {
            Base64::from_value(&prove_updates(&ledger, &[create_transfer(&ledger, nonce, 1)]))
        };
        let (ledger_id, proofs) = (ledger.eras.ledger_id(), nonces.map(prove_transfer).into());
        let reply = SubmitReply { ledger_id, results: Vec::new(), proofs };
        submit_transfers(Router::new().fallback(any(Json(reply))), 3).await.iter().flatten().count()
    };
    let counts = tokio::join!(
        count_receipts([0, 1, 2]),
        count_receipts([9, 1, 2]),
        count_receipts([0, 0, 2])
    );
    assert_eq!(counts, (3, 0, 1));
}

#[tokio::test]
async fn a_reply_is_bounded_by_its_request_and_in_its_value_count() {
    let post_updates = async |update_count, padding| {
        let ledger_id = create_ledger().eras.ledger_id();
        let results = json!([{ "status": "accepted", "id": "1-1-1", "padding": padding }]);
        let reply = json!({ "ledger_id": ledger_id, "results": results, "proofs": [] });
        let authority = start_mirror(Router::new().fallback(any(Json(reply)))).await;
        authority.post_updates(vec!["update".into(); update_count], true).await.map(drop)
    };
    let text = json!("x".repeat(4 << 20));
    post_updates(1_000, text.clone()).await.unwrap();
    for (update_count, padding) in [(1, text), (1_000, json!(vec![0; 1 << 20]))] {
        let result = post_updates(update_count, padding).await;
        assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
    }
}

#[tokio::test]
async fn a_stream_line_may_be_as_large_as_its_certified_checkpoint_needs() {
    const UPDATE_COUNT: u32 = 50_000;
    let ledger = create_ledger();
    let number = CheckpointNumber(1);
    let record = UpdateRecord::new(create_transfer(&ledger, 0, 1).view(), number, Outcome::Applied);
    let read_line = async |update_count| {
        let header = CheckpointHeader { number, update_count, ..ledger.genesis.to_header() };
        let checkpoint = create_checkpoint_reply(&ledger, header, Vec::new());
        let event = StreamEvent::Checkpoint(CheckpointUpdates {
            context: ReadContext::new(&checkpoint.header, ConsistencyLabel::AsOf),
            updates: vec![record.clone(); UPDATE_COUNT as usize],
            proof: None,
        });
        let router = Router::new()
            .route("/v1/checkpoints/stream", get(serde_json::to_string(&event).unwrap() + "\n"))
            .route("/v1/checkpoints/1", get(Json(checkpoint)));
        let query = StreamQuery { from: 1, accounts: None, proof: false };
        let mut subscription =
            Subscription::new(start_mirror(router).await, ledger.eras.clone(), query);
        subscription.receive_checkpoint().await.map(|checkpoint| checkpoint.updates.len())
    };
    assert_eq!(read_line(UPDATE_COUNT).await.unwrap(), UPDATE_COUNT as usize);
    let result = read_line(1).await;
    assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
}

#[tokio::test]
async fn a_reply_of_one_byte_per_second_times_out() {
    let send_slowly = async || {
        Body::from_stream(stream::repeat(" ").then(async |byte| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(byte)
        }))
    };
    let mirror = start_mirror(Router::new().fallback(send_slowly)).await;
    let read = mirror.get_balance(AccountId(0), Consistency::Current);
    let result = tokio::time::timeout(Duration::from_secs(40), read).await;
    assert!(result.expect("the read has no deadline").unwrap_err().is_transient());
}

#[tokio::test]
async fn a_chunk_may_share_a_slow_link_with_others() {
    let send_slowly = async || {
        Body::from_stream(stream::repeat(vec![0_u8; 4 << 10]).take(20).then(async |bytes| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(bytes)
        }))
    };
    let mirror = start_mirror(Router::new().fallback(send_slowly)).await;
    let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
    assert_eq!(mirror.get_chunk(position).await.unwrap().len(), 80 << 10);
}

#[tokio::test]
async fn errors_escape_and_truncate_the_text_of_a_node() {
    let text = format!("\r\x1b[2K\nforged{}", "x".repeat(8_000));
    let collect_messages = async |status, body| {
        let router = Router::new().fallback(any((status, Json(body))));
        let result = start_mirror(router.clone()).await.post_updates(Vec::new(), true).await;
        let message = match result.unwrap_err() {
            ClientError::Verification(cause) => cause.to_string(),
            error => error.to_string(),
        };
        [message, submit_transfers(router, 1).await.remove(0).unwrap_err().to_string()]
    };
    let messages = futures::future::join_all([
        collect_messages(
            StatusCode::SERVICE_UNAVAILABLE,
            json!({ "code": "behind", "message": text }),
        ),
        collect_messages(StatusCode::BAD_REQUEST, json!({ "code": "expired", "message": text })),
        collect_messages(StatusCode::OK, json!({ "results": [{ "status": text }] })),
    ]);
    for message in messages.await.concat() {
        assert!(
            message.contains(r"\r\u{1b}[2K\nforged") && message.len() < 2_000,
            "{message:.99?}"
        );
    }
}
