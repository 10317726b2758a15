//! Keeps chunks that arrive out of order from taking the space that execution and pruning need.

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{
    StoreReader, chunk_log::ChunkSlot, commit_marker::read_commit_marker,
    snapshot::compute_state_bytes,
};
use crate::error::{Result, ignore_disk_full};

/// Sync writes no chunk further than this beyond the last stored checkpoint.
const MAX_WRITE_AHEAD_BYTES: u64 = 1 << 30;
/// The index of the smallest updates is less than a third of their size.
const MIN_LOG_TO_INDEX_RATIO: u64 = 3;
/// Twice the size of a chunk segment.
const LOW_SPACE_BYTES: u64 = 128 << 20;
/// A volume for a longer history has a reserve of an eighth, which exceeds a segment.
const MAX_SHORT_HISTORY_BYTES: u64 = 8 * LOW_SPACE_BYTES;

/// Tells whether a store with the history after `base` through `last` frees parts of segments.
pub(super) fn may_deallocate_blocks(
    reader: &StoreReader,
    base: &CheckpointHeader,
    last: &CheckpointHeader,
) -> bool {
    (reader.shared.options.retention_ms.is_some() || base.number != CheckpointNumber::GENESIS)
        && last.cumulative_byte_count < base.cumulative_byte_count + MAX_SHORT_HISTORY_BYTES
}

/// If space is low, frees the pruned part of the oldest chunk segment.
pub(super) fn deallocate_pruned_blocks(
    reader: &StoreReader,
    base: &CheckpointHeader,
) -> Result<()> {
    if may_deallocate_blocks(reader, base, &reader.get_stored_header())
        && reader.shared.directory.get_available_bytes() < LOW_SPACE_BYTES
    {
        ignore_disk_full(reader.shared.chunks.deallocate_through(base))?;
    }
    Ok(())
}

/// While space is low, removes pruned files without waiting for the flusher.
pub(super) fn free_needed_space(reader: &StoreReader) -> Result<()> {
    let is_space_low = || measure_write_ahead_limit(reader) < LOW_SPACE_BYTES;
    reader.shared.obsolete_files.remove_while(is_space_low)
}

/// Returns how many bytes of the chunk log after `stored_through` can be written in any order.
///
/// One snapshot and one index run may be due at once. Half of the other free space is left for the
/// manifests, index and snapshots of those bytes.
pub(super) fn measure_write_ahead_limit(reader: &StoreReader) -> u64 {
    let shared = &reader.shared;
    let reserved_bytes = compute_state_bytes(&shared.genesis, &reader.get_stored_header())
        + shared.options.run_byte_count / MIN_LOG_TO_INDEX_RATIO;
    shared.directory.get_available_bytes().saturating_sub(reserved_bytes) / 2
}

/// Before a pruning store replays its log, removes the chunks from the first incomplete checkpoint
/// on, unless there is certainly space to fill the gaps between them.
pub(super) fn remove_chunks_written_ahead(reader: &StoreReader) -> Result<()> {
    let shared = &reader.shared;
    if shared.options.retention_ms.is_none()
        || measure_write_ahead_limit(reader) >= MAX_WRITE_AHEAD_BYTES
    {
        return Ok(());
    }
    let mut last = reader.get_stored_header();
    if let Some(committed) =
        read_commit_marker(&shared.directory)?.filter(|&number| number > last.number)
    {
        last = read_complete_header(reader, committed)?.unwrap_or(last);
    }
    while let Some(header) = read_complete_header(reader, last.number.next())? {
        last = header;
    }
    shared.chunks.remove_after(&last)
}

/// Returns `None` unless the manifest and all chunks of checkpoint `number` are intact.
fn read_complete_header(
    reader: &StoreReader,
    number: CheckpointNumber,
) -> Result<Option<CheckpointHeader>> {
    let Some(entry) = reader.shared.manifests.read_entry(number)? else { return Ok(None) };
    for slot in ChunkSlot::list_slots(&entry.manifest) {
        if reader.shared.chunks.read_uncached(&slot)?.is_none() {
            return Ok(None);
        }
    }
    Ok(Some(entry.manifest.header))
}
