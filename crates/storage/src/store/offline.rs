//! Offline access to the logs and snapshots of a data directory.

use std::{io, sync::Arc};

use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    Certificate, CheckpointHeader, CheckpointNumber, Chunk, ChunkPosition, Genesis, Manifest,
};

use super::{
    base_state::RevertedState,
    chunk_log::{ChunkLog, ChunkSlot},
    commit_marker::read_commit_marker,
    history_files::Listing,
    index::RunFiles,
    manifest_log::ManifestLog,
    replay::Replay,
    snapshot::{self, Snapshots, find_base_number},
};
use crate::{DataDirectory, FileSystem, StorageError, error::Result};

/// What a data directory holds, read from any thread with no recovery or repair.
pub struct OfflineStore {
    directory: DataDirectory,
    genesis: Genesis,
    manifests: ManifestLog,
    chunks: ChunkLog,
    snapshots: Snapshots,
    pruned_through: CheckpointNumber,
    committed_through: Option<CheckpointNumber>,
}

/// The chunks of one checkpoint, as found on disk.
pub enum Payload {
    /// Each chunk matches its descriptor.
    Intact(Vec<Chunk>),
    /// The first chunk that is absent or altered.
    Damaged(ChunkPosition),
}

impl OfflineStore {
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        genesis: &Genesis,
        load_genesis_balances: impl Fn() -> io::Result<Vec<u64>> + Send + Sync + 'static,
    ) -> Result<Self> {
        let directory = DataDirectory::open(file_system, genesis.compute_ledger_id())?;
        // A running node advances the marker last, so it is read first.
        let marker = read_commit_marker(&directory)?;
        let (snapshots, pruned_through) =
            Snapshots::scan_directory(&directory, genesis, Box::new(load_genesis_balances))?;
        let pruned_through = pruned_through.unwrap_or(CheckpointNumber::GENESIS);
        let newest_snapshot =
            snapshots.list_files(..).last().map_or(pruned_through, |file| file.header.number);
        Ok(Self {
            manifests: ManifestLog::open(&directory, newest_snapshot)?,
            chunks: ChunkLog::open(
                &directory,
                &Listing::read(&directory)?,
                &genesis.to_header(),
                0,
            )?,
            genesis: genesis.clone(),
            snapshots,
            pruned_through,
            committed_through: marker.map(|number| number.max(newest_snapshot)),
            directory,
        })
    }

    /// Returns the last checkpoint that has a certificate or a snapshot.
    pub fn get_manifests_through(&self) -> CheckpointNumber {
        self.manifests.get_last_number()
    }

    /// Returns the last checkpoint that the node is known to have stored completely. If the marker
    /// is lost, every manifest counts, so that damage cannot hide other damage.
    pub fn get_committed_through(&self) -> CheckpointNumber {
        self.committed_through.unwrap_or_else(|| self.get_manifests_through())
    }

    /// Returns `None` if the record is missing or damaged. Only its checksum is checked. A
    /// checkpoint without a certificate is covered by a later one.
    pub fn read_manifest(
        &self,
        number: CheckpointNumber,
    ) -> Result<Option<(Arc<Manifest>, Option<Certificate>)>> {
        let entry = self.manifests.read_entry(number)?;
        if entry.is_none() {
            self.check_retained(number)?;
        }
        Ok(entry.map(|entry| (entry.manifest.clone(), entry.to_certificate())))
    }

    /// `manifest` must be verified, because it determines offsets and allocations.
    pub fn read_payload(&self, manifest: &Manifest) -> Result<Payload> {
        let mut chunks = Vec::new();
        for slot in ChunkSlot::list_slots(manifest) {
            match self.chunks.read_uncached(&slot)? {
                Some(chunk) => chunks.push(chunk.into_chunk()),
                None => {
                    self.check_retained(slot.position.checkpoint)?;
                    return Ok(Payload::Damaged(slot.position));
                }
            }
        }
        Ok(Payload::Intact(chunks))
    }

    /// Fails if a running node has pruned checkpoint `number` meanwhile.
    fn check_retained(&self, number: CheckpointNumber) -> Result<()> {
        match find_base_number(
            &self.directory,
            &self.directory.list_directory(snapshot::DIRECTORY)?,
        )? {
            Some(base) if base >= number.0 => {
                Err(StorageError::Pruned { through: CheckpointNumber(base) })
            }
            _ => Ok(()),
        }
    }

    /// Returns the newest intact snapshot at or before `number`, or else genesis. The state
    /// matches the header, which the caller must compare with a certified one.
    pub fn load_snapshot(
        &self,
        number: CheckpointNumber,
    ) -> Result<(CheckpointHeader, LedgerState)> {
        let replay = match self.snapshots.load_newest(..=number)? {
            Some(replay) => replay,
            None if self.pruned_through == CheckpointNumber::GENESIS => {
                self.snapshots.load_genesis()?
            }
            None => {
                let oldest =
                    self.snapshots.list_files(..).into_iter().find(|file| !file.is_damaged());
                let through = oldest.map_or(self.pruned_through, |file| file.header.number);
                return Err(StorageError::Pruned { through });
            }
        };
        Ok((replay.header, Arc::unwrap_or_clone(replay.state)))
    }

    /// Like [`Self::load_snapshot`], but recomputes the state of the base if no snapshot with a
    /// complete root is left at or before `number`. That state can have a legacy root.
    pub fn load_state(&self, number: CheckpointNumber) -> Result<(CheckpointHeader, LedgerState)> {
        match self.load_snapshot(number) {
            Err(StorageError::Pruned { .. }) if number < self.pruned_through => {
                Err(StorageError::Pruned { through: self.pruned_through })
            }
            Err(error @ StorageError::Pruned { .. }) => match self.recompute_base() {
                Ok(Some(replay)) => Ok((replay.header, Arc::unwrap_or_clone(replay.state))),
                Ok(None) | Err(StorageError::Unavailable { .. }) => Err(error),
                Err(error) => Err(error),
            },
            result => result,
        }
    }

    /// Reverts the index from the oldest snapshot. Returns `None` if there is none, or if the header
    /// of the base is lost.
    fn recompute_base(&self) -> Result<Option<Replay>> {
        let number = self.pruned_through;
        let base = self.snapshots.list_files(number..=number).pop();
        let Some((base, oldest)) = base.zip(self.snapshots.load_oldest()?) else { return Ok(None) };
        let listing = Listing::read(&self.directory)?;
        let (run_files, mut state) =
            (RunFiles::open(&self.directory, &listing)?, RevertedState::new(&oldest));
        for run in run_files.list_runs(&base.header, &oldest.header, listing.files)?.iter().rev() {
            state.revert_run(&run_files, run, run.span.first.previous())?;
        }
        state.into_replay(&self.genesis, base.header).map(Some)
    }

    /// Returns the last checkpoint whose updates the store lacks; genesis if it has all history.
    pub fn get_pruned_through(&self) -> CheckpointNumber {
        self.pruned_through
    }
}
