//! Removal of old history. The new base is durable before any file is removed, and a start
//! completes the removals that a crash interrupted.

use std::sync::Arc;

use quorumsync_types::CheckpointHeader;

use super::{StoreEditor, StoreReader, chunk_log, index, manifest_log, snapshot::SnapshotFile};
use crate::{DataDirectory, error::Result};

/// Prunes through the newest snapshot that has left the retention period, in certified time.
pub(super) fn prune_expired(reader: &StoreReader) -> Result<()> {
    // A read that raced with the previous pruning may have taken a removed file for damage.
    reader.shared.damage.remove_through(reader.get_pruned_through());
    let Some(retention_ms) = reader.shared.options.retention_ms else { return Ok(()) };
    let editor = StoreEditor::new(&reader.shared)?;
    let latest = reader.get_stored_header();
    let mut files = reader.shared.snapshots.list_files(reader.get_pruned_through().next()..);
    // The newest snapshot stays apart from the base, so that either may be damaged.
    files.pop();
    files
        .retain(|file| file.header.timestamp_ms.saturating_add(retention_ms) < latest.timestamp_ms);
    files.last().map_or(Ok(()), |file| prune_through(reader, &editor, file))
}

/// Makes `file` the base if it is intact, and otherwise discards it.
pub(super) fn prune_through(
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
    let shared = &reader.shared;
    {
        let editor = StoreEditor::new(shared)?;
        let mut published = editor.lock_published();
        let index = Arc::make_mut(&mut published.index);
        (index.base, index.runs) = (base, index.get_runs_from(base.number.next()).into());
    }
    shared.damage.remove_through(base.number);
    shared.chunks.remove_through(&base)?;
    shared.manifests.remove_through(base.number)?;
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
    Ok(())
}
