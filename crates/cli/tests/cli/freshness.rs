//! Freshness proofs from a running cluster, and a mirror that has stopped following it.

use axum::{Json, Router, extract::Query};
use quorumsync_client::api::{BalancesReply, Consistency, ErrorCode, ReadQuery};
use quorumsync_types::{AccountId, BalanceProof, Nonce};
use tokio::{net::TcpListener, task::block_in_place};

use crate::fixture::{Cluster, MIRROR, retry_while_behind};

/// Starts a mirror that gives `old_reply` for balances, with the true freshness proof of each nonce.
async fn start_stale_mirror(cluster: &Cluster, old_reply: BalancesReply) -> String {
    let (upstream, listener) =
        (cluster.connect_to(MIRROR), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let handle_request = async move |Query(query): Query<ReadQuery>| {
        let freshness = loop {
            if let Ok(reply) = upstream.get_balances(&[AccountId(1)], query).await {
                break reply.freshness;
            }
        };
        Json(BalancesReply { freshness, ..old_reply })
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(handle_request)).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn current_reads_are_proved_and_a_stale_mirror_is_refused() {
    let cluster = Cluster::start();
    let (mirror, eras) = (cluster.connect_to(MIRROR), &cluster.ledger.eras);

    // Concurrent reads share probes, and each gets the path of its own nonce.
    let nonces = Vec::from_iter((0..50).map(|_| Nonce::generate()));
    let read_balance = async |nonce| {
        retry_while_behind(async || {
            mirror.get_balance(AccountId(1), Consistency::Fresh(nonce)).await
        })
        .await
    };
    let replies = futures::future::join_all(nonces.iter().copied().map(read_balance)).await;
    for (reply, &nonce) in replies.iter().zip(&nonces) {
        reply.verify(eras).unwrap();
        let proof: BalanceProof = reply.proof.as_ref().unwrap().decode_value().unwrap();
        let freshness = reply.freshness.as_ref().unwrap();
        freshness
            .verify(nonce, eras)
            .unwrap()
            .verify_current(proof.checkpoint.get_header())
            .unwrap();
        freshness.verify(Nonce::generate(), eras).unwrap_err();
    }
    let query = ReadQuery { nonce: Some(nonces[0]), at_least: Some(1), ..Default::default() };
    let error = mirror.get_balance(AccountId(1), query).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::InvalidRequest));

    let read_old =
        async || mirror.get_verified_balances(&[AccountId(1)], Consistency::Current, eras).await;
    let stale_url = start_stale_mirror(&cluster, retry_while_behind(read_old).await).await;
    block_in_place(|| {
        let receipt =
            cluster.run_command("submit --key account-0.key --from 0 --to 1 --amount 5 --json");
        let receipt: serde_json::Value = serde_json::from_str(&receipt.unwrap()).unwrap();
        let output =
            cluster.run_read(&format!("update {} --verify", receipt["id"].as_str().unwrap()));
        assert!(output.contains("verified as current"), "{output}");

        let error =
            cluster.run_command(&format!("balance 1 --verify --mirror {stale_url}")).unwrap_err();
        assert!(error.contains("is stale"), "{error}");
        let (url, nonce) = (cluster.get_url(MIRROR), Nonce::generate());
        let arguments =
            format!("balance 1 --verify --json --nonce {nonce} --mirror {stale_url},{url}");
        let reply: BalancesReply = serde_json::from_str(&cluster.run_read(&arguments)).unwrap();
        assert_eq!(reply.balances[0].balance.unwrap().0, 1_000_000_005);
        reply.freshness.unwrap().verify(nonce, eras).unwrap();
    });
}
