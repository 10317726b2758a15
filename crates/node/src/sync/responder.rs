//! Builds the replies to data requests.
//!
//! A claim is signed only for a digest that this node verified against a certificate,
//! so a damaged disk yields a refusal and never evidence against this node.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use quorumsync_iblt::{CellCount, HashKey};
use quorumsync_storage::{EvidenceStore, ServedChunk, StorageError, StoreReader};
use quorumsync_sync::{
    Payload, RECENT_CHECKPOINT_COUNT, UpdateSet, derive_sketch_key, is_sketch_size_allowed,
};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, ChunkPosition, ChunkReply, DataClaim, DataRequest,
    HeaderRange, Identity, NodeId, SignedClaim, SyncMessage, UpdateDigest, UpdatesReply,
};
use quorumsync_wire::Codec;

use super::{chunk_encoder::ChunkEncoder, skip_recoverable};
use crate::archive::{ArchiveSource, History};

/// A recent checkpoint with its updates hashed, which all of its reconciliations share.
struct HashedCheckpoint {
    updates: UpdateSet,
    sketch_key: HashKey,
    sketches: Mutex<BTreeMap<CellCount, Bytes>>,
}

impl HashedCheckpoint {
    fn new(header: &CheckpointHeader, updates: UpdateSet) -> Self {
        Self { updates, sketch_key: derive_sketch_key(header), sketches: Mutex::default() }
    }

    fn get_sketch(&self, cell_count: CellCount) -> Option<Bytes> {
        let encode_sketch = || self.updates.encode_sketch(self.sketch_key, cell_count).into();
        is_sketch_size_allowed(cell_count, self.updates.update_count())
            .then(|| self.sketches.lock().entry(cell_count).or_insert_with(encode_sketch).clone())
    }
}

type CheckpointCache = BTreeMap<CheckpointNumber, Arc<HashedCheckpoint>>;

pub(super) struct Responder {
    store: StoreReader,
    pub archive_source: Option<Arc<ArchiveSource>>,
    evidence: EvidenceStore,
    identity: Arc<Identity>,
    encoder: ChunkEncoder,
    /// Holds every checkpoint that may be reconciled, so requests cannot force repeated hashing.
    recent_checkpoints: Mutex<CheckpointCache>,
}

impl Responder {
    pub fn new(
        store: StoreReader,
        evidence: EvidenceStore,
        identity: Arc<Identity>,
        codec: Codec,
    ) -> Self {
        let encoder = ChunkEncoder::new(codec);
        Self {
            store,
            archive_source: None,
            evidence,
            identity,
            encoder,
            recent_checkpoints: Mutex::default(),
        }
    }

    pub fn build_reply(
        &self,
        peer: NodeId,
        request: DataRequest,
    ) -> Result<SyncMessage, StorageError> {
        let reply = match self.read_reply(peer, &request) {
            Err(StorageError::Pruned { .. }) => self.read_archived_reply(peer, &request),
            result => skip_recoverable(result)?.flatten(),
        };
        Ok(reply.unwrap_or(SyncMessage::Refusal(request)))
    }

    pub fn cache_updates(&self, header: &CheckpointHeader, payload: Payload) {
        // The lock is taken first, so that a request waits for this hashing instead of repeating it.
        let (mut cache, _) = self.lock_cache();
        let updates = match payload {
            Payload::Hashed(updates) => updates,
            Payload::Chunks(chunks) => UpdateSet::from_chunks(&chunks),
        };
        cache.insert(header.number, Arc::new(HashedCheckpoint::new(header, updates)));
    }

    fn read_reply(
        &self,
        peer: NodeId,
        request: &DataRequest,
    ) -> Result<Option<SyncMessage>, StorageError> {
        Ok(match *request {
            DataRequest::Window { first, length } => self
                .store
                .read_window_prefix(first, length.into())?
                .map(|window| SyncMessage::Window(Box::new(window))),
            DataRequest::Headers(range) => self.read_headers(range).map(SyncMessage::Headers),
            DataRequest::Chunk(position) => match self.read_chunk(peer, position)? {
                Some(chunk) => {
                    let header = self.store.read_header(position.checkpoint)?;
                    Some(self.sign_chunk(peer, &header, position, chunk))
                }
                None => None,
            },
            DataRequest::Sketch { checkpoint, cell_count } => {
                let cell_count = CellCount::new(cell_count as usize).ok();
                self.load_checkpoint(checkpoint)?
                    .and_then(|hashed| hashed.get_sketch(cell_count?))
                    .map(|cells| SyncMessage::Sketch { checkpoint, cells })
            }
            DataRequest::DigestList { checkpoint } => self
                .load_checkpoint(checkpoint)?
                .filter(|hashed| hashed.updates.update_count() <= DataRequest::MAX_LISTED_DIGESTS)
                .map(|hashed| SyncMessage::DigestList {
                    checkpoint,
                    digests: hashed.updates.digests().collect(),
                }),
            DataRequest::Updates { checkpoint, ref digests } => self
                .load_checkpoint(checkpoint)?
                .and_then(|hashed| self.sign_updates(checkpoint, &hashed.updates, digests)),
            // The machine serves these from memory.
            DataRequest::Frames { .. } => None,
            DataRequest::Evidence { offender } => self.find_evidence(offender),
            DataRequest::Outcomes { checkpoint } => Some(SyncMessage::Outcomes {
                checkpoint,
                outcomes: self.store.read_outcomes(checkpoint)?,
            }),
            DataRequest::SnapshotOffer => self
                .store
                .read_snapshot_offer()?
                .map(|offer| SyncMessage::SnapshotOffer(Box::new(offer))),
            DataRequest::SnapshotPart { checkpoint, part } => self
                .store
                .read_snapshot_part(checkpoint, part)?
                .map(|bytes| SyncMessage::SnapshotPart { checkpoint, part, bytes: bytes.into() }),
        })
    }

    /// A range may begin in the archive and end in the store.
    fn read_headers(&self, range: HeaderRange) -> Option<Vec<CheckpointHeader>> {
        let history = History { store: &self.store, archive: self.get_advertised_archive() };
        range.is_valid().then(|| history.read_headers(range).ok())?
    }

    /// Only an authority advertises what it has pruned.
    fn get_advertised_archive(&self) -> Option<&ArchiveSource> {
        self.archive_source.as_deref().filter(|_| self.identity.node_id().is_authority())
    }

    fn read_chunk(
        &self,
        peer: NodeId,
        position: ChunkPosition,
    ) -> Result<Option<ServedChunk>, StorageError> {
        match self.encoder.is_fast(Instant::now(), peer) {
            true => self.store.read_chunk_for_fast_peer(position),
            false => self.store.read_chunk_for_peer(position),
        }
    }

    fn read_archived_reply(&self, peer: NodeId, request: &DataRequest) -> Option<SyncMessage> {
        self.get_advertised_archive()?
            .read_reply(request, |header, chunk| {
                self.sign_chunk(peer, header, chunk.position(), chunk.into())
            })
            .ok()?
    }

    fn sign_chunk(
        &self,
        peer: NodeId,
        header: &CheckpointHeader,
        position: ChunkPosition,
        chunk: ServedChunk,
    ) -> SyncMessage {
        let ServedChunk { digest, checksum, bytes } = chunk;
        let claim = DataClaim::for_verified_chunk(header, position.index, digest);
        let claim = SignedClaim::new(claim, &self.identity);
        let bytes = self.encoder.encode_chunk(Instant::now(), peer, bytes);
        SyncMessage::Chunk(Box::new(ChunkReply { position, claim, checksum, bytes }))
    }

    /// Returns `None` unless `updates` holds all of `digests`.
    fn sign_updates(
        &self,
        checkpoint: CheckpointNumber,
        updates: &UpdateSet,
        digests: &[UpdateDigest],
    ) -> Option<SyncMessage> {
        let bodies = digests.iter().map(|digest| Some(updates.get(digest)?.bytes().clone()));
        let bodies = bodies.collect::<Option<_>>()?;
        let claim = SignedClaim::new(DataClaim::for_verified_updates(digests), &self.identity);
        Some(SyncMessage::Updates(Box::new(UpdatesReply { checkpoint, claim, bodies })))
    }

    fn find_evidence(&self, offender: NodeId) -> Option<SyncMessage> {
        Some(SyncMessage::Evidence(Box::new(self.evidence.find_proof_for_peer(offender)?)))
    }

    /// Evicts old checkpoints. Also returns the numbers that may be loaded from the store.
    fn lock_cache(&self) -> (MutexGuard<'_, CheckpointCache>, RangeInclusive<CheckpointNumber>) {
        let stored_through = self.store.get_stored_through();
        let oldest = CheckpointNumber(stored_through.0.saturating_sub(RECENT_CHECKPOINT_COUNT));
        let mut cache = self.recent_checkpoints.lock();
        cache.retain(|&cached, _| cached >= oldest);
        (cache, oldest..=stored_through)
    }

    /// Returns `None` unless checkpoint `number` is recent, and cached or stored.
    fn load_checkpoint(
        &self,
        number: CheckpointNumber,
    ) -> Result<Option<Arc<HashedCheckpoint>>, StorageError> {
        // Concurrent requests name the same checkpoint, so they wait here for one of them to hash it.
        let (mut cache, loadable) = self.lock_cache();
        if !cache.contains_key(&number)
            && loadable.contains(&number)
            && let Some(checkpoint) = self.hash_checkpoint(number)?
        {
            cache.insert(number, Arc::new(checkpoint));
        }
        Ok(cache.get(&number).cloned())
    }

    fn hash_checkpoint(
        &self,
        number: CheckpointNumber,
    ) -> Result<Option<HashedCheckpoint>, StorageError> {
        let Some(manifest) = self.store.read_manifest(number)? else { return Ok(None) };
        let mut chunks = Vec::new();
        for (position, _) in manifest.positions() {
            let Some(chunk) = self.store.read_chunk(position)? else { return Ok(None) };
            chunks.push(chunk);
        }
        Ok(Some(HashedCheckpoint::new(&manifest.header, UpdateSet::from_chunks(&chunks))))
    }
}
