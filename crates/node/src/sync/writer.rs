//! Applies batches of verified data to the store.

use quorumsync_storage::{LogWriter, MaintenanceStatus, StorageError, StoreReader, StoreWriter};
use quorumsync_sync::{
    ChunkBatch, ExpectedChunk, StoreBatch, StoreReport, StoreWrites, WriteReport,
};

use super::{
    conflicts::{find_conflict_in_window, find_conflicting_header},
    skip_recoverable,
};

/// Writes `batch`, and commits if the batch or the store asks for it. Only fatal errors are
/// returned.
pub(super) fn write_batch(
    writer: &mut StoreWriter,
    store: &StoreReader,
    batch: StoreBatch,
) -> Result<StoreReport, StorageError> {
    let mut attempt = WriteAttempt::default();
    let (mut rejected, mut positions) = (StoreWrites::default(), Vec::new());
    let mut conflicting_checkpoint = None;
    if let Some(snapshot) = batch.writes.snapshot {
        if find_conflicting_header(store, snapshot.header())?.is_some() {
            conflicting_checkpoint = Some(snapshot.checkpoint().clone());
        } else if !attempt.check_result(writer.install_snapshot(&snapshot))? {
            rejected.snapshot = Some(snapshot);
        }
    }
    for window in batch.writes.windows {
        conflicting_checkpoint =
            conflicting_checkpoint.or(find_conflict_in_window(store, &window)?);
        if conflicting_checkpoint.is_some() {
            break;
        }
        positions.extend(ExpectedChunk::list_in_window(&window).map(|chunk| chunk.position()));
        if !attempt.check_result(writer.append_window(&window))? {
            rejected.windows.push(window);
        }
    }
    let chunks = batch.writes.chunks;
    positions.extend(chunks.iter().map(|chunk| chunk.position()));
    let is_written = !attempt.is_disk_full && attempt.check_result(writer.write_chunks(&chunks))?;
    // Otherwise a chunk's manifest is damaged, and its repair lists the chunk as damage.
    if !is_written && (attempt.is_disk_full || !rejected.windows.is_empty()) {
        rejected.chunks = chunks;
        rejected.chunks.retain(|chunk| !store.has_chunk(chunk.position()));
    }
    // A `LogWriter` may have completed checkpoints.
    attempt.check_result(writer.execute_complete_checkpoints())?;
    for (number, outcomes) in batch.writes.outcomes {
        writer.write_outcomes(number, outcomes);
    }
    if writer.is_commit_due() || (batch.force_commit && writer.has_uncommitted()) {
        attempt.check_result(writer.commit())?;
    }
    let has_more_maintenance = batch.run_maintenance
        && skip_recoverable(writer.run_maintenance())? == Some(MaintenanceStatus::Unfinished);

    let stored = store.get_stored_header();
    positions.retain(|&position| position.checkpoint > stored.number && store.has_chunk(position));
    Ok(StoreReport {
        stored,
        executed_through: writer.get_executed_through(),
        pruned_through: store.get_pruned_through(),
        manifests_through: store.get_manifests_through(),
        held_chunks: positions,
        rejected,
        conflicting_checkpoint,
        is_disk_full: attempt.is_disk_full,
        write_ahead_limit: writer.get_write_ahead_limit(),
        has_uncommitted: writer.has_uncommitted(),
        is_commit_due: writer.is_commit_due(),
        has_more_maintenance,
        damaged_item_count: writer.count_damaged_items(),
        is_history_complete: writer.is_history_complete(),
        times: Default::default(),
    })
}

/// Only fatal errors are returned.
pub(super) fn write_chunk_batch(
    writer: &LogWriter,
    store: &StoreReader,
    ChunkBatch { chunks, byte_count }: ChunkBatch,
) -> Result<WriteReport, StorageError> {
    let mut attempt = WriteAttempt::default();
    attempt.check_result(writer.write_chunks(&chunks))?;
    let (held, mut rejected): (Vec<_>, _) =
        chunks.into_iter().partition(|chunk| store.has_chunk(chunk.position()));
    rejected.retain(|_| attempt.is_disk_full);
    let held_chunks = held.iter().map(|chunk| chunk.position()).collect();
    Ok(WriteReport { byte_count, held_chunks, rejected, times: Default::default() })
}

#[derive(Default)]
struct WriteAttempt {
    is_disk_full: bool,
}

impl WriteAttempt {
    /// Returns whether the operation succeeded, or its error if that is fatal.
    fn check_result<T>(&mut self, result: Result<T, StorageError>) -> Result<bool, StorageError> {
        self.is_disk_full |= result.as_ref().is_err_and(StorageError::is_disk_full);
        Ok(skip_recoverable(result)?.is_some())
    }
}
