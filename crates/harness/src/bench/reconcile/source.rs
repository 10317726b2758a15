//! The mirror's only peer: the product's sync task behind a filter that selects the method.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use anyhow::Result;
use parking_lot::Mutex;
use quorumsync::testnet::Layout;
use quorumsync_node::sync::{self, SyncHandle};
use quorumsync_node::{EventSender, create_event_queues};
use quorumsync_node::{NodeContext, NodeError, Settings};
use quorumsync_storage::{
    DataDirectory, DiskFileSystem, EraStore, EvidenceStore, StoreOptions, StoreReader, open_store,
};
use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, Lease, Message, NetworkEvent, NodeId, PollReply, SyncMessage,
    encoded_len,
};
use tokio::task::JoinSet;

use super::Method;

pub(super) const SOURCE: NodeId = NodeId::Authority(AuthorityIndex(0));
pub(super) const SOURCE_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

/// Stops when it is dropped.
pub(super) struct Source {
    pub handle: SyncHandle,
    pub address: SocketAddr,
    filter: Arc<Filter>,
    _task: JoinSet<Result<(), NodeError>>,
    _transport: Arc<Transport>,
}

impl Source {
    pub fn start(layout: &Layout, method: Method) -> Result<Self> {
        let ledger = layout.ledger();
        let (genesis, eras) = (ledger.genesis.clone(), ledger.eras.clone());
        let identity = Arc::new(ledger.derive_identity(SOURCE));
        let disk = Arc::new(DiskFileSystem::new(layout.get_data_directory(SOURCE))?);
        let directory = DataDirectory::create(disk, eras.ledger_id())?;
        let balances = ledger.create_accounts().balances;
        let (writer, store) = open_store(
            &directory,
            &genesis,
            move || Ok(balances.clone()),
            StoreOptions::default(),
        )?;
        let evidence = EvidenceStore::open(&directory, &eras)?;

        let (event_sender, events) = create_event_queues();
        let filter = Arc::new(Filter {
            method,
            store: store.clone(),
            event_sender,
            transport: OnceLock::new(),
            hidden_after: Mutex::default(),
            byte_count: AtomicUsize::new(0),
        });
        let config = TransportConfig {
            identity: identity.clone(),
            eras: eras.clone(),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            source_address: Some(SOURCE_ADDRESS),
            shared_descriptor_count: 4096,
            codec: Default::default(),
        };
        let transport = Transport::start(config, filter.clone())?;
        filter.transport.get_or_init(|| Arc::downgrade(&transport));

        let mut settings = Settings::default();
        settings.sync.serve_mbit_s = Some(NonZeroU32::MAX);
        let outbound = filter.clone();
        let context = NodeContext {
            era_store: EraStore::load(&directory, eras.clone())?,
            settings,
            archive_source: None,
            starts_from_snapshot: false,
            genesis,
            eras,
            identity,
            codec: Default::default(),
            directory,
            store,
            evidence,
            outbound,
        };
        let (handle, future) = sync::start(&context, writer, events);
        let address = transport.get_local_address();
        Ok(Self {
            handle,
            address,
            filter,
            _task: JoinSet::from_iter([future]),
            _transport: transport,
        })
    }

    /// The encoded size of all messages so far, in both directions.
    pub fn count_message_bytes(&self) -> u64 {
        self.filter.byte_count.load(Ordering::Relaxed) as u64
    }

    /// Keeps the mirror from learning of the checkpoints after `number`, or ends that.
    pub fn hide_checkpoints_after(&self, number: Option<CheckpointNumber>) {
        *self.filter.hidden_after.lock() = number;
    }
}

struct Filter {
    method: Method,
    store: StoreReader,
    event_sender: EventSender,
    transport: OnceLock<Weak<Transport>>,
    hidden_after: Mutex<Option<CheckpointNumber>>,
    byte_count: AtomicUsize,
}

impl Inbound for Filter {
    fn deliver(&self, event: NetworkEvent) {
        if let NetworkEvent::Received(envelope) = &event {
            self.byte_count.fetch_add(envelope.byte_count, Ordering::Relaxed);
            if let Message::Probe { nonce } = envelope.message {
                let height = self.store.get_stored_through();
                let reply = Message::ProbeReply { nonce, height, direct_interval_ms: 0 };
                return self.send(envelope.sender, reply, Lease::default());
            }
        }
        // This fails only after the source has been dropped.
        self.event_sender.send_event(event);
    }
}

impl Outbound for Filter {
    fn send(&self, recipient: NodeId, mut message: Message, lease: Lease) {
        use SyncMessage::{DigestList, Holdings, Sketch, Window};
        let hidden_after = *self.hidden_after.lock();
        match (&mut message, hidden_after) {
            (Message::Sync(Sketch { cells, .. }), _) if self.method == Method::HostileSketch => {
                *cells = cells.iter().map(|byte| !byte).collect();
            }
            (Message::Sync(DigestList { digests, .. }), _)
                if self.method == Method::HostileSketch =>
            {
                digests.reverse();
            }
            (Message::Sync(Window(_)), Some(_)) => return,
            (Message::ProbeReply { height, .. }, Some(number)) => *height = number,
            (
                Message::Sync(
                    Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
                ),
                Some(number),
            ) => {
                (holdings.stored_through, holdings.manifests_through) = (number, number);
            }
            _ => {}
        }
        self.byte_count.fetch_add(encoded_len(&message), Ordering::Relaxed);
        if let Some(transport) = self.transport.get().and_then(Weak::upgrade) {
            transport.send(recipient, message, lease);
        }
    }

    fn multicast(&self, recipients: &[NodeId], message: Message) {
        for &recipient in recipients {
            self.send(recipient, message.clone(), Lease::default());
        }
    }

    // An authority neither dials nor disconnects a mirror.
    fn set_address(&self, _: NodeId, _: String) {}

    fn disconnect(&self, _: NodeId) {}
}
