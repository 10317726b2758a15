//! The history index: where each update is, its outcome, and each account's earlier balances.
//!
//! The newest checkpoints are indexed by their effects in memory, and older ones by immutable
//! sorted runs on disk. A posting holds the balance *before* its update, so the balance as of
//! checkpoint k is that of the account's first posting after k, or else the latest balance. A query
//! thus reads nothing older than k: recent ones are the cheapest, and old runs can be pruned.

mod run;
mod run_files;
mod section;
mod sort;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quorumsync_ledger::Effects;
use quorumsync_types::{
    AccountId, CheckpointDigest, CheckpointHeader, CheckpointNumber, Outcome, UpdateId,
};
pub(super) use run_files::{DIRECTORY, Run, RunFiles, RunSpan};

use crate::{StorageError, error::Result};

/// The most runs that one page of history searches.
const MAX_RUNS_PER_PAGE: usize = 256;

/// Names a saved update by its position in the ledger. The derived order is execution order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UpdateLocation {
    pub checkpoint: CheckpointNumber,
    /// The index within the checkpoint.
    pub index: u32,
}

impl UpdateLocation {
    /// Returns the lowest location after this one, which need not hold an update.
    pub(super) fn next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }
}

/// An ID to search for.
#[derive(Clone, Copy, Debug)]
pub struct UpdateLookup {
    pub id: UpdateId,
    /// The caller knows that no checkpoint through this one holds `id`. Each run that is left to
    /// search costs a disk read.
    pub absent_through: CheckpointNumber,
}

/// An update that involves a given account.
pub(super) struct AccountPosting {
    pub(super) location: UpdateLocation,
    pub(super) balance_before: u64,
}

pub(super) struct ExecutedCheckpoint {
    pub(super) number: CheckpointNumber,
    pub(super) timestamp_ms: u64,
    pub(super) effects: Effects,
}

/// Where one checkpoint is indexed.
enum IndexPart<'a> {
    Run(&'a Run),
    Recent(&'a Effects),
}

/// An immutable index of the checkpoints after `base` through `header`: `runs`, then `recent`.
#[derive(Clone)]
pub(super) struct IndexView {
    /// Genesis, or the last pruned checkpoint. See [`Self::has_base_header`].
    pub(super) base: CheckpointHeader,
    pub(super) header: CheckpointHeader,
    pub(super) runs: Arc<[Arc<Run>]>,
    pub(super) recent: Vec<Arc<ExecutedCheckpoint>>,
}

impl IndexView {
    /// While the header of the base is lost, `base` has its number, and otherwise the fields of
    /// genesis, whose counts and timestamp are lower bounds.
    pub(super) fn has_base_header(&self) -> bool {
        self.base.number == CheckpointNumber::GENESIS
            || self.base.parent_digest != CheckpointDigest::default()
    }

    pub(super) fn require_base_header(&self) -> Result<CheckpointHeader> {
        let error = StorageError::Unavailable { part: "header", number: self.base.number };
        self.has_base_header().then_some(self.base).ok_or(error)
    }

    /// Fails if the updates of checkpoint `number` or a later one are pruned.
    pub(super) fn check_retained(&self, number: CheckpointNumber) -> Result<()> {
        let through = self.base.number;
        if through != CheckpointNumber::GENESIS && number <= through {
            return Err(StorageError::Pruned { through });
        }
        Ok(())
    }

    /// Returns the balances at checkpoint `number` of those `accounts` that have a later posting.
    pub(super) fn find_earlier_balances(
        &self,
        run_files: &RunFiles,
        number: CheckpointNumber,
        mut accounts: Vec<AccountId>,
    ) -> Result<BTreeMap<AccountId, u64>> {
        let start = UpdateLocation { checkpoint: number.next(), index: 0 };
        let mut balances = BTreeMap::new();
        accounts.sort_unstable();
        accounts.dedup();
        for run in self.get_runs_from(start.checkpoint) {
            if accounts.is_empty() {
                break;
            }
            let run = run_files.open_run(run)?;
            for &account in &accounts {
                let postings = run.find_postings(account, start, 1)?;
                balances.extend(postings.first().map(|posting| (account, posting.balance_before)));
            }
            accounts.retain(|account| !balances.contains_key(account));
        }
        for checkpoint in self.get_recent_from(start.checkpoint) {
            let Some((&lowest, &highest)) = accounts.first().zip(accounts.last()) else { break };
            let postings = checkpoint.effects.postings.iter();
            for posting in postings
                .filter(|posting| posting.account.0.wrapping_sub(lowest.0) <= highest.0 - lowest.0)
            {
                if let Ok(index) = accounts.binary_search(&posting.account) {
                    balances.insert(accounts.remove(index), posting.balance_before);
                }
            }
        }
        Ok(balances)
    }

    /// Returns at most `limit` postings of `account` from `start` on, and where to continue unless
    /// there are no more.
    pub(super) fn find_postings(
        &self,
        run_files: &RunFiles,
        account: AccountId,
        start: UpdateLocation,
        limit: usize,
    ) -> Result<(Vec<AccountPosting>, Option<UpdateLocation>)> {
        let mut postings = Vec::new();
        let mut runs = self.get_runs_from(start.checkpoint).iter().enumerate();
        while let Some((run_count, run)) = runs.next().filter(|_| postings.len() <= limit) {
            if run_count == MAX_RUNS_PER_PAGE {
                return Ok((
                    postings,
                    Some(UpdateLocation { checkpoint: run.span.first, index: 0 }),
                ));
            }
            postings.extend(run_files.open_run(run)?.find_postings(
                account,
                start,
                limit + 1 - postings.len(),
            )?);
        }
        let recent = self
            .get_recent_from(start.checkpoint)
            .iter()
            .flat_map(|checkpoint| checkpoint.find_postings(account));
        postings.extend(
            recent.filter(|posting| posting.location >= start).take(limit + 1 - postings.len()),
        );
        let next = postings.get(limit).map(|posting| posting.location);
        postings.truncate(limit);
        Ok((postings, next))
    }

    /// Returns the last `limit` postings of `account` before `end`, newest first, and the `end` with
    /// which to continue unless there are no more. Pruned history may hold more.
    pub(super) fn find_postings_before(
        &self,
        run_files: &RunFiles,
        account: AccountId,
        end: UpdateLocation,
        limit: usize,
    ) -> Result<(Vec<AccountPosting>, Option<UpdateLocation>)> {
        let recent = self.recent.iter().rev().filter(|executed| executed.number <= end.checkpoint);
        let recent = recent.flat_map(|executed| executed.find_postings(account).rev());
        let mut postings =
            Vec::from_iter(recent.filter(|posting| posting.location < end).take(limit + 1));
        let runs = &self.runs[..self.runs.partition_point(|run| run.span.first <= end.checkpoint)];
        let mut unsearched = self.base.number;
        for (run_count, run) in runs.iter().rev().enumerate() {
            if postings.len() > limit || run_count == MAX_RUNS_PER_PAGE {
                unsearched = run.span.last;
                break;
            }
            let run = run_files.open_run(run)?;
            postings.extend(run.find_postings_before(account, end, limit + 1 - postings.len())?);
        }
        let next = match postings.get(limit) {
            Some(posting) => Some(posting.location.next()),
            None => (unsearched != CheckpointNumber::GENESIS)
                .then(|| UpdateLocation { checkpoint: unsearched.next(), index: 0 }),
        };
        postings.truncate(limit);
        Ok((postings, next))
    }

    /// Returns pairs of a location and an index into `lookups`, among which is every saved one of
    /// them. Runs hold hashes of IDs, so the caller compares each with the update in the log.
    pub(super) fn find_candidates(
        &self,
        run_files: &RunFiles,
        lookups: &[UpdateLookup],
        max_ttl_ms: u64,
    ) -> Result<Vec<(UpdateLocation, usize)>> {
        let mut candidates = Vec::new();
        for (id_index, UpdateLookup { id, absent_through }) in lookups.iter().enumerate() {
            // Only a checkpoint with one of these timestamps can have admitted the update.
            let (min_timestamp_ms, end_timestamp_ms) =
                (id.expires_at_ms.saturating_sub(max_ttl_ms), id.expires_at_ms);
            let mut recent = self
                .get_recent_from(absent_through.next())
                .iter()
                .rev()
                .take_while(|checkpoint| checkpoint.timestamp_ms >= min_timestamp_ms);
            if let Some(location) = recent.find_map(|checkpoint| checkpoint.find_id(id)) {
                candidates.push((location, id_index));
                continue;
            }
            let runs = self.get_runs_from(absent_through.next());
            let runs =
                &runs[runs.partition_point(|run| run.span.max_timestamp_ms < min_timestamp_ms)..];
            for run in runs.iter().take_while(|run| run.span.min_timestamp_ms < end_timestamp_ms) {
                let locations = run_files.open_run(run)?.find_candidates(id)?;
                candidates.extend(locations.into_iter().map(|location| (location, id_index)));
            }
        }
        Ok(candidates)
    }

    /// Tells whether the update at `location` has `id`. A run compares a 40-bit hash.
    pub(super) fn has_id(
        &self,
        run_files: &RunFiles,
        location: UpdateLocation,
        id: &UpdateId,
    ) -> Result<bool> {
        Ok(match self.locate_checkpoint(location.checkpoint)? {
            IndexPart::Run(run) => {
                run_files.open_run(run)?.find_candidates(id)?.contains(&location)
            }
            IndexPart::Recent(effects) => effects.ids.get(location.index as usize) == Some(id),
        })
    }

    /// Returns the indexes of the updates of checkpoint `number` that have a posting for one of
    /// `accounts`. An account that does not exist may add others.
    pub(super) fn find_update_indexes(
        &self,
        run_files: &RunFiles,
        number: CheckpointNumber,
        accounts: &BTreeSet<AccountId>,
    ) -> Result<BTreeSet<u32>> {
        match self.locate_checkpoint(number)? {
            IndexPart::Run(run) => run_files.open_run(run)?.find_update_indexes(number, accounts),
            IndexPart::Recent(Effects { postings, .. }) => {
                let postings =
                    postings.iter().filter(|posting| accounts.contains(&posting.account));
                Ok(postings.map(|posting| posting.update_index).collect())
            }
        }
    }

    /// Returns the outcomes of all updates of checkpoint `number`.
    pub(super) fn read_outcomes(
        &self,
        run_files: &RunFiles,
        number: CheckpointNumber,
    ) -> Result<Vec<Outcome>> {
        match self.locate_checkpoint(number)? {
            IndexPart::Run(run) => run_files.open_run(run)?.read_outcomes(number),
            IndexPart::Recent(effects) => Ok(effects.outcomes.clone()),
        }
    }

    fn locate_checkpoint(&self, number: CheckpointNumber) -> Result<IndexPart<'_>> {
        self.check_retained(number)?;
        match (self.get_runs_from(number), self.get_recent_from(number)) {
            ([run, ..], _) if run.span.first <= number => Ok(IndexPart::Run(run)),
            (_, [first, ..]) if first.number == number => Ok(IndexPart::Recent(&first.effects)),
            _ => Err(StorageError::NotStored { part: "outcomes", number }),
        }
    }

    pub(super) fn count_damaged_runs(&self) -> usize {
        self.runs.iter().filter(|run| run.is_damaged()).count()
    }

    pub(super) fn get_runs_from(&self, number: CheckpointNumber) -> &[Arc<Run>] {
        &self.runs[self.runs.partition_point(|run| run.span.last < number)..]
    }

    fn get_recent_from(&self, number: CheckpointNumber) -> &[Arc<ExecutedCheckpoint>] {
        &self.recent[self.recent.partition_point(|checkpoint| checkpoint.number < number)..]
    }
}

impl ExecutedCheckpoint {
    fn find_id(&self, id: &UpdateId) -> Option<UpdateLocation> {
        let index = self.effects.ids.binary_search(id).ok()?;
        Some(UpdateLocation { checkpoint: self.number, index: index as u32 })
    }

    fn find_postings(&self, account: AccountId) -> impl DoubleEndedIterator<Item = AccountPosting> {
        self.effects.postings.iter().filter(move |posting| posting.account == account).map(
            |posting| AccountPosting {
                location: UpdateLocation { checkpoint: self.number, index: posting.update_index },
                balance_before: posting.balance_before,
            },
        )
    }
}
