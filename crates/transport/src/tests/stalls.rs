//! Which connections are replaced, and which are kept.

use quorumsync_types::{CheckpointNumber, Lane, SyncMessage};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    proxy::{Mode::*, Modes, TestProxy},
    *,
};
use crate::{
    frame::Frame,
    handshake::Authenticator,
    liveness::{HEARTBEAT_INTERVAL, HEARTBEATS_UNTIL_IDLE, STALL_TIMEOUT},
};

/// Returns [`SERVER`], a node that dials it through a proxy, and that proxy.
async fn start_proxied_pair(node: NodeId, first_modes: Modes) -> (TestNode, TestNode, TestProxy) {
    let ledger = create_ledger();
    let [server, client] = [SERVER, node].map(|node| TestNode::start(&ledger, node));
    let proxy = TestProxy::start(&server, first_modes).await;
    client.transport.set_address(SERVER, proxy.address.to_string());
    (server, client, proxy)
}

fn create_large_message(byte_count: usize) -> Message {
    Message::Sync(SyncMessage::Sketch {
        checkpoint: CheckpointNumber(1),
        cells: std::iter::repeat_n(7, byte_count).collect(),
    })
}

/// Repeats a message until `server` receives it, and then sends it back once.
async fn exchange_message(client: &mut TestNode, server: &mut TestNode, lane: Lane) {
    // After a slow handshake, a repetition from the previous exchange may still be queued.
    let expected = Message::Sync(SyncMessage::AckRequest { lane, nonce: rand::random() });
    let mut timer = tokio::time::interval(Duration::from_millis(300));
    let Envelope { sender, message, .. } = {
        let mut receive = std::pin::pin!(async {
            loop {
                let envelope = server.receive_envelope().await;
                if envelope.message == expected {
                    break envelope;
                }
            }
        });
        loop {
            tokio::select! {
                envelope = &mut receive => break envelope,
                _ = timer.tick() => client.transport.send(SERVER, expected.clone(), Lease::default()),
            }
        }
    };
    server.transport.send(sender, message, Lease::default());
    assert_eq!(client.receive_envelope().await.message.lane(), lane);
}

async fn assert_stall_is_repaired(node: NodeId, lane: Lane, modes: Modes) {
    let (mut server, mut client, proxy) = start_proxied_pair(node, [Forward; 2]).await;
    exchange_message(&mut client, &mut server, lane).await;
    proxy.set_modes(modes);
    // A redial may replace the listener's connection before it times out.
    while matches!(client.receive_event().await, NetworkEvent::Received(_)) {}
    while matches!(server.receive_event().await, NetworkEvent::Received(_)) {}
    exchange_message(&mut client, &mut server, lane).await;
    assert_eq!(proxy.count_connections(), 2, "{node}, {lane:?}, {modes:?}");
    assert_eq!(client.transport.get_failure(SERVER), None);
}

#[tokio::test]
async fn connection_that_stalls_in_any_direction_is_closed_on_both_sides_and_replaced() {
    let mut cases = JoinSet::new();
    for node in [MIRROR, AUTHORITY] {
        for lane in Lane::ALL {
            for modes in [[Stall, Stall], [Stall, Forward], [Forward, Stall]] {
                cases.spawn(assert_stall_is_repaired(node, lane, modes));
            }
        }
    }
    cases.join_all().await;
}

#[tokio::test]
async fn stalled_handshake_is_replaced() {
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward, Stall]).await;
    exchange_message(&mut client, &mut server, Lane::Control).await;
    assert_eq!(proxy.count_connections(), 2);
}

#[tokio::test]
async fn successive_stalls_are_reported_although_each_handshake_succeeds() {
    let (mut server, mut client, proxy) = start_proxied_pair(AUTHORITY, [Forward; 2]).await;
    exchange_message(&mut client, &mut server, Lane::Control).await;
    for _ in 0..2 {
        assert_eq!(client.transport.get_failure(SERVER), None);
        proxy.set_modes([Stall; 2]);
        while !matches!(client.receive_event().await, NetworkEvent::Connected { .. }) {}
    }
    client.expect_failure(SERVER, FailureKind::Stalled).await;
}

/// An authority reports no failure of a mirror, so only the mirror can name this cause.
#[tokio::test]
async fn successive_one_way_stalls_are_reported_by_the_sender() {
    let assert_stalls_are_reported = async |return_mode| {
        let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
        for _ in 0..2 {
            exchange_message(&mut client, &mut server, Lane::Control).await;
            assert_eq!(client.transport.get_failure(SERVER), None);
            proxy.set_modes([Stall, return_mode]);
            while matches!(client.receive_event().await, NetworkEvent::Received(_)) {}
        }
        client.send_probes_during(client.expect_failure(SERVER, FailureKind::Stalled)).await;
    };
    tokio::join!(
        assert_stalls_are_reported(Forward),
        assert_stalls_are_reported(ForwardWithClose),
        assert_stalls_are_reported(DropCloseNotify)
    );
}

/// Status names a stall when it repeats, so a report in time needs each to be noticed in time.
#[tokio::test]
#[should_panic(expected = "the sender noticed the stall after")]
async fn sender_notices_a_one_way_stall_in_time_although_the_close_is_lost() {
    let started_at = Instant::now();
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
    exchange_message(&mut client, &mut server, Lane::Control).await;
    proxy.set_modes([Stall, HideClose]);
    while !matches!(client.receive_event().await, NetworkEvent::Disconnected { .. }) {}
    let elapsed = started_at.elapsed();
    assert!(elapsed < STALL_TIMEOUT * 5 / 4, "the sender noticed the stall after {elapsed:?}");
}

#[tokio::test]
async fn idle_connection_is_kept() {
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
    exchange_message(&mut client, &mut server, Lane::Control).await;
    sleep(STALL_TIMEOUT * 3 / 2).await;
    assert_connection_was_kept([server, client], &proxy);
}

#[tokio::test]
async fn connection_with_rare_heartbeats_is_kept_unless_it_stalls() {
    let start_idle_pair = async || {
        let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
        exchange_message(&mut client, &mut server, Lane::Live).await;
        sleep(HEARTBEAT_INTERVAL * (HEARTBEATS_UNTIL_IDLE + 1)).await;
        (server, client, proxy)
    };
    let stay_idle = async {
        let (server, client, proxy) = start_idle_pair().await;
        sleep(STALL_TIMEOUT * 5 / 2).await;
        assert_connection_was_kept([server, client], &proxy);
    };
    let send_slow_record = async {
        let (mut server, client, proxy) = start_idle_pair().await;
        let message = create_large_message(1_500 * STALL_TIMEOUT.as_secs() as usize);
        proxy.set_modes([Slow; 2]);
        client.transport.send(SERVER, message.clone(), Lease::default());
        while server.receive_envelope().await.message != message {}
        assert_connection_was_kept([server, client], &proxy);
    };
    let stall = async |modes| {
        let (mut server, mut client, proxy) = start_idle_pair().await;
        proxy.set_modes(modes);
        while matches!(client.receive_event().await, NetworkEvent::Received(_)) {}
        while matches!(server.receive_event().await, NetworkEvent::Received(_)) {}
        exchange_message(&mut client, &mut server, Lane::Live).await;
        assert_eq!(proxy.count_connections(), 2, "{modes:?}");
    };
    tokio::join!(stay_idle, send_slow_record, stall([Stall; 2]), stall([Stall, Forward]));
}

#[tokio::test]
async fn connection_is_kept_while_one_record_takes_longer_than_the_timeout() {
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
    let message = create_large_message(1_500 * STALL_TIMEOUT.as_secs() as usize);
    exchange_message(&mut client, &mut server, message.lane()).await;
    proxy.set_modes([Slow; 2]);
    client.transport.send(SERVER, message.clone(), Lease::default());
    while server.receive_envelope().await.message != message {}
    assert_connection_was_kept([server, client], &proxy);
}

#[tokio::test]
async fn incomplete_record_is_reported_by_one_event_at_a_time() {
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
    let message = create_large_message(2_000);
    exchange_message(&mut client, &mut server, message.lane()).await;
    proxy.set_modes([Slow; 2]);
    client.transport.send(SERVER, message.clone(), Lease::default());
    let mut reports = Vec::new();
    loop {
        match server.receive_any_event().await {
            NetworkEvent::Received(envelope) if envelope.message == message => break,
            NetworkEvent::Received(_) => {}
            event => reports.push(event),
        }
    }
    assert!(
        matches!(reports[..], [NetworkEvent::Receiving { peer: MIRROR, byte_count: 1..2_000, .. }]),
        "{reports:?}"
    );
}

#[tokio::test]
async fn connection_is_kept_while_its_receiver_applies_backpressure() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = TestNode::start_client(&ledger, MIRROR, &server);
    // More than the receive budget and both sockets hold.
    let (message, message_count, guard) = (create_large_message(3 << 20), 10, Arc::new(()));
    for _ in 0..message_count {
        client.transport.send(SERVER, message.clone(), Lease::new(guard.clone()));
    }
    let first_envelope = server.receive_envelope().await;
    sleep(STALL_TIMEOUT * 3 / 2).await;
    assert!(Arc::strong_count(&guard) > 1, "the sender was not blocked");
    drop(first_envelope);
    for _ in 1..message_count {
        assert!(matches!(server.receive_event().await, NetworkEvent::Received(_)));
    }
}

#[tokio::test]
async fn pause_of_this_process_closes_no_connection() {
    let (mut server, mut client, proxy) = start_proxied_pair(MIRROR, [Forward; 2]).await;
    exchange_message(&mut client, &mut server, Lane::Control).await;
    // The runtime has one thread, so this pauses both nodes, and no heartbeat waits in a socket.
    std::thread::sleep(STALL_TIMEOUT * 3 / 2);
    sleep(HEARTBEAT_INTERVAL).await;
    assert_connection_was_kept([server, client], &proxy);
}

fn assert_connection_was_kept(nodes: [TestNode; 2], proxy: &TestProxy) {
    assert_eq!(proxy.count_connections(), 1);
    for mut node in nodes {
        while let Ok(event) = node.events.try_recv() {
            assert!(matches!(event, NetworkEvent::Received(_)), "{event:?}");
        }
    }
}

#[tokio::test]
async fn heartbeats_are_read_at_a_limited_rate() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = Authenticator::new(&ledger.derive_identity(MIRROR), ledger.eras).unwrap();
    let stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
    let (mut stream, _) = client.connect(stream, SERVER, Lane::Control).await.unwrap();
    let [heartbeat, probe] =
        [Frame::create_heartbeat(), Frame::encode(&Message::Probe { nonce: 1 })]
            .map(|frame| frame.as_slices().concat());
    let sent_at = Instant::now();
    stream.write_all(&[heartbeat.repeat(160), probe].concat()).await.unwrap();
    stream.flush().await.unwrap();
    server.expect_probe(MIRROR, 1).await;
    assert!(sent_at.elapsed() >= Duration::from_millis(500));
}
