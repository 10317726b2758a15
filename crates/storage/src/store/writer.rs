//! The single writer of a store.

use std::{collections::BTreeMap, sync::Arc};

use quorumsync_ledger::{LedgerError, LedgerState};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, ChunkPosition, DecodedUpdates, Manifest, Outcome, Snapshot,
    VerifiedChunk, VerifiedWindow,
};

use super::{
    Damage, StoreEditor, StoreFlusher, StoreReader,
    base_state::{BaseRestorer, restore_base_header},
    chunk_log::ChunkSlot,
    commit_marker::CommitMarker,
    completeness::{CompletenessCheck, check_certificates, seal_segments},
    index::{IndexView, Run},
    pruning,
    rebuild::IndexRebuilder,
    replay::Replay,
    scrub::Scrubber,
    skip,
    space::measure_write_ahead_limit,
    stateless,
};
use crate::{
    StorageError,
    error::{Result, ignore_disk_full, skip_unavailable},
};

/// The most chunks that await execution in memory: 24 MiB for 512-byte updates, and 85 MiB for
/// the smallest. Later ones are read back from the log.
const MAX_UNEXECUTED_CHUNKS: usize = 1024;
/// With at most this many checkpoints left to execute, latency matters more than throughput.
const LIVE_CHECKPOINT_COUNT: u64 = 8;
/// Bounds the work of a commit, and keeps execution within the sync protocol's reorder window.
const MAX_UNPUBLISHED_RUNS: usize = 5;
/// Only a commit moves the write-ahead limit on, so one is due well before the limit is reached.
const COMMITS_PER_WRITE_AHEAD_LIMIT: u64 = 4;

/// The result of [`StoreWriter::run_maintenance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaintenanceStatus {
    /// A rebuild is in progress or the scrub found new damage: call again without delay.
    Unfinished,
    /// The scrub completed one step.
    Finished,
    /// The scrub is paused after a pass without damage.
    Paused,
}

/// Adds verified manifests and chunks to a store, and publishes complete checkpoints.
///
/// After [`StorageError::DiskFull`] any call can be repeated. After a fatal error the process stops.
pub struct StoreWriter {
    reader: StoreReader,
    /// Runs ahead of the published state by at most `unpublished_runs` and its batch.
    replay: Replay,
    unpublished_runs: Vec<Arc<Run>>,
    unexecuted: BTreeMap<ChunkPosition, Arc<DecodedUpdates>>,
    has_unsynced: bool,
    write_ahead_limit: u64,
    /// The last checkpoint that an earlier process committed.
    previously_committed: CheckpointNumber,
    /// The base of the files on disk, while the store counts as empty for lack of a state.
    pub(super) stateless_base: Option<CheckpointHeader>,
    /// The timestamp of `previously_committed`, or 0 if no file states it.
    previous_timestamp_ms: u64,
    completeness: CompletenessCheck,
    /// Whether a pruned store started from a snapshot with a legacy root, and no complete root has
    /// followed. Any other store loads one only with the checksum from its own replay.
    is_state_unconfirmed: bool,
    /// The checkpoints after this one may have filled segments that are not sealed yet.
    sealed: CheckpointHeader,
    scrubber: Scrubber,
    base_restorer: BaseRestorer,
    rebuilder: IndexRebuilder,
    /// As of the last step of maintenance, since counting visits every run.
    damaged_run_count: usize,
}

impl StoreWriter {
    /// `replay` is the published state. Call [`Self::recover`] next.
    pub(super) fn new(reader: StoreReader, replay: Replay, marker: CommitMarker) -> Self {
        Self {
            previously_committed: marker.committed_through,
            stateless_base: None,
            previous_timestamp_ms: marker.timestamp_ms,
            completeness: CompletenessCheck::new(replay.header),
            is_state_unconfirmed: replay.state.has_legacy_root()
                && reader.get_pruned_through() != CheckpointNumber::GENESIS,
            sealed: replay.header,
            reader,
            replay,
            unpublished_runs: Vec::new(),
            unexecuted: BTreeMap::new(),
            has_unsynced: false,
            write_ahead_limit: 0,
            scrubber: Scrubber::resume_after(marker.scrubbed_through),
            base_restorer: BaseRestorer::default(),
            rebuilder: IndexRebuilder::default(),
            damaged_run_count: 0,
        }
    }

    /// Finds the chunks that follow the published state, and commits the complete checkpoints.
    pub(super) fn recover(&mut self) -> Result<()> {
        restore_base_header(&self.reader)?;
        self.reclaim_space()?;
        for number in self.replay.header.number.next().0..=self.reader.get_manifests_through().0 {
            if let Some(entry) = skip_unavailable(self.reader.read_entry(CheckpointNumber(number)))?
            {
                self.recover_chunks(&entry.manifest)?;
            }
            self.execute_complete_checkpoints()?;
            self.commit_while(Self::is_waiting_for_commit)?;
        }
        self.commit_while(Self::has_uncommitted)?;
        // The marker of an earlier release has no timestamp.
        if self.previously_committed > self.reader.get_stored_through() {
            let last = self.previously_committed.min(self.reader.get_manifests_through());
            let end_timestamp_ms = self.reader.shared.find_end_timestamp(last)?;
            self.previous_timestamp_ms = self.previous_timestamp_ms.max(end_timestamp_ms);
        }
        self.completeness.run_initial_steps(&self.reader)?;
        self.damaged_run_count = self.reader.get_index().count_damaged_runs();
        self.get_marker().write_file(&self.reader.shared.directory)
    }

    fn get_marker(&self) -> CommitMarker {
        CommitMarker {
            committed_through: self.previously_committed.max(self.reader.get_stored_through()),
            scrubbed_through: self.scrubber.get_resume_point(&self.reader),
            pruned_through: (self.stateless_base)
                .map_or_else(|| self.reader.get_pruned_through(), |base| base.number),
            timestamp_ms: self.get_held_timestamp_ms(),
        }
    }

    /// Tells whether this process has established that the logs hold every checkpoint after the base
    /// through `stored_through`, and that every balance is certified. Until then
    /// [`Self::run_maintenance`] reports what is missing as damage. Damage that is found afterwards
    /// does not change the result.
    pub fn is_history_complete(&self) -> bool {
        self.completeness.is_complete() && !self.is_state_unconfirmed
    }

    /// Tells whether the store holds a checkpoint, or held one that a replay can reach again.
    pub fn has_held_checkpoints(&self) -> bool {
        let last = self.previously_committed.max(self.reader.get_manifests_through());
        last != CheckpointNumber::GENESIS && self.stateless_base.is_none()
    }

    /// Returns the timestamp of the last checkpoint that the store holds, or held before damage.
    pub fn get_held_timestamp_ms(&self) -> u64 {
        self.previous_timestamp_ms.max(self.reader.get_stored_header().timestamp_ms)
    }

    /// Counts the items of [`StoreReader::list_damage`], those whose repair is not yet durable, and
    /// the index runs that await a rebuild.
    pub fn count_damaged_items(&self) -> usize {
        self.reader.list_damage().len()
            + self.reader.shared.damage.count_unsynced_repairs()
            + self.damaged_run_count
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

    pub fn get_flusher(&self) -> StoreFlusher {
        StoreFlusher { shared: self.reader.shared.clone() }
    }

    /// Durably makes `snapshot` the state of this store, which then lacks all history through that
    /// checkpoint and keeps the manifests and chunks after it. It does nothing if the store has
    /// already executed that checkpoint. A store that has lost only its state keeps its history.
    pub fn install_snapshot(&mut self, snapshot: &Snapshot) -> Result<()> {
        let (reader, header) = (self.reader.clone(), *snapshot.header());
        if header.number <= self.replay.header.number {
            return Ok(());
        }
        let (balances, keys) = (snapshot.to_balances(), snapshot.to_opened_keys());
        let state = LedgerState::from_columns(&reader.shared.genesis, &header, balances, keys)?;
        let replay = Replay::new(header, state);
        if let Some(base) = self.stateless_base
            && stateless::is_history_retained(&reader, &base, self.previous_timestamp_ms, &header)?
        {
            stateless::publish_state(&reader, base, &replay)?;
            *self = Self::new(reader, replay, self.get_marker());
            pruning::remove_history_through(&self.reader, base)?;
            return self.recover();
        }
        self.remove_stateless_history()?;
        skip::publish_base(&reader, &replay)?;
        // Staged chunks after the snapshot may remain.
        *self = Self { has_unsynced: true, ..Self::new(reader, replay, self.get_marker()) };
        skip::remove_skipped_history(&self.reader, header)?;
        self.recover()
    }

    fn remove_stateless_history(&mut self) -> Result<()> {
        if self.stateless_base.is_some() {
            stateless::remove_all_files(&self.reader)?;
            (self.stateless_base, self.previously_committed, self.previous_timestamp_ms) =
                Default::default();
            self.reclaim_space()?;
        }
        Ok(())
    }

    /// Stores the manifests and the certificate of `window`, which starts at or before
    /// `manifests_through + 1`. Manifests that are already held are skipped unless damaged.
    pub fn append_window(&mut self, window: &VerifiedWindow) -> Result<()> {
        let previous_through = self.reader.get_manifests_through();
        if window.first_number() > previous_through.next() {
            return Err(StorageError::NotStored { part: "parent", number: window.first_number() });
        }
        self.remove_stateless_history()?;
        self.has_unsynced = true;
        self.reader.shared.manifests.append_window(window)?;
        restore_base_header(&self.reader)?;
        let mut is_repair = false;
        for manifest in window.manifests() {
            let number = manifest.header.number;
            let was_damaged = self.reader.shared.damage.remove(Damage::Manifest(number));
            is_repair |= was_damaged;
            if number > self.replay.header.number && (was_damaged || number > previous_through) {
                // The caller never learned which chunks a damaged manifest lacks.
                for position in self.recover_chunks(manifest)?.into_iter().filter(|_| was_damaged) {
                    self.reader.report_missing(Damage::Chunk(position));
                }
            }
        }
        if is_repair {
            // A lost record may have held the certificate on which its neighbors depend.
            let last = window.last_number().next().min(self.reader.get_manifests_through());
            check_certificates(&self.reader, window.first_number(), last)?;
        }
        self.execute_complete_checkpoints()
    }

    /// Stores a chunk of an appended manifest, in any order, and executes the checkpoints that it
    /// completes. A chunk that is already held is skipped unless damaged. On an error that is not
    /// fatal, the chunk was not accepted.
    pub fn write_chunk(&mut self, chunk: VerifiedChunk) -> Result<()> {
        let position = chunk.position();
        if self.reader.has_chunk(position) {
            return Ok(());
        }
        let slot = self
            .reader
            .find_slot(position)?
            .filter(|slot| slot.descriptor.digest == chunk.digest());
        let slot = slot.ok_or(StorageError::NotStored {
            part: "chunk descriptor",
            number: position.checkpoint,
        })?;
        self.has_unsynced = true;
        self.reader.shared.chunks.stage_chunk(slot, chunk.clone())?;
        self.reader.shared.damage.remove(Damage::Chunk(position));
        self.keep_for_execution(&chunk)?;
        self.execute_complete_checkpoints()
    }

    /// Takes the `outcomes` for which [`Damage::Outcomes`] asks. Wrong ones are reported again.
    pub fn write_outcomes(&mut self, number: CheckpointNumber, outcomes: Vec<Outcome>) {
        self.base_restorer.add_outcomes(&self.reader, number, outcomes);
    }

    /// Returns how many bytes of the chunk log after `stored_through` the disk has space for. A
    /// chunk beyond them could take the space of an earlier one, and so block execution and pruning.
    pub fn get_write_ahead_limit(&self) -> u64 {
        self.write_ahead_limit
    }

    /// Tells whether [`Self::commit`] has anything to sync or to publish.
    pub fn has_uncommitted(&self) -> bool {
        self.has_unsynced
            || self.has_unpublished()
            || self.is_batch_full()
            || !self.unpublished_runs.is_empty()
            || self.reader.shared.snapshots.is_scheduled()
    }

    /// Tells whether to commit now rather than on a timer. A commit has a fixed cost (a state root
    /// and two fsyncs), so far behind the newest manifest it is due only when execution has to
    /// wait for it.
    pub fn is_commit_due(&self) -> bool {
        let executed = self.replay.header.number;
        // The end of a catch-up takes one commit, not one for each of its last checkpoints.
        let is_live = executed.0 - self.reader.get_stored_through().0 <= LIVE_CHECKPOINT_COUNT
            && !self.is_far_behind();
        let is_at_head = executed == self.reader.get_manifests_through();
        let unpublished_bytes = self.replay.header.cumulative_byte_count
            - self.reader.get_stored_header().cumulative_byte_count;
        let is_space_limited =
            unpublished_bytes >= self.write_ahead_limit / COMMITS_PER_WRITE_AHEAD_LIMIT;
        self.is_waiting_for_commit()
            || (self.has_unpublished() && (is_live || is_at_head || is_space_limited))
    }

    /// Makes everything written so far durable, publishes the executed checkpoints, and returns
    /// `stored_through`. It can leave work for the next call; see [`Self::has_uncommitted`].
    pub fn commit(&mut self) -> Result<CheckpointNumber> {
        // Readers wait for the checkpoints, so their run is left to the commit that follows.
        if self.is_batch_full() && !self.has_unpublished() {
            self.write_run()?;
        }
        // Hashing comes first, while a flusher drains the staged chunks. A run is not used, by this
        // process or a later one, unless its checkpoints are durable.
        let shared = self.reader.shared.clone();
        let result = self.replay.install_runs(&shared.run_files);
        self.check_execution(result)?;
        self.is_state_unconfirmed &= self.replay.state.has_legacy_root();
        // The logs are durable before anything that derives from them is shown.
        shared.sync_logs()?;
        self.has_unsynced = false;
        let editor = StoreEditor::new(&shared)?;
        if self.has_unpublished() || !self.unpublished_runs.is_empty() {
            self.publish_executed(editor);
            self.get_marker().write_file(&shared.directory)?;
        }
        self.reclaim_space()?;
        self.execute_complete_checkpoints()?;
        Ok(self.reader.get_stored_through())
    }

    /// Prunes, and does one bounded step of the completeness check, of index rebuilding or of
    /// scrubbing. Call it about once a second.
    pub fn run_maintenance(&mut self) -> Result<MaintenanceStatus> {
        let status = self.run_maintenance_step();
        self.damaged_run_count = self.reader.get_index().count_damaged_runs();
        status
    }

    fn run_maintenance_step(&mut self) -> Result<MaintenanceStatus> {
        self.reclaim_space()?;
        if self.is_history_complete() && self.reader.shared.damage.is_repaired() {
            let sealed = seal_segments(&self.reader, &self.sealed);
            ignore_disk_full(sealed.map(|header| self.sealed = header))?;
        }
        if self.completeness.run_step(&self.reader)?
            || self.base_restorer.run_step(&self.reader, &mut self.rebuilder)?
            || self.rebuilder.run_step(&self.reader, self.get_marker().scrubbed_through)?
        {
            return Ok(MaintenanceStatus::Unfinished);
        }
        self.reader.shared.directory.restore_identity()?;
        self.get_marker().restore_file(&self.reader.shared.directory)?;
        let status = self.scrubber.run_step(&self.reader)?;
        if status != MaintenanceStatus::Unfinished {
            self.reader.shared.snapshots.downloads.advance_step();
        }
        Ok(status)
    }

    fn reclaim_space(&mut self) -> Result<()> {
        pruning::prune_expired(&self.reader)?;
        self.write_ahead_limit = measure_write_ahead_limit(&self.reader);
        if self.write_ahead_limit == 0 {
            // A peer's download must not take the space that this node needs to advance.
            self.reader.shared.snapshots.downloads.release_retained();
        }
        Ok(())
    }

    fn has_unpublished(&self) -> bool {
        self.replay.header.number > self.reader.get_stored_through()
    }

    fn is_batch_full(&self) -> bool {
        self.replay.is_batch_full(self.reader.shared.options)
    }

    fn is_far_behind(&self) -> bool {
        self.reader.get_manifests_through().0 - self.replay.header.number.0 > LIVE_CHECKPOINT_COUNT
    }

    /// Only at the end of a run does the index in memory hold nothing that a restart has to replay.
    fn is_snapshot_due(&self) -> bool {
        !self.unpublished_runs.is_empty()
            && self.replay.batch.is_empty()
            && self.reader.shared.snapshots.is_due(&self.replay, self.reader.shared.options)
    }

    fn is_waiting_for_commit(&self) -> bool {
        self.is_batch_full()
            || self.is_snapshot_due()
            || self.unpublished_runs.len() >= MAX_UNPUBLISHED_RUNS
    }

    fn write_run(&mut self) -> Result<()> {
        self.unpublished_runs.push(self.replay.write_run(&self.reader.shared.run_files)?);
        self.replay.clear_batch();
        Ok(())
    }

    /// Shows readers the executed checkpoints, which are durable and match their state root.
    fn publish_executed(&mut self, editor: StoreEditor<'_>) {
        let is_snapshot_due = self.is_snapshot_due();
        let (shared, Replay { header, state, batch, .. }) = (&self.reader.shared, &self.replay);
        let previous = self.reader.get_index();
        let runs = match &self.unpublished_runs[..] {
            [] => previous.runs.clone(),
            new_runs => [&previous.runs, new_runs].concat().into(),
        };
        let index = IndexView { base: previous.base, header: *header, runs, recent: batch.clone() };
        let unpublished_count = (header.number.0 - previous.header.number.0) as usize;
        let mut published = editor.lock_published();
        match batch.len().checked_sub(unpublished_count) {
            Some(first) => published
                .state
                .copy_changes(state, batch[first..].iter().map(|checkpoint| &checkpoint.effects)),
            None => published.state.copy_all(state),
        }
        published.index = Arc::new(index);
        drop(published);
        self.unpublished_runs.clear();
        shared.chunks.mark_published(header.number);
        if is_snapshot_due {
            editor.schedule_snapshot();
        }
    }

    /// Adopts the chunks of `manifest` that an earlier process wrote, and returns the others.
    fn recover_chunks(&mut self, manifest: &Manifest) -> Result<Vec<ChunkPosition>> {
        let mut missing = Vec::new();
        for slot in ChunkSlot::list_slots(manifest) {
            if !self.reader.has_chunk(slot.position) {
                match self.reader.shared.chunks.recover_chunk(&slot)? {
                    Some(chunk) => self.keep_for_execution(&chunk)?,
                    None => missing.push(slot.position),
                }
            }
        }
        Ok(missing)
    }

    fn keep_for_execution(&mut self, chunk: &VerifiedChunk) -> Result<()> {
        if chunk.position().checkpoint > self.replay.header.number {
            self.unexecuted
                .insert(chunk.position(), chunk.get_decoded().map_err(LedgerError::from)?);
        }
        if self.unexecuted.len() > MAX_UNEXECUTED_CHUNKS {
            self.unexecuted.pop_last();
        }
        Ok(())
    }

    /// Executes until a checkpoint is incomplete or damaged, or a commit is needed.
    fn execute_complete_checkpoints(&mut self) -> Result<()> {
        while !self.is_waiting_for_commit()
            && skip_unavailable(self.execute_next_checkpoint())? == Some(true)
        {
            if self.is_batch_full() && self.is_far_behind() {
                // The batch then stays full, and the commit reports the full disk.
                ignore_disk_full(self.write_run())?;
            }
        }
        Ok(())
    }

    fn execute_next_checkpoint(&mut self) -> Result<bool> {
        let manifest = self.reader.read_manifest(self.replay.header.number.next())?;
        let is_complete = |manifest: &Arc<Manifest>| {
            manifest.positions().all(|(position, _)| self.reader.has_chunk(position))
        };
        let Some(manifest) = manifest.filter(is_complete) else { return Ok(false) };
        let chunks = ChunkSlot::list_slots(&manifest).map(|slot| {
            match self.unexecuted.remove(&slot.position) {
                Some(chunk) => Ok(chunk),
                None => {
                    Ok(self.reader.read_slot(&slot)?.get_decoded().map_err(LedgerError::from)?)
                }
            }
        });
        let chunks = chunks.collect::<Result<Vec<_>>>()?;
        let result = self.replay.execute_checkpoint(manifest.header, &chunks);
        self.check_execution(result).map(|()| true)
    }

    /// An unconfirmed state that contradicts a checkpoint was damaged, so no start may load it again.
    fn check_execution(&self, result: Result<()>) -> Result<()> {
        if self.is_state_unconfirmed && matches!(result, Err(StorageError::Ledger(_))) {
            self.reader.shared.snapshots.discard_states()?;
        }
        result
    }
}
