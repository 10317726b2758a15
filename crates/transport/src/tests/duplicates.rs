//! Two processes with the identity of one mirror.

use super::*;

/// Returns [`SERVER`], and the older and the newer process of [`MIRROR`].
fn start_nodes() -> [TestNode; 3] {
    let ledger = create_ledger();
    let server = TestNode::start(&ledger, SERVER);
    let [older, newer] = [(); 2].map(|()| TestNode::start_client(&ledger, MIRROR, &server));
    [server, older, newer]
}

#[tokio::test]
async fn newer_process_is_refused_until_the_older_one_stops() {
    let [mut server, mut older, newer] = start_nodes();
    older.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    let failure = newer.expect_failure(SERVER, FailureKind::DuplicateIdentity);
    let detail = newer.send_probes_during(failure).await;
    assert!(detail.ends_with("is connected from 127.0.0.1"), "{detail}");
    assert!(server.events.is_empty());
    server.send_probe(MIRROR, 2);
    older.expect_probe(SERVER, 2).await;

    drop(older);
    newer.send_probes_during(server.expect_probe(MIRROR, 0)).await;
    assert_eq!(newer.transport.get_failure(SERVER), None);
}

#[tokio::test]
async fn older_process_replaces_a_newer_one_on_every_lane() {
    let [mut server, older, mut newer] = start_nodes();
    let live_message = Message::Sync(quorumsync_types::SyncMessage::Subscribe(None));
    newer.transport.send(SERVER, live_message, Lease::default());
    server.receive_envelope().await;
    older.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    while !matches!(newer.receive_event().await, NetworkEvent::Disconnected { .. }) {}
}
