//! Chunks: the unit in which updates are hashed, transferred and stored.
//!
//! A chunk of n updates is a table of n + 1 little-endian `u32` offsets, then the updates. Update i
//! spans `offset[i]..offset[i + 1]` from the start of the chunk, so the first offset implies n.

use std::{fmt, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointNumber, ChunkDigest, DecodedUpdates, Digest, Domain, InvalidData, UpdateView,
    align_end, require_match,
};

/// The largest chunk, offset table included.
pub const MAX_CHUNK_BYTES: usize = 256 * 1024;

/// The size of one entry of the offset table.
pub const OFFSET_BYTES: usize = size_of::<u32>();

/// The padding of a smaller chunk would waste more memory than its copy costs time.
const MIN_ALIGNED_BYTES: usize = 64 * 1024;

/// Names one chunk of the ledger. The derived order is the order in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ChunkPosition {
    pub checkpoint: CheckpointNumber,
    pub index: u32,
}

impl fmt::Display for ChunkPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "chunk {} of checkpoint {}", self.index, self.checkpoint)
    }
}

/// One entry of a checkpoint's chunk list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[repr(C)]
pub struct ChunkDescriptor {
    pub digest: ChunkDigest,
    pub byte_count: u32,
    /// The index, within the checkpoint, of the chunk's first update.
    pub first_update_index: u32,
    pub update_count: u32,
}

pub fn compute_chunk_list_root(descriptors: &[ChunkDescriptor]) -> Digest {
    Digest(Domain::CHUNK_LIST.hash_bytes(bytemuck::cast_slice(descriptors)))
}

impl ChunkDigest {
    /// Hashes `bytes`, which need not be a valid chunk.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(Domain::CHUNK.hash_bytes(bytes))
    }
}

/// Bytes with a valid offset table. Cloning is cheap.
///
/// Everything that derives from the bytes is computed at once, while they are in the CPU's cache.
#[derive(Clone, PartialEq, Eq)]
pub struct Chunk {
    bytes: Bytes,
    digest: ChunkDigest,
    checksum: u32,
    decoded: Result<Arc<DecodedUpdates>, Arc<InvalidData>>,
}

impl Chunk {
    /// Validates the offset table and hashes the bytes.
    pub fn parse(bytes: Bytes) -> Result<Self, InvalidData> {
        let checksum = crc32fast::hash(&bytes);
        Self::parse_with_checksum(bytes, checksum)
    }

    /// Like [`Self::parse`], but takes a peer's word for `checksum`. A wrong one costs a hash of the
    /// chunk whenever it is served from disk; see journal/catch-up.md.
    pub fn parse_with_checksum(bytes: Bytes, checksum: u32) -> Result<Self, InvalidData> {
        if split_chunk(&bytes).is_none() {
            return Err(InvalidData::malformed(
                "chunk",
                format!("the offset table does not partition {} bytes", bytes.len()),
            ));
        }
        Ok(Self::from_valid_bytes(bytes, checksum))
    }

    fn from_valid_bytes(bytes: Bytes, checksum: u32) -> Self {
        Self {
            checksum,
            // Hashing streams the bytes into the cache. Decoding would wait for each update.
            digest: ChunkDigest::compute(&bytes),
            decoded: DecodedUpdates::decode(list_bodies(&bytes)).map(Arc::new).map_err(Arc::new),
            bytes,
        }
    }

    fn pack(updates: &[impl AsRef<[u8]>], byte_count: usize) -> Self {
        let mut bytes = Vec::new();
        // An aligned chunk is written to disk without a copy.
        let start =
            if byte_count < MIN_ALIGNED_BYTES { 0 } else { align_end(&mut bytes, byte_count) };
        bytes.reserve_exact(byte_count);
        let mut offset = (updates.len() + 1) * OFFSET_BYTES;
        bytes.extend((offset as u32).to_le_bytes());
        for update in updates {
            offset += update.as_ref().len();
            bytes.extend((offset as u32).to_le_bytes());
        }
        for update in updates {
            bytes.extend_from_slice(update.as_ref());
        }
        let bytes = Bytes::from(bytes).slice(start..);
        let checksum = crc32fast::hash(&bytes);
        Self::from_valid_bytes(bytes, checksum)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn digest(&self) -> ChunkDigest {
        self.digest
    }

    /// The CRC-32 of the bytes, unless a peer stated a wrong one.
    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    /// Succeeds for every certified chunk.
    pub fn get_decoded(&self) -> Result<Arc<DecodedUpdates>, InvalidData> {
        self.decoded.clone().map_err(Arc::unwrap_or_clone)
    }

    pub fn update_count(&self) -> usize {
        get_offset_table(&self.bytes).len() - 1
    }

    /// Returns the byte range of update `index`. Panics if `index` is out of bounds.
    #[inline]
    pub fn get_update_range(&self, index: usize) -> Range<usize> {
        let table = get_offset_table(&self.bytes);
        decode_offset(&table[index])..decode_offset(&table[index + 1])
    }

    /// Iterates over the encoded updates.
    #[inline]
    pub fn bodies(&self) -> impl ExactSizeIterator<Item = &[u8]> + DoubleEndedIterator + Clone {
        list_bodies(&self.bytes)
    }

    /// Iterates over the parsed updates. No item of a certified chunk is an error.
    #[inline]
    pub fn updates(
        &self,
    ) -> impl ExactSizeIterator<Item = Result<UpdateView<'_>, InvalidData>> + DoubleEndedIterator
    {
        self.bodies().map(UpdateView::parse)
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chunk({:.12}, {} bytes)", self.digest, self.bytes.len())
    }
}

/// Iterates over the encoded updates of `bytes`, unless its size or its offset table is invalid.
#[inline]
pub fn split_chunk(bytes: &[u8]) -> Option<impl ExactSizeIterator<Item = &[u8]>> {
    let table = read_offset_table(bytes)?;
    let is_valid = bytes.len() <= MAX_CHUNK_BYTES
        && table.len() >= 2
        && table.iter().map(decode_offset).is_sorted()
        && table.last().map(decode_offset) == Some(bytes.len());
    is_valid.then(|| list_bodies(bytes))
}

#[inline]
fn decode_offset(offset: &[u8; OFFSET_BYTES]) -> usize {
    u32::from_le_bytes(*offset) as usize
}

#[inline]
fn read_offset_table(bytes: &[u8]) -> Option<&[[u8; OFFSET_BYTES]]> {
    let (table, remainder) = bytes.get(..decode_offset(bytes.first_chunk()?))?.as_chunks();
    remainder.is_empty().then_some(table)
}

#[inline]
fn get_offset_table(bytes: &[u8]) -> &[[u8; OFFSET_BYTES]] {
    read_offset_table(bytes).expect("the offset table was validated")
}

#[inline]
fn list_bodies(bytes: &[u8]) -> impl ExactSizeIterator<Item = &[u8]> + DoubleEndedIterator + Clone {
    get_offset_table(bytes)
        .windows(2)
        .map(|pair| &bytes[decode_offset(&pair[0])..decode_offset(&pair[1])])
}

/// Packs encoded updates, in the given order, into the fewest chunks by filling each in turn.
pub fn pack_chunks(mut updates: &[impl AsRef<[u8]>]) -> Vec<Chunk> {
    let mut chunks = Vec::new();
    while !updates.is_empty() {
        let (mut update_count, mut byte_count) = (0, OFFSET_BYTES);
        for update in updates {
            let next_byte_count = byte_count + OFFSET_BYTES + update.as_ref().len();
            if next_byte_count > MAX_CHUNK_BYTES && update_count > 0 {
                break;
            }
            (update_count, byte_count) = (update_count + 1, next_byte_count);
        }
        let (packed, rest) = updates.split_at(update_count);
        chunks.push(Chunk::pack(packed, byte_count));
        updates = rest;
    }
    chunks
}

/// Returns the chunk list of a checkpoint that consists of `chunks`.
pub fn describe_chunks(chunks: &[Chunk]) -> Vec<ChunkDescriptor> {
    let mut next_update_index = 0;
    let describe = |chunk: &Chunk| {
        let descriptor = ChunkDescriptor {
            digest: chunk.digest,
            byte_count: chunk.bytes.len() as u32,
            first_update_index: next_update_index,
            update_count: chunk.update_count() as u32,
        };
        next_update_index += descriptor.update_count;
        descriptor
    };
    chunks.iter().map(describe).collect()
}

/// A chunk whose digest matches the certified descriptor of its position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChunk {
    position: ChunkPosition,
    chunk: Chunk,
}

impl VerifiedChunk {
    /// `descriptor` must be the entry for `position` in a verified or stored manifest.
    pub fn new(
        position: ChunkPosition,
        descriptor: &ChunkDescriptor,
        chunk: Chunk,
    ) -> Result<Self, InvalidData> {
        require_match(chunk.digest == descriptor.digest, "chunk digest", position.checkpoint)?;
        Ok(Self { position, chunk })
    }

    pub fn position(&self) -> ChunkPosition {
        self.position
    }

    pub fn into_chunk(self) -> Chunk {
        self.chunk
    }
}

impl std::ops::Deref for VerifiedChunk {
    type Target = Chunk;

    fn deref(&self) -> &Chunk {
        &self.chunk
    }
}
