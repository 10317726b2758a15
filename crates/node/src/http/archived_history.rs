//! Pages of an account's history from the archive, which has no index: a page scans a bounded range.

use std::{collections::VecDeque, ops::RangeInclusive};

use parking_lot::Mutex;
use quorumsync_client::api::HistoryOrder;
use quorumsync_storage::{HistoryEntry, HistoryPage, PageLimit, SavedUpdate, UpdateLocation};
use quorumsync_types::{AccountId, CheckpointNumber, Operation, Outcome};

use super::{caller::Caller, error::HttpResult};
use crate::archive::{History, HistoryResult};

/// A page scans these amounts in turn until it is full, so that of a busy account reads little.
const STEP_BYTES: [u64; 4] = [2 << 20, 6 << 20, 24 << 20, 32 << 20];
/// Each proof takes two more reads of the archive.
const MAX_PROVEN_ENTRY_COUNT: usize = 32;
const MAX_KNOWN_BALANCE_COUNT: usize = 4_096;

/// The balances at which recent pages ended, oldest first. With one, the next page needs no state.
#[derive(Default)]
pub(super) struct KnownBalances(Mutex<VecDeque<(AccountId, CheckpointNumber, u64)>>);

impl KnownBalances {
    fn find_balance(
        &self,
        account: AccountId,
        numbers: RangeInclusive<CheckpointNumber>,
    ) -> Option<(CheckpointNumber, u64)> {
        let entries = self.0.lock();
        let entry = entries.iter().rfind(|entry| entry.0 == account && numbers.contains(&entry.1));
        entry.map(|&(_, number, balance)| (number, balance))
    }

    fn insert_balance(&self, account: AccountId, number: CheckpointNumber, balance: u64) {
        let mut entries = self.0.lock();
        if entries.len() == MAX_KNOWN_BALANCE_COUNT {
            entries.pop_front();
        }
        entries.push_back((account, number, balance));
    }
}

#[derive(Clone, Copy)]
struct PageQuery {
    account: AccountId,
    order: HistoryOrder,
    /// The first location of an ascending page, or the one after a descending page.
    cursor: UpdateLocation,
    entry_count: usize,
}

/// All of an account's updates in the checkpoints after `base` through `last`, in execution order.
struct Scan {
    base: CheckpointNumber,
    last: CheckpointNumber,
    updates: Vec<SavedUpdate>,
}

impl Caller {
    /// Returns the page at `cursor`, whose entries are pruned.
    pub async fn read_archived_page(
        &self,
        account: AccountId,
        (order, cursor): (HistoryOrder, UpdateLocation),
        limit: PageLimit,
    ) -> HttpResult<HistoryPage> {
        let header = self.context.store.get_stored_header();
        let mut page = HistoryPage { header, entries: Vec::new(), next: None };
        if account.0 >= header.account_count {
            return Ok(page);
        }
        let max_count = if limit.has_proofs { MAX_PROVEN_ENTRY_COUNT } else { usize::MAX };
        let query =
            PageQuery { account, order, cursor, entry_count: limit.entry_count.min(max_count) };
        let Scan { base, last, updates } =
            self.read_archive(move |history| query.scan_history(history)).await?;

        // The total changes of the balance after `base`: before each update, and after the last.
        let mut changes = vec![0];
        for saved in &updates {
            changes.push(changes[changes.len() - 1] + compute_change(saved, account));
        }
        let get_change = |number| changes[updates.partition_point(|it| it.checkpoint <= number)];
        let mut indexes = Vec::from_iter(0..updates.len());
        indexes.retain(|&index| query.is_selected(&updates[index]));
        if order == HistoryOrder::Desc {
            indexes.reverse();
        }
        let start_after =
            |number: CheckpointNumber| UpdateLocation { checkpoint: number.next(), index: 0 };
        let excess = indexes.get(query.entry_count).map(|&index| locate_update(&updates[index]));
        page.next = match (order, excess) {
            (HistoryOrder::Asc, _) => Some(excess.unwrap_or(start_after(last))),
            (HistoryOrder::Desc, Some(it)) => Some(UpdateLocation { index: it.index + 1, ..it }),
            (HistoryOrder::Desc, None) => (base.0 > 0).then(|| start_after(base)),
        };
        indexes.truncate(query.entry_count);

        let (number, balance) = match self.known_balances.find_balance(account, base..=last) {
            Some(known) => known,
            None if indexes.is_empty() => return Ok(page),
            None => {
                let guard = self.lock_archived_state(base).await?;
                (base, guard.get_state().get_balances(&[account]).balances[0].unwrap_or(0))
            }
        };
        let base_balance = i128::from(balance) - get_change(number);
        if let Some(number) = page.next.map(|next| next.checkpoint.previous()) {
            let balance = (base_balance + get_change(number)) as u64;
            self.known_balances.insert_balance(account, number, balance);
        }
        page.entries.extend(indexes.into_iter().map(|index| HistoryEntry {
            saved: updates[index].clone(),
            balance_after: (base_balance + changes[index + 1]) as u64,
        }));
        Ok(page)
    }
}

impl PageQuery {
    fn is_selected(&self, saved: &SavedUpdate) -> bool {
        (locate_update(saved) >= self.cursor) == (self.order == HistoryOrder::Asc)
    }

    /// Scans from the cursor until it has more than a page, or reaches genesis or the store.
    fn scan_history(&self, history: &History) -> HistoryResult<Scan> {
        let UpdateLocation { checkpoint, index } = self.cursor;
        let is_ascending = self.order == HistoryOrder::Asc;
        let start = if is_ascending || index == 0 { checkpoint.previous() } else { checkpoint };
        let (mut base, mut last, mut updates) = (start.0, start.0, Vec::new());
        let (end, accounts) = (history.store.get_pruned_through().0, [self.account].into());
        let read = |number| history.read_updates(number, Some(&accounts));
        for max_cost in STEP_BYTES {
            let checkpoints = match is_ascending {
                true => history.scan_checkpoints(last + 1..=end, max_cost, read)?,
                false => history.scan_checkpoints((1..=base).rev(), max_cost, read)?,
            };
            match is_ascending {
                true => last += checkpoints.len() as u64,
                false => base -= checkpoints.len() as u64,
            }
            updates.extend(checkpoints.into_iter().flatten());
            if updates.iter().filter(|saved| self.is_selected(saved)).count() > self.entry_count {
                break;
            }
        }
        updates.sort_unstable_by_key(locate_update);
        Ok(Scan { base: CheckpointNumber(base), last: CheckpointNumber(last), updates })
    }
}

fn locate_update(saved: &SavedUpdate) -> UpdateLocation {
    UpdateLocation { checkpoint: saved.checkpoint, index: saved.index }
}

/// Returns what `saved` adds to the balance of `account`.
fn compute_change(saved: &SavedUpdate, account: AccountId) -> i128 {
    let update = saved.update.view();
    match (update.operation, saved.outcome) {
        (Operation::Transfer { payee, amount }, Outcome::Applied) => {
            let get_amount_of = |party| if party == account { i128::from(amount) } else { 0 };
            get_amount_of(payee) - get_amount_of(update.id.payer)
        }
        _ => 0,
    }
}
