//! What a sync machine knows at its start.

use std::{num::NonZeroU64, sync::Arc};

use quorumsync_types::{
    Chunk, Contact, EraTable, FeedBatch, FeedFrame, Identity, MirrorId, encoded_len,
};
use quorumsync_wire::Codec;

/// The fixed inputs of a [`crate::SyncMachine`].
#[derive(Clone, Debug)]
pub struct SyncConfig {
    pub eras: Arc<EraTable>,
    pub genesis_account_count: u64,
    /// Also decides the role.
    pub identity: Arc<Identity>,
    pub contact: Contact,
    /// Mirrors, with their addresses, that are peers whatever the authorities list.
    pub static_peers: Vec<(MirrorId, String)>,
    /// Caps the replies to data requests of all peers together.
    pub served_bytes_per_second: Option<NonZeroU64>,
    /// Limits the received chunks that are kept in memory for other replicas.
    pub chunk_cache_bytes: usize,
    /// Must differ at each start, because probe nonces derive from it.
    pub seed: [u8; 32],
    pub update_padding: UpdatePadding,
    /// Encodes and decodes the payloads of chunk replies.
    pub codec: Codec,
}

impl SyncConfig {
    /// About two seconds of a 1 Gbit/s link.
    pub const DEFAULT_CHUNK_CACHE_BYTES: usize = 256 << 20;
}

/// The bytes that each update takes on links, on disks and in memory beyond its encoding. Only a
/// simulation has any: its few updates stand for a ledger that is too large to generate.
#[derive(Clone, Copy, Debug, Default)]
pub struct UpdatePadding(pub usize);

impl UpdatePadding {
    pub fn measure_chunk(self, chunk: &Chunk) -> usize {
        chunk.bytes().len() + self.0 * chunk.update_count()
    }

    /// Returns the bytes of the updates of `batch`.
    pub fn measure_batch(self, batch: &FeedBatch) -> usize {
        batch.count_bytes() + self.0 * batch.updates.len()
    }

    /// Returns the bytes that `frame` takes on a link.
    pub fn measure_frame(self, frame: &FeedFrame) -> usize {
        encoded_len(frame) + self.sum_over_frame(frame)
    }

    /// Returns what the updates of `frame` add to its encoding.
    pub fn sum_over_frame(self, frame: &FeedFrame) -> usize {
        frame.batches.iter().map(|batch| self.0 * batch.updates.len()).sum()
    }
}

/// The static peer that stands for an archive. No mirror has this number.
pub const ARCHIVE_PEER_ID: MirrorId = MirrorId(u32::MAX);
