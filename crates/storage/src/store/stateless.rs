//! A pruned store that has no intact snapshot.
//!
//! It opens as if it were empty, and keeps its files. A peer's snapshot then gives it a state, from
//! which the history after its base is completed and indexed like any damaged one. A sync from
//! genesis, which fetches all of that history again, removes the files instead.

use std::sync::Arc;

use quorumsync_types::CheckpointHeader;

use super::{
    Published, StoreEditor, StoreReader, chunk_log, commit_marker,
    history_files::Listing,
    index::{self, IndexView},
    manifest_log,
    replay::Replay,
};
use crate::error::Result;

/// Tells whether the store keeps the history after `base` when it receives the state at `snapshot`.
/// It does not if all of that history has expired.
pub(super) fn is_history_retained(
    reader: &StoreReader,
    base: &CheckpointHeader,
    committed_timestamp_ms: u64,
    snapshot: &CheckpointHeader,
) -> Result<bool> {
    let shared = &reader.shared;
    let last = shared.manifests.find_last_certified(base.number)?;
    let timestamp_ms =
        shared.find_end_timestamp(last)?.max(base.timestamp_ms).max(committed_timestamp_ms);
    let is_expired =
        |retention_ms: u64| timestamp_ms.saturating_add(retention_ms) < snapshot.timestamp_ms;
    Ok(base.number < snapshot.number && !shared.options.retention_ms.is_some_and(is_expired))
}

/// Durably adds the state of `replay` to the history after `base`, and shows both to readers.
pub(super) fn publish_state(
    reader: &StoreReader,
    base: CheckpointHeader,
    replay: &Replay,
) -> Result<()> {
    let (shared, header) = (&reader.shared, replay.header);
    let editor = StoreEditor::new(shared)?;
    // The damaged states make space for the new one.
    shared.snapshots.discard_states()?;
    editor.write_snapshot(replay)?;
    let runs =
        shared.run_files.list_runs(&base, &header, Listing::read(&shared.directory)?.files)?;
    let last_certified = shared.manifests.find_last_certified(header.number)?;
    let index = IndexView { base, header, runs: runs.into(), recent: Vec::new() };
    let state = replay.state.clone();
    let mut published = editor.lock_published();
    *published = Published { state, index: Arc::new(index) };
    shared.manifests.continue_after(last_certified);
    Ok(())
}

/// Durably empties the store. The base goes last, so that a start after a crash is stateless too.
pub(super) fn remove_all_files(reader: &StoreReader) -> Result<()> {
    let (shared, directory) = (&reader.shared, &reader.shared.directory);
    for path in [chunk_log::DIRECTORY, manifest_log::DIRECTORY, index::DIRECTORY] {
        for name in directory.list_directory(path)? {
            directory.remove_file(&format!("{path}/{name}"))?;
        }
        directory.sync_directory(path)?;
    }
    shared.manifests.unload_all_segments();
    *shared.fingerprints.lock() = Default::default();
    directory.remove_file(commit_marker::PATH)?;
    directory.sync_directory("")?;
    StoreEditor::new(shared)?.remove_all_snapshots()
}
