//! Writing: adds verified manifests and chunks to the logs.

use std::sync::Arc;

use quorumsync_types::{VerifiedChunk, VerifiedWindow};

use super::{LIVE_CHECKPOINT_COUNT, unexecuted::UnexecutedChunks};
use crate::{
    StorageError,
    error::Result,
    file_system::BounceBuffer,
    parallel::filter_in_parallel,
    store::{
        Damage, StoreReader, base_state::restore_base_header, chunk_log::ChunkSlot,
        completeness::check_certificates,
    },
};

/// Writes chunks from any number of threads, while the [`super::StoreWriter`] executes, commits or
/// does maintenance. Only that writer may repair stored checkpoints, and no write may overlap
/// [`super::StoreWriter::install_snapshot`].
#[derive(Clone)]
pub struct LogWriter {
    reader: StoreReader,
    pub(super) unexecuted: Arc<UnexecutedChunks>,
}

impl LogWriter {
    pub(in crate::store) fn new(reader: StoreReader) -> Self {
        let unexecuted = UnexecutedChunks::new(reader.shared.options.get_decoded_byte_limit());
        Self { reader, unexecuted: Arc::new(unexecuted) }
    }

    /// Returns how many bytes of chunks the caller may keep in memory until they are written.
    pub fn get_queue_byte_limit(&self) -> usize {
        let options = &self.reader.shared.options;
        options.pipeline_byte_count - options.get_decoded_byte_limit()
    }

    /// See [`super::StoreWriter::append_window`].
    pub(super) fn append_window(&self, window: &VerifiedWindow) -> Result<()> {
        let previous_through = self.reader.get_manifests_through();
        self.reader.shared.manifests.append_window(window)?;
        restore_base_header(&self.reader)?;
        let mut is_repair = false;
        for manifest in window.manifests() {
            let number = manifest.header.number;
            let was_damaged = self.reader.shared.damage.remove(Damage::Manifest(number));
            is_repair |= was_damaged;
            if number > self.unexecuted.get_executed_through()
                && (was_damaged || number > previous_through)
            {
                self.recover_chunks(ChunkSlot::list_slots(manifest))?;
                // The caller never learned which chunks a damaged manifest lacks.
                for (position, _) in manifest.positions() {
                    if was_damaged && !self.reader.has_chunk(position) {
                        self.reader.report_missing(Damage::Chunk(position));
                    }
                }
            }
        }
        if is_repair {
            // A lost record may have held the certificate on which its neighbors depend.
            let last = window.last_number().next().min(self.reader.get_manifests_through());
            check_certificates(&self.reader, window.first_number(), last)?;
        }
        Ok(())
    }

    /// Writes `chunks` of appended manifests, in any order, with one write for adjacent ones. A chunk
    /// that is already held is skipped unless damaged. After an error that is not fatal,
    /// [`StoreReader::has_chunk`] tells which chunks were accepted.
    pub fn write_chunks(&self, chunks: &[VerifiedChunk]) -> Result<()> {
        let (mut slots, mut result) = (Vec::new(), Ok(()));
        for chunk in chunks.iter().filter(|chunk| !self.reader.has_chunk(chunk.position())) {
            match self.find_slot(chunk) {
                Ok(slot) => slots.push((slot, chunk)),
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => result = Err(error),
            }
        }
        slots.sort_by_key(|(slot, _)| slot.position);
        let (shared, mut buffer) = (&self.reader.shared, BounceBuffer::default());
        let manifests_through = self.reader.get_manifests_through();
        for adjacent in slots.chunk_by(|(slot, _), (next, _)| slot.is_continued_by(next)) {
            shared.chunks.write_adjacent(adjacent, &mut buffer)?;
            for (slot, chunk) in adjacent {
                // An old chunk is freed instead, so that the next one reuses its cache lines.
                if slot.position.checkpoint.0 + LIVE_CHECKPOINT_COUNT >= manifests_through.0 {
                    shared.chunks.cache_chunk(slot, chunk);
                }
                // Execution starts once the chunk is held, and then finds it in memory.
                self.unexecuted.insert_chunk(chunk)?;
                shared.chunks.mark_pending(slot.position);
                shared.damage.remove(Damage::Chunk(slot.position));
            }
        }
        result
    }

    fn find_slot(&self, chunk: &VerifiedChunk) -> Result<ChunkSlot> {
        let position = chunk.position();
        let slot = self
            .reader
            .find_slot(position)?
            .filter(|slot| slot.descriptor.digest == chunk.digest());
        slot.ok_or(StorageError::NotStored {
            part: "chunk descriptor",
            number: position.checkpoint,
        })
    }

    /// Adopts the chunks of `slots` that an earlier process wrote, with concurrent reads.
    pub(super) fn recover_chunks(&self, slots: impl IntoIterator<Item = ChunkSlot>) -> Result<()> {
        let (chunks, mut candidates) = (&self.reader.shared.chunks, Vec::new());
        for slot in slots {
            if !self.reader.has_chunk(slot.position) && chunks.adopt_slot(&slot)? {
                candidates.push(slot);
            }
        }
        let recovered = filter_in_parallel(&candidates, |slot| {
            let Some(chunk) = chunks.read_from_device(slot)? else { return Ok(false) };
            self.unexecuted.insert_chunk(&chunk).map(|()| true)
        })?;
        recovered.into_iter().for_each(|slot| chunks.mark_pending(slot.position));
        Ok(())
    }
}
