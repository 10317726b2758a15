//! Queries that use the history index: earlier balances, update status and account history.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use quorumsync_ledger::LedgerError;
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, Manifest, Operation, Outcome, Update, UpdateId,
    VerifiedChunk,
};

use super::{
    Balances, Shared, StoreReader, UpdateLocation, UpdateLookup,
    chunk_log::ChunkSlot,
    index::{AccountPosting, IndexView},
    snapshot::SnapshotFile,
};
use crate::{
    StorageError,
    error::{Result, skip_unavailable},
};

/// Verifying a whole chunk takes as long as verifying this many of its updates one by one.
const CHUNK_COST: usize = 4;
/// A smaller chunk is read whole, since that is no slower than reading one update.
const MIN_LONE_CHUNK_BYTES: u32 = 64 << 10;
const MAX_ENTRIES_PER_PAGE: usize = 10_000;
/// About how many times one step of a [`BalanceSearch`] looks for an account in an index run.
const MAX_LOOKUPS_PER_STEP: usize = 4_000;
/// Finding one account in the index costs a tenth of scanning this many bytes of chunks. That bounds
/// the waste when the accounts occur in every chunk.
const BYTES_PER_LOOKUP: usize = 32 << 10;

/// An update in a certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedUpdate {
    pub checkpoint: CheckpointNumber,
    /// The index within the checkpoint.
    pub index: u32,
    pub update: Update,
    pub outcome: Outcome,
}

/// The result of a search of every checkpoint through `header`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateSearch {
    pub header: CheckpointHeader,
    /// In the order of the request; `None` for an ID that is not saved through `header`.
    pub updates: Vec<Option<SavedUpdate>>,
}

/// An update that the account paid, with any outcome, or an applied transfer that it received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryEntry {
    pub saved: SavedUpdate,
    pub balance_after: u64,
}

/// Part of an account's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    pub header: CheckpointHeader,
    pub entries: Vec<HistoryEntry>,
    /// Where the next page starts; `None` if there are no more entries through `header`.
    pub next: Option<UpdateLocation>,
}

/// Bounds a page of history. A number converts to the limit of a page without proofs.
#[derive(Clone, Copy, Debug)]
pub struct PageLimit {
    pub entry_count: usize,
    /// A proof hashes each entry's whole chunk once more, so such a page covers fewer.
    pub has_proofs: bool,
}

impl From<usize> for PageLimit {
    fn from(entry_count: usize) -> Self {
        Self { entry_count, has_proofs: false }
    }
}

impl PageLimit {
    /// In units of one lone update: about 16 chunks for 100 entries, and 32 for 1,000.
    fn get_max_cost(self) -> usize {
        (64 + self.entry_count.min(1_024) / 16) / (1 + usize::from(self.has_proofs))
    }
}

/// A read of earlier balances. An account without later updates costs one lookup in every index
/// run up to a later snapshot or the latest state, so the read proceeds in steps of bounded cost.
pub struct BalanceSearch {
    /// Has the latest balance of each account in `remaining`.
    result: Balances,
    /// The accounts with no later update so far, and their indexes in `result`.
    remaining: BTreeMap<AccountId, Vec<usize>>,
    index: Arc<IndexView>,
    searched_run_count: usize,
}

impl StoreReader {
    /// Returns the balances at checkpoint `number`, which is at most `stored_through`.
    pub fn read_balances_as_of(
        &self,
        number: CheckpointNumber,
        accounts: &[AccountId],
    ) -> Result<Balances> {
        let mut step = self.start_balance_search(number, accounts)?;
        loop {
            match step {
                ControlFlow::Break(balances) => return Ok(balances),
                ControlFlow::Continue(search) => step = self.continue_balance_search(search)?,
            }
        }
    }

    /// Takes the first step of [`Self::read_balances_as_of`].
    pub fn start_balance_search(
        &self,
        number: CheckpointNumber,
        accounts: &[AccountId],
    ) -> Result<ControlFlow<Balances, BalanceSearch>> {
        let (mut result, index) = {
            let published = self.shared.published.read();
            (published.get_balances(accounts), published.index.clone())
        };
        if number == result.header.number {
            return Ok(ControlFlow::Break(result));
        }
        if number > result.header.number {
            return Err(StorageError::NotStored { part: "balances", number });
        }
        index.check_retained(number.next())?;
        result.header = self.read_header(number)?;
        let mut remaining = BTreeMap::<_, Vec<_>>::new();
        for (result_index, &account) in accounts.iter().enumerate() {
            if account.0 < result.header.account_count {
                remaining.entry(account).or_default().push(result_index);
            } else {
                result.balances[result_index] = None;
            }
        }
        self.continue_balance_search(BalanceSearch {
            result,
            remaining,
            index,
            searched_run_count: 0,
        })
    }

    pub fn continue_balance_search(
        &self,
        mut search: BalanceSearch,
    ) -> Result<ControlFlow<Balances, BalanceSearch>> {
        let BalanceSearch { result, remaining, index, searched_run_count } = &mut search;
        let number = result.header.number;
        let runs = &index.get_runs_from(number.next())[*searched_run_count..];
        let Shared { snapshots, options, .. } = &*self.shared;
        let snapshot = runs.first().and_then(|run| {
            snapshots.find_search_end(run.span.first.max(number.next()), &index.header, *options)
        });
        let max_run_count = snapshot.as_ref().map_or(runs.len(), |file| {
            runs.partition_point(|run| run.span.first <= file.header.number)
        });
        let run_count = MAX_LOOKUPS_PER_STEP.div_ceil(remaining.len().max(1)).min(max_run_count);
        let is_last_step = run_count == runs.len();
        let part = IndexView {
            runs: runs[..run_count].into(),
            recent: if is_last_step { index.recent.clone() } else { Vec::new() },
            ..**index
        };
        let accounts = remaining.keys().copied().collect();
        let mut balances = part.find_earlier_balances(&self.shared.run_files, number, accounts)?;
        if let Some(file) = snapshot.filter(|_| run_count == max_run_count && !is_last_step) {
            // These accounts have no posting between `number` and the snapshot.
            let accounts = remaining.keys().filter(|account| !balances.contains_key(account));
            let accounts = Vec::from_iter(accounts.copied());
            balances.extend(self.read_snapshot_balances(&file, &accounts)?.unwrap_or_default());
        }
        for (account, balance) in balances {
            for result_index in remaining.remove(&account).into_iter().flatten() {
                result.balances[result_index] = Some(balance);
            }
        }
        *searched_run_count += run_count;
        let is_complete = is_last_step || remaining.is_empty();
        Ok(if is_complete {
            ControlFlow::Break(search.result)
        } else {
            ControlFlow::Continue(search)
        })
    }

    /// Returns `None` unless `file` is intact and has the header of the manifest log.
    fn read_snapshot_balances(
        &self,
        file: &SnapshotFile,
        accounts: &[AccountId],
    ) -> Result<Option<BTreeMap<AccountId, u64>>> {
        if accounts.is_empty()
            || skip_unavailable(self.read_header(file.header.number))? != Some(file.header)
        {
            return Ok(None);
        }
        file.read_balances(&self.shared.genesis, accounts)
    }

    /// Finds the saved updates with `ids`, reading each chunk once. It fails if an ID is not found
    /// and a pruned checkpoint could have admitted it.
    pub fn find_updates(&self, ids: &[UpdateId]) -> Result<UpdateSearch> {
        let to_lookup = |&id| UpdateLookup { id, absent_through: CheckpointNumber::GENESIS };
        self.find_updates_after(&Vec::from_iter(ids.iter().map(to_lookup)))
    }

    /// Like [`Self::find_updates`], but skips the checkpoints that each lookup excludes.
    pub fn find_updates_after(&self, lookups: &[UpdateLookup]) -> Result<UpdateSearch> {
        let index = self.get_index();
        let max_ttl_ms = self.shared.genesis.parameters.max_ttl_ms;
        let mut candidates = index.find_candidates(&self.shared.run_files, lookups, max_ttl_ms)?;
        candidates.sort_unstable();
        let mut cursor = UpdateCursor::new(self, &index);
        let mut updates = vec![None; lookups.len()];
        for (location, id_index) in candidates {
            let saved = cursor.read_update(location)?;
            if saved.update.id() == lookups[id_index].id {
                updates[id_index] = Some(saved);
            }
        }
        for (lookup, _) in lookups.iter().zip(&updates).filter(|(_, saved)| saved.is_none()) {
            if lookup.id.expires_at_ms <= index.require_base_header()?.timestamp_ms + max_ttl_ms {
                index.check_retained(index.base.number)?;
            }
        }
        Ok(UpdateSearch { header: index.header, updates })
    }

    /// Returns the outcomes of all updates of the stored checkpoint `number`.
    pub fn read_outcomes(&self, number: CheckpointNumber) -> Result<Vec<Outcome>> {
        self.get_index().read_outcomes(&self.shared.run_files, number)
    }

    /// Returns the updates of the stored checkpoint `number`: those in the histories of `accounts`,
    /// or else all.
    pub fn read_updates(
        &self,
        number: CheckpointNumber,
        accounts: Option<&BTreeSet<AccountId>>,
    ) -> Result<Vec<SavedUpdate>> {
        let manifest = self.require_manifest(number)?;
        let (index, run_files) = (self.get_index(), &self.shared.run_files);
        let outcomes = index.read_outcomes(run_files, number)?;
        let selected_indexes = accounts
            .filter(|accounts| accounts.len() * BYTES_PER_LOOKUP < manifest.count_chunk_bytes())
            .map(|accounts| index.find_update_indexes(run_files, number, accounts))
            .transpose()?;
        let is_selected = |account| accounts.is_none_or(|accounts| accounts.contains(&account));
        let mut selected = Vec::new();
        for slot in ChunkSlot::list_slots(&manifest) {
            let first = slot.descriptor.first_update_index;
            let indexes = first..first + slot.descriptor.update_count;
            let is_disjoint = |set: &BTreeSet<_>| set.range(indexes.clone()).next().is_none();
            if selected_indexes.as_ref().is_some_and(is_disjoint) {
                continue;
            }
            for (update, index) in self.read_slot(&slot)?.updates().zip(indexes) {
                let (view, outcome) =
                    (update.map_err(LedgerError::from)?, outcomes[index as usize]);
                if view.is_in_history(outcome, is_selected) {
                    let update = view.to_update();
                    selected.push(SavedUpdate { checkpoint: number, index, update, outcome });
                }
            }
        }
        Ok(selected)
    }

    /// Returns at most `limit` entries of `account`'s history from `start` on. The work for a page
    /// is bounded, so a page can be short or empty although [`HistoryPage::next`] is set.
    pub fn read_history(
        &self,
        account: AccountId,
        start: UpdateLocation,
        limit: impl Into<PageLimit>,
    ) -> Result<HistoryPage> {
        let index = self.get_index();
        index.check_retained(start.checkpoint)?;
        let find_postings =
            |limit| index.find_postings(&self.shared.run_files, account, start, limit);
        self.read_page(&index, account, limit.into(), find_postings, |location| location)
    }

    /// Like [`Self::read_history`], but newest first: the entries before `end`, or else the latest.
    pub fn read_history_before(
        &self,
        account: AccountId,
        end: Option<UpdateLocation>,
        limit: impl Into<PageLimit>,
    ) -> Result<HistoryPage> {
        let index = self.get_index();
        let start_of = |checkpoint| UpdateLocation { checkpoint, index: 0 };
        if end.is_some_and(|end| end <= start_of(index.base.number.next())) {
            index.check_retained(index.base.number)?;
        }
        let end = end.unwrap_or(start_of(index.header.number.next()));
        let find_postings =
            |limit| index.find_postings_before(&self.shared.run_files, account, end, limit);
        self.read_page(&index, account, limit.into(), find_postings, UpdateLocation::next)
    }

    /// `to_cursor` returns the [`HistoryPage::next`] with which a page begins at a given update.
    fn read_page(
        &self,
        index: &IndexView,
        account: AccountId,
        limit: PageLimit,
        find_postings: impl FnOnce(usize) -> Result<(Vec<AccountPosting>, Option<UpdateLocation>)>,
        to_cursor: fn(UpdateLocation) -> UpdateLocation,
    ) -> Result<HistoryPage> {
        let mut page = HistoryPage { header: index.header, entries: Vec::new(), next: None };
        if account.0 >= index.header.account_count {
            return Ok(page);
        }
        let (postings, next) = find_postings(limit.entry_count.min(MAX_ENTRIES_PER_PAGE))?;
        let (mut cursor, mut updates) = (UpdateCursor::new(self, index), Vec::new());
        let mut lone_indexes = Vec::new();
        for (posting_index, posting) in postings.iter().enumerate() {
            if cursor.chunk_read_count * CHUNK_COST + lone_indexes.len() >= limit.get_max_cost() {
                break;
            }
            let later = postings.get(posting_index + CHUNK_COST - 1).map(|later| later.location);
            let lone = match limit.has_proofs {
                true => None,
                false => cursor.read_if_lone(posting.location, later)?,
            };
            lone_indexes.extend(lone.is_some().then_some(posting_index));
            updates.push(lone.map_or_else(|| cursor.read_update(posting.location), Ok)?);
        }
        let lone_updates = lone_indexes.iter().map(|&index| &updates[index]);
        for damaged in self.find_damaged_updates(index, lone_updates) {
            let index = lone_indexes[damaged];
            updates[index] = cursor.read_update(postings[index].location)?;
        }
        page.next = postings.get(updates.len()).map(|posting| to_cursor(posting.location)).or(next);
        page.entries.extend(updates.into_iter().zip(postings).map(|(saved, posting)| {
            let balance_after = saved.compute_balance_after(account, posting.balance_before);
            HistoryEntry { saved, balance_after }
        }));
        Ok(page)
    }
}

impl SavedUpdate {
    fn compute_balance_after(&self, account: AccountId, balance_before: u64) -> u64 {
        let update = self.update.view();
        let (Operation::Transfer { payee, amount }, Outcome::Applied) =
            (update.operation, self.outcome)
        else {
            return balance_before;
        };
        let get_amount_of = |party| if party == account { amount } else { 0 };
        balance_before - get_amount_of(update.id.payer) + get_amount_of(payee)
    }
}

/// Returns the slot of the chunk with update `index` of `manifest`, and the index within it.
pub(super) fn find_update_slot(manifest: &Manifest, index: u32) -> Result<(ChunkSlot, u32)> {
    let chunk_index = manifest
        .chunks
        .partition_point(|chunk| chunk.first_update_index + chunk.update_count <= index);
    let slot = ChunkSlot::list_slots(manifest).nth(chunk_index);
    let slot = slot
        .ok_or(StorageError::NotStored { part: "update index", number: manifest.header.number })?;
    Ok((slot, index - slot.descriptor.first_update_index))
}

/// Reads updates at ascending or descending locations, and keeps the checkpoint and the chunk of the last one.
struct UpdateCursor<'a> {
    reader: &'a StoreReader,
    index: &'a IndexView,
    checkpoint: Option<(Arc<Manifest>, Vec<Outcome>)>,
    chunk: Option<VerifiedChunk>,
    chunk_read_count: usize,
}

impl<'a> UpdateCursor<'a> {
    fn new(reader: &'a StoreReader, index: &'a IndexView) -> Self {
        Self { reader, index, checkpoint: None, chunk: None, chunk_read_count: 0 }
    }

    /// Returns the chunk of `location`, the index within it, and the outcome.
    fn locate_update(
        &mut self,
        UpdateLocation { checkpoint, index }: UpdateLocation,
    ) -> Result<(ChunkSlot, u32, Outcome)> {
        let (manifest, outcomes) = match &mut self.checkpoint {
            Some(current) if current.0.header.number == checkpoint => current,
            other => other.insert((
                self.reader.require_manifest(checkpoint)?,
                self.index.read_outcomes(&self.reader.shared.run_files, checkpoint)?,
            )),
        };
        let (slot, index_in_chunk) = find_update_slot(manifest, index)?;
        Ok((slot, index_in_chunk, outcomes[index as usize]))
    }

    /// Reads only the update, unless its chunk is small, is already read, or also holds `later`. The
    /// caller must verify the signature.
    fn read_if_lone(
        &mut self,
        location: UpdateLocation,
        later: Option<UpdateLocation>,
    ) -> Result<Option<SavedUpdate>> {
        let UpdateLocation { checkpoint, index } = location;
        let (slot, index_in_chunk, outcome) = self.locate_update(location)?;
        let first = slot.descriptor.first_update_index;
        let indexes = first..first + slot.descriptor.update_count;
        if slot.descriptor.byte_count < MIN_LONE_CHUNK_BYTES
            || self.chunk.as_ref().is_some_and(|chunk| chunk.position() == slot.position)
            || later.is_some_and(|it| it.checkpoint == checkpoint && indexes.contains(&it.index))
        {
            return Ok(None);
        }
        let update = self.reader.read_lone_update(self.index, location, (&slot, index_in_chunk))?;
        Ok(update.map(|update| SavedUpdate { checkpoint, index, update, outcome }))
    }

    fn read_update(&mut self, location: UpdateLocation) -> Result<SavedUpdate> {
        let UpdateLocation { checkpoint, index } = location;
        let (slot, index_in_chunk, outcome) = self.locate_update(location)?;
        let chunk = match &mut self.chunk {
            Some(current) if current.position() == slot.position => current,
            other => {
                self.chunk_read_count += 1;
                other.insert(self.reader.read_slot(&slot)?)
            }
        };
        // A copy, because a slice would keep the whole chunk in memory.
        let bytes = chunk.bytes()[chunk.get_update_range(index_in_chunk as usize)].to_vec();
        let update = Update::parse(bytes.into()).map_err(LedgerError::from)?;
        Ok(SavedUpdate { checkpoint, index, update, outcome })
    }
}
