//! A client without retries or failover, such as a load balancer, during changes of the era.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use quorumsync_client::{NodeClient, api::*};
use quorumsync_types::*;

use crate::{committee_change::Operator, fixture::*};

async fn repeat_request(send_request: impl AsyncFn()) {
    loop {
        send_request().await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn no_request_to_a_remaining_node_fails_at_a_handover() {
    let mut operator = Operator::create(4, &[MIRROR]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let (urls, ledger) =
        (operator.processes.urls.clone(), operator.processes.layout.ledger().clone());
    for url in urls.values() {
        wait_until_ready(url).await;
    }
    let [authority, mirror] = [AUTHORITY, MIRROR].map(|node| operator.processes.connect_to(node));
    let check_readiness = async |node: NodeClient| {
        repeat_request(async || {
            let reply = reqwest::get(node.url().join("readyz").unwrap()).await.unwrap();
            assert_eq!(reply.status(), 200, "{}", reply.text().await.unwrap());
            let status = node.get_status().await.unwrap();
            assert!(status.is_ready(), "{:?}", status.problems);
        })
        .await
    };
    let (nonce, accepted_id) = (Cell::new(0), Cell::new(create_update_id(1, 0)));
    let post_update = async || {
        nonce.update(|nonce| nonce + 1);
        let update =
            ledger.sign_update(create_update_id(1, nonce.get()), create_transfer(2, 1), b"");
        authority.post_updates(vec![update.bytes().clone()], false).await.unwrap();
        accepted_id.set(update.id());
    };
    let create_query = || Consistency::Fresh(Nonce::generate());
    let read_with_nonce = async || {
        let query = HistoryQuery::default().with_consistency(create_query());
        tokio::try_join!(
            mirror.get_balance(AccountId(2), create_query()),
            mirror.get_update(accepted_id.get(), create_query()),
            mirror.get_history(AccountId(3), query),
        )
        .unwrap();
    };
    let read_plainly = async |consistency| {
        repeat_request(async || drop(mirror.get_balance(AccountId(2), consistency).await.unwrap()))
            .await
    };
    let nodes = Vec::from_iter(urls.keys().map(|&node| operator.processes.connect_to(node)));
    let send_requests = async {
        tokio::join!(
            join_all(nodes.into_iter().map(check_readiness)),
            repeat_request(post_update),
            join_all((0..4).map(|_| repeat_request(read_with_nonce))),
            read_plainly(Consistency::Current),
            read_plainly(Consistency::AtLeast(CheckpointNumber(1))),
        )
    };
    let change_eras = async {
        let task = tokio::task::spawn_blocking(move || {
            (1..=3).for_each(|step| {
                drop(operator.change_era(&format!("--stream-rate {step}000"), &[]))
            });
            operator
        });
        let operator = task.await.unwrap();
        for node in operator.processes.list_authorities() {
            wait_for_status(&urls[&node], |status| {
                let authority = status.authority.as_ref().unwrap();
                authority.era == EraNumber(3) && authority.recovery_step.is_none()
            })
            .await;
        }
        operator
    };
    let _operator = tokio::select! {
        _ = send_requests => unreachable!(),
        operator = change_eras => operator,
    };

    // Every update that was accepted during a handover is saved without a resend.
    let expected = testing::INITIAL_BALANCE + accepted_id.get().nonce;
    let wait_for_balance = async {
        while retry_while_behind(|| mirror.get_balance(AccountId(2), Consistency::Current))
            .await
            .balance
            .0
            < expected
        {}
    };
    tokio::time::timeout(TIMEOUT, wait_for_balance).await.expect("an accepted update was lost");
}
