//! The disk writes that can overlap with execution.

use std::sync::Arc;

use super::Shared;
use crate::{directory::SyncQueue, error::Result};

/// Bounds the duration of one flush.
const MAX_REMOVALS_PER_FLUSH: usize = 64;

/// Flushes of different targets can run at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushTarget {
    /// The staged chunks, once they fill a large write. They are not synced.
    Chunks,
    /// A new snapshot, and the syncs of complete index runs and chunk segments.
    CompleteFiles,
    /// The removal of pruned files.
    ObsoleteFiles,
}

impl FlushTarget {
    pub const ALL: [Self; 3] = [Self::Chunks, Self::CompleteFiles, Self::ObsoleteFiles];
}

/// Writes a store's files from other threads. Using it is optional: the writer does what is left
/// when its staging area is full, at its next commit, or when it needs the space of pruned files.
#[derive(Clone)]
pub struct StoreFlusher {
    pub(super) shared: Arc<Shared>,
}

impl StoreFlusher {
    /// Tells whether [`Self::flush`] would write anything.
    pub fn is_flush_due(&self, target: FlushTarget) -> bool {
        match target {
            FlushTarget::Chunks => self.shared.chunks.is_flush_due(),
            FlushTarget::CompleteFiles => {
                self.shared.snapshot_writer.is_scheduled()
                    || !self.list_sync_queues().into_iter().all(SyncQueue::is_empty)
            }
            FlushTarget::ObsoleteFiles => !self.shared.obsolete_files.is_empty(),
        }
    }

    pub fn flush(&self, target: FlushTarget) -> Result<()> {
        match target {
            FlushTarget::Chunks => self.shared.chunks.flush_if_due(),
            FlushTarget::CompleteFiles => {
                self.shared.snapshot_writer.write_scheduled(&self.shared)?;
                self.list_sync_queues().into_iter().try_for_each(SyncQueue::sync_files)
            }
            FlushTarget::ObsoleteFiles => {
                let mut indexes = 0..MAX_REMOVALS_PER_FLUSH;
                self.shared.obsolete_files.remove_while(|| indexes.next().is_some())
            }
        }
    }

    fn list_sync_queues(&self) -> [&SyncQueue; 2] {
        [&self.shared.chunks.sync_queue, &self.shared.run_files.sync_queue]
    }
}
