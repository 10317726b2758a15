//! Reads one update without the rest of its chunk, which is several hundred times as large.
//!
//! Such an update cannot be compared with the chunk's digest. Instead, its signature shows that its
//! bytes are intact, and the index that it belongs at its location.

use quorumsync_types::{
    MAX_UPDATE_BYTES, OFFSET_BYTES, Update, UpdateView, find_invalid_signatures,
};

use super::{SavedUpdate, StoreReader, UpdateLocation, chunk_log::ChunkSlot, index::IndexView};
use crate::error::Result;

impl StoreReader {
    /// Returns the update at `index_in_chunk` of `slot` if it has the ID that `index` holds for
    /// `location`. The caller must pass it to [`Self::find_damaged_updates`]. `None` means damage
    /// or pruning, which a read of the whole chunk reports.
    pub(super) fn read_lone_update(
        &self,
        index: &IndexView,
        location: UpdateLocation,
        (slot, index_in_chunk): (&ChunkSlot, u32),
    ) -> Result<Option<Update>> {
        let Some((file, chunk_offset)) = self.shared.chunks.open_slot(slot)? else {
            return Ok(None);
        };
        let table_offset = chunk_offset + u64::from(index_in_chunk) * OFFSET_BYTES as u64;
        let Some(offsets) = file.read_range(table_offset, 2 * OFFSET_BYTES)? else {
            return Ok(None);
        };
        let [start, end]: [u32; 2] = bytemuck::pod_read_unaligned(&offsets);
        let length = (end.saturating_sub(start) as usize).min(MAX_UPDATE_BYTES);
        let bytes = file.read_range(chunk_offset + u64::from(start), length)?;
        let update = bytes.and_then(|bytes| Update::parse(bytes.into()).ok());
        // For a key of small order, one signature is valid for any message. Zeroed bytes can form both.
        let Some(update) = update.filter(|update| !update.view().signer.is_weak()) else {
            return Ok(None);
        };
        Ok(index.has_id(&self.shared.run_files, location, &update.id())?.then_some(update))
    }

    /// Returns the indexes of the `updates` whose signatures are invalid.
    pub(super) fn find_damaged_updates<'a>(
        &self,
        index: &IndexView,
        updates: impl Iterator<Item = &'a SavedUpdate>,
    ) -> Vec<usize> {
        let views = Vec::from_iter(updates.map(|saved| saved.update.view()));
        find_invalid_signatures(&UpdateView::create_signature_checks(
            &views,
            index.header.ledger_id,
        ))
    }
}
