use quorumsync_types::Lane;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::*;
use crate::{ConnectionError, handshake::Authenticator};

async fn dial_until_rejected(client: &TestNode) -> String {
    client.send_probe(SERVER, 1);
    client.expect_failure(SERVER, FailureKind::Mismatch).await
}

#[tokio::test]
async fn wrong_ledger_error_names_both_ids() {
    let ledgers = [create_ledger(), TestLedger::new(2, 4, 1)];
    let server = TestNode::start(&ledgers[0], SERVER);
    let reason = dial_until_rejected(&TestNode::start_client(&ledgers[1], MIRROR, &server)).await;
    for ledger in ledgers {
        assert!(reason.contains(&ledger.eras.ledger_id().to_string()), "{reason}");
    }
    assert!(server.events.is_empty());
}

#[tokio::test]
async fn peer_of_protocol_version_1_is_rejected_with_both_versions() {
    let ledger = create_ledger();
    let identity = ledger.derive_identity(SERVER);
    let mut server = Authenticator::new(&identity, ledger.eras.clone()).unwrap();
    server.protocol_versions = 1..=1;
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let client = TestNode::start(&ledger, MIRROR);
    client.transport.set_address(SERVER, listener.local_addr().unwrap().to_string());
    let accept = async { server.accept(listener.accept().await.unwrap().0, |_| Ok(())).await };
    let (result, reason) = tokio::join!(accept, dial_until_rejected(&client));
    assert!(matches!(result, Err(ConnectionError::WrongVersion { local: 1, remote: 7 })));
    assert_eq!(reason, "the peer uses peer protocol version 1, but this node uses version 7");
}

#[tokio::test]
async fn later_release_connects_while_it_shares_a_version() {
    let ledger = create_ledger();
    let create_authenticator =
        |node| Authenticator::new(&ledger.derive_identity(node), ledger.eras.clone()).unwrap();
    let (mut server, client) = (create_authenticator(SERVER), create_authenticator(MIRROR));
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    for (versions, is_compatible) in [(7..=9, true), (8..=9, false)] {
        server.protocol_versions = versions;
        let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (_, result) = tokio::join!(
            server.accept(listener.accept().await.unwrap().0, |_| Ok(())),
            client.connect(dialed, SERVER, Lane::Control)
        );
        match result {
            Err(ConnectionError::WrongVersion { local: 7, remote: 8 }) if !is_compatible => {}
            result => assert!(result.is_ok() && is_compatible, "{:?}", result.err()),
        }
    }
}

#[tokio::test]
async fn address_of_another_node_is_rejected() {
    let ledger = create_ledger();
    let other = TestNode::start(&ledger, AUTHORITY);
    let reason = dial_until_rejected(&TestNode::start_client(&ledger, MIRROR, &other)).await;
    assert_eq!(reason, format!("the address belongs to {AUTHORITY}, not to {SERVER}"));
}

#[tokio::test]
async fn credential_of_another_key_is_rejected() {
    let ledger = create_ledger();
    let create_authenticator =
        |node| Authenticator::new(&ledger.derive_identity(node), ledger.eras.clone()).unwrap();
    let (server, mut client) = (create_authenticator(SERVER), create_authenticator(MIRROR));
    client.identity = ledger.derive_identity(AUTHORITY);
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (accepted, _) = listener.accept().await.unwrap();
    let (result, _) = tokio::join!(
        server.accept(accepted, |_| Ok(())),
        client.connect(dialed, SERVER, Lane::Control)
    );
    assert!(matches!(result, Err(ConnectionError::WrongKey { claimed: AUTHORITY })));
}

#[tokio::test]
async fn unauthenticated_connections_do_not_block_a_peer() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let mut streams = Vec::new();
    for bytes in [&b""[..], b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"] {
        let mut stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        streams.push(stream);
    }
    let client = TestNode::start_client(&ledger, MIRROR, &server);
    client.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
}
