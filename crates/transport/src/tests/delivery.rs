use quorumsync_types::{CheckpointNumber, Lane, SyncMessage};

use super::*;
use crate::LaneLimits;

const LIMITS: LaneLimits = LaneLimits::new(MIRROR, Lane::Control);

#[tokio::test]
async fn messages_of_any_size_arrive_in_order_and_replies_need_no_address() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let mut client = TestNode::start_client(&ledger, MIRROR, &server);
    let messages = [0, 1, 16_384, 3 << 20, 7, 200_000, 2 << 20, 1 << 20, 9].map(|byte_count| {
        let cells = (0..byte_count).map(|index| (index % 251) as u8).collect();
        Message::Sync(SyncMessage::Sketch { checkpoint: CheckpointNumber(1), cells })
    });
    for message in &messages {
        client.transport.multicast(&[SERVER], message.clone());
    }
    for expected in messages {
        let Envelope { sender, message, .. } = server.receive_envelope().await;
        server.transport.send(sender, message, Lease::default());
        assert!(client.receive_envelope().await.message == expected);
    }
}

#[tokio::test]
async fn held_leases_stall_only_their_own_sender_and_lane() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let [flooder, other] =
        [MIRROR, AUTHORITY].map(|node| TestNode::start_client(&ledger, node, &server));
    let max_lease_count = (LIMITS.receive_budget / LIMITS.compute_receive_cost(0)) as u64;
    (0..2 * max_lease_count).for_each(|nonce| flooder.send_probe(SERVER, nonce));
    let mut leases = Vec::new();
    for nonce in 0..max_lease_count {
        leases.push(server.expect_probe(MIRROR, nonce).await);
    }

    other.send_probe(SERVER, 0);
    server.expect_probe(AUTHORITY, 0).await;
    let live_message = Message::Sync(SyncMessage::SketchOffer(Default::default()));
    flooder.transport.send(SERVER, live_message.clone(), Lease::default());
    assert_eq!(server.receive_envelope().await.message, live_message);

    drop(leases);
    for nonce in max_lease_count..2 * max_lease_count {
        server.expect_probe(MIRROR, nonce).await;
    }
}

#[tokio::test]
async fn full_send_queue_drops_new_messages_and_releases_every_lease() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = TestNode::start_client(&ledger, MIRROR, &server);
    let (capacity, guard) = (LIMITS.send_budget / LaneLimits::compute_send_cost(0), Arc::new(()));
    // The runtime has one thread, so nothing is written before the first await.
    for nonce in 0..2 * capacity as u64 {
        client.transport.send(SERVER, Message::Probe { nonce }, Lease::new(guard.clone()));
    }
    assert_eq!(Arc::strong_count(&guard), 1 + capacity);
    for nonce in 0..capacity as u64 {
        server.expect_probe(MIRROR, nonce).await;
    }
    wait_until(|| Arc::strong_count(&guard) == 1).await;
    client.send_probe(SERVER, u64::MAX);
    server.expect_probe(MIRROR, u64::MAX).await;
}

#[tokio::test]
async fn authority_reconnects_to_a_new_process_with_nothing_to_send() {
    let ledger = create_ledger();
    let [mut old_server, new_server] = [(); 2].map(|()| TestNode::start(&ledger, SERVER));
    let mut client = TestNode::start_client(&ledger, AUTHORITY, &old_server);
    client.send_probe(SERVER, 1);
    old_server.expect_probe(AUTHORITY, 1).await;
    assert!(matches!(client.receive_event().await, NetworkEvent::Connected { .. }));

    client.transport.set_address(SERVER, new_server.transport.get_local_address().to_string());
    drop(old_server);
    assert!(matches!(client.receive_event().await, NetworkEvent::Disconnected { .. }));
    let mut server = new_server;
    let event = server.receive_event().await;
    assert!(matches!(event, NetworkEvent::Connected { peer: AUTHORITY, lane: Lane::Control }));
    server.send_probe(AUTHORITY, 2);
    client.expect_probe(SERVER, 2).await;
}

#[tokio::test]
async fn simultaneous_dials_lose_no_message() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let mut client = TestNode::start_client(&ledger, AUTHORITY, &server);
    server.transport.set_address(AUTHORITY, client.transport.get_local_address().to_string());
    for nonce in 0..50 {
        client.send_probe(SERVER, nonce);
        server.send_probe(AUTHORITY, nonce);
        server.expect_probe(AUTHORITY, nonce).await;
        client.expect_probe(SERVER, nonce).await;
    }
}
