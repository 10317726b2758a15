//! Clients that hold a node's buffers or threads.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use quorumsync::testnet::Layout;
use quorumsync_client::{
    Subscription,
    api::{Consistency, ErrorCode, StreamEvent, StreamQuery},
};
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::TestLedger, *};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use crate::fixture::{
    AUTHORITY, Cluster, MIRROR, TIMEOUT, create_node_command, create_transfer, create_update_id,
    initialize_nodes, limit_to_one_http_thread, retry_while_behind, wait_until_ready,
};

/// Sends `request`, and reads only the status code of the reply.
async fn read_status_code(address: SocketAddr, request: &str) -> (u16, TcpStream) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = *b"HTTP/1.1 000";
    timeout(TIMEOUT / 2, stream.read_exact(&mut status_line)).await.unwrap().unwrap();
    (str::from_utf8(&status_line[9..]).unwrap().parse().unwrap(), stream)
}

#[tokio::test]
async fn a_header_may_hold_the_longest_account_list_but_not_32_kib() {
    let cluster = Cluster::start();
    let (mirror, first) = (cluster.connect_to(MIRROR), Consistency::AtLeast(CheckpointNumber(1)));
    retry_while_behind(|| mirror.get_balance(AccountId(1), first)).await;
    let address = cluster.load_settings(MIRROR).http_address;
    let accounts = vec![u64::MAX.to_string(); 1_000].join("%2C");
    let request = format!("GET /v1/checkpoints/stream?from=1&accounts={accounts} HTTP/1.1\r\n\r\n");
    assert_eq!(read_status_code(address, &request).await.0, 200);
    let unfinished_request = format!("{:x<32768}", "GET /livez HTTP/1.1\r\nPadding: ");
    assert_eq!(read_status_code(address, &unfinished_request).await.0, 431);
}

#[tokio::test]
async fn unread_replies_count_against_their_client_until_it_disconnects() {
    let cluster = Cluster::start();
    let memo = [0; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let updates = Vec::from_iter((0..1_000).map(|nonce| {
        cluster.ledger.sign_update(create_update_id(1, nonce), create_transfer(2, 1), &memo)
    }));
    assert!(cluster.create_client().submit(&updates).await.iter().all(Result::is_ok));
    let mirror = cluster.connect_to(MIRROR);
    retry_while_behind(|| mirror.get_balance(AccountId(1), Consistency::Current)).await;

    // Each reply has over 5 MiB, more than the sockets buffer. One client may hold 256 MiB.
    let request = "GET /v1/accounts/1/history?at_least=1&limit=1000 HTTP/1.1\r\n\r\n";
    let address = cluster.load_settings(MIRROR).http_address;
    let mut replies = Vec::new();
    for _ in 0..52 {
        replies.push(read_status_code(address, request).await);
    }
    assert_eq!([replies[40].0, replies[51].0], [200, 429]);
    mirror.get_status().await.unwrap();

    drop(replies);
    let retry = async { while read_status_code(address, request).await.0 != 200 {} };
    timeout(TIMEOUT, retry).await.expect("the closed connections kept their permits");
}

#[tokio::test]
async fn batches_of_proofs_do_not_delay_a_health_check_on_the_same_thread() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(1, 1, 200_000)).unwrap();
    let nodes = [AUTHORITY, MIRROR];
    let ([_, url], _ports) =
        initialize_nodes(&layout, nodes.map(|node| (node, StorageSettings::default())));
    let settings = limit_to_one_http_thread(&layout);
    let _processes = nodes.map(|node| create_node_command(&layout, node).spawn().unwrap());
    wait_until_ready(&url).await;

    // Each account is in a leaf of its own, so a reply has 1.4 MB.
    let accounts = Vec::from_iter((0..1_000).map(|index| index * 199));
    let body = serde_json::json!({ "accounts": accounts }).to_string();
    let request = format!(
        "POST /v1/balances?at_least=1&proof=true HTTP/1.1\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut connections = Vec::new();
    for _ in 0..400 {
        connections.push(TcpStream::connect(settings.http_address).await.unwrap());
    }
    let check_liveness = async || {
        let reply = read_status_code(settings.http_address, "GET /livez HTTP/1.1\r\n\r\n").await;
        assert_eq!(reply.0, 200);
    };
    // The mirror has then accepted them all.
    check_liveness().await;
    let started_at = Instant::now();
    for connection in &mut connections {
        connection.write_all(request.as_bytes()).await.unwrap();
    }
    let mut max_latency = Duration::ZERO;
    let check_health = async {
        loop {
            let sent_at = Instant::now();
            check_liveness().await;
            max_latency = max_latency.max(sent_at.elapsed());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let read_replies = connections.iter_mut().map(|connection| connection.read_u8());
    tokio::select! {
        result = futures::future::try_join_all(read_replies) => drop(result.unwrap()),
        () = check_health => {}
    }
    // A ratio holds on any machine: the check must not wait for a part of the batches.
    let duration = started_at.elapsed();
    assert!(max_latency < duration / 4, "/livez took {max_latency:?} of {duration:?}");
}

#[tokio::test]
async fn stream_that_falls_behind_is_told_where_to_resume() {
    let cluster = Cluster::start();
    let (mirror, client) = (cluster.connect_to(MIRROR), cluster.create_client());
    retry_while_behind(|| mirror.get_checkpoint(CheckpointNumber(1))).await;
    let address = cluster.load_settings(MIRROR).http_address;
    let request = "GET /v1/checkpoints/stream?from=1 HTTP/1.0\r\n\r\n";
    let (_, mut unread_stream) = read_status_code(address, request).await;
    let query = StreamQuery { from: 1, accounts: None, proof: false };
    let mut subscription = Subscription::new(mirror, cluster.ledger.eras.clone(), query);

    // These lines have more bytes than the sockets buffer.
    let memo = [0; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let updates = Vec::from_iter((0..500).map(|nonce| {
        cluster.ledger.sign_update(create_update_id(1, nonce), create_transfer(2, 1), &memo)
    }));
    let numbers =
        client.submit(&updates).await.into_iter().map(|result| result.unwrap().checkpoint);
    let mut expected = Vec::new();
    for _ in 0..numbers.max().unwrap().0 + 45 {
        expected.push(StreamEvent::Checkpoint(subscription.receive_checkpoint().await.unwrap()));
    }

    let mut text = String::new();
    timeout(TIMEOUT, unread_stream.read_to_string(&mut text)).await.unwrap().unwrap();
    let lines = text.split_once("\r\n\r\n").unwrap().1.lines();
    let mut events = Vec::from_iter(lines.map(|line| serde_json::from_str(line).unwrap()));
    let Some(StreamEvent::Error(error)) = events.pop() else { panic!("the stream has no error") };
    assert_eq!(error.code, ErrorCode::RateLimited);
    assert!(error.message.ends_with(&format!("resume with from={}", events.len() + 1)), "{error}");
    assert!(events == expected[..events.len()]);
}
