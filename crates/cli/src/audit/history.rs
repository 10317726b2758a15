//! What an audit reads: a data directory or an archive.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail};
use quorumsync_archive::{ArchiveReader, Location, Objects};
use quorumsync_ledger::LedgerState;
use quorumsync_node::files::{create_balance_loader, read_accounts};
use quorumsync_storage::{OfflineStore, Payload, file_system::ReadOnlyFileSystem};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, EraTable, Genesis, GenesisAccounts, KeyColumns,
    Manifest, ManifestWindow, Snapshot, VerifiedChunk,
};

/// A ledger's history, which is trusted for nothing.
pub trait History: Sync {
    /// Returns the last checkpoint that has a manifest.
    fn get_manifests_through(&self) -> CheckpointNumber;

    /// Returns the last checkpoint that was stored completely.
    fn get_committed_through(&self) -> CheckpointNumber;

    /// Returns the last checkpoint that is known to be pruned, or genesis.
    fn get_pruned_through(&self) -> CheckpointNumber;

    /// Reads from `first` through the next checkpoint that has a certificate.
    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow>;

    /// Adds the anchor of the certified `header`, if this source has a cheaper way than its windows.
    fn fetch_anchor(&self, _header: &CheckpointHeader) -> Result<()> {
        Ok(())
    }

    /// Returns the chunks that match `manifest`, which is verified.
    fn read_chunks(&self, manifest: &Manifest) -> Result<Vec<Chunk>>;

    /// Returns the nearest state at or before `number`. The state matches the header, which the
    /// caller must compare with a certified one.
    fn load_state(&self, number: CheckpointNumber) -> Result<(CheckpointHeader, LedgerState)>;

    fn read_accounts(&self) -> Result<GenesisAccounts>;

    /// Returns the state of `snapshot`, or else that of genesis.
    fn convert_snapshot(
        &self,
        genesis: &Genesis,
        snapshot: Option<Snapshot>,
    ) -> Result<(CheckpointHeader, LedgerState)> {
        let (header, balances, keys) = match snapshot {
            Some(snapshot) => (*snapshot.header(), snapshot.to_balances(), snapshot.to_keys()),
            None => (genesis.to_header(), self.read_accounts()?.balances, KeyColumns::default()),
        };
        Ok((header, LedgerState::from_columns(genesis, &header, balances, keys)?))
    }
}

pub struct DirectoryHistory {
    store: OfflineStore,
    genesis: Genesis,
    accounts_path: PathBuf,
}

impl DirectoryHistory {
    pub fn open(path: &Path, genesis: &Genesis, accounts_path: PathBuf) -> Result<Self> {
        let file_system =
            ReadOnlyFileSystem::open(path).with_context(|| path.display().to_string())?;
        let load_balances = create_balance_loader(&accounts_path, genesis);
        let store = OfflineStore::open(Arc::new(file_system), genesis, load_balances)?;
        Ok(Self { store, genesis: genesis.clone(), accounts_path })
    }
}

impl History for DirectoryHistory {
    fn get_manifests_through(&self) -> CheckpointNumber {
        self.store.get_manifests_through()
    }

    fn get_committed_through(&self) -> CheckpointNumber {
        self.store.get_committed_through()
    }

    fn get_pruned_through(&self) -> CheckpointNumber {
        self.store.get_pruned_through()
    }

    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        let (mut manifests, mut number) = (Vec::new(), first);
        loop {
            let record = (self.store.read_manifest(number)?)
                .filter(|(manifest, _)| manifest.header.number == number);
            let (manifest, certificate) = record.ok_or_else(|| {
                let loss = "is missing or fails its checksum";
                if number == first {
                    return anyhow!("its manifest {loss}");
                }
                anyhow!("its certificate needs the manifest of checkpoint {number}, which {loss}")
            })?;
            manifests.push(Arc::unwrap_or_clone(manifest));
            if let Some(certificate) = certificate {
                return Ok(ManifestWindow { manifests, certificate });
            }
            number = number.next();
        }
    }

    fn read_chunks(&self, manifest: &Manifest) -> Result<Vec<Chunk>> {
        match self.store.read_payload(manifest)? {
            Payload::Intact(chunks) => Ok(chunks),
            Payload::Damaged(position) => {
                bail!("chunk {} is altered, lost or not downloaded yet", position.index)
            }
        }
    }

    fn load_state(&self, number: CheckpointNumber) -> Result<(CheckpointHeader, LedgerState)> {
        Ok(self.store.load_state(number)?)
    }

    fn read_accounts(&self) -> Result<GenesisAccounts> {
        Ok(read_accounts(&self.accounts_path, &self.genesis)?)
    }
}

pub struct ArchiveHistory {
    reader: ArchiveReader,
    genesis: Arc<Genesis>,
    /// `None` stands for the archive's copy.
    accounts_path: Option<PathBuf>,
    last: CheckpointNumber,
}

impl ArchiveHistory {
    pub fn open(
        location: &Location,
        genesis: &Genesis,
        eras: Arc<EraTable>,
        accounts_path: Option<PathBuf>,
    ) -> Result<Self> {
        let genesis = Arc::new(genesis.clone());
        let reader = ArchiveReader::new(Objects::new(location)?, genesis.clone(), eras);
        reader.check_marker()?;
        reader.load_eras()?;
        Ok(Self { last: reader.find_last_number()?, reader, genesis, accounts_path })
    }
}

impl History for ArchiveHistory {
    fn get_manifests_through(&self) -> CheckpointNumber {
        self.last
    }

    fn get_committed_through(&self) -> CheckpointNumber {
        self.last
    }

    fn get_pruned_through(&self) -> CheckpointNumber {
        CheckpointNumber::GENESIS
    }

    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        Ok(self.reader.read_window(first)?)
    }

    fn read_chunks(&self, manifest: &Manifest) -> Result<Vec<Chunk>> {
        let chunks = self.reader.read_payload(manifest.header.number)?.chunks;
        // `manifest` may come from another segment, and after a fork from another chain.
        let chunks =
            manifest.verify_chunks(chunks.into_iter().map(VerifiedChunk::into_chunk).collect());
        Ok(chunks?.into_iter().map(VerifiedChunk::into_chunk).collect())
    }

    fn load_state(&self, number: CheckpointNumber) -> Result<(CheckpointHeader, LedgerState)> {
        self.convert_snapshot(&self.genesis, self.reader.read_snapshot(number)?)
    }

    fn read_accounts(&self) -> Result<GenesisAccounts> {
        match &self.accounts_path {
            Some(path) => Ok(read_accounts(path, &self.genesis)?),
            None => GenesisAccounts::read(&self.genesis, self.reader.open_accounts_file())
                .context("cannot read the archive's accounts file; --accounts names another"),
        }
    }
}
