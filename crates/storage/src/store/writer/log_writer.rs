//! Writing: adds verified manifests and chunks to the logs.

use std::sync::Arc;

use quorumsync_types::{ChunkPosition, Manifest, VerifiedChunk, VerifiedWindow};

use super::unexecuted::UnexecutedChunks;
use crate::{
    StorageError,
    error::Result,
    store::{
        Damage, StoreReader, base_state::restore_base_header, chunk_log::ChunkSlot,
        completeness::check_certificates,
    },
};

pub(super) struct LogWriter {
    reader: StoreReader,
    unexecuted: Arc<UnexecutedChunks>,
    /// Whether the logs were written since the last commit.
    pub(super) has_unsynced: bool,
}

impl LogWriter {
    pub(super) fn new(reader: StoreReader, unexecuted: Arc<UnexecutedChunks>) -> Self {
        Self { reader, unexecuted, has_unsynced: false }
    }

    /// See [`super::StoreWriter::append_window`].
    pub(super) fn append_window(&mut self, window: &VerifiedWindow) -> Result<()> {
        let previous_through = self.reader.get_manifests_through();
        self.has_unsynced = true;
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
                // The caller never learned which chunks a damaged manifest lacks.
                for position in self.recover_chunks(manifest)?.into_iter().filter(|_| was_damaged) {
                    self.reader.report_missing(Damage::Chunk(position));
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

    /// See [`super::StoreWriter::write_chunk`].
    pub(super) fn write_chunk(&mut self, chunk: VerifiedChunk) -> Result<()> {
        let position = chunk.position();
        let slot = self
            .reader
            .find_slot(position)?
            .filter(|slot| slot.descriptor.digest == chunk.digest());
        let slot = slot.ok_or(StorageError::NotStored {
            part: "chunk descriptor",
            number: position.checkpoint,
        })?;
        self.has_unsynced = true;
        self.reader.shared.chunks.stage_chunk(slot, chunk.clone())?;
        self.reader.shared.damage.remove(Damage::Chunk(position));
        self.unexecuted.insert_chunk(&chunk)
    }

    /// Adopts the chunks of `manifest` that an earlier process wrote, and returns the others.
    pub(super) fn recover_chunks(&self, manifest: &Manifest) -> Result<Vec<ChunkPosition>> {
        let mut missing = Vec::new();
        for slot in ChunkSlot::list_slots(manifest) {
            if !self.reader.has_chunk(slot.position) {
                match self.reader.shared.chunks.recover_chunk(&slot)? {
                    Some(chunk) => self.unexecuted.insert_chunk(&chunk)?,
                    None => missing.push(slot.position),
                }
            }
        }
        Ok(missing)
    }
}
