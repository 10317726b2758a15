//! Peers that connect to a real node and send it one message.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use quorumsync::testnet::Layout;
use quorumsync_node::Settings;
use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::{Lease, Message, NetworkEvent, NodeId};

use crate::fixture::AUTHORITY;

struct IgnoringInbound;

impl Inbound for IgnoringInbound {
    fn deliver(&self, _event: NetworkEvent) {}
}

/// Sends `message` to [`AUTHORITY`] ten times a second, in the name of each of `senders`.
pub async fn send_repeatedly(layout: &Layout, senders: &[NodeId], message: Message) -> ! {
    let address = Settings::load(&layout.get_settings_path(AUTHORITY)).unwrap().peer_address;
    let start_transport = |&sender: &NodeId| {
        let config = TransportConfig {
            identity: layout.ledger().derive_identity(sender).into(),
            eras: layout.ledger().eras.clone(),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            source_address: None,
            shared_descriptor_count: 64,
            codec: Default::default(),
        };
        let transport = Transport::start(config, Arc::new(IgnoringInbound)).unwrap();
        transport.set_address(AUTHORITY, address.to_string());
        transport
    };
    let transports: Vec<_> = senders.iter().map(start_transport).collect();
    loop {
        for transport in &transports {
            transport.send(AUTHORITY, message.clone(), Lease::default());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
