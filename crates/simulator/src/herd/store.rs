//! A model of a replica's store, which records only which parts of the shared chain it holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use foldhash::HashSet;
use quorumsync_storage::StoreOptions;
use quorumsync_sync::{
    ChunkBatch, Completion, DamageList, ExpectedChunk, Job, RECENT_CHECKPOINT_COUNT, StoreBatch,
    StoreReport, StoreWrites, UpdatePadding, UpdateSet, WriteReport, derive_sketch_key,
};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkPosition, ChunkReply, DataClaim,
    DataRequest, Evidence, HeaderRange, Identity, MAX_WINDOW_MANIFESTS, ManifestWindow, Message,
    NodeId, SignedClaim, SnapshotOffer, SyncMessage, UpdatesReply, VerifiedChunk, VerifiedEvidence,
};

use super::chain::Chain;

/// Stands in for the store in a herd simulation.
pub struct SizeOnlyStore {
    chain: Rc<Chain>,
    pruned_through: CheckpointNumber,
    stored_through: CheckpointNumber,
    executed_through: CheckpointNumber,
    /// The checkpoints at which a served window can end.
    certified: BTreeSet<CheckpointNumber>,
    /// Chunks beyond `executed_through`. It is never iterated, so its order has no effect.
    unexecuted_chunks: HashSet<ChunkPosition>,
    evidence: BTreeMap<NodeId, VerifiedEvidence>,
    /// Accompanies all data, since a receiver verifies the claims of wrong data only.
    claim: SignedClaim,
}

impl SizeOnlyStore {
    pub(super) fn new(
        chain: Rc<Chain>,
        identity: &Identity,
        stored_through: CheckpointNumber,
    ) -> Self {
        Self {
            chain,
            pruned_through: CheckpointNumber::GENESIS,
            stored_through,
            executed_through: stored_through,
            certified: (1..=stored_through.0).map(CheckpointNumber).collect(),
            unexecuted_chunks: HashSet::default(),
            evidence: BTreeMap::new(),
            claim: SignedClaim::new(DataClaim::for_verified_updates(&[]), identity),
        }
    }

    pub(crate) fn get_stored_header(&self) -> CheckpointHeader {
        *self.chain.get_header(self.stored_through)
    }

    pub(crate) fn get_update_padding(&self) -> UpdatePadding {
        self.chain.update_padding
    }

    pub(crate) fn measure_chunk(&self, chunk: &VerifiedChunk) -> usize {
        chunk.update_count() * self.chain.update_bytes
    }

    pub(crate) fn execute_job(&mut self, job: Job) -> Completion {
        match job {
            Job::Store(batch) => Completion::Stored(Box::new(self.write_batch(batch))),
            Job::WriteChunks(ChunkBatch { chunks, byte_count }) => {
                let held_chunks = self.write_chunks(&chunks);
                let (rejected, times) = Default::default();
                Completion::ChunksWritten(WriteReport { byte_count, held_chunks, rejected, times })
            }
            Job::Serve(ticket, request) => {
                let reply = self.read_reply(&request).unwrap_or(SyncMessage::Refusal(request));
                let reply = Message::Sync(reply);
                let byte_count = self.chain.compute_nominal_size(&reply);
                Completion::Served { ticket, reply, byte_count }
            }
            Job::CacheUpdates(header, _) => Completion::UpdatesCached(header.number),
            Job::ListDamage => Completion::DamageListed(DamageList::default()),
            Job::LocateChunk { chunk_index } => {
                Completion::ChunkLocated(self.locate_chunk(chunk_index))
            }
            Job::CheckClaims(_) => Completion::ClaimsChecked(Vec::new()),
            Job::SaveEvidence(evidence) => {
                let offender = evidence.offender();
                self.evidence.insert(offender, evidence);
                Completion::EvidenceSaved(Ok(offender))
            }
            Job::SaveIncidents(_) => Completion::IncidentsSaved,
            Job::Compare(comparison) => Completion::Compared(comparison, Ok(None)),
            Job::SaveFork(_) => unreachable!("all replicas share one chain"),
            Job::SaveEras(_) => Completion::ErasSaved { is_saved: true },
        }
    }

    fn locate_chunk(&self, chunk_index: u64) -> Option<ExpectedChunk> {
        let ChunkPosition { checkpoint, index } = self.chain.locate_chunk(chunk_index)?;
        let window =
            self.chain.get_window(checkpoint).filter(|_| checkpoint > self.pruned_through)?;
        ExpectedChunk::list_in_window(window).nth(index as usize)
    }

    fn get_manifests_through(&self) -> CheckpointNumber {
        self.certified.last().copied().unwrap_or(self.pruned_through)
    }

    fn write_chunks(&mut self, chunks: &[VerifiedChunk]) -> Vec<ChunkPosition> {
        let positions: Vec<_> = chunks.iter().map(VerifiedChunk::position).collect();
        self.unexecuted_chunks.extend(&positions);
        positions
    }

    /// Commits when the real store would: near the last manifest, after five runs, or if forced.
    fn write_batch(&mut self, batch: StoreBatch) -> StoreReport {
        if let Some(snapshot) = batch.writes.snapshot
            && self.executed_through == CheckpointNumber::GENESIS
        {
            let number = snapshot.header().number;
            (self.pruned_through, self.stored_through, self.executed_through) =
                (number, number, number);
        }
        self.certified.extend(batch.writes.windows.iter().map(|window| window.last_number()));
        let mut held_chunks = self.write_chunks(&batch.writes.chunks);
        while let Some(next) = self.chain.get_checkpoint(self.executed_through.next())
            && next.manifest.header.number <= self.get_manifests_through()
            && next.chunks.iter().all(|chunk| self.unexecuted_chunks.contains(&chunk.position()))
        {
            for chunk in &next.chunks {
                self.unexecuted_chunks.remove(&chunk.position());
            }
            self.executed_through = self.executed_through.next();
        }
        let manifests_through = self.get_manifests_through();
        let uncommitted_bytes = self.chain.get_header(self.executed_through).cumulative_byte_count
            - self.get_stored_header().cumulative_byte_count;
        if batch.force_commit
            || manifests_through.0 - self.executed_through.0 <= RECENT_CHECKPOINT_COUNT
            || uncommitted_bytes >= 5 * StoreOptions::default().run_byte_count
        {
            self.stored_through = self.executed_through;
        }
        held_chunks.retain(|position| position.checkpoint > self.stored_through);
        StoreReport {
            stored: self.get_stored_header(),
            executed_through: self.executed_through,
            pruned_through: self.pruned_through,
            manifests_through,
            held_chunks,
            rejected: StoreWrites::default(),
            conflicting_checkpoint: None,
            is_disk_full: false,
            write_ahead_limit: u64::MAX,
            has_uncommitted: self.executed_through > self.stored_through,
            is_commit_due: false,
            has_more_maintenance: false,
            damaged_item_count: 0,
            is_history_complete: true,
            times: Default::default(),
        }
    }

    fn read_reply(&self, request: &DataRequest) -> Option<SyncMessage> {
        let (chain, claim) = (&self.chain, self.claim);
        let hash_updates =
            |number| Some(UpdateSet::from_chunks(&chain.get_checkpoint(number)?.chunks));
        let mut snapshots = chain.snapshots.list_retained(self.stored_through);
        Some(match *request {
            DataRequest::Window { first: number, .. }
            | DataRequest::Headers(HeaderRange { first: number, .. })
            | DataRequest::Chunk(ChunkPosition { checkpoint: number, .. })
                if number <= self.pruned_through =>
            {
                return None;
            }
            DataRequest::SnapshotOffer => {
                // The store has no certificate of the snapshot that it started from.
                let number = snapshots.find(|&number| number > self.pruned_through)?;
                let certificate = chain.get_window(number)?.certificate().to_certificate();
                let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate };
                let digests = chain.snapshots.digests.clone();
                SyncMessage::SnapshotOffer(Box::new(SnapshotOffer { checkpoint, digests }))
            }
            DataRequest::SnapshotPart { checkpoint, part }
                if snapshots.any(|number| number == checkpoint) =>
            {
                SyncMessage::SnapshotPart {
                    checkpoint,
                    part,
                    bytes: chain.snapshots.read_part(part)?,
                }
            }
            DataRequest::Headers(range)
                if range.is_valid() && range.last <= self.get_manifests_through() =>
            {
                SyncMessage::Headers(range.iter_numbers().map(|it| *chain.get_header(it)).collect())
            }
            DataRequest::Window { first, length } => {
                SyncMessage::Window(Box::new(self.read_window(first, length.into())?))
            }
            DataRequest::Chunk(position)
                if position.checkpoint <= self.executed_through
                    || self.unexecuted_chunks.contains(&position) =>
            {
                let chunk = chain.get_chunk(position)?;
                let (checksum, bytes) = (chunk.checksum(), chunk.bytes().clone());
                SyncMessage::Chunk(Box::new(ChunkReply { position, claim, checksum, bytes }))
            }
            DataRequest::Sketch { checkpoint, cell_count }
                if checkpoint.0 + RECENT_CHECKPOINT_COUNT >= self.stored_through.0 =>
            {
                let key = derive_sketch_key(chain.get_header(checkpoint));
                let cell_count = quorumsync_iblt::CellCount::new(cell_count as usize).ok()?;
                let cells = hash_updates(checkpoint)?.encode_sketch(key, cell_count).into();
                SyncMessage::Sketch { checkpoint, cells }
            }
            DataRequest::Updates { checkpoint, ref digests } => {
                let updates = hash_updates(checkpoint)?;
                let bodies =
                    digests.iter().map(|digest| Some(updates.get(digest)?.bytes().clone()));
                let bodies = bodies.collect::<Option<_>>()?;
                SyncMessage::Updates(Box::new(UpdatesReply { checkpoint, claim, bodies }))
            }
            DataRequest::Evidence { offender } => {
                SyncMessage::Evidence(Box::new(Evidence::clone(self.evidence.get(&offender)?)))
            }
            _ => return None,
        })
    }

    fn read_window(&self, first: CheckpointNumber, length: usize) -> Option<ManifestWindow> {
        let max_length = MAX_WINDOW_MANIFESTS as u64;
        let ends = self.certified.range(first..).take_while(|last| last.0 - first.0 < max_length);
        let last =
            ends.clone().find(|last| last.0 - first.0 + 1 >= length as u64).or(ends.last())?;
        let read_manifest =
            |number| Some(self.chain.get_checkpoint(CheckpointNumber(number))?.manifest.clone());
        Some(ManifestWindow {
            manifests: (first.0..=last.0).map(read_manifest).collect::<Option<_>>()?,
            certificate: self.chain.get_window(*last)?.certificate().to_certificate(),
        })
    }
}
