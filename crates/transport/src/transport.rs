//! A node's listener and its links to all peers.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use parking_lot::Mutex;
use quorumsync_types::{EraNumber, EraTable, Identity, Lane, Lease, Message, MirrorId, NodeId};
use quorumsync_wire::Codec;
use tokio::{task::JoinHandle, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    Inbound, Outbound, PeerFailure, TransportError, bind_listener,
    descriptors::DescriptorPools,
    dialer::run_dialer,
    frame::Frame,
    handshake::Authenticator,
    listener::run_listener,
    packing::MessagePacker,
    peer_table::PeerTable,
    processes::ProcessTable,
    resolver::{NameService, create_system_name_service},
    shared_address::SharedAddressMonitor,
};

pub struct TransportConfig {
    pub identity: Arc<Identity>,
    pub eras: Arc<EraTable>,
    pub listen_address: SocketAddr,
    /// The local address of outgoing connections; by default the operating system chooses.
    pub source_address: Option<IpAddr>,
    /// The file descriptors for mirrors and unauthenticated connections. The transport also uses
    /// [`DESCRIPTORS_PER_AUTHORITY`](crate::DESCRIPTORS_PER_AUTHORITY), and two for its listener.
    pub shared_descriptor_count: usize,
    /// Packs the updates of all messages but chunks, whose payload the sender encodes.
    pub codec: Codec,
}

/// The TCP implementation of [`Outbound`]. Dropping it closes the listener and all connections.
pub struct Transport {
    endpoint: Arc<Endpoint>,
    local_address: SocketAddr,
    shared_address: Mutex<SharedAddressMonitor>,
}

impl Transport {
    /// Starts listening. Must be called inside a tokio runtime, on which all connections then run.
    pub fn start(
        config: TransportConfig,
        inbound: Arc<dyn Inbound>,
    ) -> Result<Arc<Self>, TransportError> {
        Self::start_with_name_service(config, inbound, create_system_name_service())
    }

    pub(crate) fn start_with_name_service(
        config: TransportConfig,
        inbound: Arc<dyn Inbound>,
        name_service: NameService,
    ) -> Result<Arc<Self>, TransportError> {
        let address = config.listen_address;
        let (local_address, listener) = bind_listener(address)
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|error| TransportError::Listen { address, error })?;
        let endpoint = Arc::new(Endpoint {
            descriptors: DescriptorPools::new(
                config.eras.get_current().descriptor.iter_authorities().count(),
                config.shared_descriptor_count,
            ),
            processes: ProcessTable::default(),
            authority_sources: Mutex::default(),
            default_addresses: Mutex::default(),
            authenticator: Authenticator::new(&config.identity, config.eras.clone())?,
            inbound,
            name_service,
            packer: MessagePacker::new(config.codec),
            source_address: config.source_address,
            peers: PeerTable::new(config.identity.node_id(), config.eras.clone()),
            applied_era: Mutex::new(config.eras.get_current().number()),
            eras: config.eras,
            runtime: tokio::runtime::Handle::current(),
            shutdown: CancellationToken::new(),
        });
        endpoint.follow_eras();
        endpoint.spawn_task(run_listener(endpoint.clone(), listener));
        Ok(Arc::new(Self { endpoint, local_address, shared_address: Mutex::default() }))
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns why this node has no working connection to `peer`. A brief interruption is no failure.
    pub fn get_failure(&self, peer: NodeId) -> Option<PeerFailure> {
        let Endpoint { processes, peers, .. } = &*self.endpoint;
        processes.find_duplicate(Instant::now(), peer).or_else(|| peers.get_failure(peer))
    }

    /// Sets the address of an authority of genesis. If a later era gives one, that is dialed first.
    pub fn set_default_address(&self, peer: NodeId, address: String) {
        self.endpoint.default_addresses.lock().insert(peer, address.clone());
        let _era_changes = self.endpoint.applied_era.lock();
        if self.get_address(peer).is_none() {
            self.set_address(peer, address);
        }
    }

    /// Returns the `host:port` at which `peer` is dialed.
    pub fn get_address(&self, peer: NodeId) -> Option<String> {
        self.endpoint.peers.get_link(peer, Lane::Control)?.get_address()
    }

    /// Sets the `host:port` that this node gives to its peers.
    pub fn set_advertised_address(&self, address: String) {
        self.shared_address.lock().advertised_address = Some(address);
    }

    /// Returns a mirror that was recently given this node's advertised address.
    pub fn find_peer_with_same_address(&self) -> Option<NodeId> {
        self.shared_address.lock().find_peer(Instant::now())
    }

    /// Tells whether `shared_descriptor_count` recently prevented a connection with a mirror.
    pub fn lacks_descriptors(&self) -> bool {
        self.endpoint.descriptors.is_exhausted()
    }

    /// Closes the connections with `mirror`, and neither dials nor accepts another.
    pub fn revoke_mirror(&self, mirror: MirrorId) {
        for link in self.endpoint.peers.retain_peer(mirror.into()) {
            link.close();
        }
    }

    /// Undoes [`Self::revoke_mirror`].
    pub fn readmit_mirror(&self, mirror: MirrorId) {
        self.endpoint.peers.reopen_links(mirror.into());
    }

    fn send_frame(&self, recipient: NodeId, lane: Lane, frame: Frame, lease: Lease) {
        let Some(link) = self.endpoint.peers.get_link(recipient, lane) else { return };
        link.enqueue_frame(frame, lease);
        if link.claim_dialer() {
            self.endpoint.spawn_task(run_dialer(self.endpoint.clone(), link));
        }
    }
}

impl Outbound for Transport {
    fn send(&self, recipient: NodeId, message: Message, lease: Lease) {
        self.send_frame(
            recipient,
            message.lane(),
            self.endpoint.packer.create_frame(message),
            lease,
        );
    }

    fn multicast(&self, recipients: &[NodeId], message: Message) {
        let (lane, frame) = (message.lane(), self.endpoint.packer.create_frame(message));
        for &recipient in recipients {
            self.send_frame(recipient, lane, frame.clone(), Lease::default());
        }
    }

    fn set_address(&self, peer: NodeId, address: String) {
        self.shared_address.lock().record_address(Instant::now(), peer, &address);
        for link in self.endpoint.peers.add_peer(peer) {
            link.set_address(address.clone());
        }
    }

    fn disconnect(&self, peer: NodeId) {
        let peers = &self.endpoint.peers;
        match peers.remove_peer(peer) {
            Some(links) => links.iter().for_each(|link| link.close()),
            None => (Lane::ALL.into_iter().filter_map(|lane| peers.get_link(peer, lane)))
                .for_each(|link| link.disconnect()),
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
    pub eras: Arc<EraTable>,
    /// The era that links and connections reflect. Its lock serializes their changes.
    pub applied_era: Mutex<EraNumber>,
    pub inbound: Arc<dyn Inbound>,
    pub name_service: NameService,
    pub packer: MessagePacker,
    pub source_address: Option<IpAddr>,
    pub peers: PeerTable,
    pub descriptors: DescriptorPools,
    pub processes: ProcessTable,
    /// The address from which each authority last connected, or else at which it was first dialed.
    pub authority_sources: Mutex<HashMap<NodeId, IpAddr>>,
    /// The configured `host:port` of each authority of genesis.
    pub default_addresses: Mutex<HashMap<NodeId, String>>,
    runtime: tokio::runtime::Handle,
    shutdown: CancellationToken,
}

impl Endpoint {
    /// Runs `task` until it ends or the transport is dropped.
    pub fn spawn_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<Option<()>> {
        // A child token, because polling a token takes its lock.
        let shutdown = self.shutdown.child_token();
        self.runtime.spawn(shutdown.run_until_cancelled_owned(Box::pin(task)))
    }
}
