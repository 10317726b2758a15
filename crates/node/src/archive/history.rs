//! Clients' reads of checkpoints: from the store, and from the archive once they are pruned.

use std::{collections::BTreeSet, sync::Arc, thread};

use parking_lot::Mutex;
use quorumsync_archive::{ArchiveError, ArchiveReader, CheckpointPayload, compute_replay_cost};
use quorumsync_storage::{SavedUpdate, StorageError, StoreReader};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkPosition, ChunkSlice,
    HeaderRange, InclusionProof, Manifest, ManifestWindow, Outcome, Snapshot, UpdateView,
    VerifiedChunk,
};

use super::{ArchiveSource, source::ReadFailure};

/// The reads of one scan that wait for the archive at once.
const SCAN_THREAD_COUNT: usize = 8;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HistoryError {
    /// [`StorageError::Pruned`] means that no archive holds the checkpoint either.
    #[error(transparent)]
    Store(#[from] StorageError),
    #[error("checkpoint {0} is in this node's archive, which does not answer")]
    ArchiveUnavailable(CheckpointNumber),
    #[error("this node's archive has no intact snapshot near checkpoint {0}")]
    NoSnapshot(CheckpointNumber),
    #[error("checkpoint {0} in this node's archive does not follow from its parent")]
    BrokenChain(CheckpointNumber),
}

pub(crate) type HistoryResult<T> = Result<T, HistoryError>;

/// Methods with the name of one of [`StoreReader`] equal that.
pub(crate) struct History<'a> {
    pub store: &'a StoreReader,
    pub archive: Option<&'a ArchiveSource>,
}

impl History<'_> {
    /// Returns the first checkpoint that a search for `timestamp_ms` has to consider.
    pub fn find_search_start(&self, timestamp_ms: u64) -> HistoryResult<CheckpointNumber> {
        let base = self.store.get_pruned_through();
        let is_archived =
            self.archive.is_some() && self.read_header(base)?.timestamp_ms >= timestamp_ms;
        Ok(if is_archived { CheckpointNumber::GENESIS } else { base }.next())
    }

    pub fn read_header(&self, number: CheckpointNumber) -> HistoryResult<CheckpointHeader> {
        if let Some(archive) = self.archive.filter(|_| number == CheckpointNumber::GENESIS) {
            return Ok(archive.get_reader().get_genesis().to_header());
        }
        self.complete_read(number, self.store.read_header(number), |archive| {
            Ok(archive.read_manifest(number)?.header)
        })
    }

    pub fn read_headers(&self, range: HeaderRange) -> HistoryResult<Vec<CheckpointHeader>> {
        range.iter_numbers().map(|number| self.read_header(number)).collect()
    }

    pub fn require_manifest(&self, number: CheckpointNumber) -> HistoryResult<Arc<Manifest>> {
        self.complete_read(number, self.store.require_manifest(number), |archive| {
            archive.read_manifest(number).map(Arc::new)
        })
    }

    pub fn prove_checkpoint(&self, number: CheckpointNumber) -> HistoryResult<CheckpointProof> {
        self.complete_read(number, self.store.prove_checkpoint(number), |archive| {
            archive.prove_checkpoint(number)
        })
    }

    pub fn read_window(&self, first: CheckpointNumber) -> HistoryResult<ManifestWindow> {
        let not_stored = StorageError::NotStored { part: "manifest", number: first };
        let stored = self.store.read_window(first).and_then(|window| window.ok_or(not_stored));
        self.complete_read(first, stored, |archive| archive.read_window(first))
    }

    pub fn read_outcomes(&self, number: CheckpointNumber) -> HistoryResult<Vec<Outcome>> {
        let stored =
            self.store.require_manifest(number).and_then(|_| self.store.read_outcomes(number));
        self.complete_read(number, stored, |archive| archive.read_outcomes(number))
    }

    pub fn read_chunk(&self, position: ChunkPosition) -> HistoryResult<Option<VerifiedChunk>> {
        self.complete_read(position.checkpoint, self.store.read_chunk(position), |archive| {
            archive.read_chunk(position)
        })
    }

    pub fn read_updates(
        &self,
        number: CheckpointNumber,
        accounts: Option<&BTreeSet<AccountId>>,
    ) -> HistoryResult<Vec<SavedUpdate>> {
        self.complete_read(number, self.store.read_updates(number, accounts), |archive| {
            let payload = archive.read_payload(number)?;
            let selected = list_updates(&payload).zip(0..).filter(|((view, outcome), _)| {
                view.is_in_history(*outcome, |account| {
                    accounts.is_none_or(|set| set.contains(&account))
                })
            });
            Ok(Vec::from_iter(selected.map(|((view, outcome), index)| SavedUpdate {
                checkpoint: number,
                index,
                update: view.to_update(),
                outcome,
            })))
        })
    }

    pub fn read_payload(&self, number: CheckpointNumber) -> HistoryResult<CheckpointPayload> {
        let stored = self.store.require_manifest(number).and_then(|manifest| {
            let not_stored = || StorageError::NotStored { part: "chunk", number };
            let chunks = (manifest.positions())
                .map(|(position, _)| self.store.read_chunk(position)?.ok_or_else(not_stored))
                .collect::<Result<_, _>>()?;
            Ok(CheckpointPayload { chunks, outcomes: self.store.read_outcomes(number)? })
        });
        self.complete_read(number, stored, |archive| archive.read_payload(number))
    }

    /// See [`ArchiveReader::read_nearest_snapshot`].
    pub fn read_nearest_snapshot(
        &self,
        target: &CheckpointHeader,
        max_cost: u64,
    ) -> HistoryResult<Option<Snapshot>> {
        let last = self.store.get_stored_through();
        let pruned = StorageError::Pruned { through: self.store.get_pruned_through() };
        self.complete_read(target.number.next(), Err(pruned), |archive| {
            let is_acceptable = |header: &CheckpointHeader| !self.contradicts(header);
            match archive.read_nearest_snapshot(target, last, max_cost, is_acceptable)? {
                None => archive.require_marker().map(|()| None),
                snapshot => Ok(snapshot),
            }
        })
    }

    /// Tells whether the history has another header of that number. Retired keys can certify either.
    pub fn contradicts(&self, header: &CheckpointHeader) -> bool {
        self.read_header(header.number).is_ok_and(|held| held != *header)
    }

    /// Runs `read` concurrently on the first of `numbers`, until their replay cost reaches `max_cost`.
    /// Returns the outputs in the order of `numbers`.
    pub fn scan_checkpoints<T: Send>(
        &self,
        numbers: impl Iterator<Item = u64>,
        max_cost: u64,
        read: impl Fn(CheckpointNumber) -> HistoryResult<T> + Sync,
    ) -> HistoryResult<Vec<T>> {
        let (mut selected, mut cost) = (Vec::new(), 0);
        for number in numbers.map(CheckpointNumber) {
            if cost >= max_cost {
                break;
            }
            let parent_cost = compute_replay_cost(&self.read_header(number.previous())?);
            let own_cost = compute_replay_cost(&self.read_header(number)?).abs_diff(parent_cost);
            cost = own_cost.saturating_add(cost);
            selected.push((number, None));
        }
        let unread = Mutex::new(selected.iter_mut());
        let take_unread = || unread.lock().next();
        thread::scope(|scope| {
            for _ in 0..SCAN_THREAD_COUNT {
                scope.spawn(|| {
                    while let Some((number, output)) = take_unread() {
                        *output = Some(read(*number));
                    }
                });
            }
        });
        selected.into_iter().filter_map(|(_, output)| output).collect()
    }

    pub fn prove_inclusion(
        &self,
        number: CheckpointNumber,
        indexes: &[u32],
    ) -> HistoryResult<InclusionProof> {
        self.complete_read(number, self.store.prove_inclusion(number, indexes), |archive| {
            let (manifest, mut slices) = (archive.read_manifest(number)?, Vec::new());
            for (position, descriptor) in manifest.positions() {
                let offsets = (indexes.iter())
                    .filter_map(|index| index.checked_sub(descriptor.first_update_index));
                let offsets =
                    Vec::from_iter(offsets.filter(|&item| item < descriptor.update_count));
                if !offsets.is_empty() {
                    let chunk = archive.read_chunk(position)?;
                    slices.extend(chunk.map(|chunk| ChunkSlice::build(&chunk, offsets)));
                }
            }
            let (proof, outcomes) =
                (archive.prove_checkpoint(number)?, archive.read_outcomes(number)?);
            Ok(InclusionProof::build(proof, &manifest.chunks, &outcomes, slices))
        })
    }

    /// Returns `stored`, unless checkpoint `number` is pruned and `read_archive` supplies it.
    fn complete_read<T>(
        &self,
        number: CheckpointNumber,
        stored: Result<T, StorageError>,
        read_archive: impl FnOnce(&ArchiveReader) -> Result<T, ArchiveError>,
    ) -> HistoryResult<T> {
        let (Err(StorageError::Pruned { .. }), Some(archive)) = (&stored, self.archive) else {
            return Ok(stored?);
        };
        match archive.read_checkpoint(number, read_archive) {
            Ok(output) => Ok(output),
            Err(ReadFailure::Lost) => Ok(stored?),
            Err(ReadFailure::Unavailable) => Err(HistoryError::ArchiveUnavailable(number)),
        }
    }
}

pub(super) fn list_updates(
    payload: &CheckpointPayload,
) -> impl Iterator<Item = (UpdateView<'_>, Outcome)> {
    // Every update of a certified chunk parses.
    let views = payload.chunks.iter().flat_map(|chunk| chunk.updates().flatten());
    views.zip(payload.outcomes.iter().copied())
}
