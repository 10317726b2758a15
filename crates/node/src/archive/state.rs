//! The state at a pruned checkpoint: a snapshot of the archive, moved there in either direction.
//!
//! The snapshot matches a certified root, and outcomes are certified, so nothing is executed. The headers
//! on the way must form one chain, since the keys of a closed era can certify another.

use quorumsync_archive::{compute_replay_cost, compute_snapshot_interval};
use quorumsync_storage::{Balances, PastState};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, Genesis, KeyColumns, KeyRotation, Operation,
    Outcome,
};

use super::{History, HistoryError, HistoryResult, history::list_updates};

/// The replay cost of one step.
const STEP_BYTES: u64 = 32 << 20;
/// A longer move would hold up other clients for too long. A start from a snapshot, or a long outage
/// of the archive, leaves such a range without snapshots.
const MAX_SNAPSHOT_INTERVAL_COUNT: u64 = 4;

pub(crate) struct ArchivedState {
    header: CheckpointHeader,
    balances: Vec<u64>,
    keys: KeyColumns,
}

/// What the applied updates of one checkpoint did.
#[derive(Default)]
struct Changes {
    /// The indexes of the payer and the payee, and the amount.
    transfers: Vec<(usize, usize, u64)>,
    keys: KeyColumns,
}

impl ArchivedState {
    /// Leaves in `slot` the state from which `target` is cheapest to reach: its own, or a snapshot.
    pub fn select_start(
        slot: &mut Option<Self>,
        history: &History,
        target: CheckpointNumber,
    ) -> HistoryResult<()> {
        let header = history.read_header(target)?;
        slot.take_if(|state| history.contradicts(&state.header));
        let max_cost = MAX_SNAPSHOT_INTERVAL_COUNT * compute_snapshot_interval(&header);
        let own_cost = (slot.as_ref())
            .map(|state| compute_replay_cost(&state.header).abs_diff(compute_replay_cost(&header)))
            .filter(|&cost| cost <= max_cost);
        if own_cost.is_some_and(|cost| cost <= STEP_BYTES) {
            return Ok(());
        }
        match history.read_nearest_snapshot(&header, own_cost.unwrap_or(max_cost))? {
            Some(snapshot) => {
                *slot = None;
                let (balances, keys) = (snapshot.to_balances(), snapshot.to_keys());
                *slot = Some(Self { header: *snapshot.header(), balances, keys });
            }
            None if own_cost.is_none() => return Err(HistoryError::NoSnapshot(target)),
            None => {}
        }
        Ok(())
    }

    pub fn get_number(&self) -> CheckpointNumber {
        self.header.number
    }

    /// Moves by at most [`STEP_BYTES`] toward `target`. An error leaves the state unchanged.
    pub fn move_toward(
        &mut self,
        history: &History,
        target: CheckpointNumber,
    ) -> HistoryResult<()> {
        let (number, read) = (self.header.number.0, |number| read_changes(history, number));
        let is_forward = number <= target.0;
        let steps = match is_forward {
            true => history.scan_checkpoints(number + 1..=target.0, STEP_BYTES, read)?,
            false => history.scan_checkpoints((target.0 + 1..=number).rev(), STEP_BYTES, read)?,
        };
        self.header = steps.iter().try_fold(self.header, |header, _| {
            read_adjacent_header(history, &header, is_forward)
        })?;
        for Changes { transfers, keys: KeyColumns { opened, rotations } } in steps {
            if is_forward {
                self.balances.resize(self.balances.len() + opened.len(), 0);
                self.keys.opened.extend(opened);
                self.keys.rotations.extend(rotations);
                self.apply_transfers(transfers.into_iter());
            } else {
                let reverse = |(payer, payee, amount)| (payee, payer, amount);
                self.apply_transfers(transfers.into_iter().rev().map(reverse));
                self.balances.truncate(self.balances.len() - opened.len());
                self.keys.opened.truncate(self.keys.opened.len() - opened.len());
                self.keys.rotations.truncate(self.keys.rotations.len() - rotations.len());
            }
        }
        Ok(())
    }

    fn apply_transfers(&mut self, transfers: impl Iterator<Item = (usize, usize, u64)>) {
        for (payer, payee, amount) in transfers {
            self.balances[payer] -= amount;
            self.balances[payee] += amount;
        }
    }

    pub fn get_balances(&self, accounts: &[AccountId]) -> Balances {
        let get_balance =
            |account: &AccountId| self.balances.get(usize::try_from(account.0).ok()?).copied();
        Balances { header: self.header, balances: accounts.iter().map(get_balance).collect() }
    }

    /// Copies and hashes the whole state.
    pub fn to_past_state(&self, history: &History, genesis: &Genesis) -> HistoryResult<PastState> {
        let checkpoint = history.prove_checkpoint(self.header.number)?;
        let (balances, keys) = (self.balances.clone(), self.keys.clone());
        Ok(PastState::from_columns(genesis, checkpoint, balances, keys)?)
    }
}

/// Returns the child of `header` if `is_forward`, and else its parent.
fn read_adjacent_header(
    history: &History,
    header: &CheckpointHeader,
    is_forward: bool,
) -> HistoryResult<CheckpointHeader> {
    let number = if is_forward { header.number.next() } else { header.number.previous() };
    let adjacent = history.read_header(number)?;
    let (parent, child) = if is_forward { (header, &adjacent) } else { (&adjacent, header) };
    if child.parent_digest != parent.compute_digest() {
        return Err(HistoryError::BrokenChain(child.number));
    }
    Ok(adjacent)
}

fn read_changes(history: &History, number: CheckpointNumber) -> HistoryResult<Changes> {
    let (payload, mut changes) = (history.read_payload(number)?, Changes::default());
    for (update, _) in list_updates(&payload).filter(|&(_, outcome)| outcome == Outcome::Applied) {
        match update.operation {
            Operation::Transfer { payee, amount } => {
                changes.transfers.push((update.id.payer.0 as usize, payee.0 as usize, amount));
            }
            Operation::OpenAccount { key } => changes.keys.opened.push(key),
            Operation::RotateKey { key } => {
                changes.keys.rotations.push(KeyRotation::new(update.id.payer, key))
            }
        }
    }
    Ok(changes)
}
