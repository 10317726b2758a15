//! Execution: applies complete checkpoints to a private copy of the state, and writes index runs.

use std::{mem, sync::Arc};

use quorumsync_ledger::LedgerError;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Manifest};

use super::unexecuted::UnexecutedChunks;
use crate::{
    StorageError,
    directory::Caching,
    error::{Result, ignore_disk_full, skip_unavailable},
    store::{
        StoreEditor, StoreReader,
        chunk_log::ChunkSlot,
        index::{IndexView, Run},
        replay::Replay,
    },
};

/// With at most this many checkpoints left to execute, latency matters more than throughput.
pub(in crate::store) const LIVE_CHECKPOINT_COUNT: u64 = 8;
/// Bounds the work of a commit, and keeps execution within the sync protocol's reorder window.
const MAX_UNPUBLISHED_RUNS: usize = 5;

pub(super) struct Executor {
    reader: StoreReader,
    unexecuted: Arc<UnexecutedChunks>,
    /// Runs ahead of the published state by at most `unpublished_runs` and its batch.
    replay: Replay,
    unpublished_runs: Vec<Arc<Run>>,
    /// Whether a pruned store started from a snapshot with a legacy root, and no complete root has
    /// followed. Any other store loads one only with the checksum from its own replay.
    is_state_unconfirmed: bool,
    /// A recovery skips no snapshot, so that a process that keeps being killed during it still gains.
    pub(super) is_recovering: bool,
}

impl Executor {
    /// `replay` is the state at the published header.
    pub(super) fn new(
        reader: StoreReader,
        unexecuted: Arc<UnexecutedChunks>,
        replay: Replay,
    ) -> Self {
        let is_state_unconfirmed = replay.state.has_legacy_root()
            && reader.get_pruned_through() != CheckpointNumber::GENESIS;
        unexecuted.set_executed_through(replay.header.number);
        Self {
            reader,
            unexecuted,
            replay,
            unpublished_runs: Vec::new(),
            is_state_unconfirmed,
            is_recovering: true,
        }
    }

    /// Returns the last executed checkpoint.
    pub(super) fn get_header(&self) -> &CheckpointHeader {
        &self.replay.header
    }

    pub(super) fn is_state_unconfirmed(&self) -> bool {
        self.is_state_unconfirmed
    }

    /// Tells whether readers still have the placeholder that [`crate::open_store`] gave them. Until
    /// then execution needs no second copy of the state.
    pub(super) fn is_state_withheld(&self) -> bool {
        self.reader.shared.published.read().state.get_balances().is_empty()
    }

    pub(super) fn has_unpublished_checkpoints(&self) -> bool {
        self.replay.header.number > self.reader.get_stored_through()
    }

    /// Tells whether [`Self::publish_executed`] would change anything.
    pub(super) fn has_unpublished(&self) -> bool {
        self.has_unpublished_checkpoints() || !self.unpublished_runs.is_empty()
    }

    pub(super) fn is_batch_full(&self) -> bool {
        self.replay.is_batch_full(self.reader.shared.options)
    }

    pub(super) fn is_far_behind(&self) -> bool {
        self.reader.get_manifests_through().0 - self.replay.header.number.0 > LIVE_CHECKPOINT_COUNT
    }

    /// Only at the end of a run does the index in memory hold nothing that a restart has to replay.
    fn is_snapshot_due(&self) -> bool {
        let shared = &self.reader.shared;
        !self.unpublished_runs.is_empty()
            && self.replay.batch.is_empty()
            && shared.snapshot_writer.is_due(shared, &self.replay)
    }

    pub(super) fn is_waiting_for_commit(&self) -> bool {
        self.is_batch_full()
            || self.is_snapshot_due()
            || self.unpublished_runs.len() >= MAX_UNPUBLISHED_RUNS
    }

    /// Executes until a checkpoint is incomplete or damaged, or a commit is needed.
    pub(super) fn execute_complete_checkpoints(&mut self) -> Result<()> {
        while !self.is_waiting_for_commit()
            && skip_unavailable(self.execute_next_checkpoint())? == Some(true)
        {
            if self.is_batch_full() && self.is_far_behind() {
                // The batch then stays full, and the commit reports the full disk.
                ignore_disk_full(self.write_run())?;
                self.skip_superseded_snapshot()?;
            }
        }
        Ok(())
    }

    fn skip_superseded_snapshot(&self) -> Result<()> {
        let (reader, shared) = (&self.reader, &self.reader.shared);
        if !self.is_recovering
            && self.is_snapshot_due()
            && let Some(head) =
                skip_unavailable(reader.read_header(reader.get_manifests_through()))?
        {
            shared.snapshot_writer.skip_if_superseded(shared, &self.replay.header, &head);
        }
        Ok(())
    }

    pub(super) fn write_run(&mut self) -> Result<()> {
        // Reads of recent history need the runs near the head soon.
        let caching = if self.is_far_behind() { Caching::Bypass } else { Caching::Keep };
        self.unpublished_runs.push(self.replay.write_run(&self.reader.shared.run_files, caching)?);
        self.replay.clear_batch();
        Ok(())
    }

    /// Checks the state root, which confirms the runs written so far, and makes them durable.
    pub(super) fn confirm_state(&mut self) -> Result<()> {
        let result = self.replay.install_runs(&self.reader.shared.run_files);
        self.check_execution(result)?;
        self.is_state_unconfirmed &= self.replay.state.has_legacy_root();
        Ok(())
    }

    /// Shows readers the executed checkpoints, which are durable and match their state root.
    pub(super) fn publish_executed(&mut self) -> Result<()> {
        let shared = &self.reader.shared;
        let editor = self.is_snapshot_due().then(|| StoreEditor::new(shared)).transpose()?;
        let is_withheld = self.is_state_withheld();
        let Replay { header, state, batch, .. } = &self.replay;
        let previous = self.reader.get_index();
        let runs = match &self.unpublished_runs[..] {
            [] => previous.runs.clone(),
            new_runs => [&previous.runs, new_runs].concat().into(),
        };
        let index = IndexView { base: previous.base, header: *header, runs, recent: batch.clone() };
        let unpublished_count = (header.number.0 - previous.header.number.0) as usize;
        let mut previous_state = {
            let mut published = shared.published.lock_for_new_checkpoints();
            published.index = Arc::new(index);
            mem::replace(&mut published.state, state.clone())
        };
        // The two copies change roles, so that no reader waits while the older one is updated.
        if !is_withheld && !Arc::ptr_eq(&previous_state, state) {
            let copy = Arc::make_mut(&mut previous_state);
            match batch.len().checked_sub(unpublished_count) {
                Some(first) => copy.copy_changes(
                    state,
                    batch[first..].iter().map(|checkpoint| &checkpoint.effects),
                ),
                None => copy.copy_all(state),
            }
            self.replay.state = previous_state;
        }
        self.unpublished_runs.clear();
        shared.chunks.mark_published(self.replay.header.number);
        if let Some(editor) = editor {
            editor.schedule_snapshot();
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
            match self.unexecuted.get_chunk(slot.position) {
                Some(chunk) => Ok(chunk),
                None => {
                    Ok(self.reader.read_slot(&slot)?.get_decoded().map_err(LedgerError::from)?)
                }
            }
        });
        let chunks = chunks.collect::<Result<Vec<_>>>()?;
        let result = self.replay.execute_checkpoint(manifest.header, &chunks);
        self.check_execution(result)?;
        self.unexecuted.set_executed_through(manifest.header.number);
        self.reader.shared.chunks.mark_complete_through(&manifest.header);
        Ok(true)
    }

    /// An unconfirmed state that contradicts a checkpoint was damaged, so no start may load it again.
    fn check_execution(&self, result: Result<()>) -> Result<()> {
        if self.is_state_unconfirmed && matches!(result, Err(StorageError::Ledger(_))) {
            self.reader.shared.snapshots.discard_states()?;
        }
        result
    }
}
