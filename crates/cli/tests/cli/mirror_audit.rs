//! Exports from a mirror's URL, and the offline verification of proof files.

use std::fs;

use axum::{Router, extract::Request, http::StatusCode};
use quorumsync_client::{Receipt, Url, api::*};
use quorumsync_types::{testing::INITIAL_BALANCE, *};
use serde_json::Value;
use tokio::{net::TcpListener, task::block_in_place};

use crate::fixture::{Cluster, MIRROR, create_transfer, create_update_id, retry_while_behind};

/// Saves each operation in a checkpoint of its own, and waits until the mirror has a later one.
async fn save_operations(cluster: &Cluster, operations: &[(u64, Operation)]) -> Vec<Receipt> {
    let (client, mirror) = (cluster.create_client(), cluster.connect_to(MIRROR));
    let mut receipts = Vec::new();
    for (&(payer, operation), nonce) in operations.iter().zip(0..) {
        let update = cluster.ledger.sign_update(create_update_id(payer, nonce), operation, b"=1");
        receipts.push(client.submit(&[update]).await.remove(0).unwrap());
    }
    let next = receipts.last().unwrap().checkpoint.next();
    retry_while_behind(|| mirror.get_checkpoint(next)).await;
    receipts
}

/// Starts a proxy that passes the path and the body of each reply of `mirror` to `alter_body`.
async fn start_proxy(mirror: Url, alter_body: fn(&str, &mut Vec<u8>)) -> String {
    let forward_request = async move |request: Request| {
        let (parts, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let url = mirror.join(&parts.uri.to_string()).unwrap();
        let request = reqwest::Client::new().request(parts.method, url).headers(parts.headers);
        let reply = request.body(body).send().await.unwrap();
        let (status, mut body) = (reply.status(), reply.bytes().await.unwrap().to_vec());
        if status == StatusCode::OK {
            alter_body(parts.uri.path(), &mut body);
        }
        (status, body)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    url
}

fn verify_text(cluster: &Cluster, text: &str, arguments: &str) -> Result<String, String> {
    fs::write(cluster.directory.path().join("proof.jsonl"), text).unwrap();
    cluster.run_command(&format!("verify {arguments}proof.jsonl"))
}

fn remove_lines(text: &str, indexes: &[usize]) -> String {
    let lines = text.split_inclusive('\n').enumerate();
    lines.filter(|(index, _)| !indexes.contains(index)).map(|(_, line)| line).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn mirror_exports_equal_those_of_its_directory_and_verify_offline() {
    let mut cluster = Cluster::start();
    let key = SecretKey::from_seed([1; 32]).public_key();
    let operations = [
        (0, Operation::OpenAccount { key }),
        (1, create_transfer(100, 7)),
        (2, create_transfer(1, 3)),
    ];
    let receipts = save_operations(&cluster, &operations).await;
    let [second, third] = [1, 2].map(|index| receipts[index].checkpoint);
    let url = cluster.get_url(MIRROR);
    let flip_last_bit = |path: &str, body: &mut Vec<u8>| {
        if ["/balances/", "/keys/", "/chunks/", "/window"].iter().any(|part| path.contains(part)) {
            *body.last_mut().unwrap() ^= 1;
        }
    };
    let liar = start_proxy(url.clone(), flip_last_bit).await;
    let header = cluster.connect_to(MIRROR).get_checkpoint(second).await.unwrap().header;

    block_in_place(|| {
        for command in [
            format!("export balances --as-of {second}"),
            format!("export balances --at {}", header.timestamp_ms),
            format!("export updates --through {third}"),
            format!("export updates --from {third} --through {third}"),
            format!("verify --through {third}"),
            format!("verify --from {third} --through {third}"),
        ] {
            let output = cluster.run_read(&format!("{command} {liar},{url}"));
            assert_eq!(
                Ok(&output),
                cluster.run_command(&format!("{command} mirror-0/data")).as_ref()
            );
            let error = cluster.run_command(&format!("{command} {liar}")).unwrap_err();
            assert!(
                error.contains("failed verification") || error.contains("is behind"),
                "{error}"
            );
        }
    });
    let text =
        cluster.run_read(&format!("export balances {url} --at {} --proof", header.timestamp_ms));
    let stream = cluster.run_read(&format!("stream --from {second} --through {third} --verify"));
    let filtered =
        cluster.run_read(&format!("stream --from 1 --through {third} --accounts 2 --verify"));
    cluster.interrupt();

    let verify_text = |text: &str| verify_text(&cluster, text, "");
    let output = verify_text(&text).unwrap();
    assert!(
        output.starts_with(&format!("verified balances at checkpoint {second} of")),
        "{output}"
    );
    assert!(output.contains("(the last before ") && output.contains("101 accounts"), "{output}");
    assert!(text.ends_with("\"account\":100,\"balance\":\"7\"}\n"), "{text}");
    assert_eq!(verify_text(&format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))), Ok(output));
    for (altered, expected) in [
        (text.replace("\"7\"", "\"8\""), "a balance does not match"),
        (remove_lines(&text, &[101]), "100 accounts, but checkpoint"),
        (remove_lines(&text, &[5]), "line 6: invalid row: expected account 4"),
        (remove_lines(&text, &[0]), "line 1: invalid line of a proof file"),
        (text.replacen("\"timestamp_ms\":1", "\"timestamp_ms\":2", 1), "timestamp_ms does not"),
        (stream.repeat(2), "expected checkpoint"),
        (stream.replace("\"amount\":\"7\"", "\"amount\":\"8\""), "update does not match"),
    ] {
        let error = verify_text(&altered).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    assert!(verify_text(&stream).unwrap().contains("\nproven: that no update is missing"));
    assert!(verify_text(&filtered).unwrap().contains("not proven: anything about the 2 other"));
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reports_the_ids_that_a_mirror_hides_with_a_false_oldest_checkpoint() {
    let cluster = Cluster::start();
    let last = save_operations(&cluster, &[(1, create_transfer(2, 1))]).await[0].checkpoint.next();
    let claim_pruning = |path: &str, body: &mut Vec<u8>| match path {
        "/v1/checkpoints/1" => body.clear(),
        "/v1/balances" => {
            let mut reply: BalancesReply = serde_json::from_slice(body).unwrap();
            reply.context.oldest_checkpoint = Some(CheckpointNumber(u64::MAX));
            *body = serde_json::to_vec(&reply).unwrap();
        }
        _ => {}
    };
    let liar = start_proxy(cluster.get_url(MIRROR), claim_pruning).await;
    let command = format!("verify {liar} --from {last} --through {last}");
    let output = block_in_place(|| cluster.run_read(&command));
    let expected = format!("repeats an ID of the pruned checkpoints through {}", last.previous());
    assert!(output.contains(&expected), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_is_complete_only_if_the_history_proves_it() {
    let cluster = Cluster::start();
    // The second and third cancel. The last two are outside the history and the period.
    let transfers =
        [(1, 2, 10), (1, 2, 4), (2, 3, 4), (2, 3, u64::MAX), (3, 2, u64::MAX), (1, 2, 1)];
    let operations =
        transfers.map(|(payer, payee, amount)| (payer, create_transfer(payee, amount)));
    let receipts = save_operations(&cluster, &operations).await;
    let url = cluster.get_url(MIRROR);
    let omit_first_entry = |path: &str, body: &mut Vec<u8>| {
        if path.ends_with("/history") {
            let mut page: HistoryReply = serde_json::from_slice(body).unwrap();
            page.entries.remove(0);
            page.proofs.remove(0);
            *body = serde_json::to_vec(&page).unwrap();
        }
    };
    let liar = start_proxy(url.clone(), omit_first_entry).await;
    let query = HistoryQuery { order: Some(HistoryOrder::Desc), ..HistoryQuery::default() };
    let (mirror, eras) = (cluster.connect_to(MIRROR), &cluster.ledger.eras);
    let page = retry_while_behind(|| mirror.get_verified_history(AccountId(2), query, eras)).await;
    assert_eq!((page.entries.len(), page.proofs.len()), (5, 5));
    assert!(page.verify(HistoryQuery::default(), eras).is_err());

    let command = format!("export statement --account 2 --through {}", receipts[4].checkpoint);
    let csv = block_in_place(|| {
        let error = cluster.run_command(&format!("{command} {liar}")).unwrap_err();
        assert!(error.contains("one is missing") || error.contains("is behind"), "{error}");
        cluster.run_read(&format!("{command} {liar},{url}"))
    });
    let list_balances = |csv: &str| {
        let rows = csv.lines().skip(1).map(|row| row.rsplit(',').next().unwrap().parse::<u64>());
        Vec::from_iter(rows.map(|balance| balance.unwrap() - INITIAL_BALANCE))
    };
    assert_eq!(list_balances(&csv), [0, 10, 14, 10, 10, 10]);
    let [since, until] = [3, 2].map(|index| page.entries[index].timestamp_ms);
    let period = format!("export statement {url} --account 2 --since {since} --until {until}");
    assert_eq!(list_balances(&cluster.run_read(&period)), [10, 14, 10, 10]);
    let output =
        verify_text(&cluster, &cluster.run_read(&format!("{period} --proof")), "").unwrap();
    assert_eq!(output.matches("(the last before ").count(), 2, "{output}");

    let text = cluster.run_read(&format!("{command} {url} --proof"));
    let output = verify_text(&cluster, &text, "").unwrap();
    assert!(output.contains("\n4 entries: received 14, paid 4\n"), "{output}");
    assert!(output.contains("\nnot proven: that no entries are missing"), "{output}");
    let output = verify_text(&cluster, &text, &format!("{url} --statement ")).unwrap();
    assert!(output.contains("\nproven: that no entry is missing"), "{output}");

    let incomplete = remove_lines(&text, &[2, 3]);
    assert!(verify_text(&cluster, &incomplete, "").unwrap().contains("\nnot proven: "));
    let error = verify_text(&cluster, &incomplete, "mirror-0/data --statement ").unwrap_err();
    assert!(error.contains(&format!("omits update {}", receipts[1].id)), "{error}");
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let other_account = cluster.run_read(&format!("export statement {url} --account 1 --proof"));
    let longer = cluster.run_read(&format!("export statement {url} --account 2 --proof"));
    let mut closing: Value = serde_json::from_str(lines[5]).unwrap();
    closing["balance"] = "5".into();
    for (altered, expected) in [
        (remove_lines(&text, &[1]), "line 2: invalid statement: the entries give balance"),
        (remove_lines(&text, &[3, 4]), "one is missing"),
        (remove_lines(&text, &[5]), "its closing line is missing"),
        (remove_lines(&text, &[0]), "its opening line is missing"),
        ([&lines[..5], &lines[4..]].concat().concat(), "is repeated"),
        (lines[..5].concat() + longer.split_inclusive('\n').nth(5).unwrap() + lines[5], "period"),
        (lines[..5].concat() + other_account.lines().last().unwrap(), "the closing account"),
        (format!("{}{closing}", lines[..5].concat()), "the balance does not match"),
    ] {
        let error = verify_text(&cluster, &altered, "").unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_accept_the_present_and_a_time_before_the_first_checkpoint() {
    let cluster = Cluster::start();
    let (url, mirror) = (cluster.get_url(MIRROR), cluster.connect_to(MIRROR));
    let first = retry_while_behind(|| mirror.get_checkpoint(CheckpointNumber(1))).await.header;
    save_operations(&cluster, &[(1, create_transfer(2, 7))]).await;

    let command = format!("export statement {url} --account 2");
    let csv = cluster.run_read(&format!("{command} --since {}", first.timestamp_ms));
    let kinds = csv.lines().map(|row| row.split(',').next().unwrap());
    assert!(kinds.eq(["kind", "opening", "transfer", "closing"]), "{csv}");
    let future_ms = read_unix_ms() + 3_600_000;
    let error = cluster.run_command(&format!("{command} --since {future_ms}")).unwrap_err();
    assert!(error.contains("is in the future"), "{error}");

    let csv = cluster.run_read(&format!("export balances {url} --at {}", read_unix_ms()));
    assert!(csv.contains(&format!(",2,{}\n", INITIAL_BALANCE + 7)), "{csv}");
}
