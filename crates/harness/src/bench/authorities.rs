//! Mock authorities. They answer probes and list the mirrors, and serve no data.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    CheckpointNumber, Contact, Holdings, Message, MirrorId, NetworkEvent, NodeId, PollReply,
    SyncMessage,
};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

const SAMPLE_SIZE: usize = 32;

/// What every mock authority says.
#[derive(Clone)]
pub(super) struct MockAuthority {
    pub height: CheckpointNumber,
    /// The authorities are in the zone of the first.
    pub mirrors: Vec<(MirrorId, Contact)>,
}

/// The leases of the queued events bound the channel.
struct EventQueue(UnboundedSender<NetworkEvent>);

impl Inbound for EventQueue {
    fn deliver(&self, event: NetworkEvent) {
        // This fails only while the runtime shuts down.
        let _ = self.0.send(event);
    }
}

/// Listens under the key of `node` on a free loopback port.
pub(super) fn start_transport(
    ledger: &TestLedger,
    node: NodeId,
) -> Result<(Arc<Transport>, UnboundedReceiver<NetworkEvent>)> {
    let config = TransportConfig {
        identity: Arc::new(ledger.derive_identity(node)),
        eras: ledger.eras.clone(),
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        source_address: None,
        shared_descriptor_count: 4096,
        codec: Default::default(),
    };
    let (sender, events) = unbounded_channel();
    Ok((Transport::start(config, Arc::new(EventQueue(sender)))?, events))
}

impl MockAuthority {
    /// Listens under each authority's key until the runtime stops, and returns the addresses.
    pub(super) fn start_committee(&self, ledger: &TestLedger) -> Result<Vec<String>> {
        let start_listener = |index| {
            let (transport, mut events) = start_transport(ledger, NodeId::from(index))?;
            let (address, authority) = (transport.get_local_address().to_string(), self.clone());
            tokio::spawn(async move {
                while let Some(event) = events.recv().await {
                    if let NetworkEvent::Received(envelope) = event
                        && let Some(reply) = authority.create_reply(envelope.message)
                    {
                        transport.send(envelope.sender, reply, envelope.lease);
                    }
                }
            });
            Ok(address)
        };
        ledger.eras.get_committee().indexes().map(start_listener).collect()
    }

    fn create_reply(&self, message: Message) -> Option<Message> {
        let reply = match message {
            Message::Probe { nonce } => {
                return Some(Message::ProbeReply {
                    nonce,
                    height: self.height,
                    direct_interval_ms: 0,
                });
            }
            Message::Sync(SyncMessage::PeersRequest { .. }) => SyncMessage::Peers(
                self.mirrors.sample(&mut rand::rng(), SAMPLE_SIZE).cloned().collect(),
            ),
            Message::Sync(SyncMessage::Poll { .. }) => SyncMessage::PollReply(PollReply {
                head: None,
                era: Default::default(),
                zone: self.mirrors[0].1.zone.clone(),
                holdings: Holdings::default(),
                offenders: Vec::new(),
            }),
            Message::Sync(SyncMessage::Request(request)) => SyncMessage::Refusal(request),
            _ => return None,
        };
        Some(Message::Sync(reply))
    }
}
