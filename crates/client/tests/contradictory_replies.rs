//! Replies that contradict themselves, their request, a certificate or the client's clock.

mod support;

use std::time::Duration;

use axum::{
    Json, Router,
    routing::{get, post},
};
use quorumsync_client::{ClientError, Subscription, api::*};
use quorumsync_types::{testing::TestLedger, *};
use support::{
    create_absence_reply, create_balances_reply, create_checkpoint_reply, create_transfer,
    encode_empty_line, prove_updates, serve_update, start_mirror,
};

const NUMBER: CheckpointNumber = CheckpointNumber(1);
const TIMESTAMP_MS: u64 = testing::GENESIS_TIMESTAMP_MS + 1_000;

fn create_ledger() -> TestLedger {
    TestLedger::new(1, 4, 2)
}

/// Reads `id` from a mirror that reports it as expired, in a reply that `alter_reply` has changed.
async fn read_update(
    id: UpdateId,
    consistency: Consistency,
    alter_reply: impl FnOnce(&mut UpdateReply),
) -> Result<UpdateStatus, ClientError> {
    let ledger = create_ledger();
    let header = CheckpointHeader {
        number: NUMBER,
        timestamp_ms: TIMESTAMP_MS,
        ..ledger.genesis.to_header()
    };
    let checkpoint = create_checkpoint_reply(&ledger, header, Vec::new());
    let context = ReadContext::new(&checkpoint.header, consistency.label());
    let mut reply = UpdateReply {
        context,
        status: UpdateStatus::Expired,
        update: None,
        opened_account: None,
        proof: None,
        freshness: None,
    };
    alter_reply(&mut reply);
    let router = Router::new()
        .route("/v1/updates/{id}", serve_update(&ledger, reply, NUMBER))
        .route("/v1/updates/{id}/absence", get(Json(create_absence_reply(&checkpoint))))
        .route("/v1/checkpoints/{number}", get(Json(checkpoint)));
    let mirror = start_mirror(router).await;
    Ok(mirror.get_verified_update(id, consistency, &ledger.eras).await?.status)
}

fn create_id(expires_at_ms: u64) -> UpdateId {
    UpdateId { expires_at_ms, payer: AccountId(1), nonce: 0 }
}

#[track_caller]
fn assert_rejected(result: Result<impl std::fmt::Debug, ClientError>) {
    assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
}

#[tokio::test]
async fn expired_needs_a_certified_timestamp_at_or_after_the_expiry() {
    let (expired_id, pending_id) = (create_id(TIMESTAMP_MS), create_id(TIMESTAMP_MS + 1));
    let status = read_update(expired_id, Consistency::Current, |_| {}).await.unwrap();
    assert_eq!(status, UpdateStatus::Expired);
    let alterations: [fn(&mut UpdateReply); 3] = [
        |_| {},
        |reply| reply.context.timestamp_ms = u64::MAX,
        |reply| {
            reply.context.timestamp_ms = u64::MAX;
            reply.context.checkpoint = NUMBER.previous();
            reply.context.oldest_checkpoint = Some(NUMBER);
        },
    ];
    for alter_reply in alterations {
        assert_rejected(read_update(pending_id, Consistency::Current, alter_reply).await);
    }
}

#[tokio::test]
async fn id_of_an_earlier_ledger_is_not_verified_as_expired() {
    let id = create_id(testing::GENESIS_TIMESTAMP_MS);
    assert_rejected(read_update(id, Consistency::Current, |_| {}).await);
}

#[tokio::test]
async fn not_found_needs_a_certified_checkpoint_that_is_recent_and_precedes_the_expiry() {
    let read_pending = async |expires_at_ms, consistency, timestamp_ms| {
        read_update(create_id(expires_at_ms), consistency, |reply| {
            (reply.status, reply.context.timestamp_ms) = (UpdateStatus::NotFound, timestamp_ms);
        })
        .await
    };
    let (at_least, expires_at_ms) = (Consistency::AtLeast(NUMBER), TIMESTAMP_MS + 1);
    let status = read_pending(expires_at_ms, at_least, TIMESTAMP_MS).await.unwrap();
    assert_eq!(status, UpdateStatus::NotFound);
    assert_rejected(read_pending(TIMESTAMP_MS, at_least, TIMESTAMP_MS).await);
    assert_rejected(read_pending(TIMESTAMP_MS, at_least, TIMESTAMP_MS - 1).await);
    let bounded = Consistency::Bounded(Duration::ZERO);
    let error = read_pending(expires_at_ms, bounded, TIMESTAMP_MS).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Behind));
}

#[tokio::test]
async fn only_the_status_saved_may_have_an_update_or_a_proof() {
    let ledger = create_ledger();
    let update = create_transfer(&ledger, 0, 1);
    let record = UpdateRecord::new(update.view(), CheckpointNumber(7), Outcome::Applied);
    let proof = prove_updates(&ledger, &[update]);
    let context = ReadContext::new(proof.checkpoint.get_header(), ConsistencyLabel::AtLeast);
    let (proof, at_least) = (Base64::from_value(&proof), Consistency::AtLeast(NUMBER));
    let read_reply = async |status, has_update: bool| {
        read_update(record.id, at_least, |reply| {
            (reply.context, reply.status, reply.proof) = (context, status, Some(proof.clone()));
            reply.update = has_update.then(|| record.clone());
        })
        .await
    };
    assert_eq!(read_reply(UpdateStatus::Saved, true).await.unwrap(), UpdateStatus::Saved);
    for status in [UpdateStatus::Expired, UpdateStatus::NotFound] {
        assert_rejected(read_reply(status, true).await);
        assert_rejected(read_reply(status, false).await);
    }
    let claim_later_checkpoint = |reply: &mut UpdateReply| {
        reply.context.checkpoint = CheckpointNumber(u64::MAX);
        (reply.status, reply.update) = (UpdateStatus::Saved, Some(record.clone()));
        reply.proof = Some(proof.clone());
    };
    assert_rejected(read_update(record.id, at_least, claim_later_checkpoint).await);
}

#[tokio::test]
async fn a_true_absence_may_not_carry_an_update_or_a_proof() {
    let ledger = create_ledger();
    let update = create_transfer(&ledger, 0, 1);
    let record = UpdateRecord::new(update.view(), NUMBER, Outcome::Applied);
    let proof = Base64::from_value(&prove_updates(&ledger, &[update]));
    for (status, expires_at_ms) in
        [(UpdateStatus::Expired, TIMESTAMP_MS), (UpdateStatus::NotFound, TIMESTAMP_MS + 1)]
    {
        let read_reply = async |update, proof| {
            read_update(create_id(expires_at_ms), Consistency::AtLeast(NUMBER), |reply| {
                (reply.status, reply.update, reply.proof) = (status, update, proof);
            })
            .await
        };
        assert_eq!(read_reply(None, None).await.unwrap(), status);
        assert_rejected(read_reply(Some(record.clone()), None).await);
        assert_rejected(read_reply(None, Some(proof.clone())).await);
    }
}

#[tokio::test]
async fn an_absence_must_have_the_requested_consistency() {
    let id = create_id(TIMESTAMP_MS);
    for consistency in [Consistency::AtLeast(NUMBER.next()), Consistency::AsOf(NUMBER.next())] {
        assert_rejected(read_update(id, consistency, |_| {}).await);
    }
    let relabel_reply =
        |reply: &mut UpdateReply| reply.context.consistency = ConsistencyLabel::Current;
    assert_rejected(read_update(id, Consistency::AtLeast(NUMBER), relabel_reply).await);
}

async fn read_balance(age_ms: u64, consistency: Consistency) -> Result<(), Option<ErrorCode>> {
    let ledger = create_ledger();
    let reply = create_balances_reply(&ledger, NUMBER, read_unix_ms() - age_ms, consistency);
    let mirror = start_mirror(Router::new().route("/v1/balances", post(Json(reply)))).await;
    let result = mirror.get_verified_balances(&[AccountId(0)], consistency, &ledger.eras).await;
    result.map(drop).map_err(|error| error.code())
}

#[tokio::test]
async fn a_replayed_balance_is_behind() {
    let create_bound = |seconds| Consistency::Bounded(Duration::from_secs(seconds));
    for (age_ms, consistency, expected) in [
        (0, Consistency::Current, Err(None)),
        (0, create_bound(1), Ok(())),
        (15_000, create_bound(1), Err(Some(ErrorCode::Behind))),
        (15_000, create_bound(u64::MAX), Ok(())),
        (15_000, Consistency::AtLeast(NUMBER), Ok(())),
    ] {
        assert_eq!(read_balance(age_ms, consistency).await, expected, "{age_ms} {consistency:?}");
    }
}

#[tokio::test]
async fn a_stream_line_must_list_its_proven_updates_and_only_those_of_its_accounts() {
    let ledger = create_ledger();
    let update = create_transfer(&ledger, 0, 1);
    let record = UpdateRecord::new(update.view(), CheckpointNumber(7), Outcome::Applied);
    let proof = prove_updates(&ledger, &[update]);
    let read_line = async |account, updates| {
        let event = StreamEvent::Checkpoint(CheckpointUpdates {
            context: ReadContext::new(proof.checkpoint.get_header(), ConsistencyLabel::AsOf),
            updates,
            proof: Some(Base64::from_value(&proof)),
        });
        let line = serde_json::to_string(&event).unwrap() + "\n";
        let mirror = start_mirror(Router::new().route("/v1/checkpoints/stream", get(line))).await;
        let accounts = Some(AccountList(vec![AccountId(account)]));
        let query = StreamQuery { from: 7, accounts, proof: true };
        Subscription::new(mirror, ledger.eras.clone(), query).receive_checkpoint().await
    };
    read_line(0, vec![record.clone()]).await.unwrap();
    read_line(1, vec![record.clone()]).await.unwrap();
    assert_rejected(read_line(2, vec![record]).await);
    assert_rejected(read_line(1, Vec::new()).await);
}

#[tokio::test]
async fn a_stream_line_must_prove_its_checkpoint_and_without_a_filter_list_all_its_updates() {
    let ledger = create_ledger();
    let read_line = async |line: String| {
        let mirror = start_mirror(Router::new().route("/v1/checkpoints/stream", get(line))).await;
        let query = StreamQuery { from: 7, accounts: None, proof: true };
        Subscription::new(mirror, ledger.eras.clone(), query).receive_checkpoint().await
    };
    let encode_line = |line| serde_json::to_string(&StreamEvent::Checkpoint(line)).unwrap() + "\n";
    let empty = read_line(encode_empty_line(&ledger, 7)).await.unwrap();
    let context = ReadContext { consistency: ConsistencyLabel::Current, ..empty.context };
    assert_rejected(read_line(encode_line(CheckpointUpdates { context, ..empty.clone() })).await);
    assert_rejected(read_line(encode_line(CheckpointUpdates { proof: None, ..empty })).await);

    let mut proof = prove_updates(&ledger, &[create_transfer(&ledger, 0, 1)]);
    proof.chunks.clear();
    let line = CheckpointUpdates {
        context: ReadContext::new(proof.checkpoint.get_header(), ConsistencyLabel::AsOf),
        updates: Vec::new(),
        proof: Some(Base64::from_value(&proof)),
    };
    line.verify(&ledger.eras).unwrap();
    assert_rejected(read_line(encode_line(line)).await);
}

#[tokio::test]
async fn a_balance_at_a_time_must_be_of_the_last_checkpoint_until_then() {
    let ledger = create_ledger();
    let reply = create_balances_reply(&ledger, NUMBER, TIMESTAMP_MS, Consistency::AsOf(NUMBER));
    let next_header = CheckpointHeader {
        number: NUMBER.next(),
        timestamp_ms: TIMESTAMP_MS + 250,
        ..ledger.genesis.to_header()
    };
    let next = create_checkpoint_reply(&ledger, next_header, Vec::new());
    let router = Router::new().route("/v1/balances", post(Json(reply)));
    let mirror = start_mirror(router.route("/v1/checkpoints/2", get(Json(next)))).await;
    let read_at = async |time_ms| {
        let consistency = Consistency::At(Timestamp(time_ms));
        mirror.get_verified_balances(&[AccountId(0)], consistency, &ledger.eras).await
    };
    read_at(TIMESTAMP_MS).await.unwrap();
    read_at(TIMESTAMP_MS + 249).await.unwrap();
    assert_rejected(read_at(TIMESTAMP_MS - 1).await);
    assert_rejected(read_at(TIMESTAMP_MS + 250).await);
}
