//! Commits: makes executed checkpoints durable, publishes them, and keeps the commit marker.

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::executor::Executor;
use crate::{
    error::Result,
    store::{StoreReader, commit_marker::CommitMarker, stateless},
};

/// Only a commit moves the write-ahead limit on, so one is due well before the limit is reached.
const COMMITS_PER_WRITE_AHEAD_LIMIT: u64 = 4;

pub(super) struct Committer {
    reader: StoreReader,
    /// The last checkpoint that an earlier process committed.
    previously_committed: CheckpointNumber,
    /// The timestamp of `previously_committed`, or 0 if no file states it.
    previous_timestamp_ms: u64,
    /// The base of the files on disk, while the store counts as empty for lack of a state.
    stateless_base: Option<CheckpointHeader>,
}

impl Committer {
    pub(super) fn new(
        reader: StoreReader,
        marker: CommitMarker,
        stateless_base: Option<CheckpointHeader>,
    ) -> Self {
        Self {
            reader,
            previously_committed: marker.committed_through,
            previous_timestamp_ms: marker.timestamp_ms,
            stateless_base,
        }
    }

    /// Dates the commits of an earlier release, whose marker has no timestamp.
    pub(super) fn recover_timestamp(&mut self) -> Result<()> {
        if self.previously_committed > self.reader.get_stored_through() {
            let last = self.previously_committed.min(self.reader.get_manifests_through());
            let end_timestamp_ms = self.reader.shared.find_end_timestamp(last)?;
            self.previous_timestamp_ms = self.previous_timestamp_ms.max(end_timestamp_ms);
        }
        Ok(())
    }

    pub(super) fn create_marker(&self, scrubbed_through: CheckpointNumber) -> CommitMarker {
        CommitMarker {
            committed_through: self.previously_committed.max(self.reader.get_stored_through()),
            scrubbed_through,
            pruned_through: (self.stateless_base)
                .map_or_else(|| self.reader.get_pruned_through(), |base| base.number),
            timestamp_ms: self.get_held_timestamp_ms(),
        }
    }

    pub(super) fn has_held_checkpoints(&self) -> bool {
        let last = self.previously_committed.max(self.reader.get_manifests_through());
        last != CheckpointNumber::GENESIS && self.stateless_base.is_none()
    }

    pub(super) fn get_held_timestamp_ms(&self) -> u64 {
        self.previous_timestamp_ms.max(self.reader.get_stored_header().timestamp_ms)
    }

    /// Returns the base of a stateless store that keeps its history when it receives `snapshot`.
    pub(super) fn find_retained_base(
        &self,
        snapshot: &CheckpointHeader,
    ) -> Result<Option<CheckpointHeader>> {
        let Some(base) = self.stateless_base else { return Ok(None) };
        let timestamp_ms = self.previous_timestamp_ms;
        let is_retained =
            stateless::is_history_retained(&self.reader, &base, timestamp_ms, snapshot)?;
        Ok(is_retained.then_some(base))
    }

    /// Removes all files if the store is stateless, and tells whether it was.
    pub(super) fn remove_stateless_history(&mut self) -> Result<bool> {
        if self.stateless_base.is_none() {
            return Ok(false);
        }
        stateless::remove_all_files(&self.reader)?;
        (self.stateless_base, self.previously_committed, self.previous_timestamp_ms) =
            Default::default();
        Ok(true)
    }

    /// See [`super::StoreWriter::is_commit_due`].
    pub(super) fn is_due(&self, executor: &Executor, write_ahead_limit: u64) -> bool {
        let (executed, stored) = (executor.get_header(), self.reader.get_stored_header());
        let unpublished_bytes = executed.cumulative_byte_count - stored.cumulative_byte_count;
        let is_space_limited =
            unpublished_bytes >= write_ahead_limit / COMMITS_PER_WRITE_AHEAD_LIMIT;
        executor.is_waiting_for_commit()
            || (executor.has_unpublished_checkpoints()
                && (!executor.is_far_behind() || is_space_limited))
    }

    /// Syncs the logs and publishes what `executor` has executed.
    pub(super) fn commit(
        &self,
        executor: &mut Executor,
        scrubbed_through: CheckpointNumber,
    ) -> Result<()> {
        // Readers wait for the checkpoints, so their run is left to the commit that follows.
        if executor.is_batch_full() && !executor.has_unpublished_checkpoints() {
            executor.write_run()?;
        }
        // A run is not used, by this process or a later one, unless its checkpoints are durable.
        executor.confirm_state()?;
        let shared = &self.reader.shared;
        let had_snapshot = shared.snapshot_writer.is_left_to_commit(shared);
        if executor.has_unpublished() {
            // The logs are durable before anything that derives from them is shown.
            shared.sync_logs_through(executor.get_header())?;
            executor.publish_executed()?;
            self.create_marker(scrubbed_through).write_file(&shared.directory)?;
        } else {
            shared.sync_logs()?;
        }
        // A flusher gets the time between two commits to start on a snapshot.
        if had_snapshot {
            shared.snapshot_writer.write_unless_started(shared)?;
        }
        Ok(())
    }
}
