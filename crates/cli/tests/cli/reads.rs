use std::time::Duration;

use quorumsync_client::{Client, ClientError, Receipt, SubmitError, api::*};
use quorumsync_node::raise_open_file_limit;
use quorumsync_types::{testing::INITIAL_BALANCE, *};
use tokio::{sync::watch, task::JoinSet, time::timeout};

use crate::fixture::{
    AUTHORITY, Cluster, MIRROR, create_transfer, create_update_id, retry_while_behind,
};

#[tokio::test]
async fn every_kind_of_read_reflects_a_saved_transfer() {
    let cluster = Cluster::start();
    let (mirror, eras) = (cluster.connect_to(MIRROR), &cluster.ledger.eras);
    let update =
        cluster.ledger.sign_update(create_update_id(1, 0), create_transfer(2, 40), b"invoice");
    let receipt = cluster.create_client().submit(&[update]).await.remove(0).unwrap();
    let (saved_at, before) = (receipt.checkpoint, Consistency::AsOf(receipt.checkpoint.previous()));

    for consistency in [
        Consistency::Current,
        Consistency::Bounded(Duration::from_secs(5)),
        Consistency::AtLeast(saved_at),
        Consistency::AsOf(saved_at),
    ] {
        let reply = retry_while_behind(|| mirror.get_balance(AccountId(2), consistency)).await;
        assert_eq!(
            (reply.balance.0, reply.context.consistency),
            (INITIAL_BALANCE + 40, consistency.label())
        );
        let reply =
            retry_while_behind(|| mirror.get_update(receipt.id, consistency.with_proof())).await;
        assert_eq!(reply.verify(eras).unwrap().memo.0, "invoice");
    }
    assert_eq!(mirror.get_balance(AccountId(2), before).await.unwrap().balance.0, INITIAL_BALANCE);
    assert_eq!(mirror.get_update(receipt.id, before).await.unwrap().status, UpdateStatus::NotFound);
    assert_eq!(
        mirror.get_checkpoint(saved_at).await.unwrap().verify(eras).unwrap().header.update_count,
        1
    );

    let mut reply = mirror
        .get_balance(AccountId(2), Consistency::AtLeast(saved_at).with_proof())
        .await
        .unwrap();
    assert_eq!(reply.verify(eras), Ok(()));
    reply.balance.0 += 1;
    assert!(reply.verify(eras).is_err());

    let error = mirror
        .get_balance(AccountId(2), Consistency::AtLeast(CheckpointNumber(u64::MAX)))
        .await
        .unwrap_err();
    let ClientError::Api(ApiError { code: ErrorCode::Behind, progress: Some(progress), .. }) =
        error
    else {
        panic!("{error:?}")
    };
    assert!(progress.stored_through >= saved_at);
}

/// Transfers 1 to account 2. As a user would, it signs a new update after one has expired.
async fn save_transfer_with_short_ttl(cluster: &Cluster, client: &Client) -> (Update, Receipt) {
    for ttl_ms in [10_000, 30_000, 90_000] {
        let id = UpdateId { expires_at_ms: read_unix_ms() + ttl_ms, ..create_update_id(1, 0) };
        let update = cluster.ledger.sign_update(id, create_transfer(2, 1), b"");
        match client.submit(std::slice::from_ref(&update)).await.remove(0) {
            Err(SubmitError::Rejected(error)) if error.code == ErrorCode::Expired => {
                assert!(read_unix_ms() >= id.expires_at_ms, "update {id} expired early");
            }
            result => return (update, result.unwrap()),
        }
    }
    panic!("every update expired before it was saved");
}

#[tokio::test]
async fn update_id_is_saved_once_and_keeps_its_receipt_after_expiry() {
    let cluster = Cluster::start();
    let (client, mirror) = (cluster.create_client(), cluster.connect_to(MIRROR));
    let (first, receipt) = save_transfer_with_short_ttl(&cluster, &client).await;
    let id = receipt.id;
    let second = [cluster.ledger.sign_update(id, create_transfer(2, 2), b"")];
    assert!(
        matches!(&client.submit(&second).await[0], Err(SubmitError::Conflict(saved)) if saved.digest == receipt.digest)
    );

    let expired_at = loop {
        let reply = retry_while_behind(|| {
            mirror.get_update(UpdateId { nonce: 1, ..id }, Consistency::Current)
        })
        .await;
        assert_eq!(
            reply.status == UpdateStatus::Expired,
            reply.context.timestamp_ms >= id.expires_at_ms
        );
        if reply.status == UpdateStatus::Expired {
            break reply.context.checkpoint;
        }
    };
    let authority = cluster.connect_to(AUTHORITY);
    retry_while_behind(|| authority.get_checkpoint(expired_at)).await;
    let reply = authority.post_updates(vec![first.bytes().clone()], false).await.unwrap();
    assert_eq!(
        reply.results,
        [SubmitResult::Saved { id, checkpoint: receipt.checkpoint, outcome: Outcome::Applied }]
    );
    assert_eq!(
        mirror.get_balance(AccountId(2), Consistency::AtLeast(expired_at)).await.unwrap().balance.0,
        INITIAL_BALANCE + 1
    );
}

#[tokio::test]
async fn update_that_only_an_earlier_ledger_could_save_is_not_reported_as_expired() {
    let cluster = Cluster::start();
    let mirror = cluster.connect_to(MIRROR);
    let get_status = async |expires_at_ms| {
        let id = UpdateId { expires_at_ms, ..create_update_id(1, 0) };
        Ok(mirror.get_update(id, Consistency::AtLeast(CheckpointNumber(1))).await?.status)
    };
    let genesis_ms = cluster.ledger.genesis.timestamp_ms;
    assert_eq!(retry_while_behind(|| get_status(genesis_ms + 1)).await, UpdateStatus::Expired);
    let result = get_status(genesis_ms).await;
    assert!(
        matches!(&result, Err(ClientError::Api(error)) if error.field.as_deref() == Some("id")),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn read_overload_is_shed_with_429_while_the_watermark_follows_the_ledger() {
    // One client may queue 1,024 disk reads.
    const READER_COUNT: usize = 1500;
    raise_open_file_limit();
    let cluster = Cluster::start_on_two_cores();
    let (authority, mirror) = (cluster.connect_to(AUTHORITY), cluster.connect_to(MIRROR));
    // The proof of one update hashes its whole chunk, which takes far longer than queueing a read.
    let memo = [0; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let sign_update = |nonce| {
        cluster.ledger.sign_update(create_update_id(1, nonce), create_transfer(2, 1), &memo)
    };
    let updates = Vec::from_iter((0..60).map(sign_update));
    let id = cluster.create_client().submit(&updates).await.remove(30).unwrap().id;
    let (refusal_sender, mut refusals) = watch::channel(());
    let mut readers = JoinSet::new();
    for _ in 0..READER_COUNT {
        let (mirror, refusal_sender) = (mirror.clone(), refusal_sender.clone());
        readers.spawn(async move {
            let mut number = CheckpointNumber(1);
            loop {
                // All readers wait for the same checkpoint, and so reach the disk queue at once.
                match mirror.get_update(id, Consistency::AtLeast(number).with_proof()).await {
                    Ok(reply) => number.0 = (reply.context.checkpoint.0 + 1).next_multiple_of(8),
                    Err(error) if error.code() == Some(ErrorCode::RateLimited) => {
                        refusal_sender.send_replace(())
                    }
                    Err(error) => assert_eq!(error.code(), Some(ErrorCode::Behind), "{error}"),
                }
            }
        });
    }
    for _ in 0..3 {
        refusals.mark_unchanged();
        timeout(Duration::from_secs(60), refusals.changed())
            .await
            .expect("no read got 429")
            .unwrap();
        let certified = authority.get_status().await.unwrap().stored_through;
        let reply = retry_while_behind(|| {
            mirror.get_balance(AccountId(1), Consistency::AtLeast(certified.next()))
        })
        .await;
        assert!(reply.context.checkpoint > certified);
    }
    assert!(readers.try_join_next().is_none(), "a read failed with another error");
}
