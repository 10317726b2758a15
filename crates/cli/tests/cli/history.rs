use std::time::{Duration, UNIX_EPOCH};

use quorumsync_client::{Subscription, api::*};
use quorumsync_types::{testing::INITIAL_BALANCE, *};

use crate::fixture::{Cluster, MIRROR, create_transfer, create_update_id, retry_while_behind};

#[tokio::test]
async fn history_pages_and_the_stream_list_the_same_updates_once() {
    let cluster = Cluster::start();
    let (mirror, client, account) =
        (cluster.connect_to(MIRROR), cluster.create_client(), AccountId(2));
    let mut expected = Vec::new();
    for nonce in 0..3 {
        // A deposit and a failed payment are in the history; a failed deposit and others' are not.
        let transfers = [(1, 2, 10), (2, 3, u64::MAX), (3, 2, u64::MAX), (4, 5, 1)];
        let updates = transfers.map(|(payer, payee, amount)| {
            cluster.ledger.sign_update(
                create_update_id(payer, nonce),
                create_transfer(payee, amount),
                b"",
            )
        });
        assert!(client.submit(&updates).await.iter().all(Result::is_ok));
        expected.extend(
            updates[..2].iter().map(|update| (update.id(), INITIAL_BALANCE + 10 * (nonce + 1))),
        );
    }

    let (mut query, mut entries) =
        (HistoryQuery { limit: Some(1), ..HistoryQuery::default() }, Vec::new());
    let last = loop {
        let page = retry_while_behind(|| mirror.get_history(account, query)).await;
        entries.extend(page.entries);
        query.cursor = Some(page.next);
        if !page.has_more {
            break page.context.checkpoint;
        }
    };
    assert_eq!(
        entries.iter().map(|entry| (entry.update.id, entry.balance_after.0)).collect::<Vec<_>>(),
        expected
    );
    assert_eq!(retry_while_behind(|| mirror.get_history(account, query)).await.entries, []);

    let mut query = HistoryQuery { cursor: None, order: Some(HistoryOrder::Desc), ..query };
    for (index, entry) in entries.iter().enumerate().rev() {
        let page = retry_while_behind(|| mirror.get_history(account, query)).await;
        assert_eq!((&page.entries[..], page.has_more), (std::slice::from_ref(entry), index > 0));
        query.cursor = Some(page.next);
    }

    let output = cluster.run_read("history 2 --order desc --limit 1 --verify");
    let lines = Vec::from_iter(output.lines());
    let (id, balance) = expected[5];
    let entry = format!("{id}: {} from 2 to 3, insufficient_funds, balance {balance}", u64::MAX);
    assert!(lines[1].starts_with("verified as current") && lines[2].ends_with(&entry), "{output}");
    let cursor = lines[4].strip_prefix("more entries follow; next ").unwrap();
    let output = cluster.run_read(&format!("history 2 --order desc {cursor} --json"));
    let page: HistoryReply = serde_json::from_str(&output).unwrap();
    assert!(page.entries.iter().rev().eq(&entries[..5]) && !page.has_more, "{output}");
    assert!(cluster.run_command("history 2 --as-of 1").unwrap_err().contains("neither --as-of"));

    let (first, eras) = (&entries[0], &cluster.ledger.eras);
    let read_at = async |time_ms| {
        let (accounts, consistency) = ([account], Consistency::At(Timestamp(time_ms)));
        let read = || mirror.get_verified_balances(&accounts, consistency, eras);
        retry_while_behind(read).await.context.checkpoint
    };
    assert_eq!(read_at(first.timestamp_ms).await, first.update.checkpoint);
    let last_entry = entries.last().unwrap();
    assert_eq!(read_at(last_entry.timestamp_ms - 1).await, last_entry.update.checkpoint.previous());
    assert!(read_at(read_unix_ms()).await >= last);
    let time = UNIX_EPOCH + Duration::from_millis(first.timestamp_ms);
    let time = humantime::format_rfc3339_millis(time);
    let output = cluster.run_read(&format!("balance {account} --at {time} --verify"));
    assert!(
        output.ends_with(&format!("{time}\naccount 2: {}\n", INITIAL_BALANCE + 10)),
        "{output}"
    );

    let query = StreamQuery { from: 1, accounts: Some(AccountList(vec![account])), proof: true };
    let mut subscription = Subscription::new(mirror, cluster.ledger.eras.clone(), query);
    let mut streamed = Vec::new();
    for number in 1..=last.0 + 2 {
        let mut checkpoint = subscription.receive_checkpoint().await.unwrap();
        assert_eq!(checkpoint.context.checkpoint.0, number);
        streamed.extend(checkpoint.updates.clone());
        checkpoint.updates.extend_from_within(..);
        assert_eq!(checkpoint.verify(&cluster.ledger.eras).is_ok(), checkpoint.updates.is_empty());
    }
    assert!(entries.into_iter().map(|entry| entry.update).eq(streamed));
}

#[tokio::test]
async fn mirror_stays_current_under_continuous_history_queries() {
    const READER_COUNT: usize = 32;
    const BATCH_SIZE: u64 = 100;
    let cluster = Cluster::start();
    let (mirror, client, account) =
        (cluster.connect_to(MIRROR), cluster.create_client(), AccountId(2));
    let entry_count = std::cell::Cell::new(0);
    let read_history = async || {
        loop {
            let page = mirror.get_history(account, HistoryQuery::default()).await;
            entry_count.update(|count| count + page.map_or(0, |page| page.entries.len()));
        }
    };
    let follow_deposits = async {
        for total in (1..=5).map(|number| number * BATCH_SIZE) {
            let updates: Vec<_> = (total - BATCH_SIZE..total)
                .map(|nonce| create_update_id(1, nonce))
                .map(|id| cluster.ledger.sign_update(id, create_transfer(2, 1), b""))
                .collect();
            assert!(client.submit(&updates).await.iter().all(Result::is_ok));
            let reply =
                retry_while_behind(|| mirror.get_balance(account, Consistency::Current)).await;
            assert_eq!(reply.balance.0, INITIAL_BALANCE + total);
        }
    };
    tokio::select! {
        () = follow_deposits => assert!(entry_count.get() > 0),
        _ = futures::future::join_all((0..READER_COUNT).map(|_| read_history())) => unreachable!(),
    }
}
