//! A certified chain whose updates stand for more bytes than they hold.

use std::{cell::OnceCell, time::Duration};

use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CheckpointNumber, ChunkPosition, CommitmentDigest,
    Cut, CutEntry, FeedBatch, Manifest, Message, Operation, SyncMessage, Update, UpdateId,
    VerifiedChunk, VerifiedWindow, compute_chunk_list_root, describe_chunks, encoded_len,
    pack_chunks, testing::TestLedger,
};

use super::HerdPlan;

pub(super) const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const BATCHES_PER_CHECKPOINT: usize = 5;
/// The nominal size of the cut of 40 busy authorities.
const CUT_BYTES: usize = 8 << 10;

pub(super) struct Checkpoint {
    pub manifest: Manifest,
    /// Most certificates are never needed, and each takes a quorum of signatures.
    window: OnceCell<VerifiedWindow>,
    pub chunks: Vec<VerifiedChunk>,
    pub batches: Vec<FeedBatch>,
}

pub(super) struct Chain {
    ledger: TestLedger,
    genesis: CheckpointHeader,
    checkpoints: Vec<Checkpoint>,
    chunks_per_checkpoint: usize,
    updates_per_chunk: usize,
    update_bytes: usize,
}

impl Chain {
    /// Creates what the authorities produce in `duration`.
    pub fn generate(ledger: &TestLedger, plan: &HerdPlan, duration: Duration) -> Self {
        let byte_count =
            (plan.live_bytes_per_second as f64 * CHECKPOINT_INTERVAL.as_secs_f64()) as usize;
        let chunks_per_checkpoint = byte_count.div_ceil(plan.max_chunk_bytes).max(1);
        let updates_per_chunk = BATCHES_PER_CHECKPOINT.div_ceil(chunks_per_checkpoint);
        let mut chain = Self {
            ledger: ledger.clone(),
            genesis: ledger.genesis.to_header(),
            checkpoints: Vec::new(),
            chunks_per_checkpoint,
            updates_per_chunk,
            update_bytes: byte_count / (chunks_per_checkpoint * updates_per_chunk),
        };
        for _ in 0..=duration.div_duration_f64(CHECKPOINT_INTERVAL) as u64 {
            chain.checkpoints.push(chain.create_next_checkpoint());
        }
        chain
    }

    /// Returns the nominal size of every chunk.
    pub fn get_chunk_bytes(&self) -> usize {
        self.updates_per_chunk * self.update_bytes
    }

    pub fn get_checkpoint(&self, number: CheckpointNumber) -> Option<&Checkpoint> {
        self.checkpoints.get(number.0.checked_sub(1)? as usize)
    }

    /// `number` must not lie beyond the chain.
    pub fn get_header(&self, number: CheckpointNumber) -> &CheckpointHeader {
        self.get_checkpoint(number).map_or(&self.genesis, |checkpoint| &checkpoint.manifest.header)
    }

    /// Returns checkpoint `number` with its certificate.
    pub fn get_window(&self, number: CheckpointNumber) -> Option<&VerifiedWindow> {
        let Checkpoint { manifest, window, .. } = self.get_checkpoint(number)?;
        Some(window.get_or_init(|| self.ledger.certify_window(vec![manifest.clone()])))
    }

    pub fn get_chunk(&self, position: ChunkPosition) -> Option<&VerifiedChunk> {
        self.get_checkpoint(position.checkpoint)?.chunks.get(position.index as usize)
    }

    /// Returns the position of the chunk with this index, counted from genesis.
    pub fn locate_chunk(&self, chunk_index: u64) -> ChunkPosition {
        let count = self.chunks_per_checkpoint as u64;
        let checkpoint = CheckpointNumber(chunk_index / count).next();
        ChunkPosition { checkpoint, index: (chunk_index % count) as u32 }
    }

    /// Returns the size that `message` has on a link.
    pub fn compute_nominal_size(&self, message: &Message) -> usize {
        let update_count = match message {
            Message::Sync(SyncMessage::Chunk(_)) => self.updates_per_chunk,
            Message::Sync(SyncMessage::Updates(reply)) => reply.bodies.len(),
            Message::Sync(SyncMessage::Feed(frame)) => {
                frame.body.batches.iter().map(|batch| batch.updates.len()).sum()
            }
            Message::Sync(SyncMessage::Window(window)) => {
                return window.manifests.len() * CUT_BYTES;
            }
            _ => 0,
        };
        encoded_len(message) + update_count * self.update_bytes
    }

    fn create_next_checkpoint(&self) -> Checkpoint {
        let parent = self.get_header(CheckpointNumber(self.checkpoints.len() as u64));
        let updates: Vec<_> = (parent.cumulative_update_count..)
            .take(self.chunks_per_checkpoint * self.updates_per_chunk)
            .map(|nonce| create_update(&self.ledger, nonce))
            .collect();
        let chunks: Vec<_> = updates.chunks(self.updates_per_chunk).flat_map(pack_chunks).collect();
        let mut descriptors = describe_chunks(&chunks);
        for descriptor in &mut descriptors {
            descriptor.byte_count = self.get_chunk_bytes() as u32;
        }
        let (batches, entries) =
            (0..BATCHES_PER_CHECKPOINT).map(|index| create_batch(&updates[index..])).unzip();
        let cut = Cut { entries, ..Cut::default() };
        let header = CheckpointHeader {
            number: parent.number.next(),
            parent_digest: parent.compute_digest(),
            cut_digest: cut.compute_digest(),
            timestamp_ms: parent.timestamp_ms + CHECKPOINT_INTERVAL.as_millis() as u64,
            update_count: updates.len() as u32,
            cumulative_update_count: parent.cumulative_update_count + updates.len() as u64,
            cumulative_byte_count: parent.cumulative_byte_count
                + (updates.len() * self.update_bytes) as u64,
            cumulative_chunk_count: parent.cumulative_chunk_count + chunks.len() as u64,
            chunk_list_root: compute_chunk_list_root(&descriptors),
            ..*parent
        };
        let manifest = Manifest { header, chunks: descriptors, cut };
        let chunks = manifest.verify_chunks(chunks).expect("the manifest describes these chunks");
        Checkpoint { manifest, window: OnceCell::new(), chunks, batches }
    }
}

fn create_update(ledger: &TestLedger, nonce: u64) -> Update {
    let id = UpdateId { expires_at_ms: u64::MAX, payer: AccountId(0), nonce };
    ledger.sign_update(id, Operation::Transfer { payee: AccountId(1), amount: 0 }, &[])
}

/// Takes the first of `updates`, and every [`BATCHES_PER_CHECKPOINT`]th after it.
fn create_batch(updates: &[Update]) -> (FeedBatch, CutEntry) {
    let commitment = CommitmentDigest(updates[0].compute_digest().0);
    let updates = updates.iter().step_by(BATCHES_PER_CHECKPOINT).cloned().collect();
    let batch = FeedBatch { commitment, updates };
    let entry = CutEntry {
        digest: commitment,
        owner: AuthorityIndex(0),
        update_count: batch.updates.len() as u32,
        byte_count: batch.count_bytes() as u32,
        expires_at_ms: u64::MAX,
    };
    (batch, entry)
}
