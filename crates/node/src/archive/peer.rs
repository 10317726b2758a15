//! Presents the archive of `[sync.archive]` to the sync machine as a mirror of another zone.
//!
//! The machine then treats it like any untrusted source: it paces and hedges requests, prefers its own
//! zone, and shares the imports with the other mirrors there.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumsync_storage::StoreReader;
use quorumsync_sync::ARCHIVE_PEER_ID;
use quorumsync_transport::{Inbound, Outbound};
use quorumsync_types::{
    CheckpointNumber, ChunkReply, DataClaim, DataRequest, Envelope, Holdings, Identity, Lane,
    Lease, Message, NetworkEvent, NodeId, PollReply, SignedClaim, SourceArchiveStatus, SyncMessage,
    encoded_len, read_unix_ms,
};
use quorumsync_wire::Codec;
use tokio::sync::Semaphore;

use super::ArchiveSource;
use crate::{NodeError, task::spawn_periodic_thread};

/// 16 MiB per round trip, which fills 1 Gbit/s at 130 ms.
const MAX_RUNNING_READ_COUNT: usize = 64;
const LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// A mirror that lags less has no use for newer segments, and lists nothing.
const MIN_LAG_MS: u64 = 10_000;

/// Passes all messages to `inner`, except those for [`ARCHIVE_PEER_ID`].
pub(crate) struct ArchivePeer {
    inner: Arc<dyn Outbound>,
    server: Arc<Server>,
}

struct Server {
    source: ArchiveSource,
    inbound: Arc<dyn Inbound>,
    codec: Codec,
    /// It names no chunk, so no reply from the archive can become evidence against this node.
    void_claim: SignedClaim,
    running_reads: Semaphore,
    status: Mutex<SourceArchiveStatus>,
}

impl ArchivePeer {
    /// Does no I/O.
    pub fn new(
        source: ArchiveSource,
        codec: Codec,
        identity: &Identity,
        inner: Arc<dyn Outbound>,
        inbound: Arc<dyn Inbound>,
    ) -> Arc<Self> {
        let status =
            SourceArchiveStatus { url: source.get_reader().get_url().into(), ..Default::default() };
        let server = Server {
            source,
            inbound,
            codec,
            void_claim: SignedClaim::new(DataClaim::for_verified_updates(&[]), identity),
            running_reads: Semaphore::new(MAX_RUNNING_READ_COUNT),
            status: Mutex::new(status),
        };
        Arc::new(Self { inner, server: Arc::new(server) })
    }

    /// Returns a task that never ends, and that advertises the archive's last checkpoint.
    pub fn start_listing(
        &self,
        store: StoreReader,
    ) -> Result<impl Future<Output = Result<(), NodeError>> + use<>, NodeError> {
        let server = self.server.clone();
        spawn_periodic_thread("archive-listing", move || {
            let is_lagging = store.get_stored_header().timestamp_ms + MIN_LAG_MS < read_unix_ms();
            if is_lagging || server.status.lock().last_checkpoint.is_none() {
                server.list_archive();
            }
            LISTING_INTERVAL
        })
    }

    pub fn get_status(&self) -> SourceArchiveStatus {
        self.server.status.lock().clone()
    }
}

impl Outbound for ArchivePeer {
    fn send(&self, recipient: NodeId, message: Message, lease: Lease) {
        if recipient != ARCHIVE_PEER_ID.into() {
            return self.inner.send(recipient, message, lease);
        }
        let (server, Message::Sync(message)) = (&self.server, message) else { return };
        match message {
            // No node has an empty zone name.
            SyncMessage::Poll { .. } => server.deliver_message(SyncMessage::PollReply(PollReply {
                zone: String::new(),
                holdings: server.get_holdings(),
                offenders: Vec::new(),
                head: None,
                era: server.source.get_reader().get_eras().get_current().to_head().into(),
            })),
            SyncMessage::Request(request) => server.start_read(request),
            SyncMessage::ChunkRequest(position) => server.start_read(DataRequest::Chunk(position)),
            _ => {}
        }
    }

    /// Only followers get a multicast, and the archive follows nobody.
    fn multicast(&self, recipients: &[NodeId], message: Message) {
        self.inner.multicast(recipients, message);
    }

    fn set_address(&self, peer: NodeId, address: String) {
        if peer != ARCHIVE_PEER_ID.into() {
            return self.inner.set_address(peer, address);
        }
        for lane in Lane::ALL {
            self.server.inbound.deliver(NetworkEvent::Connected { peer, lane });
        }
    }

    fn disconnect(&self, peer: NodeId) {
        self.inner.disconnect(peer);
    }
}

impl Server {
    fn list_archive(&self) {
        let reader = self.source.get_reader();
        let result = reader.check_marker().and_then(|()| reader.find_last_number());
        let mut status = self.status.lock();
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot list the archive of [sync.archive]");
            status.counters.failures += 1;
        }
        status.last_checkpoint = result.ok();
        drop(status);
        self.deliver_message(SyncMessage::Holdings(self.get_holdings()));
    }

    fn get_holdings(&self) -> Holdings {
        let last = self.status.lock().last_checkpoint.unwrap_or(CheckpointNumber::GENESIS);
        Holdings { stored_through: last, manifests_through: last, ..Holdings::default() }
    }

    /// The machine's pipeline bounds the reads that wait.
    fn start_read(self: &Arc<Self>, request: DataRequest) {
        let server = self.clone();
        tokio::spawn(async move {
            let _permit = server.running_reads.acquire().await;
            let server = server.clone();
            tokio::task::spawn_blocking(move || {
                let reply = server.read_reply(&request);
                server.deliver_message(reply.unwrap_or(SyncMessage::Refusal(request)));
            })
            .await
        });
    }

    fn read_reply(&self, request: &DataRequest) -> Option<SyncMessage> {
        let result = self.source.read_reply(request, |_, chunk| {
            self.status.lock().counters.bytes_read += chunk.bytes().len() as u64;
            SyncMessage::Chunk(Box::new(ChunkReply {
                position: chunk.position(),
                claim: self.void_claim,
                checksum: chunk.checksum(),
                // The machine relays these bytes to its zone.
                bytes: self.codec.encode_chunk(chunk.bytes()),
            }))
        });
        self.status.lock().counters.failures += u64::from(result.is_err());
        result.ok()?
    }

    fn deliver_message(&self, message: SyncMessage) {
        let message = Message::Sync(message);
        let byte_count = encoded_len(&message);
        self.inbound.deliver(NetworkEvent::Received(Envelope {
            sender: ARCHIVE_PEER_ID.into(),
            message,
            byte_count,
            link_byte_count: byte_count,
            lease: Lease::default(),
        }));
    }
}
