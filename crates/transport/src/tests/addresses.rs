//! Names that fail or lead to other nodes, and addresses that mirrors share.

use std::{
    future::pending,
    io,
    sync::atomic::{AtomicUsize, Ordering},
};

use parking_lot::Mutex;
use quorumsync_types::{Lane, SyncMessage};
use tokio::time::Instant;

use super::*;
use crate::shared_address::SharedAddressMonitor;

#[derive(Clone)]
enum Answer {
    Addresses(Vec<SocketAddr>),
    Error,
    Timeout,
}

/// Starts a node that dials [`SERVER`] by a name for which every look-up gets the current `answer`.
fn start_with_answer(ledger: &TestLedger, answer: &Arc<Mutex<Answer>>) -> TestNode {
    let ((sender, events), answer) = (unbounded_channel(), answer.clone());
    let name_service: crate::resolver::NameService = Box::new(move |name| {
        let answer = name.parse().map_or(answer.lock().clone(), |ip| Answer::Addresses(vec![ip]));
        Box::pin(async move {
            match answer {
                Answer::Addresses(addresses) => Ok(addresses),
                Answer::Error => Err(io::Error::other("no such name")),
                Answer::Timeout => pending().await,
            }
        })
    });
    let config = create_config(ledger, MIRROR, 64);
    let transport = Transport::start_with_name_service(config, Arc::new(sender), name_service);
    let node = TestNode { transport: transport.unwrap(), events };
    node.transport.set_address(SERVER, "server.invalid:7400".into());
    node
}

fn list_addresses<const N: usize>(nodes: [&TestNode; N]) -> Answer {
    Answer::Addresses(nodes.map(|node| node.transport.get_local_address()).into())
}

#[tokio::test]
async fn every_lane_reaches_the_last_known_address_while_look_ups_fail() {
    for outage in [Answer::Timeout, Answer::Error] {
        let ledger = create_ledger();
        let mut server = TestNode::start(&ledger, SERVER);
        let answer = Arc::new(Mutex::new(list_addresses([&server])));
        let mut client = start_with_answer(&ledger, &answer);
        client.send_probe(SERVER, 1);
        server.expect_probe(MIRROR, 1).await;

        *answer.lock() = outage;
        server.transport.disconnect(MIRROR);
        while !matches!(client.receive_event().await, NetworkEvent::Disconnected { .. }) {}
        for lane in Lane::ALL {
            let message = Message::Sync(SyncMessage::AckRequest { lane, nonce: 2 });
            client.transport.send(SERVER, message.clone(), Lease::default());
            assert_eq!(server.receive_envelope().await.message, message);
        }
        assert_eq!(client.transport.get_failure(SERVER), None);
    }
}

#[tokio::test]
async fn known_address_yields_to_a_new_answer_and_does_not_hide_a_failed_look_up() {
    let ledger = create_ledger();
    let [mut old_server, mut new_server] = [(); 2].map(|()| TestNode::start(&ledger, SERVER));
    let answer = Arc::new(Mutex::new(list_addresses([&old_server])));
    let client = start_with_answer(&ledger, &answer);
    client.send_probes_during(old_server.expect_probe(MIRROR, 0)).await;
    *answer.lock() = Answer::Error;
    drop(old_server);
    client.send_probes_during(client.expect_failure(SERVER, FailureKind::Unresolvable)).await;
    *answer.lock() = list_addresses([&new_server]);
    client.send_probes_during(new_server.expect_probe(MIRROR, 0)).await;
}

#[tokio::test]
async fn later_address_is_dialed_when_earlier_ones_belong_to_other_nodes() {
    let ledger = create_ledger();
    let [mut server, mut other] = [SERVER, AUTHORITY].map(|node| TestNode::start(&ledger, node));
    let foreign = TestNode::start(&TestLedger::new(2, 4, 1), SERVER);
    let answer = Arc::new(Mutex::new(list_addresses([&other, &foreign, &server])));
    let client = start_with_answer(&ledger, &answer);
    client.transport.set_address(AUTHORITY, other.transport.get_local_address().to_string());
    client.send_probe(AUTHORITY, 1);
    other.expect_probe(MIRROR, 1).await;

    client.send_probe(SERVER, 2);
    server.expect_probe(MIRROR, 2).await;
    assert_eq!(client.transport.get_failure(SERVER), None);
    // The misdirected connection has not replaced the one that was meant for `other`.
    client.send_probe(AUTHORITY, 3);
    assert!(matches!(other.receive_event().await, NetworkEvent::Received(_)));
}

#[derive(Default)]
struct ErrorCounter(AtomicUsize);

impl tracing::Subscriber for ErrorCounter {
    fn enabled(&self, metadata: &tracing::Metadata) -> bool {
        *metadata.level() == tracing::Level::ERROR
    }

    fn event(&self, _: &tracing::Event) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn new_span(&self, _: &tracing::span::Attributes) -> tracing::Id {
        tracing::Id::from_u64(1)
    }

    fn record(&self, _: &tracing::Id, _: &tracing::span::Record) {}
    fn record_follows_from(&self, _: &tracing::Id, _: &tracing::Id) {}
    fn enter(&self, _: &tracing::Id) {}
    fn exit(&self, _: &tracing::Id) {}
}

#[tokio::test]
async fn mirrors_that_share_an_address_are_reported_and_logged_once() {
    let (ledger, errors) = (create_ledger(), Arc::new(ErrorCounter::default()));
    // With one dispatcher, tracing asks only the subscriber of the thread that first reaches a call
    // site, which may be another test's, and caches that the site is disabled.
    let _second_dispatcher = tracing::Dispatch::new(ErrorCounter::default());
    let _guard = tracing::subscriber::set_default(errors.clone());
    let [node, owner] = [0, 1].map(|id| TestNode::start(&ledger, MirrorId(id).into()));
    let address = owner.transport.get_local_address().to_string();
    node.transport.set_advertised_address(address.clone());
    node.transport.set_address(MirrorId(2).into(), "127.0.0.1:1".into());
    assert_eq!(node.transport.find_peer_with_same_address(), None);
    // Discovery removes a silent peer, and adds it again later.
    for peer in (2..12).chain(2..12).map(|id| NodeId::from(MirrorId(id))) {
        node.transport.set_address(peer, address.clone());
        node.send_probe(peer, 1);
        node.expect_failure(peer, FailureKind::Mismatch).await;
        node.transport.disconnect(peer);
        assert_eq!(node.transport.find_peer_with_same_address(), Some(peer));
    }
    assert_eq!(errors.0.load(Ordering::Relaxed), 1);
}

#[test]
fn report_of_a_shared_address_ends_when_it_does_not_recur() {
    let (mut monitor, now) = (SharedAddressMonitor::default(), Instant::now());
    monitor.advertised_address = Some("mirror:7400".into());
    monitor.record_address(now, MIRROR, "mirror:7400");
    assert_eq!(monitor.find_peer(now + Duration::from_secs(299)), Some(MIRROR));
    assert_eq!(monitor.find_peer(now + Duration::from_secs(300)), None);
}
