//! Recomputes damaged index runs from the log, in bounded steps.
//!
//! A run holds balances, so its rebuild replays the log from the newest earlier snapshot, or from
//! genesis, on a state of its own. If neither is readable, or a later snapshot is nearer, it also
//! asks for a state that is reverted from that snapshot, and continues from whichever reaches the
//! run first. Meanwhile only the queries that need the run are unavailable.

use std::sync::Arc;

use quorumsync_ledger::list_decoded;
use quorumsync_types::CheckpointNumber;

use super::{
    StoreEditor, StoreReader,
    index::Run,
    replay::{Replay, STEP_BYTES, get_replay_cost},
};
use crate::{directory::Caching, error::Result};

#[derive(Default)]
pub(super) struct IndexRebuilder {
    /// The damaged run being rebuilt, and the replay that approaches it or is within it.
    progress: Option<(Arc<Run>, Replay)>,
    /// The damaged run for which a reverted state is requested.
    awaiting_run: Option<Arc<Run>>,
}

impl IndexRebuilder {
    /// Returns the checkpoint whose state would shorten or unblock the rebuild.
    pub(super) fn get_awaited_number(&self) -> Option<CheckpointNumber> {
        self.awaiting_run.as_ref().map(|run| run.span.first.previous())
    }

    /// Continues from `replay`, the state of the awaited checkpoint, if there is one.
    pub(super) fn offer_state(&mut self, replay: Replay) {
        if let Some(run) = self.awaiting_run.take() {
            self.progress = Some((run, replay));
        }
    }

    /// Works on the oldest damaged run. Returns `false` if there is none, or if the replay has to
    /// wait for disk space, or for a repair of the log or of the base.
    pub(super) fn run_step(
        &mut self,
        reader: &StoreReader,
        scrubbed_through: CheckpointNumber,
    ) -> Result<bool> {
        let was_awaiting = self.awaiting_run.take().is_some();
        let Some(damaged) = reader.get_index().runs.iter().find(|run| run.is_damaged()).cloned()
        else {
            // The scrub finds damaged runs one at a time, so the replay is kept until its pass ends.
            self.progress.take_if(|(run, _)| scrubbed_through < run.span.first);
            return Ok(false);
        };
        let editor = StoreEditor::new(&reader.shared)?;
        let (first, last) = (damaged.span.first, damaged.span.last);
        let base = reader.get_pruned_through();
        let snapshots = &reader.shared.snapshots;
        let start_numbers = base..first.max(base.next());
        let newest_snapshot = snapshots
            .list_files(start_numbers.clone())
            .into_iter()
            .rfind(|file| !file.is_damaged());
        let useful_numbers =
            newest_snapshot.map_or(base, |file| file.header.number)..start_numbers.end;
        let replay = match self.progress.take().filter(|(_, replay)| replay.header.number >= base) {
            Some((run, replay)) if Arc::ptr_eq(&run, &damaged) => replay,
            Some((_, mut replay)) if useful_numbers.contains(&replay.header.number) => {
                replay.clear_batch();
                replay
            }
            _ => {
                if !was_awaiting {
                    tracing::warn!(%first, %last, "rebuilding a damaged part of the history index");
                }
                let mut replay = snapshots.load_newest(start_numbers)?;
                if replay.is_none() && base == CheckpointNumber::GENESIS && !was_awaiting {
                    let result = snapshots.load_genesis();
                    replay = result.inspect_err(|error| tracing::warn!("{error}")).ok();
                }
                let Some(replay) = replay else {
                    self.awaiting_run = Some(damaged);
                    return Ok(!was_awaiting);
                };
                replay
            }
        };
        let (damaged, replay) = self.progress.insert((damaged, replay));
        let result = advance_rebuild(reader, &editor, damaged, replay);
        let remaining_count = first.previous().0.saturating_sub(replay.header.number.0);
        let nearer_files = snapshots.list_files(first..CheckpointNumber(first.0 + remaining_count));
        if nearer_files.iter().any(|file| !file.is_damaged()) {
            self.awaiting_run = Some(damaged.clone());
        }
        match result {
            Err(error) if !error.is_fatal() => Ok(!was_awaiting && self.awaiting_run.is_some()),
            result => result.map(|()| true),
        }
    }
}

fn advance_rebuild(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    damaged: &Arc<Run>,
    replay: &mut Replay,
) -> Result<()> {
    let end_cost = get_replay_cost(&replay.header) + STEP_BYTES;
    while replay.header.number < damaged.span.last && !replay.is_batch_full(reader.shared.options) {
        if get_replay_cost(&replay.header) >= end_cost {
            return Ok(());
        }
        let manifest = reader.require_manifest(replay.header.number.next())?;
        let chunks = list_decoded(&reader.read_payload(&manifest)?)?;
        replay.execute_checkpoint(manifest.header, &chunks)?;
        if replay.header.number < damaged.span.first {
            replay.clear_batch();
        }
    }
    reader.shared.run_files.remove_run(damaged)?;
    let rebuilt = replay.write_run(&reader.shared.run_files, Caching::Bypass)?;
    replay.install_runs(&reader.shared.run_files)?;
    replay.clear_batch();

    let mut runs = reader.get_index().runs.to_vec();
    let run_index = runs.partition_point(|run| run.span.first < damaged.span.first);
    let remainder = damaged.find_remainder(&rebuilt);
    runs.splice(run_index..=run_index, [rebuilt].into_iter().chain(remainder));
    Arc::make_mut(&mut editor.lock_published().index).runs = runs.into();
    Ok(())
}
