//! The single writer of a store. It sequences four parts, each of which owns its state: writing,
//! execution, commits and maintenance. Snapshots are written by [`super::snapshot::SnapshotWriter`].

mod committer;
mod executor;
mod log_writer;
mod maintenance;
mod unexecuted;

pub(super) use executor::LIVE_CHECKPOINT_COUNT;
pub use log_writer::LogWriter;
pub use maintenance::MaintenanceStatus;
use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Outcome, Snapshot, VerifiedChunk, VerifiedWindow,
};

use self::{committer::Committer, executor::Executor, maintenance::Maintenance};
use super::{
    StoreFlusher, StoreReader, base_state::restore_base_header, chunk_log::ChunkSlot,
    commit_marker::CommitMarker, pruning, replay::Replay, skip, stateless,
};
use crate::{
    StorageError,
    error::{Result, skip_unavailable},
};

/// The chunks that a start reads concurrently before it executes them.
const CHUNKS_PER_RECOVERY_STEP: usize = 128;

/// Adds verified manifests and chunks to a store, and publishes complete checkpoints.
///
/// After [`StorageError::DiskFull`] any call can be repeated. After a fatal error the process stops.
pub struct StoreWriter {
    reader: StoreReader,
    log_writer: LogWriter,
    executor: Executor,
    committer: Committer,
    maintenance: Maintenance,
}

impl StoreWriter {
    /// `replay` is the state at the published header. Call [`Self::recover`] next.
    pub(super) fn new(
        reader: StoreReader,
        log_writer: LogWriter,
        replay: Replay,
        marker: CommitMarker,
        stateless_base: Option<CheckpointHeader>,
    ) -> Self {
        Self {
            maintenance: Maintenance::new(reader.clone(), replay.header, marker.scrubbed_through),
            executor: Executor::new(reader.clone(), log_writer.unexecuted.clone(), replay),
            committer: Committer::new(reader.clone(), marker, stateless_base),
            log_writer,
            reader,
        }
    }

    /// Finds the chunks that follow the published state, and commits the complete checkpoints.
    pub(super) fn recover(&mut self) -> Result<()> {
        restore_base_header(&self.reader)?;
        self.maintenance.reclaim_space()?;
        let (first, last) =
            (self.executor.get_header().number.next(), self.reader.get_manifests_through());
        let mut slots = Vec::new();
        for number in (first.0..=last.0).map(CheckpointNumber) {
            if let Some(entry) = skip_unavailable(self.reader.read_entry(number))? {
                slots.extend(ChunkSlot::list_slots(&entry.manifest));
            }
            if slots.len() >= CHUNKS_PER_RECOVERY_STEP || number == last {
                self.log_writer.recover_chunks(slots.drain(..))?;
                self.executor.execute_complete_checkpoints()?;
                self.commit_while(|writer| writer.executor.is_waiting_for_commit())?;
            }
        }
        self.commit_while(Self::has_uncommitted)?;
        if self.executor.is_state_withheld() {
            // On a full disk, the commit of the replayed checkpoints fails here again.
            if self.executor.has_unpublished() {
                self.commit()?;
            }
            self.executor.publish_executed()?;
        }
        self.executor.is_recovering = false;
        self.committer.recover_timestamp()?;
        self.maintenance.run_initial_steps()?;
        self.create_marker().write_file(&self.reader.shared.directory)
    }

    fn create_marker(&self) -> CommitMarker {
        self.committer.create_marker(self.maintenance.get_scrubbed_through())
    }

    /// Tells whether this process has established that the logs hold every checkpoint after the base
    /// through `stored_through`, and that every balance is certified. Until then
    /// [`Self::run_maintenance`] reports what is missing as damage. Damage that is found afterwards
    /// does not change the result.
    pub fn is_history_complete(&self) -> bool {
        self.maintenance.is_check_complete() && !self.executor.is_state_unconfirmed()
    }

    /// Tells whether the store holds a checkpoint, or held one that a replay can reach again.
    pub fn has_held_checkpoints(&self) -> bool {
        self.committer.has_held_checkpoints()
    }

    /// Returns the timestamp of the last checkpoint that the store holds, or held before damage.
    pub fn get_held_timestamp_ms(&self) -> u64 {
        self.committer.get_held_timestamp_ms()
    }

    /// Counts the items of [`StoreReader::list_damage`], those whose repair is not yet durable, and
    /// the index runs that await a rebuild.
    pub fn count_damaged_items(&self) -> usize {
        self.reader.list_damage().len()
            + self.reader.shared.damage.count_unsynced_repairs()
            + self.maintenance.get_damaged_run_count()
    }

    /// A full disk does not prevent a start: the driver's later commits continue from here.
    fn commit_while(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        while condition(self) {
            match self.commit() {
                Err(error) if error.is_disk_full() => break,
                result => result?,
            };
        }
        Ok(())
    }

    pub fn get_log_writer(&self) -> LogWriter {
        self.log_writer.clone()
    }

    pub fn get_flusher(&self) -> StoreFlusher {
        StoreFlusher { shared: self.reader.shared.clone() }
    }

    /// Durably makes `snapshot` the state of this store, which then lacks all history through that
    /// checkpoint and keeps the manifests and chunks after it. It does nothing if the store has
    /// already executed that checkpoint. A store that has lost only its state keeps its history.
    pub fn install_snapshot(&mut self, snapshot: &Snapshot) -> Result<()> {
        let (reader, header) = (self.reader.clone(), *snapshot.header());
        if header.number <= self.executor.get_header().number {
            return Ok(());
        }
        let (balances, keys) = (snapshot.to_balances(), snapshot.to_keys());
        let state = LedgerState::from_columns(&reader.shared.genesis, &header, balances, keys)?;
        let replay = Replay::new(header, state);
        if let Some(base) = self.committer.find_retained_base(&header)? {
            stateless::publish_state(&reader, base, &replay)?;
            *self = Self::new(reader, self.get_log_writer(), replay, self.create_marker(), None);
            pruning::remove_history_through(&self.reader, base)?;
            return self.recover();
        }
        self.remove_stateless_history()?;
        skip::publish_base(&reader, &replay)?;
        *self = Self::new(reader, self.get_log_writer(), replay, self.create_marker(), None);
        skip::remove_skipped_history(&self.reader, header)?;
        self.recover()
    }

    fn remove_stateless_history(&mut self) -> Result<()> {
        if self.committer.remove_stateless_history()? {
            self.maintenance.reclaim_space()?;
        }
        Ok(())
    }

    /// Stores the manifests and the certificate of `window`, which starts at or before
    /// `manifests_through + 1`. Manifests that are already held are skipped unless damaged.
    pub fn append_window(&mut self, window: &VerifiedWindow) -> Result<()> {
        if window.first_number() > self.reader.get_manifests_through().next() {
            return Err(StorageError::NotStored { part: "parent", number: window.first_number() });
        }
        self.remove_stateless_history()?;
        self.log_writer.append_window(window)?;
        self.executor.execute_complete_checkpoints()
    }

    /// Calls [`LogWriter::write_chunks`], and executes the checkpoints that `chunks` complete.
    pub fn write_chunks(&mut self, chunks: &[VerifiedChunk]) -> Result<()> {
        self.log_writer.write_chunks(chunks)?;
        self.execute_complete_checkpoints()
    }

    pub fn write_chunk(&mut self, chunk: VerifiedChunk) -> Result<()> {
        self.write_chunks(&[chunk])
    }

    /// Executes until a checkpoint is incomplete or damaged, or a commit is needed.
    pub fn execute_complete_checkpoints(&mut self) -> Result<()> {
        self.executor.execute_complete_checkpoints()
    }

    pub fn get_executed_through(&self) -> CheckpointNumber {
        self.executor.get_header().number
    }

    /// Takes the `outcomes` for which [`super::Damage::Outcomes`] asks. Wrong ones are reported again.
    pub fn write_outcomes(&mut self, number: CheckpointNumber, outcomes: Vec<Outcome>) {
        self.maintenance.add_outcomes(number, outcomes);
    }

    /// Returns how many bytes of the chunk log after `stored_through` the disk has space for. A
    /// chunk beyond them could take the space of an earlier one, and so block execution and pruning.
    pub fn get_write_ahead_limit(&self) -> u64 {
        self.maintenance.get_write_ahead_limit()
    }

    /// Tells whether [`Self::commit`] has anything to sync or to publish.
    pub fn has_uncommitted(&self) -> bool {
        self.reader.shared.has_unsynced_logs()
            || self.executor.has_unpublished()
            || self.executor.is_batch_full()
            || self.reader.shared.snapshot_writer.is_left_to_commit(&self.reader.shared)
    }

    /// Tells whether to commit now rather than on a timer. A commit has a fixed cost (a state root
    /// and two fsyncs), so far behind the newest manifest it is due only when execution has to
    /// wait for it.
    pub fn is_commit_due(&self) -> bool {
        self.committer.is_due(&self.executor, self.get_write_ahead_limit())
    }

    /// Makes the executed checkpoints durable, publishes them, and returns `stored_through`. It can
    /// leave work, such as the sync of later chunks, for the next call; see [`Self::has_uncommitted`].
    pub fn commit(&mut self) -> Result<CheckpointNumber> {
        self.committer.commit(&mut self.executor, self.maintenance.get_scrubbed_through())?;
        self.maintenance.reclaim_space()?;
        self.executor.execute_complete_checkpoints()?;
        Ok(self.reader.get_stored_through())
    }

    /// Prunes, and does one bounded step of the completeness check, of index rebuilding or of
    /// scrubbing. Call it about once a second.
    pub fn run_maintenance(&mut self) -> Result<MaintenanceStatus> {
        self.maintenance.run_step(&self.executor, &self.committer)
    }
}
