//! A ledger state that advances over certified checkpoints and collects their index entries.

use std::sync::Arc;

use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, DecodedUpdates};

use super::{
    StoreOptions,
    index::{ExecutedCheckpoint, Run, RunFiles},
};
use crate::{directory::Caching, error::Result};

/// The chunk bytes that take about as long to replay as an empty checkpoint's manifest.
const CHECKPOINT_COST_BYTES: u64 = 32 << 10;
/// The replay cost that one step of maintenance covers.
pub(super) const STEP_BYTES: u64 = 32 << 20;
/// Keeps the number of updates in a run within the 24 bits that its keys reserve.
pub(super) const MAX_RUN_BYTES: u64 = 1 << 30;

/// Returns the cost, in bytes, of replaying from genesis through `header`.
pub(super) fn get_replay_cost(header: &CheckpointHeader) -> u64 {
    header.cumulative_byte_count + header.number.0 * CHECKPOINT_COST_BYTES
}

pub(super) struct Replay {
    /// The last executed checkpoint.
    pub(super) header: CheckpointHeader,
    /// A start shares it with the readers, which leaves the copy to the first execution.
    pub(super) state: Arc<LedgerState>,
    /// The consecutive checkpoints, ending at `header`, that will form the next run.
    pub(super) batch: Vec<Arc<ExecutedCheckpoint>>,
    cost_before_batch: u64,
}

impl Replay {
    pub(super) fn new(header: CheckpointHeader, state: LedgerState) -> Self {
        let state = Arc::new(state);
        Self { header, state, batch: Vec::new(), cost_before_batch: get_replay_cost(&header) }
    }

    pub(super) fn execute_checkpoint(
        &mut self,
        header: CheckpointHeader,
        chunks: &[Arc<DecodedUpdates>],
    ) -> Result<()> {
        let effects =
            Arc::make_mut(&mut self.state).execute_decoded(&self.header, &header, chunks)?;
        let CheckpointHeader { number, timestamp_ms, .. } = header;
        self.batch.push(Arc::new(ExecutedCheckpoint { number, timestamp_ms, effects }));
        self.header = header;
        Ok(())
    }

    pub(super) fn is_batch_full(&self, options: StoreOptions) -> bool {
        get_replay_cost(&self.header) - self.cost_before_batch
            >= options.run_byte_count.clamp(1, MAX_RUN_BYTES)
    }

    /// Writes the batch, which is not empty, as a run.
    pub(super) fn write_run(&self, run_files: &RunFiles, caching: Caching) -> Result<Arc<Run>> {
        run_files.write_run(&self.batch, &self.header, caching)
    }

    /// Checks the state root, which confirms the runs written so far, and makes them durable.
    pub(super) fn install_runs(&mut self, run_files: &RunFiles) -> Result<()> {
        // A state is shared only after the check of its root.
        if let Some(state) = Arc::get_mut(&mut self.state) {
            state.check_state_root(&self.header)?;
        }
        run_files.install_runs(self.header.number)
    }

    pub(super) fn clear_batch(&mut self) {
        self.batch.clear();
        self.cost_before_batch = get_replay_cost(&self.header);
    }
}
