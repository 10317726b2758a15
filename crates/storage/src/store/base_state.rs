//! Recomputes the state of a base that is only a header or is damaged, in bounded steps.
//!
//! Index rebuilds and exports replay from that state. A posting holds the balance before its update,
//! so the index leads back to it from the next snapshot, and the base's state root confirms the result.

use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointNumber, PublicKey};

use super::{
    StoreEditor, StoreReader, replay::Replay, snapshot::compute_state_bytes,
    space::measure_write_ahead_limit,
};
use crate::error::{Result, ignore_disk_full, skip_unavailable};

/// The state at checkpoint `number`, followed by the accounts that were opened later.
struct RevertedState {
    number: CheckpointNumber,
    balances: Vec<u64>,
    opened_keys: Vec<PublicKey>,
}

#[derive(Default)]
pub(super) struct BaseRestorer {
    progress: Option<RevertedState>,
    /// A base whose state the index did not yield. It is not attempted again.
    failed_base: CheckpointNumber,
}

impl BaseRestorer {
    /// Reverts one index run. Returns `false` if there is nothing to do at present.
    pub(super) fn run_step(&mut self, reader: &StoreReader) -> Result<bool> {
        let (shared, index, progress) = (&reader.shared, reader.get_index(), self.progress.take());
        let base = index.base;
        let oldest = shared.snapshots.list_files(..).into_iter().find(|file| !file.is_damaged());
        let Some(oldest) = oldest.map(|file| file.header.number) else { return Ok(false) };
        if [CheckpointNumber::GENESIS, oldest, self.failed_base].contains(&base.number)
            || index.runs.iter().any(|run| run.span.first <= oldest && run.is_damaged())
            || measure_write_ahead_limit(reader) < compute_state_bytes(&shared.genesis, &base)
        {
            return Ok(false);
        }
        let Some(mut state) = progress.filter(|state| state.number >= base.number) else {
            self.progress = shared.snapshots.load_newest(..=oldest)?.map(|replay| RevertedState {
                number: replay.header.number,
                balances: replay.state.get_balances().to_vec(),
                opened_keys: replay.state.get_opened_keys().to_vec(),
            });
            return Ok(true);
        };
        if state.number > base.number {
            let run = &index.get_runs_from(state.number)[0];
            state.number = run.span.first.previous().max(base.number);
            let result = shared.run_files.revert_balances(run, state.number, &mut state.balances);
            self.progress = skip_unavailable(result)?.map(|()| state);
            return Ok(true);
        }
        let RevertedState { mut balances, mut opened_keys, .. } = state;
        balances.truncate(base.account_count as usize);
        opened_keys.truncate((base.account_count - shared.genesis.account_count) as usize);
        match LedgerState::from_columns(&shared.genesis, &base, balances, opened_keys) {
            Ok(state) => {
                ignore_disk_full(StoreEditor::new(shared)?.write_base(&Replay::new(base, state)))?
            }
            Err(error) => {
                tracing::warn!(base = %base.number, %error, "cannot recompute the state of the base");
                self.failed_base = base.number;
            }
        }
        Ok(false)
    }
}
