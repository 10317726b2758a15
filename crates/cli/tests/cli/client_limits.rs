//! Clients that hold a node's buffers.

use std::net::SocketAddr;

use quorumsync_client::api::Consistency;
use quorumsync_types::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use crate::fixture::{
    Cluster, MIRROR, TIMEOUT, create_transfer, create_update_id, retry_while_behind,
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
