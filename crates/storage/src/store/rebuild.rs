//! Recomputes damaged index runs from the log, in bounded steps.
//!
//! A run holds balances, so its rebuild replays the log from the newest earlier snapshot, or from
//! genesis, on a state of its own. Meanwhile only the queries that need the run are unavailable.

use std::sync::Arc;

use quorumsync_ledger::list_decoded;
use quorumsync_types::CheckpointNumber;

use super::{
    StoreEditor, StoreReader,
    index::Run,
    pruning::prune_through,
    replay::{Replay, get_replay_cost},
};
use crate::error::{Result, skip_unavailable};

const STEP_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct IndexRebuilder {
    /// The damaged run being rebuilt, and the replay that approaches it or is within it.
    progress: Option<(Arc<Run>, Replay)>,
}

impl IndexRebuilder {
    /// Works on the oldest damaged run. Returns `false` if there is none, or if the replay has to
    /// wait for a repair of the log.
    pub(super) fn run_step(&mut self, reader: &StoreReader) -> Result<bool> {
        let Some(damaged) = reader.get_index().runs.iter().find(|run| run.is_damaged()).cloned()
        else {
            self.progress = None;
            return Ok(false);
        };
        let editor = StoreEditor::new(&reader.shared)?;
        let (first, last) = (damaged.span.first, damaged.span.last);
        let base = reader.get_pruned_through();
        let replay = match self.progress.take().filter(|(_, replay)| replay.header.number >= base) {
            Some((run, replay)) if Arc::ptr_eq(&run, &damaged) => replay,
            Some((_, mut replay)) if replay.header.number < first => {
                replay.clear_batch();
                replay
            }
            _ => {
                tracing::warn!(%first, %last, "rebuilding a damaged part of the history index");
                let snapshots = &reader.shared.snapshots;
                match snapshots.load_newest(..first.max(base.next()))? {
                    Some(replay) => replay,
                    None if base == CheckpointNumber::GENESIS => snapshots.load_genesis()?,
                    // The base is damaged too, so history has to start at a later snapshot.
                    None => {
                        let later = snapshots.list_files(base.next()..);
                        return later.first().map_or(Ok(false), |file| {
                            prune_through(reader, &editor, file).map(|()| true)
                        });
                    }
                }
            }
        };
        let (damaged, replay) = self.progress.insert((damaged, replay));
        Ok(skip_unavailable(advance_rebuild(reader, &editor, damaged, replay))?.is_some())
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
    let rebuilt = replay.write_run(&reader.shared.run_files)?;
    replay.install_runs(&reader.shared.run_files)?;
    replay.clear_batch();

    let mut runs = reader.get_index().runs.to_vec();
    let run_index = runs.partition_point(|run| run.span.first < damaged.span.first);
    let remainder = damaged.find_remainder(&rebuilt);
    runs.splice(run_index..=run_index, [rebuilt].into_iter().chain(remainder));
    Arc::make_mut(&mut editor.lock_published().index).runs = runs.into();
    Ok(())
}
