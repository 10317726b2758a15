//! A skip ahead to a peer's snapshot, which becomes the base.
//!
//! The rename of the new base is the commit point. A start that finds it ignores every older file
//! and completes the removals, as it does after pruning.

use std::sync::Arc;

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{Published, StoreEditor, StoreReader, index::IndexView, pruning, replay::Replay};
use crate::error::Result;

impl StoreReader {
    /// Tells whether the store is not empty, and holds every checkpoint whose updates may be
    /// unexpired. After a skip that takes `max_ttl_ms` of certified time.
    pub fn has_unexpired_history(&self) -> bool {
        let (index, max_ttl_ms) = (self.get_index(), self.shared.genesis.parameters.max_ttl_ms);
        match index.base.number {
            CheckpointNumber::GENESIS => index.header.number != CheckpointNumber::GENESIS,
            _ => index.base.timestamp_ms.saturating_add(max_ttl_ms) <= index.header.timestamp_ms,
        }
    }
}

/// Durably makes the state of `replay` the base, and shows it to readers. After an error,
/// `stored_through` is unchanged.
pub(super) fn publish_base(reader: &StoreReader, replay: &Replay) -> Result<()> {
    let (shared, header) = (&reader.shared, replay.header);
    let editor = StoreEditor::new(shared)?;
    match editor.write_base(replay) {
        // A store that waits for this write does not advance, so no other pruning would make space.
        Err(error) if error.is_disk_full() => {
            pruning::prune_through_newest_snapshot(reader, &editor)?;
            shared.snapshots.downloads.release_retained();
            editor.write_base(replay)?;
        }
        result => result?,
    }
    tracing::info!(checkpoint = %header.number, "stored the snapshot");
    let index = IndexView { base: header, header, runs: Arc::default(), recent: Vec::new() };
    let state = replay.state.clone();
    let mut published = editor.lock_published();
    *published = Published { state, index: Arc::new(index) };
    // Under the lock, so that a reader that sees either change also sees the other.
    shared.manifests.continue_after(header.number);
    Ok(())
}

/// Frees the space of everything through the published `base`, also of data that was written ahead.
pub(super) fn remove_skipped_history(reader: &StoreReader, base: CheckpointHeader) -> Result<()> {
    let shared = &reader.shared;
    // A removed file keeps its space while it is open, and files stay open until they are synced.
    shared.chunks.sync()?;
    shared.manifests.sync()?;
    shared.run_files.install_runs(base.number)?;
    StoreEditor::new(shared)?.remove_snapshots_before(base.number)?;
    pruning::remove_history_through(reader, base)
}
