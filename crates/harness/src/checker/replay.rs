//! The result of running the certified history through the reference ledger.

use quorumsync_client::api::HistoryCursor;
use quorumsync_types::testing::LedgerModel;
use quorumsync_types::{AccountId, CheckpointNumber, Genesis, Outcome};

use super::account_history::AccountHistories;
use crate::record::{Record, SavedUpdate, Subject};

pub struct Replay {
    /// By query index: the queried account's balance at the checkpoint that the answer names.
    pub(super) expected_balances: Vec<Option<u64>>,
    pub(super) account_histories: AccountHistories,
    /// By index into the history, and then into the checkpoint.
    pub(super) outcomes: Vec<Vec<Outcome>>,
    pub(super) model: LedgerModel,
}

impl Replay {
    pub(super) fn new(genesis: &Genesis, record: &Record) -> Self {
        let mut replay = Self {
            expected_balances: vec![None; record.queries.len()],
            account_histories: AccountHistories::new(record),
            outcomes: Vec::new(),
            model: LedgerModel::new(genesis),
        };
        for (number, reads) in (0..).map(CheckpointNumber).zip(group_balance_reads(record)) {
            if let Some(checkpoint) = record.get_checkpoint(number) {
                replay.execute_checkpoint(number, &checkpoint.updates);
            }
            for (query_index, account) in reads {
                replay.expected_balances[query_index] = replay.model.get_balance(account);
            }
        }
        replay
    }

    fn execute_checkpoint(&mut self, checkpoint: CheckpointNumber, updates: &[SavedUpdate]) {
        let mut outcomes = Vec::with_capacity(updates.len());
        for (update, index) in updates.iter().zip(0..) {
            let outcome = self.model.execute_operation(update.id.payer, update.operation);
            outcomes.push(outcome);
            let position = HistoryCursor((checkpoint, index));
            self.account_histories.add_update(position, update, outcome, &self.model);
        }
        self.outcomes.push(outcomes);
    }
}

/// For genesis and each checkpoint of the history, the query index and the account of every
/// balance that was answered at it.
fn group_balance_reads(record: &Record) -> Vec<Vec<(usize, AccountId)>> {
    let mut groups = vec![Vec::new(); record.history.len() + 1];
    for (query_index, query) in record.queries.iter().enumerate() {
        if let (Subject::Balance(account), Some(answer)) = (query.subject, query.answer)
            && let Some(group) = groups.get_mut(answer.checkpoint.0 as usize)
        {
            group.push((query_index, account));
        }
    }
    groups
}
