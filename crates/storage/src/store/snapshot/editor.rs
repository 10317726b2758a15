//! The only way to change the published state or the set of snapshots.
//!
//! A scheduled snapshot is written from the published state by any thread, and then removes older
//! snapshots. Until it is done, only checkpoints and their runs may be added to the index, so creating a
//! [`StoreEditor`] completes it.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{BASE_EXTENSION, DIRECTORY, EXTENSION, SnapshotFile};
use crate::{
    error::Result,
    store::{Shared, index::IndexView, replay::Replay},
};

/// The ledger at `stored_through`. The writer executes on its own copy of the state, so it holds
/// the lock only to exchange the two copies.
pub(in crate::store) struct Published {
    pub state: Arc<LedgerState>,
    pub index: Arc<IndexView>,
}

/// A lock that only a [`StoreEditor`] can take for arbitrary changes.
pub(in crate::store) struct PublishedLock(RwLock<Published>);

impl PublishedLock {
    pub fn new(published: Published) -> Self {
        Self(RwLock::new(published))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Published> {
        self.0.read()
    }

    /// Waits for no snapshot. The caller only executes checkpoints and appends them to the index.
    pub fn lock_for_new_checkpoints(&self) -> RwLockWriteGuard<'_, Published> {
        self.0.write()
    }
}

/// Write access for the store's writer, while no snapshot is scheduled.
pub(in crate::store) struct StoreEditor<'a>(&'a Shared);

impl<'a> StoreEditor<'a> {
    /// Writes the scheduled snapshot, or waits for the thread that does.
    pub fn new(shared: &'a Shared) -> Result<Self> {
        shared.snapshot_writer.finish_scheduled(shared)?;
        Ok(Self(shared))
    }

    pub fn lock_published(&self) -> RwLockWriteGuard<'_, Published> {
        self.0.published.0.write()
    }

    /// Schedules a snapshot of the published state, which ends the write access.
    pub fn schedule_snapshot(self) {
        self.0.snapshot_writer.schedule_snapshot(&self.0.published.read());
    }

    /// Durably makes the state of `replay` the base. Older snapshots are not yet removed.
    pub fn write_base(&self, replay: &Replay) -> Result<()> {
        self.0.snapshots.write_file(replay.header, &replay.state, BASE_EXTENSION)
    }

    pub fn write_snapshot(&self, replay: &Replay) -> Result<()> {
        self.0.snapshots.write_file(replay.header, &replay.state, EXTENSION)
    }

    /// Durably makes `header`, of which no snapshot exists, the base.
    pub fn write_header_base(&self, header: CheckpointHeader) -> Result<()> {
        self.0.snapshots.write_header_base(header)
    }

    /// Gives the base its lost `header`. On a full disk the file stays damaged.
    pub fn restore_base(&self, header: CheckpointHeader) -> Result<()> {
        self.0.snapshots.restore_base(header)
    }

    /// Durably makes `file` the base, and returns its header.
    pub fn set_base(&self, file: &SnapshotFile) -> Result<CheckpointHeader> {
        self.0.snapshots.set_base(file)
    }

    pub fn remove_snapshots_before(&self, base: CheckpointNumber) -> Result<()> {
        self.0.snapshots.remove_files(|number| number < base)
    }

    /// Durably removes the base too.
    pub fn remove_all_snapshots(&self) -> Result<()> {
        self.0.snapshots.remove_files(|_| true)?;
        self.0.directory.sync_directory(DIRECTORY)
    }

    pub fn remove_snapshot(&self, file: &SnapshotFile) -> Result<()> {
        self.0.snapshots.remove_files(|number| number == file.header.number)
    }
}
