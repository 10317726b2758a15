//! Tests over loopback. They are inside the crate so that a peer can authenticate and then send
//! arbitrary bytes.

mod addresses;
mod authentication;
mod delivery;
mod descriptors;
mod duplicates;
mod eras;
mod failures;
mod frames;
mod lifecycle;
mod packing;
mod panics;
mod proxy;
mod records;
mod roles;
mod stalls;

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, Envelope, Lease, Message, MirrorId, NetworkEvent, NodeId, testing::TestLedger,
};
use quorumsync_wire::Codec;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{FailureKind, Inbound, Outbound, Transport, TransportConfig};

const SERVER: NodeId = NodeId::Authority(AuthorityIndex(0));
const AUTHORITY: NodeId = NodeId::Authority(AuthorityIndex(1));
const MIRROR: NodeId = NodeId::Mirror(MirrorId(0));
const TIMEOUT: Duration = Duration::from_secs(60);

impl Inbound for UnboundedSender<NetworkEvent> {
    fn deliver(&self, event: NetworkEvent) {
        let _ = self.send(event);
    }
}

struct TestNode {
    transport: Arc<Transport>,
    events: UnboundedReceiver<NetworkEvent>,
}

impl TestNode {
    fn start(ledger: &TestLedger, node: NodeId) -> Self {
        Self::start_with_descriptors(ledger, node, 1024)
    }

    fn start_with_descriptors(
        ledger: &TestLedger,
        node: NodeId,
        shared_descriptor_count: usize,
    ) -> Self {
        let (sender, events) = unbounded_channel();
        let config = create_config(ledger, node, shared_descriptor_count);
        Self { transport: Transport::start(config, Arc::new(sender)).unwrap(), events }
    }

    /// Starts a node that dials `server` as [`SERVER`].
    fn start_client(ledger: &TestLedger, node: NodeId, server: &Self) -> Self {
        let client = Self::start(ledger, node);
        client.transport.set_address(SERVER, server.transport.get_local_address().to_string());
        client
    }

    fn send_probe(&self, recipient: NodeId, nonce: u64) {
        self.transport.send(recipient, Message::Probe { nonce }, Lease::default());
    }

    /// Waits until this node reports a failure of `peer`, and returns its detail.
    async fn expect_failure(&self, peer: NodeId, expected: FailureKind) -> String {
        wait_until(|| self.transport.get_failure(peer).is_some()).await;
        let failure = self.transport.get_failure(peer).unwrap();
        assert_eq!(failure.kind, expected, "{}", failure.detail);
        failure.detail
    }

    /// Sends probes to [`SERVER`] at a mirror's pace until `task` completes.
    async fn send_probes_during<T>(&self, task: impl Future<Output = T>) -> T {
        let (mut task, mut timer) =
            (std::pin::pin!(task), tokio::time::interval(Duration::from_millis(300)));
        loop {
            tokio::select! {
                output = &mut task => return output,
                _ = timer.tick() => self.send_probe(SERVER, 0),
            }
        }
    }

    /// Skips the reports of incomplete messages, which a busy machine can cause at any time.
    async fn receive_event(&mut self) -> NetworkEvent {
        loop {
            match self.receive_any_event().await {
                NetworkEvent::Receiving { .. } => {}
                event => return event,
            }
        }
    }

    async fn receive_any_event(&mut self) -> NetworkEvent {
        tokio::time::timeout(TIMEOUT, self.events.recv()).await.expect("no event arrived").unwrap()
    }

    async fn receive_envelope(&mut self) -> Envelope {
        loop {
            if let NetworkEvent::Received(envelope) = self.receive_event().await {
                return envelope;
            }
        }
    }

    async fn expect_probe(&mut self, sender: NodeId, nonce: u64) -> Lease {
        let envelope = self.receive_envelope().await;
        assert_eq!((envelope.sender, envelope.message), (sender, Message::Probe { nonce }));
        envelope.lease
    }
}

fn create_config(
    ledger: &TestLedger,
    node: NodeId,
    shared_descriptor_count: usize,
) -> TransportConfig {
    TransportConfig {
        identity: Arc::new(ledger.derive_identity(node)),
        eras: ledger.eras.clone(),
        listen_address: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)),
        source_address: None,
        shared_descriptor_count,
        codec: Codec::default(),
    }
}

fn create_ledger() -> TestLedger {
    TestLedger::new(1, 4, 1)
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_condition).await.expect("the condition stayed false");
}
