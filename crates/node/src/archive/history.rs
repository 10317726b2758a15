//! Clients' reads of checkpoints: from the store, and from the archive once they are pruned.

use std::{collections::BTreeSet, sync::Arc};

use quorumsync_archive::{ArchiveError, ArchiveReader};
use quorumsync_storage::{SavedUpdate, StorageError, StoreReader};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkPosition, ChunkSlice,
    InclusionProof, Manifest, ManifestWindow, Outcome, VerifiedChunk,
};

use super::{ArchiveSource, source::ReadFailure};

#[derive(Debug, thiserror::Error)]
pub(crate) enum HistoryError {
    /// [`StorageError::Pruned`] means that no archive holds the checkpoint either.
    #[error(transparent)]
    Store(#[from] StorageError),
    #[error("checkpoint {0} is in this node's archive, which does not answer")]
    ArchiveUnavailable(CheckpointNumber),
}

pub(crate) type HistoryResult<T> = Result<T, HistoryError>;

/// The methods equal those of [`StoreReader`].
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
        self.complete_read(number, self.store.read_header(number), |archive| {
            Ok(archive.read_manifest(number)?.header)
        })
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
            let (chunks, outcomes) = (archive.read_chunks(number)?, archive.read_outcomes(number)?);
            // Every update of a certified chunk parses.
            let views = chunks.iter().flat_map(|chunk| chunk.updates().flatten());
            let selected = views.zip(outcomes).zip(0..).filter(|((view, outcome), _)| {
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
