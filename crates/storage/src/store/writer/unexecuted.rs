//! The decoded chunks on their way from writing to execution.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumsync_ledger::LedgerError;
use quorumsync_types::{
    CheckpointNumber, ChunkPosition, CompactOperation, DecodedUpdates, UpdateId, VerifiedChunk,
};

use crate::error::Result;

const BYTES_PER_UPDATE: usize = size_of::<UpdateId>() + size_of::<CompactOperation>();

/// Beyond `max_byte_count` the last chunks are dropped, and execution reads them from the log.
pub(super) struct UnexecutedChunks {
    max_byte_count: usize,
    content: Mutex<Content>,
}

#[derive(Default)]
struct Content {
    executed_through: CheckpointNumber,
    chunks: BTreeMap<ChunkPosition, Arc<DecodedUpdates>>,
    update_count: usize,
}

impl UnexecutedChunks {
    pub(super) fn new(max_byte_count: usize) -> Self {
        Self { max_byte_count, content: Mutex::default() }
    }

    pub(super) fn get_executed_through(&self) -> CheckpointNumber {
        self.content.lock().executed_through
    }

    /// Drops the chunks through checkpoint `number`, now and when they are inserted later.
    pub(super) fn set_executed_through(&self, number: CheckpointNumber) {
        let content = &mut *self.content.lock();
        content.executed_through = number;
        let end = ChunkPosition { checkpoint: number.next(), index: 0 };
        for (_, chunk) in content.chunks.extract_if(..end, |_, _| true) {
            content.update_count -= chunk.ids.len();
        }
    }

    pub(super) fn insert_chunk(&self, chunk: &VerifiedChunk) -> Result<()> {
        let decoded = chunk.get_decoded().map_err(LedgerError::from)?;
        let Content { executed_through, chunks, update_count } = &mut *self.content.lock();
        if chunk.position().checkpoint > *executed_through
            && chunks.insert(chunk.position(), decoded).is_none()
        {
            *update_count += chunk.update_count();
        }
        while *update_count * BYTES_PER_UPDATE > self.max_byte_count
            && let Some((_, last)) = chunks.pop_last()
        {
            *update_count -= last.ids.len();
        }
        Ok(())
    }

    pub(super) fn get_chunk(&self, position: ChunkPosition) -> Option<Arc<DecodedUpdates>> {
        self.content.lock().chunks.get(&position).cloned()
    }
}
