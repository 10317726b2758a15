//! Decides when the published state needs a snapshot, and writes it on any thread.

use parking_lot::Mutex;
use quorumsync_types::CheckpointHeader;

use super::EXTENSION;
use crate::{
    error::{Result, ignore_disk_full},
    store::{
        Shared,
        replay::{Replay, get_replay_cost},
    },
};

#[derive(Default)]
pub(in crate::store) struct SnapshotWriter {
    /// The published state, while its snapshot is still to be written.
    scheduled: Mutex<Option<CheckpointHeader>>,
    /// Held while the scheduled snapshot is written.
    write_lock: Mutex<()>,
}

impl SnapshotWriter {
    /// Tells whether enough log precedes `replay` since the last undamaged snapshot.
    pub fn is_due(&self, shared: &Shared, replay: &Replay) -> bool {
        // No peer can use a snapshot at a legacy root, but pruning needs one.
        if replay.state.has_legacy_root() && shared.options.retention_ms.is_none() {
            return false;
        }
        let scheduled = *self.scheduled.lock();
        let previous = scheduled.unwrap_or_else(|| shared.snapshots.get_restart_header());
        get_replay_cost(&replay.header) - get_replay_cost(&previous)
            >= shared.snapshots.compute_interval_bytes(&replay.header)
    }

    pub fn is_scheduled(&self) -> bool {
        self.scheduled.lock().is_some()
    }

    /// `header` is that of the published state.
    pub(super) fn schedule_snapshot(&self, header: CheckpointHeader) {
        *self.scheduled.lock() = Some(header);
    }

    /// Writes the scheduled snapshot, or waits for the thread that does. The previous one is kept as
    /// a fallback. On a full disk the snapshot is skipped, which only lengthens the next start.
    pub fn write_scheduled(&self, shared: &Shared) -> Result<()> {
        let _write_guard = self.write_lock.lock();
        let Some(header) = *self.scheduled.lock() else {
            return Ok(());
        };
        let snapshots = &shared.snapshots;
        let previous = snapshots.get_restart_header();
        let written = snapshots.write_file(header, &shared.published.read().state, EXTENSION);
        *self.scheduled.lock() = None;
        ignore_disk_full(written.and_then(|()| {
            snapshots.remove_superseded([previous.number, header.number], shared.options)
        }))
    }
}
