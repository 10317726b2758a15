//! The bulk reads of one scrub step, which a flusher can do while checkpoints are committed.

use std::{mem, sync::Arc};

use parking_lot::Mutex;
use quorumsync_types::ChunkPosition;

use super::{Shared, chunk_log::ChunkSlot, index::Run};
use crate::error::Result;

#[derive(Default)]
pub(super) struct ScrubReads {
    pub slots: Vec<ChunkSlot>,
    pub runs: Vec<Arc<Run>>,
}

impl ScrubReads {
    /// Returns the damaged chunks. A damaged run is marked for its rebuild.
    pub fn find_damaged(&self, shared: &Shared) -> Result<Vec<ChunkPosition>> {
        let mut damaged = Vec::new();
        for slots in self.slots.chunk_by(ChunkSlot::is_continued_by) {
            damaged.extend(shared.chunks.find_damaged(slots, shared.options.is_scrub_by_digest)?);
        }
        for run in &self.runs {
            match shared.run_files.verify_run(run) {
                Err(error) if error.is_fatal() => return Err(error),
                _ => {}
            }
        }
        Ok(damaged)
    }
}

#[derive(Default)]
enum State {
    #[default]
    Intact,
    Queued(ScrubReads),
    Running,
    Suspect,
}

/// A flusher's reads can race with pruning and repairs, so it reports no damage. The scrub repeats
/// the reads that failed.
#[derive(Default)]
pub(super) struct BackgroundScrub(Mutex<State>);

impl BackgroundScrub {
    pub fn queue_reads(&self, reads: ScrubReads) {
        *self.0.lock() = State::Queued(reads);
    }

    pub fn is_queued(&self) -> bool {
        matches!(*self.0.lock(), State::Queued(_))
    }

    pub fn run_queued(&self, shared: &Shared) -> Result<()> {
        let reads = {
            let mut state = self.0.lock();
            let State::Queued(reads) = &mut *state else { return Ok(()) };
            let reads = mem::take(reads);
            *state = State::Running;
            reads
        };
        let result = reads.find_damaged(shared);
        let is_intact = result.as_ref().is_ok_and(Vec::is_empty);
        *self.0.lock() = if is_intact { State::Intact } else { State::Suspect };
        result.map(drop)
    }

    /// Tells whether the last reads found every chunk intact; `None` until they have ended.
    pub fn get_result(&self) -> Option<bool> {
        match *self.0.lock() {
            State::Intact => Some(true),
            State::Suspect => Some(false),
            State::Queued(_) | State::Running => None,
        }
    }
}
