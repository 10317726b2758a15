//! A node's listener and its links to all peers.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use parking_lot::Mutex;
use quorumsync_types::{Committee, Identity, Lane, Lease, Message, MirrorId, NodeId};
use tokio::task::AbortHandle;
use tokio_util::sync::CancellationToken;

use crate::{
    ConnectionError, Inbound, Outbound, TransportError, bind_listener, dialer::run_dialer,
    frame::Frame, handshake::Authenticator, link::Link, listener::run_listener,
};

pub struct TransportConfig {
    pub identity: Arc<Identity>,
    pub committee: Arc<Committee>,
    pub listen_address: SocketAddr,
    /// The local address of outgoing connections; by default the operating system chooses.
    pub source_address: Option<IpAddr>,
}

/// The TCP implementation of [`Outbound`]. Dropping it closes the listener and all connections.
pub struct Transport {
    endpoint: Arc<Endpoint>,
    local_address: SocketAddr,
}

impl Transport {
    /// Starts listening. Must be called inside a tokio runtime, on which all connections then run.
    pub fn start(
        config: TransportConfig,
        inbound: Arc<dyn Inbound>,
    ) -> Result<Arc<Self>, TransportError> {
        let address = config.listen_address;
        let (local_address, listener) = bind_listener(address)
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|error| TransportError::Listen { address, error })?;
        let endpoint = Arc::new(Endpoint {
            authenticator: Authenticator::new(&config.identity, config.committee)?,
            inbound,
            source_address: config.source_address,
            node_id: config.identity.node_id(),
            links: Mutex::default(),
            rejections: Mutex::default(),
            runtime: tokio::runtime::Handle::current(),
            shutdown: CancellationToken::new(),
        });
        endpoint.spawn_task(run_listener(endpoint.clone(), listener));
        Ok(Arc::new(Self { endpoint, local_address }))
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Why the node at the address of `peer` last failed authentication, such as by belonging to
    /// another ledger. `None` after a successful dial. Network errors are not recorded.
    pub fn get_rejection(&self, peer: NodeId) -> Option<String> {
        self.endpoint.rejections.lock().get(&peer).cloned()
    }

    /// Closes the connections with `mirror`, and refuses new ones for good.
    pub fn revoke_mirror(&self, mirror: MirrorId) {
        for lane in Lane::ALL {
            self.endpoint.get_link(mirror.into(), lane).revoke();
        }
    }

    fn send_frame(&self, recipient: NodeId, lane: Lane, frame: Frame, lease: Lease) {
        if recipient == self.endpoint.node_id {
            return;
        }
        let link = self.endpoint.get_link(recipient, lane);
        link.enqueue_frame(frame, lease);
        if link.claim_dialer() {
            self.endpoint.spawn_task(run_dialer(self.endpoint.clone(), link));
        }
    }
}

impl Outbound for Transport {
    fn send(&self, recipient: NodeId, message: Message, lease: Lease) {
        self.send_frame(recipient, message.lane(), Frame::encode_message(&message), lease);
    }

    fn multicast(&self, recipients: &[NodeId], message: Message) {
        let frame = Frame::encode_message(&message);
        for &recipient in recipients {
            self.send_frame(recipient, message.lane(), frame.clone(), Lease::default());
        }
    }

    fn set_address(&self, peer: NodeId, address: String) {
        for lane in Lane::ALL {
            self.endpoint.get_link(peer, lane).set_address(address.clone());
        }
    }

    fn disconnect(&self, peer: NodeId) {
        for lane in Lane::ALL {
            self.endpoint.get_link(peer, lane).disconnect();
        }
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.endpoint.shutdown.cancel();
    }
}

/// What the transport's tasks share.
pub(crate) struct Endpoint {
    pub authenticator: Authenticator,
    pub inbound: Arc<dyn Inbound>,
    pub source_address: Option<IpAddr>,
    node_id: NodeId,
    /// Entries are never removed, so that limits hold across reconnects. A peer can create only
    /// those of its own certified identity.
    links: Mutex<HashMap<(NodeId, Lane), Arc<Link>>>,
    rejections: Mutex<HashMap<NodeId, String>>,
    runtime: tokio::runtime::Handle,
    shutdown: CancellationToken,
}

impl Endpoint {
    pub fn get_link(&self, peer: NodeId, lane: Lane) -> Arc<Link> {
        let create_link = || Arc::new(Link::new(self.node_id, peer, lane));
        self.links.lock().entry((peer, lane)).or_insert_with(create_link).clone()
    }

    /// Runs `task` until it ends or the transport is dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        // A child token, because polling a token takes its lock.
        let shutdown = self.shutdown.child_token();
        self.runtime.spawn(shutdown.run_until_cancelled_owned(Box::pin(task))).abort_handle()
    }

    /// Logs a misconfiguration once, however many peers and attempts show it.
    pub fn record_dial_error(&self, peer: NodeId, error: ConnectionError) {
        if let ConnectionError::Io(error) = error {
            tracing::debug!(%peer, %error, "cannot connect");
            return;
        }
        let reason = error.to_string();
        let mut rejections = self.rejections.lock();
        if !rejections.values().any(|known| *known == reason) {
            tracing::error!("cannot connect to {peer}: {reason}");
        }
        rejections.insert(peer, reason);
    }

    pub fn clear_rejection(&self, peer: NodeId) {
        self.rejections.lock().remove(&peer);
    }
}
