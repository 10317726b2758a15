//! The decoded chunks on their way from writing to execution.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumsync_ledger::LedgerError;
use quorumsync_types::{CheckpointNumber, ChunkPosition, DecodedUpdates, VerifiedChunk};

use crate::error::Result;

/// The most chunks that await execution in memory: 24 MiB for 512-byte updates, and 85 MiB for
/// the smallest. Later ones are read back from the log.
const MAX_UNEXECUTED_CHUNKS: usize = 1024;

pub(super) struct UnexecutedChunks(Mutex<Content>);

struct Content {
    executed_through: CheckpointNumber,
    chunks: BTreeMap<ChunkPosition, Arc<DecodedUpdates>>,
}

impl UnexecutedChunks {
    pub(super) fn new(executed_through: CheckpointNumber) -> Self {
        Self(Mutex::new(Content { executed_through, chunks: BTreeMap::new() }))
    }

    pub(super) fn get_executed_through(&self) -> CheckpointNumber {
        self.0.lock().executed_through
    }

    pub(super) fn set_executed_through(&self, number: CheckpointNumber) {
        self.0.lock().executed_through = number;
    }

    /// Ignores a chunk of an executed checkpoint.
    pub(super) fn insert_chunk(&self, chunk: &VerifiedChunk) -> Result<()> {
        let Content { executed_through, chunks } = &mut *self.0.lock();
        if chunk.position().checkpoint > *executed_through {
            chunks.insert(chunk.position(), chunk.get_decoded().map_err(LedgerError::from)?);
        }
        if chunks.len() > MAX_UNEXECUTED_CHUNKS {
            chunks.pop_last();
        }
        Ok(())
    }

    pub(super) fn take_chunk(&self, position: ChunkPosition) -> Option<Arc<DecodedUpdates>> {
        self.0.lock().chunks.remove(&position)
    }
}
