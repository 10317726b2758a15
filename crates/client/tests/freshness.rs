//! A verified `current` read refuses every answer that is certified but old.

mod support;

use std::sync::{Arc, LazyLock, OnceLock};

use axum::{
    Json, Router,
    extract::Query,
    routing::{get, post},
};
use quorumsync_client::{ClientError, MirrorClient, NodeClient, api::*};
use quorumsync_types::{testing::TestLedger, *};
use support::*;

const OLD: CheckpointNumber = CheckpointNumber(1);
const LATEST: CheckpointNumber = CheckpointNumber(2);

static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| TestLedger::new(1, 4, 2));

fn create_reply(query: ReadQuery, number: CheckpointNumber) -> BalancesReply {
    create_balances_reply(&LEDGER, number, read_unix_ms(), query.to_consistency().unwrap())
}

async fn start_mock(
    create_reply: impl Fn(ReadQuery) -> BalancesReply + Clone + Send + Sync + 'static,
) -> NodeClient {
    let read_balances = async move |Query(query)| Json(create_reply(query));
    start_mirror(Router::new().route("/v1/balances", post(read_balances))).await
}

async fn read_current(mirror: &NodeClient) -> Result<BalancesReply, ClientError> {
    mirror.get_verified_balances(&[AccountId(0)], Consistency::Current, &LEDGER.eras).await
}

#[track_caller]
fn assert_refused(result: Result<impl std::fmt::Debug, ClientError>, expected: &str) {
    let is_expected = |error: &InvalidData| error.to_string().contains(expected);
    assert!(
        matches!(&result, Err(ClientError::Verification(error)) if is_expected(error)),
        "{result:?}"
    );
}

fn create_stale_reply(query: ReadQuery) -> BalancesReply {
    BalancesReply { freshness: prove_freshness(&LEDGER, query, LATEST), ..create_reply(query, OLD) }
}

#[tokio::test]
async fn old_balance_is_refused_with_a_true_freshness_proof_and_without_any() {
    assert_refused(read_current(&start_mock(create_stale_reply).await).await, "is stale");
    let omit_proof = |query| BalancesReply { freshness: None, ..create_reply(query, OLD) };
    assert_refused(read_current(&start_mock(omit_proof).await).await, "the reply has none");
}

#[tokio::test]
async fn reply_that_the_same_client_has_verified_cannot_be_replayed() {
    let recorded = Arc::new(OnceLock::new());
    let replay = move |query| recorded.get_or_init(|| create_reply(query, LATEST)).clone();
    let mirror = start_mock(replay).await;
    assert_eq!(read_current(&mirror).await.unwrap().context.checkpoint, LATEST);
    assert_refused(read_current(&mirror).await, "not signed for this nonce");
}

#[tokio::test]
async fn verified_reply_is_not_remembered_for_another_ledger_or_a_later_era() {
    let consistency = Consistency::Fresh(Nonce::generate());
    let reply = create_balances_reply(&LEDGER, LATEST, LEDGER.genesis.timestamp_ms, consistency);
    let mirror = start_mock(move |_| reply.clone()).await;
    let read_with = async |ledger: &TestLedger| {
        mirror.get_verified_balances(&[AccountId(0)], consistency, &ledger.eras).await
    };
    let ledger = LEDGER.with_own_table();
    read_with(&ledger).await.unwrap();
    assert_refused(read_with(&TestLedger::new(2, 4, 2)).await, "ledger ID");
    ledger.append_era(LATEST.next(), &[1, 2, 3, 4]);
    assert_refused(read_with(&ledger).await, "which era 1 has replaced");
}

#[tokio::test]
async fn first_read_of_a_client_fails_over_from_a_stale_mirror() {
    let healthy = start_mock(|query| create_reply(query, LATEST)).await;
    let urls = [start_mock(create_stale_reply).await, healthy].map(|mirror| mirror.url().clone());
    let client = MirrorClient::new(urls.into()).unwrap();
    let reply = client.get_verified_balances(&[AccountId(0)], Consistency::Current, &LEDGER.eras);
    assert_eq!(reply.await.unwrap().context.checkpoint, LATEST);
}

#[tokio::test]
async fn not_found_at_an_old_checkpoint_is_refused() {
    let timestamp_ms = testing::GENESIS_TIMESTAMP_MS + 1;
    let header = CheckpointHeader { number: OLD, timestamp_ms, ..LEDGER.genesis.to_header() };
    let checkpoint = create_checkpoint_reply(&LEDGER, header, Vec::new());
    let reply = UpdateReply {
        context: ReadContext::new(&checkpoint.header, ConsistencyLabel::Current),
        status: UpdateStatus::NotFound,
        update: None,
        opened_account: None,
        proof: None,
        freshness: None,
    };
    let read_update = async |latest| {
        let router = Router::new()
            .route("/v1/updates/{id}", serve_update(&LEDGER, reply.clone(), latest))
            .route("/v1/updates/{id}/absence", get(Json(create_absence_reply(&checkpoint))))
            .route("/v1/checkpoints/1", get(Json(checkpoint.clone())));
        let id = UpdateId { expires_at_ms: timestamp_ms + 1, payer: AccountId(0), nonce: 0 };
        start_mirror(router).await.get_verified_update(id, Consistency::Current, &LEDGER.eras).await
    };
    assert_eq!(read_update(OLD).await.unwrap().status, UpdateStatus::NotFound);
    assert_refused(read_update(LATEST).await, "is stale");
}

#[tokio::test]
async fn history_page_at_an_old_checkpoint_is_refused() {
    let header = CheckpointHeader { number: OLD, ..LEDGER.genesis.to_header() };
    let checkpoint = create_checkpoint_reply(&LEDGER, header, Vec::new());
    let context = ReadContext::new(&checkpoint.header, ConsistencyLabel::Current);
    let read_history = async |latest: Option<CheckpointNumber>| {
        let create_page = async move |Query(HistoryQuery { nonce, .. })| {
            let query = ReadQuery { nonce, ..ReadQuery::default() };
            Json(HistoryReply {
                context,
                account: AccountId(0),
                entries: Vec::new(),
                proofs: Vec::new(),
                has_more: false,
                next: HistoryCursor((LATEST, 0)),
                freshness: latest.and_then(|latest| prove_freshness(&LEDGER, query, latest)),
            })
        };
        let router = Router::new()
            .route("/v1/accounts/0/history", get(create_page))
            .route("/v1/checkpoints/1", get(Json(checkpoint.clone())));
        let mirror = start_mirror(router).await;
        mirror.get_verified_history(AccountId(0), HistoryQuery::default(), &LEDGER.eras).await
    };
    assert_eq!(read_history(Some(OLD)).await.unwrap().context.checkpoint, OLD);
    assert_refused(read_history(Some(LATEST)).await, "is stale");
    assert_refused(read_history(None).await, "the reply has none");
}
