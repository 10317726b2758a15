//! The disk work that can overlap with execution.

use std::sync::{Arc, atomic::Ordering};

use super::Shared;
use crate::error::Result;

/// Bounds the duration of one flush.
const MAX_REMOVALS_PER_FLUSH: usize = 64;

/// Flushes of different targets can run at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushTarget {
    /// A new snapshot, and the syncs of complete index runs and chunk segments.
    CompleteFiles,
    /// The removal of pruned files.
    ObsoleteFiles,
    /// The reads of the last scrub step.
    Scrub,
}

impl FlushTarget {
    pub const ALL: [Self; 3] = [Self::CompleteFiles, Self::ObsoleteFiles, Self::Scrub];
}

/// Writes a store's files from other threads. Using it is optional: the writer does what is left
/// at its next commit, or when it needs the space of pruned files.
#[derive(Clone)]
pub struct StoreFlusher {
    pub(super) shared: Arc<Shared>,
}

impl StoreFlusher {
    /// Promises that due flushes run soon. A commit then writes a snapshot, or waits for it, only
    /// if the next one is already due. Near the head, the flush of a snapshot sleeps between its parts.
    /// Maintenance leaves the chunks and runs of an intact log to [`FlushTarget::Scrub`].
    pub fn take_over_slow_work(&self) {
        self.shared.has_flusher_thread.store(true, Ordering::Relaxed);
    }

    /// Tells whether [`Self::flush`] would do anything.
    pub fn is_flush_due(&self, target: FlushTarget) -> bool {
        match target {
            FlushTarget::CompleteFiles => {
                self.shared.snapshot_writer.is_unstarted()
                    || self.shared.chunks.has_unsynced_complete_segments()
                    || !self.shared.run_files.sync_queue.is_empty()
            }
            FlushTarget::ObsoleteFiles => !self.shared.obsolete_files.is_empty(),
            FlushTarget::Scrub => self.shared.background_scrub.is_queued(),
        }
    }

    pub fn flush(&self, target: FlushTarget) -> Result<()> {
        match target {
            FlushTarget::CompleteFiles => {
                self.shared.snapshot_writer.write_scheduled(&self.shared)?;
                self.shared.chunks.sync_complete_segments()?;
                self.shared.run_files.sync_queue.sync_files()
            }
            FlushTarget::ObsoleteFiles => {
                let mut indexes = 0..MAX_REMOVALS_PER_FLUSH;
                self.shared.obsolete_files.remove_while(|| indexes.next().is_some())
            }
            FlushTarget::Scrub => self.shared.background_scrub.run_queued(&self.shared),
        }
    }
}
