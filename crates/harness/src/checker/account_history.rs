//! The model's histories of the accounts whose history a mirror has served.

use std::ops::Range;

use foldhash::HashMap;
use quorumsync_client::api::HistoryCursor;
use quorumsync_types::testing::LedgerModel;
use quorumsync_types::{AccountId, CheckpointNumber, Operation, Outcome};

use crate::record::{
    HISTORY_PAGE_LIMIT, Inclusion, ListedUpdate, Record, SavedUpdate, Subject, Value,
};

pub struct AccountHistories(HashMap<AccountId, Vec<HistoryEntry>>);

struct HistoryEntry {
    position: HistoryCursor,
    outcome: Outcome,
    balance_after: Option<u64>,
}

impl AccountHistories {
    pub fn new(record: &Record) -> Self {
        let accounts = record.queries.iter().filter_map(|query| match query.subject {
            Subject::HistoryPage(account, _) | Subject::StreamLine(account) => Some(account),
            Subject::Balance(_) | Subject::Update(_) => None,
        });
        Self(accounts.map(|account| (account, Vec::new())).collect())
    }

    /// `update` is the last one that `model` has executed.
    pub fn add_update(
        &mut self,
        position: HistoryCursor,
        update: &SavedUpdate,
        outcome: Outcome,
        model: &LedgerModel,
    ) {
        let payer = update.id.payer;
        let payee = match (update.operation, outcome) {
            (Operation::Transfer { payee, .. }, Outcome::Applied) if payee != payer => Some(payee),
            _ => None,
        };
        for account in payee.into_iter().chain([payer]) {
            if let Some(entries) = self.0.get_mut(&account) {
                let balance_after = model.get_balance(account);
                entries.push(HistoryEntry { position, outcome, balance_after });
            }
        }
    }

    /// The page from `cursor` at `checkpoint`. A mirror may end a page early, so this page ends
    /// where `actual` does, if that is after `cursor` and within `checkpoint`.
    pub fn compute_page(
        &self,
        record: &Record,
        account: AccountId,
        cursor: HistoryCursor,
        checkpoint: CheckpointNumber,
        actual: Value,
    ) -> Value {
        let end = HistoryCursor((checkpoint.next(), 0)).max(cursor);
        let first_excess = self.find_entries(account, cursor..end).get(HISTORY_PAGE_LIMIT);
        let max_next = first_excess.map_or(end, |entry| entry.position);
        let next = match actual {
            Value::HistoryPage { next, .. } if cursor < next => next.min(max_next),
            _ => max_next,
        };
        let entries = self.find_entries(account, cursor..next);
        let updates = entries.iter().map(|entry| entry.to_listed_update(record)).collect();
        Value::HistoryPage { updates, next, has_more: next < end }
    }

    pub fn compute_stream_line(
        &self,
        record: &Record,
        account: AccountId,
        checkpoint: CheckpointNumber,
    ) -> Value {
        let positions = HistoryCursor((checkpoint, 0))..HistoryCursor((checkpoint.next(), 0));
        let updates = (self.find_entries(account, positions).iter())
            .map(|entry| ListedUpdate { balance_after: None, ..entry.to_listed_update(record) });
        Value::StreamLine(updates.collect())
    }

    fn find_entries(&self, account: AccountId, positions: Range<HistoryCursor>) -> &[HistoryEntry] {
        let entries = &self.0[&account];
        let find_index = |position| entries.partition_point(|entry| entry.position < position);
        &entries[find_index(positions.start)..find_index(positions.end)]
    }
}

impl HistoryEntry {
    fn to_listed_update(&self, record: &Record) -> ListedUpdate {
        let Self { position: HistoryCursor((checkpoint, index)), outcome, balance_after } = *self;
        let certified = record.get_checkpoint(checkpoint).expect("the entry is from this record");
        let SavedUpdate { id, digest, operation, .. } = certified.updates[index as usize];
        let inclusion = Inclusion { checkpoint, outcome };
        ListedUpdate { id, digest, payer: id.payer, operation, inclusion, balance_after }
    }
}
