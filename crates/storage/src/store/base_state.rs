//! Restores the header and the state of the base, so that no damage moves it.
//!
//! The header comes from the manifest log or from peers. The state, from which index rebuilds and
//! exports replay, comes from the next snapshot by reverting the checkpoints in between, and the
//! base's state root confirms it. An index run holds the earlier balances. Where a run is damaged,
//! the transfers are reverted one by one, with their certified outcomes from peers. An index rebuild
//! can ask for the state of any later checkpoint in the same way.

use std::collections::BTreeMap;

use quorumsync_ledger::{LedgerState, list_decoded, revert_transfers};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Genesis, KeyColumns, Outcome, compute_outcomes_root,
};

use super::{
    Damage, StoreEditor, StoreReader,
    index::{Run, RunFiles},
    pruning::remove_history_through,
    rebuild::IndexRebuilder,
    replay::{Replay, STEP_BYTES, get_replay_cost},
    snapshot::compute_state_bytes,
    space::measure_write_ahead_limit,
};
use crate::error::{Result, ignore_disk_full, skip_unavailable};

/// The most checkpoints whose outcomes are requested at once.
const MAX_AWAITED_CHECKPOINTS: usize = 64;

/// The state at checkpoint `number`, followed by the accounts and keys that were added later.
pub(super) struct RevertedState {
    number: CheckpointNumber,
    balances: Vec<u64>,
    keys: KeyColumns,
}

impl RevertedState {
    pub(super) fn new(replay: &Replay) -> Self {
        Self {
            number: replay.header.number,
            balances: replay.state.get_balances().to_vec(),
            keys: replay.state.get_keys().clone(),
        }
    }

    /// Moves to checkpoint `target`, which is within `run` or directly precedes it.
    pub(super) fn revert_run(
        &mut self,
        run_files: &RunFiles,
        run: &Run,
        target: CheckpointNumber,
    ) -> Result<()> {
        run_files.revert_balances(run, target, 0, &mut self.balances).map(|()| self.number = target)
    }

    /// Fails unless the state matches `header`; see [`LedgerState::from_legacy_columns`].
    pub(super) fn into_replay(self, genesis: &Genesis, header: CheckpointHeader) -> Result<Replay> {
        let Self { mut balances, keys, .. } = self;
        balances.truncate(header.account_count as usize);
        let keys = keys.copy_prefix(genesis, &header);
        let state = LedgerState::from_legacy_columns(genesis, &header, balances, keys)?;
        Ok(Replay::new(header, state))
    }
}

#[derive(Default)]
pub(super) struct BaseRestorer {
    progress: Option<RevertedState>,
    received_outcomes: BTreeMap<CheckpointNumber, Vec<Outcome>>,
    /// A checkpoint whose state the index did not yield. It is not attempted again.
    failed_number: Option<CheckpointNumber>,
    /// A base with a legacy root. Nothing confirms its reverted state, so that is not written.
    legacy_base: CheckpointNumber,
}

/// Takes a lost header of the base from the manifest log, or else reports it for repair.
pub(super) fn restore_base_header(reader: &StoreReader) -> Result<()> {
    let (shared, index) = (&reader.shared, reader.get_index());
    if index.has_base_header() {
        return Ok(());
    }
    let Some(entry) = shared.manifests.read_entry(index.base.number)? else {
        shared.damage.set_awaited(vec![Damage::Manifest(index.base.number)]);
        return Ok(());
    };
    StoreEditor::new(shared)?.restore_base(entry.manifest.header)?;
    shared.damage.set_awaited(Vec::new());
    remove_history_through(reader, entry.manifest.header)
}

impl BaseRestorer {
    pub(super) fn add_outcomes(
        &mut self,
        reader: &StoreReader,
        number: CheckpointNumber,
        outcomes: Vec<Outcome>,
    ) {
        if reader.shared.damage.remove_awaited(Damage::Outcomes(number)) {
            self.received_outcomes.insert(number, outcomes);
        }
    }

    /// Reverts at most one index run. Returns `false` if there is nothing to do at present.
    pub(super) fn run_step(
        &mut self,
        reader: &StoreReader,
        rebuilder: &mut IndexRebuilder,
    ) -> Result<bool> {
        if !reader.get_index().has_base_header() {
            return restore_base_header(reader).map(|()| reader.get_index().has_base_header());
        }
        let mut awaited = Vec::new();
        let result = self.advance_state(reader, rebuilder, &mut awaited);
        reader.shared.damage.set_awaited(awaited);
        if self.progress.is_none() {
            self.received_outcomes.clear();
        }
        result
    }

    fn advance_state(
        &mut self,
        reader: &StoreReader,
        rebuilder: &mut IndexRebuilder,
        awaited: &mut Vec<Damage>,
    ) -> Result<bool> {
        let (shared, index, progress) = (&reader.shared, reader.get_index(), self.progress.take());
        let base = index.base;
        let awaited_number = rebuilder.get_awaited_number().map(|number| number.max(base.number));
        let number = awaited_number.unwrap_or(base.number);
        let mut files = shared.snapshots.list_files(number..).into_iter();
        let Some(oldest) = files.find(|file| !file.is_damaged()).map(|file| file.header.number)
        else {
            return Ok(false);
        };
        let may_write = number == base.number
            && ![CheckpointNumber::GENESIS, self.legacy_base].contains(&number)
            && measure_write_ahead_limit(reader) >= compute_state_bytes(&shared.genesis, &base);
        if [Some(oldest), self.failed_number].contains(&Some(number))
            || !(may_write || awaited_number.is_some())
        {
            return Ok(false);
        }
        let Some(mut state) = progress.filter(|state| state.number >= number) else {
            let replay = shared.snapshots.load_newest(oldest..=oldest)?;
            self.progress = replay.as_ref().map(RevertedState::new);
            return Ok(true);
        };
        if state.number > number {
            let run = &index.get_runs_from(state.number)[0];
            let target = run.span.first.previous().max(number);
            let result = if run.is_damaged() {
                self.revert_checkpoints(reader, &mut state, target, awaited)
            } else {
                // The next step reverts a run that has turned out to be damaged.
                skip_unavailable(state.revert_run(&shared.run_files, run, target)).map(drop)
            };
            self.progress = Some(state);
            return Ok(skip_unavailable(result)?.is_some() && awaited.is_empty());
        }
        let Some(header) = skip_unavailable(reader.read_header(number))? else {
            self.progress = Some(state);
            return Ok(false);
        };
        match state.into_replay(&shared.genesis, header) {
            Ok(replay) => {
                if may_write && replay.state.has_legacy_root() {
                    self.legacy_base = number;
                } else if may_write {
                    ignore_disk_full(StoreEditor::new(shared)?.write_base(&replay))?;
                }
                rebuilder.offer_state(replay);
            }
            Err(error) => {
                tracing::warn!(checkpoint = %number, %error, "cannot recompute an earlier state");
                self.failed_number = Some(number);
            }
        }
        Ok(false)
    }

    /// Moves `state` toward checkpoint `target` without the index. It stops at missing outcomes, and
    /// adds them to `awaited`.
    fn revert_checkpoints(
        &mut self,
        reader: &StoreReader,
        state: &mut RevertedState,
        target: CheckpointNumber,
        awaited: &mut Vec<Damage>,
    ) -> Result<()> {
        let initial_cost = get_replay_cost(&reader.read_header(state.number)?);
        while state.number > target {
            let manifest = reader.require_manifest(state.number)?;
            if initial_cost - get_replay_cost(&manifest.header) >= STEP_BYTES {
                break;
            }
            let Some(outcomes) = self.find_outcomes(&manifest.header) else {
                let numbers = (target.next().0..=state.number.0).rev().map(CheckpointNumber);
                for number in numbers.take(MAX_AWAITED_CHECKPOINTS) {
                    if self.find_outcomes(&reader.read_header(number)?).is_none() {
                        awaited.push(Damage::Outcomes(number));
                    }
                }
                break;
            };
            let chunks = list_decoded(&reader.read_payload(&manifest)?)?;
            revert_transfers(&mut state.balances, &chunks, &outcomes);
            self.received_outcomes.remove(&state.number);
            state.number = state.number.previous();
        }
        Ok(())
    }

    /// Returns the outcomes that `header` certifies, if they were received or all are `Applied`.
    fn find_outcomes(&self, header: &CheckpointHeader) -> Option<Vec<Outcome>> {
        let outcomes = (self.received_outcomes.get(&header.number).cloned())
            .unwrap_or_else(|| vec![Outcome::Applied; header.update_count as usize]);
        (compute_outcomes_root(&outcomes) == header.outcomes_root).then_some(outcomes)
    }
}
