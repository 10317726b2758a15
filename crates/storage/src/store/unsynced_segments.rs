//! The chunk segments that were written since their last sync. A sync blocks no write.

use std::{
    collections::BTreeMap,
    ops::RangeBounds,
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;

use super::chunk_log::DIRECTORY;
use crate::{DataDirectory, directory::DataFile, error::Result};

struct UnsyncedSegment {
    /// The descriptor stays open, so that its fsync reports a write-back error.
    file: DataFile,
    /// Whether the directory entry may be new.
    is_new: bool,
}

#[derive(Default)]
pub(super) struct UnsyncedSegments {
    segments: Mutex<BTreeMap<u64, UnsyncedSegment>>,
    /// Held during a sync, so that another sync waits for the segments that this one has taken.
    sync_lock: Mutex<()>,
    /// The segments before this one receive no more chunks, except repairs.
    first_incomplete: AtomicU64,
}

impl UnsyncedSegments {
    pub(super) fn get_file(&self, segment: u64) -> Option<DataFile> {
        self.segments.lock().get(&segment).map(|unsynced| unsynced.file.clone())
    }

    /// Call it after a write has returned, since a sync that overlaps the write may miss it.
    pub(super) fn add_segment(&self, segment: u64, file: DataFile, is_new: bool) {
        self.segments.lock().entry(segment).or_insert(UnsyncedSegment { file, is_new }).is_new |=
            is_new;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.segments.lock().is_empty()
    }

    pub(super) fn mark_complete_before(&self, segment: u64) {
        self.first_incomplete.store(segment, Ordering::Relaxed);
    }

    pub(super) fn has_complete(&self) -> bool {
        let end = self.first_incomplete.load(Ordering::Relaxed);
        self.segments.lock().range(..end).next().is_some()
    }

    pub(super) fn sync_complete(&self, directory: &DataDirectory) -> Result<()> {
        self.sync_range(directory, ..self.first_incomplete.load(Ordering::Relaxed))
    }

    /// Makes every write to the segments in `range` durable that was added before this call.
    pub(super) fn sync_range(
        &self,
        directory: &DataDirectory,
        range: impl RangeBounds<u64>,
    ) -> Result<()> {
        let _sync_guard = self.sync_lock.lock();
        let taken: Vec<_> = self.segments.lock().extract_if(range, |_, _| true).collect();
        let mut result = taken.iter().try_for_each(|(_, unsynced)| unsynced.file.sync());
        if taken.iter().any(|(_, unsynced)| unsynced.is_new) {
            result = result.and_then(|()| directory.sync_directory(DIRECTORY));
        }
        if result.is_err() {
            // Every later sync has to fail too.
            for (segment, UnsyncedSegment { file, is_new }) in taken {
                self.add_segment(segment, file, is_new);
            }
        }
        result
    }
}
