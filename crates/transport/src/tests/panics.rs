//! A panic in a connection's task.

use super::*;

const FATAL_NONCE: u64 = 13;

struct PanickingInbound(UnboundedSender<NetworkEvent>);

impl Inbound for PanickingInbound {
    fn deliver(&self, event: NetworkEvent) {
        if let NetworkEvent::Received(envelope) = &event {
            assert_ne!(envelope.message, Message::Probe { nonce: FATAL_NONCE });
        }
        self.0.deliver(event);
    }
}

#[tokio::test]
async fn link_reconnects_after_a_panic_on_a_received_message() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let (sender, events) = unbounded_channel();
    let config = create_config(&ledger, MIRROR, 1024);
    let transport = Transport::start(config, Arc::new(PanickingInbound(sender))).unwrap();
    transport.set_address(SERVER, server.transport.get_local_address().to_string());
    let mut client = TestNode { transport, events };
    client.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    assert!(matches!(client.receive_event().await, NetworkEvent::Connected { .. }));

    server.send_probe(MIRROR, FATAL_NONCE);
    assert!(matches!(client.receive_event().await, NetworkEvent::Disconnected { .. }));
    client.send_probe(SERVER, 2);
    server.expect_probe(MIRROR, 2).await;
}
