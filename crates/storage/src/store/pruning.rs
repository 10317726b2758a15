//! Removal of old history. The new base is durable before any file is removed, and a start
//! completes the removals that a crash interrupted.

use std::sync::Arc;

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{
    StoreEditor, StoreReader, chunk_log, commit_marker, index, manifest_log,
    snapshot::{SNAPSHOTS_PER_RETENTION, SnapshotFile},
    space::{deallocate_pruned_blocks, measure_write_ahead_limit},
};
use crate::{
    DataDirectory,
    error::{Result, ignore_disk_full, skip_unavailable},
};

enum NewBase {
    Snapshot(Arc<SnapshotFile>),
    /// The end of an index run at which no snapshot was kept, and the snapshot that follows it.
    Header(CheckpointNumber, Arc<SnapshotFile>),
}

/// Prunes the history that has left the retention period, in certified time.
pub(super) fn prune_expired(reader: &StoreReader) -> Result<()> {
    // A read that raced with the previous pruning may have taken a removed file for damage.
    reader.shared.damage.remove_through(reader.get_pruned_through());
    let Some(retention_ms) = reader.shared.options.retention_ms else { return Ok(()) };
    let is_space_low = measure_write_ahead_limit(reader) == 0;
    if find_new_base(reader, retention_ms, is_space_low).is_none() {
        return Ok(());
    }
    // This waits for a scheduled snapshot, which changes the candidates.
    let editor = StoreEditor::new(&reader.shared)?;
    match find_new_base(reader, retention_ms, is_space_low) {
        Some(NewBase::Snapshot(file)) => prune_through(reader, &editor, &file),
        // With little space, `next_snapshot` may be the only one.
        Some(NewBase::Header(number, next_snapshot))
            if !is_space_low || next_snapshot.is_intact(&reader.shared.genesis)? =>
        {
            let header = skip_unavailable(reader.read_header(number))?;
            header.map_or(Ok(()), |header| prune_through_header(reader, &editor, header))
        }
        _ => Ok(()),
    }
}

fn find_new_base(reader: &StoreReader, retention_ms: u64, is_space_low: bool) -> Option<NewBase> {
    let (index, snapshots) = (reader.get_index(), &reader.shared.snapshots);
    let is_expired =
        |timestamp_ms: u64| timestamp_ms.saturating_add(retention_ms) < index.header.timestamp_ms;
    let mut files = snapshots.list_files(index.base.number.next()..);
    files.retain(|file| !file.is_damaged());
    if !is_space_low {
        // The newest snapshot stays apart from the base, so that either may be damaged.
        files.pop();
    }
    if let Some(file) = files.iter().rfind(|file| is_expired(file.header.timestamp_ms)) {
        return Some(NewBase::Snapshot(file.clone()));
    }
    let next_snapshot = files.into_iter().next()?;
    let expired_run_count = index.runs.partition_point(|run| is_expired(run.span.max_timestamp_ms));
    let last_expired = index.runs[..expired_run_count].last()?.span;

    // The base's state can rebuild the index, so it is kept through the usual wait for the next
    // snapshot to expire. A wait of twice that length follows a reduction of `retention_ms`.
    let has_base_state =
        snapshots.list_files(..=index.base.number).iter().any(|file| !file.is_damaged());
    let runs_per_snapshot = snapshots
        .compute_interval_bytes(&index.header)
        .div_ceil(reader.shared.options.run_byte_count.max(1));
    // Snapshots are kept only from one interval after the base on, so earlier runs do not count.
    let interval_ms = retention_ms / SNAPSHOTS_PER_RETENTION;
    let early_run_count = index.runs[..expired_run_count]
        .partition_point(|run| run.span.max_timestamp_ms - index.base.timestamp_ms <= interval_ms);
    let is_overdue = (expired_run_count - early_run_count) as u64 > 2 * runs_per_snapshot
        && last_expired.max_timestamp_ms - index.base.timestamp_ms > 2 * interval_ms;
    (!has_base_state || is_overdue || is_space_low)
        .then_some(NewBase::Header(last_expired.last, next_snapshot))
}

/// On a full disk, the expired data is removed first to make space for the base. After a crash in
/// between it counts as damage, until the next start prunes it again.
fn prune_through_header(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    header: CheckpointHeader,
) -> Result<()> {
    tracing::info!(through = %header.number, "pruning history");
    let result = match editor.write_header_base(header) {
        Err(error) if error.is_disk_full() => {
            remove_chunks_and_index_through(reader, header)?;
            editor.write_header_base(header)
        }
        result => result,
    };
    ignore_disk_full(result.and_then(|()| remove_history_through(reader, header)))
}

/// Prunes all history that a start does not replay, regardless of the retention period.
pub(super) fn prune_through_newest_snapshot(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
) -> Result<()> {
    let files = reader.shared.snapshots.list_files(reader.get_pruned_through().next()..);
    let newest = files.iter().rfind(|file| !file.is_damaged());
    newest.map_or(Ok(()), |file| prune_through(reader, editor, file))
}

/// Prunes through the oldest snapshot or through `last`, whichever is earlier, regardless of the
/// retention period. Returns `false` if that has to wait for a repair or a new snapshot.
pub(super) fn prune_through_checkpoint(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    last: CheckpointNumber,
) -> Result<bool> {
    let files = reader.shared.snapshots.list_files(reader.get_pruned_through().next()..);
    let Some(oldest) = files.first() else { return Ok(false) };
    if oldest.header.number <= last {
        return prune_through(reader, editor, oldest).map(|()| true);
    }
    if let Some(header) = skip_unavailable(reader.read_header(last))? {
        prune_through_header(reader, editor, header)?;
    }
    Ok(reader.get_pruned_through() == last)
}

/// Makes `file` the base if it is intact, and otherwise discards it.
fn prune_through(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    file: &SnapshotFile,
) -> Result<()> {
    if !file.is_intact(&reader.shared.genesis)? {
        return editor.remove_snapshot(file);
    }
    tracing::info!(through = %file.header.number, "pruning history");
    remove_history_through(reader, editor.set_base(file)?)
}

/// `base` is already durable.
pub(super) fn remove_history_through(reader: &StoreReader, base: CheckpointHeader) -> Result<()> {
    remove_chunks_and_index_through(reader, base)?;
    reader.shared.manifests.remove_through(base.number)
}

fn remove_chunks_and_index_through(reader: &StoreReader, base: CheckpointHeader) -> Result<()> {
    let shared = &reader.shared;
    {
        let editor = StoreEditor::new(shared)?;
        let mut published = editor.lock_published();
        let index = Arc::make_mut(&mut published.index);
        (index.base, index.runs) = (base, index.get_runs_from(base.number.next()).into());
    }
    shared.damage.remove_through(base.number);
    shared.chunks.remove_through(&base)?;
    deallocate_pruned_blocks(reader, &base)?;
    shared.run_files.remove_through(base.number)
}

/// Durably empties the logs and the index of a store that is not open.
pub(super) fn remove_all_history(directory: &DataDirectory) -> Result<()> {
    for path in [chunk_log::DIRECTORY, manifest_log::DIRECTORY, index::DIRECTORY] {
        for name in directory.open_subdirectory(path)? {
            directory.remove_file(&format!("{path}/{name}"))?;
        }
        directory.sync_directory(path)?;
    }
    directory.remove_file(commit_marker::PATH)?;
    directory.sync_directory("")
}
