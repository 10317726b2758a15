//! Chunks in their wire format, at offsets that follow from certified headers.
//!
//! A chunk can therefore be written before its predecessors, which puts the reorder window on
//! disk, and a repair overwrites it in place. Every chunk starts a block, so a direct write never
//! touches a block of another chunk.
//!
//! This node relies only on chunks that match their certified digest. The checksum that follows a
//! chunk serves peers, which compare the digest themselves. For single updates, see
//! [`super::lone_updates`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, ChunkDescriptor, ChunkDigest, ChunkPosition,
    Manifest, VerifiedChunk, encode,
};

use super::{
    cache::Cache,
    history_files::{ChunkSegment, Listing},
    unsynced_segments::UnsyncedSegments,
};
use crate::{
    DataDirectory,
    directory::{Caching, DataFile, format_numbered_path},
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::Result,
    file_system::{BLOCK_SIZE, BounceBuffer, OpenMode, PaddedPart},
};

pub(super) const DIRECTORY: &str = "chunks";
pub(super) const EXTENSION: &str = "chunks";
const KIND: FileKind = *b"QSCH";
/// A chunk belongs to the 64 MiB segment in which it starts, and may extend past its end.
const BLOCKS_PER_SEGMENT: u64 = 16_384;
const MIN_FULL_SEGMENT_BYTES: u64 = (1 + BLOCKS_PER_SEGMENT) * BLOCK_SIZE as u64;
/// Bounds the buffer of one write or read. This divides a segment.
const MAX_WRITE_BLOCKS: u64 = 4096;
/// Such a buffer stays in the CPU's cache, and the allocator reuses it instead of touching new pages.
const CHUNKS_PER_SCRUB_READ: usize = 3;

const SEAL_KIND: FileKind = *b"QSCS";
/// The seal is in the header block, in another sector than the envelope.
const SEAL_OFFSET: usize = 512;
const SEAL_SIZE: usize = ENVELOPE_OVERHEAD + 36;
/// Exceeds the padding of a chunk, which is shorter than two blocks.
const SEALED_TAIL_BYTES: u64 = 3 * BLOCK_SIZE as u64;

/// States that a segment held all its chunks of the checkpoints after `base` through `last`.
///
/// Chunks are written in any order, so the seal precedes them in the file: a sequential copy that
/// has it read every chunk later. The copy may still end early, or be padded with zeros.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Seal {
    segment: u64,
    base: CheckpointNumber,
    /// The maximum value once the segment is full.
    last: CheckpointNumber,
    length: u64,
    /// The CRC-32 of the [`SEALED_TAIL_BYTES`] before `length`.
    tail_checksum: u32,
}

/// The blocks of the log that are reserved for one chunk.
#[derive(Clone, Copy)]
pub(super) struct ChunkSlot {
    pub(super) position: ChunkPosition,
    pub(super) descriptor: ChunkDescriptor,
    start_block: u64,
    end_block: u64,
}

impl ChunkSlot {
    pub(super) fn list_slots(manifest: &Manifest) -> impl Iterator<Item = Self> {
        let own_byte_count: u64 =
            manifest.chunks.iter().map(|chunk| u64::from(chunk.byte_count)).sum();
        let mut byte_count = manifest.header.cumulative_byte_count - own_byte_count;
        let first_chunk = manifest.header.cumulative_chunk_count - manifest.chunks.len() as u64;
        manifest.positions().zip(first_chunk..).map(
            move |((position, &descriptor), chunk_count)| {
                let start_block = compute_start_block(byte_count, chunk_count);
                byte_count += u64::from(descriptor.byte_count);
                Self {
                    position,
                    descriptor,
                    start_block,
                    end_block: compute_start_block(byte_count, chunk_count + 1),
                }
            },
        )
    }

    pub(super) fn get_segment(&self) -> u64 {
        self.start_block / BLOCKS_PER_SEGMENT
    }

    /// Tells whether one write can cover this slot and `next`.
    pub(super) fn is_continued_by(&self, next: &Self) -> bool {
        self.end_block == next.start_block
            && self.start_block / MAX_WRITE_BLOCKS == next.start_block / MAX_WRITE_BLOCKS
    }

    fn verify_bytes(&self, bytes: Bytes) -> Option<VerifiedChunk> {
        VerifiedChunk::new(self.position, &self.descriptor, Chunk::parse(bytes).ok()?).ok()
    }

    /// `blocks` are those of this slot.
    fn is_content_intact(&self, blocks: &[u8], is_by_digest: bool) -> bool {
        let (bytes, padding) = blocks.split_at(self.descriptor.byte_count as usize);
        (!is_by_digest && padding.starts_with(&self.compute_checksum(crc32fast::hash(bytes))))
            || ChunkDigest::compute(bytes) == self.descriptor.digest
    }

    fn get_file_offset(&self) -> u64 {
        compute_file_offset(self.start_block)
    }

    fn get_padded_length(&self) -> usize {
        (self.end_block - self.start_block) as usize * BLOCK_SIZE
    }

    /// Extends the CRC-32 of the chunk over the position and the digest, which are what a server signs.
    fn compute_checksum(&self, chunk_checksum: u32) -> Checksum {
        let mut hasher = crc32fast::Hasher::new_with_initial(chunk_checksum);
        hasher.update(&encode(&(self.position, self.descriptor.digest)));
        hasher.finalize().to_le_bytes()
    }
}

type Checksum = [u8; 4];

/// By segment, an upper bound on [`Seal::last`], which spares most writes a read of the header.
type SealLimits = BTreeMap<u64, CheckpointNumber>;

/// A chunk for a peer, which compares `bytes` with the certified `digest` itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServedChunk {
    pub digest: ChunkDigest,
    pub checksum: u32,
    pub bytes: Bytes,
}

impl From<VerifiedChunk> for ServedChunk {
    fn from(chunk: VerifiedChunk) -> Self {
        Self { digest: chunk.digest(), checksum: chunk.checksum(), bytes: chunk.bytes().clone() }
    }
}

pub(super) struct ChunkLog {
    directory: DataDirectory,
    /// The lengths of the segments at start-up, which bound where an earlier process wrote.
    initial_segments: Mutex<BTreeMap<u64, Option<u64>>>,
    /// The chunks held beyond the last published checkpoint.
    pending: Mutex<BTreeSet<ChunkPosition>>,
    /// Held while the header block of a segment is read in order to change it.
    headers: Mutex<SealLimits>,
    unsynced: UnsyncedSegments,
    written_bytes: AtomicU64,
    cache: Cache<ChunkPosition, VerifiedChunk>,
}

impl ChunkLog {
    /// Only chunks after `snapshot` can be adopted.
    pub(super) fn open(
        directory: &DataDirectory,
        listing: &Listing<ChunkSegment>,
        snapshot: &CheckpointHeader,
        cache_byte_count: usize,
    ) -> Result<Self> {
        listing.open_directory(directory)?;
        let segments = listing.get_files(get_next_segment(snapshot)..u64::MAX);
        Ok(Self {
            directory: directory.clone(),
            initial_segments: Mutex::new(
                segments.iter().map(|segment| (segment.0, None)).collect(),
            ),
            pending: Mutex::default(),
            headers: Mutex::default(),
            unsynced: UnsyncedSegments::default(),
            written_bytes: AtomicU64::default(),
            cache: Cache::new(cache_byte_count),
        })
    }

    /// Returns the paths of the segments that hold no chunk of a checkpoint after `base`.
    pub(super) fn release_through(&self, base: &CheckpointHeader) -> Result<Vec<String>> {
        // A repaired chunk is pending until the next commit.
        self.mark_published(base.number);
        let first = get_next_segment(base);
        self.directory.list_numbered_paths(DIRECTORY, EXTENSION, |segment| segment < first)
    }

    /// Frees the blocks through `base` in the segment that continues after it.
    pub(super) fn deallocate_through(&self, base: &CheckpointHeader) -> Result<()> {
        let (_header_guard, segment) = (self.headers.lock(), get_next_segment(base));
        let (path, range) =
            (format_path(segment), BLOCK_SIZE as u64..compute_file_offset(compute_end_block(base)));
        if range.is_empty() || self.directory.open_readable(&path)?.is_none() {
            return Ok(());
        }
        let file = self.directory.open_writable(&path, OpenMode::Write)?;
        self.remove_seal_if(&file, segment, |seal| seal.base < base.number)?;
        file.deallocate_range(range)
    }

    /// Removes the chunks of all checkpoints after `last`. None of them may be pending.
    pub(super) fn remove_after(&self, last: &CheckpointHeader) -> Result<()> {
        let end_block = compute_end_block(last);
        let last_segment = end_block / BLOCKS_PER_SEGMENT;
        self.directory
            .remove_numbered_files(DIRECTORY, EXTENSION, |segment| segment > last_segment)?;
        self.directory.truncate_file(&format_path(last_segment), compute_file_offset(end_block))
    }

    /// See [`DataDirectory::adopt_file`].
    pub(super) fn adopt_segment(&self, segment: u64) -> Result<()> {
        self.directory.adopt_file(&format_path(segment))
    }

    /// Returns the checkpoint through which the seal of `segment` covers the chunks after `base`,
    /// or `base` if there is no valid seal.
    pub(super) fn read_sealed_through(
        &self,
        segment: u64,
        base: CheckpointNumber,
    ) -> Result<CheckpointNumber> {
        if let Some(file) = self.directory.open_readable(&format_path(segment))?
            && let Some(seal) = self.read_seal(&file, segment)?
            && seal.base <= base
            && compute_tail_checksum(&file, seal.length)? == Some(seal.tail_checksum)
        {
            return Ok(seal.last.max(base));
        }
        Ok(base)
    }

    /// Seals `segment`, whose chunks after `base` through `stored` are durable. The seal is not
    /// synced, since its loss only makes the next start verify the segment.
    pub(super) fn write_seal(
        &self,
        segment: u64,
        base: CheckpointNumber,
        stored: &CheckpointHeader,
    ) -> Result<()> {
        let (mut seal_limits, path) = (self.headers.lock(), format_path(segment));
        seal_limits.remove(&segment);
        let Some(file) = self.directory.open_readable(&path)? else { return Ok(()) };
        let (last, length) = if segment < get_next_segment(stored) {
            (CheckpointNumber(u64::MAX), file.get_length()?.max(MIN_FULL_SEGMENT_BYTES))
        } else {
            (stored.number, compute_file_offset(compute_end_block(stored)))
        };
        let Some(tail_checksum) = compute_tail_checksum(&file, length)? else { return Ok(()) };
        let seal = Some(Seal { segment, base, last, length, tail_checksum });
        if self.read_seal(&file, segment)? == seal {
            return Ok(());
        }
        self.write_header(&self.directory.open_writable(&path, OpenMode::Write)?, segment, seal)
    }

    fn read_seal(&self, file: &DataFile, segment: u64) -> Result<Option<Seal>> {
        let bytes = file.read_range(SEAL_OFFSET as u64, SEAL_SIZE)?.unwrap_or_default();
        let seal = self.directory.decode_envelope(SEAL_KIND, &format_path(segment), &bytes)?;
        Ok(seal.filter(|seal: &Seal| seal.segment == segment))
    }

    fn remove_seal_if(
        &self,
        file: &DataFile,
        segment: u64,
        condition: impl FnOnce(Seal) -> bool,
    ) -> Result<()> {
        if self.read_seal(file, segment)?.is_some_and(condition) {
            self.write_header(file, segment, None)?;
            file.sync()?;
        }
        Ok(())
    }

    fn write_header(&self, file: &DataFile, segment: u64, seal: Option<Seal>) -> Result<()> {
        let mut bytes = self.directory.encode_envelope(KIND, &segment);
        if let Some(seal) = seal {
            bytes.resize(SEAL_OFFSET, 0);
            bytes.extend(self.directory.encode_envelope(SEAL_KIND, &seal));
        }
        let part = PaddedPart { bytes: &bytes, trailer: &[], padded_length: BLOCK_SIZE };
        file.write_blocks_at(0, &BounceBuffer::default().align_parts(&[part]))
    }

    pub(super) fn is_pending(&self, position: ChunkPosition) -> bool {
        self.pending.lock().contains(&position)
    }

    pub(super) fn mark_published(&self, stored_through: CheckpointNumber) {
        let mut pending = self.pending.lock();
        *pending =
            pending.split_off(&ChunkPosition { checkpoint: stored_through.next(), index: 0 });
    }

    /// Writes `chunks`, each of whose slots is continued by the next, on any thread. They count as
    /// held only after [`Self::mark_pending`].
    pub(super) fn write_adjacent(
        &self,
        chunks: &[(ChunkSlot, &VerifiedChunk)],
        buffer: &mut BounceBuffer,
    ) -> Result<()> {
        let Some((first_slot, _)) = chunks.first() else { return Ok(()) };
        let file = self.open_for_writing(first_slot)?;
        let checksums: Vec<_> =
            chunks.iter().map(|(slot, chunk)| slot.compute_checksum(chunk.checksum())).collect();
        let parts: Vec<_> = (chunks.iter().zip(&checksums))
            .map(|((slot, chunk), checksum)| PaddedPart {
                bytes: chunk.bytes(),
                trailer: checksum,
                padded_length: slot.get_padded_length(),
            })
            .collect();
        file.write_blocks_at(first_slot.get_file_offset(), &buffer.align_parts(&parts))?;
        self.unsynced.add_segment(first_slot.get_segment(), file, false);
        let byte_counts = chunks.iter().map(|(slot, _)| u64::from(slot.descriptor.byte_count));
        self.written_bytes.fetch_add(byte_counts.sum(), Ordering::Relaxed);
        Ok(())
    }

    pub(super) fn cache_chunk(&self, slot: &ChunkSlot, chunk: &VerifiedChunk) {
        self.cache.insert(slot.position, chunk.clone(), slot.get_padded_length());
    }

    /// Returns the size of the chunks that were written since the previous call.
    pub(super) fn take_written_bytes(&self) -> u64 {
        self.written_bytes.swap(0, Ordering::Relaxed)
    }

    /// Holds a written chunk until its checkpoint is published.
    pub(super) fn mark_pending(&self, position: ChunkPosition) {
        self.pending.lock().insert(position);
    }

    /// Tells whether an earlier process may have written `slot`. What it wrote is then durable.
    pub(super) fn adopt_slot(&self, slot: &ChunkSlot) -> Result<bool> {
        Ok(slot.get_file_offset() < self.get_initial_length(slot.get_segment())?)
    }

    /// On the first call for `segment`, also syncs what a crashed process left unsynced in it.
    fn get_initial_length(&self, segment: u64) -> Result<u64> {
        let mut segments = self.initial_segments.lock();
        let Some(length) = segments.get_mut(&segment) else { return Ok(0) };
        if length.is_none()
            && let Some(file) = self.directory.open_readable(&format_path(segment))?
        {
            file.adopt_content()?;
            *length = Some(file.get_length()?);
        }
        Ok(length.unwrap_or(0))
    }

    /// Returns `None` if the chunk is missing or damaged.
    pub(super) fn read_chunk(&self, slot: &ChunkSlot) -> Result<Option<VerifiedChunk>> {
        if let Some(chunk) = self.cache.get(slot.position) {
            return Ok(Some(chunk));
        }
        Ok(self.read_uncached(slot)?.inspect(|chunk| self.cache_chunk(slot, chunk)))
    }

    /// Returns the bytes of `slot` without hashing them; `None` if they are neither cached nor on
    /// disk with their checksum. Rarely, a slot has no room for one.
    pub(super) fn read_checksummed(
        &self,
        slot: &ChunkSlot,
        caching: Caching,
    ) -> Result<Option<ServedChunk>> {
        if let Some(chunk) = self.cache.get(slot.position) {
            return Ok(Some(chunk.into()));
        }
        let Some(mut bytes) = self.read_bytes(slot, size_of::<Checksum>(), caching)? else {
            return Ok(None);
        };
        let trailer = bytes.split_off(slot.descriptor.byte_count as usize);
        let (digest, checksum) = (slot.descriptor.digest, crc32fast::hash(&bytes));
        let is_intact = *trailer == slot.compute_checksum(checksum);
        Ok(is_intact.then(|| ServedChunk { digest, checksum, bytes }))
    }

    /// Returns those of the `slots`, each of which is continued by the next, whose chunks the device
    /// does not hold. It neither uses nor fills the page cache. See [`super::StoreOptions::is_scrub_by_digest`].
    pub(super) fn find_damaged(
        &self,
        slots: &[ChunkSlot],
        is_by_digest: bool,
    ) -> Result<Vec<ChunkPosition>> {
        let (mut damaged, mut groups) =
            (Vec::new(), Vec::from_iter(slots.chunks(CHUNKS_PER_SCRUB_READ).rev()));
        let Some(first) = slots.first() else { return Ok(damaged) };
        let Some((file, _)) = self.open_slot(first)? else {
            return Ok(slots.iter().map(|slot| slot.position).collect());
        };
        while let Some(group) = groups.pop() {
            let length = group.iter().map(ChunkSlot::get_padded_length).sum();
            match (file.read_from_device(group[0].get_file_offset(), length)?, group) {
                (Some(mut bytes), _) => {
                    for slot in group {
                        let blocks = bytes.split_to(slot.get_padded_length());
                        let is_intact = slot.is_content_intact(&blocks, is_by_digest);
                        damaged.extend((!is_intact).then_some(slot.position));
                    }
                }
                (None, [slot]) => damaged.push(slot.position),
                (None, _) => groups.extend(group.chunks(1).rev()),
            }
        }
        Ok(damaged)
    }

    fn read_bytes(
        &self,
        slot: &ChunkSlot,
        trailer_length: usize,
        caching: Caching,
    ) -> Result<Option<Bytes>> {
        let (path, offset) = (format_path(slot.get_segment()), slot.get_file_offset());
        let length = slot.descriptor.byte_count as usize + trailer_length;
        match caching {
            Caching::Keep => Ok(self.directory.read_range(&path, offset, length)?.map(Bytes::from)),
            Caching::Bypass => self.directory.read_from_device(&path, offset, length),
        }
    }

    /// Like [`Self::read_uncached`], for a chunk that is read once. It does not fill the page cache.
    pub(super) fn read_from_device(&self, slot: &ChunkSlot) -> Result<Option<VerifiedChunk>> {
        Ok(self.read_bytes(slot, 0, Caching::Bypass)?.and_then(|bytes| slot.verify_bytes(bytes)))
    }

    /// Returns the segment of `slot`, and the chunk's offset in it.
    pub(super) fn open_slot(&self, slot: &ChunkSlot) -> Result<Option<(DataFile, u64)>> {
        let file = self.directory.open_readable(&format_path(slot.get_segment()))?;
        Ok(file.map(|file| (file, slot.get_file_offset())))
    }

    pub(super) fn read_uncached(&self, slot: &ChunkSlot) -> Result<Option<VerifiedChunk>> {
        Ok(self.read_bytes(slot, 0, Caching::Keep)?.and_then(|bytes| slot.verify_bytes(bytes)))
    }

    pub(super) fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Makes every written chunk durable, and closes its segment.
    pub(super) fn sync(&self) -> Result<()> {
        self.unsynced.sync_range(&self.directory, ..)
    }

    /// Makes the written chunks of the checkpoints through `last` durable.
    pub(super) fn sync_through(&self, last: &CheckpointHeader) -> Result<()> {
        self.unsynced.sync_range(&self.directory, ..=get_next_segment(last))
    }

    /// Records that every chunk through `last` is written.
    pub(super) fn mark_complete_through(&self, last: &CheckpointHeader) {
        self.unsynced.mark_complete_before(get_next_segment(last));
    }

    pub(super) fn has_unsynced_complete_segments(&self) -> bool {
        self.unsynced.has_complete()
    }

    /// Does a part of the next [`Self::sync_through`] in advance.
    pub(super) fn sync_complete_segments(&self) -> Result<()> {
        self.unsynced.sync_complete(&self.directory)
    }

    /// Opens the segment of `slot`, and writes its header if that is missing or damaged.
    fn open_for_writing(&self, slot: &ChunkSlot) -> Result<DataFile> {
        let (mut seal_limits, segment) = (self.headers.lock(), slot.get_segment());
        let file = match self.unsynced.get_file(segment) {
            Some(file) => file,
            None => {
                seal_limits.remove(&segment);
                let path = format_path(segment);
                let file = self.directory.open_writable(&path, OpenMode::Write)?;
                let header = self.directory.encode_envelope(KIND, &segment);
                let stored_header = file.read_range(0, header.len())?.unwrap_or_default();
                if self.directory.decode_envelope(KIND, &path, &stored_header)? != Some(segment) {
                    // Even a write that fails can leave a valid header.
                    self.unsynced.add_segment(segment, file.clone(), true);
                    self.write_header(&file, segment, None)?;
                }
                file
            }
        };
        // The repair of the file's end would make the seal valid, whatever else is missing.
        let number = slot.position.checkpoint;
        if seal_limits.get(&segment).is_none_or(|&limit| number <= limit) {
            self.remove_seal_if(&file, segment, |seal| number <= seal.last)?;
            seal_limits.insert(segment, number.previous());
        }
        Ok(file)
    }
}

/// Lists the segments over which the chunks after `base` through `last` extend.
pub(super) fn list_segments(base: &CheckpointHeader, last: &CheckpointHeader) -> Range<u64> {
    if last.cumulative_chunk_count <= base.cumulative_chunk_count {
        return Range::default();
    }
    get_next_segment(base)..compute_end_block(last).div_ceil(BLOCKS_PER_SEGMENT)
}

/// Returns the segment of the first chunk after checkpoint `header`.
pub(super) fn get_next_segment(header: &CheckpointHeader) -> u64 {
    compute_end_block(header) / BLOCKS_PER_SEGMENT
}

/// Returns `None` if `file` is shorter than `length` or unreadable.
fn compute_tail_checksum(file: &DataFile, length: u64) -> Result<Option<u32>> {
    let byte_count = length.saturating_sub(BLOCK_SIZE as u64).min(SEALED_TAIL_BYTES);
    Ok(file.read_range(length - byte_count, byte_count as usize)?.as_deref().map(crc32fast::hash))
}

fn compute_end_block(header: &CheckpointHeader) -> u64 {
    compute_start_block(header.cumulative_byte_count, header.cumulative_chunk_count)
}

fn compute_start_block(earlier_byte_count: u64, earlier_chunk_count: u64) -> u64 {
    earlier_byte_count / BLOCK_SIZE as u64 + earlier_chunk_count
}

/// The first block of a file holds its header.
fn compute_file_offset(block: u64) -> u64 {
    (1 + block % BLOCKS_PER_SEGMENT) * BLOCK_SIZE as u64
}

fn format_path(segment: u64) -> String {
    format_numbered_path(DIRECTORY, segment, EXTENSION)
}
