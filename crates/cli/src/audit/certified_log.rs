//! Reads checkpoints from a data directory, and checks them against their certificates.

use std::{path::Path, sync::Arc, thread::Scope};

use anyhow::{Context, Result, anyhow, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressIterator, ProgressStyle};
use pariter::IteratorExt;
use quorumsync_node::files::{create_balance_loader, read_genesis};
use quorumsync_storage::{OfflineStore, Payload, StorageError, file_system::ReadOnlyFileSystem};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, EraTable, Genesis, Manifest, ManifestWindow,
};

/// A checkpoint whose manifest and chunks match a valid certificate.
pub struct Checkpoint {
    pub manifest: Manifest,
    pub chunks: Vec<Chunk>,
}

pub struct CertifiedLog {
    pub genesis: Genesis,
    pub eras: EraTable,
    pub store: OfflineStore,
}

pub(super) fn describe_damage(number: CheckpointNumber) -> String {
    format!("checkpoint {number} is damaged")
}

impl CertifiedLog {
    pub fn open(data_directory: &Path, genesis_path: &Path, accounts_path: &Path) -> Result<Self> {
        let genesis = read_genesis(genesis_path)?;
        let file_system = ReadOnlyFileSystem::open(data_directory)
            .with_context(|| data_directory.display().to_string())?;
        let store = OfflineStore::open(
            Arc::new(file_system),
            &genesis,
            create_balance_loader(accounts_path, &genesis),
        )?;
        Ok(Self { eras: genesis.to_era_table(), genesis, store })
    }

    /// Yields the results of `prepare` for the checkpoints `first` through `last`, in order.
    /// Threads of `scope` read, check and prepare them, a few per core ahead of the caller.
    pub fn scan_checkpoints<'scope, 'env, T: Send + 'env>(
        &'env self,
        scope: &'scope Scope<'scope, 'env>,
        [first, last]: [CheckpointNumber; 2],
        prepare: impl Fn(Checkpoint) -> Result<T> + Clone + Send + 'env,
    ) -> impl Iterator<Item = Result<T>> {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} checkpoints, {eta} left");
        let checkpoint_count = last.next().0.saturating_sub(first.0);
        let progress = ProgressBar::new(checkpoint_count)
            .with_style(style.expect("the template is valid"))
            .with_finish(ProgressFinish::AndClear);
        let load_checkpoint = move |manifest: Result<Manifest>| {
            let manifest = manifest?;
            let number = manifest.header.number;
            self.read_checkpoint(manifest).and_then(&prepare).map_err(|error| {
                match error.downcast_ref() {
                    Some(StorageError::Pruned { .. }) => error,
                    _ => error.context(describe_damage(number)),
                }
            })
        };
        self.read_windows(first)
            .parallel_map_scoped(scope, |window| self.verify_window(window?))
            .flat_map(|manifests| match manifests {
                Ok(manifests) => manifests.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            })
            .take(checkpoint_count as usize)
            .parallel_map_scoped(scope, load_checkpoint)
            .progress_with(progress)
    }

    pub fn read_header(&self, number: CheckpointNumber) -> Result<CheckpointHeader> {
        Ok(self.verify_window(self.read_window(number)?)?[0].header)
    }

    /// Ends after the first error.
    fn read_windows(
        &self,
        first: CheckpointNumber,
    ) -> impl Iterator<Item = Result<ManifestWindow>> {
        let mut next_number = Some(first.0);
        std::iter::from_fn(move || {
            let number = next_number?;
            let window = self.read_window(CheckpointNumber(number));
            next_number = window.as_ref().ok().map(|window| number + window.manifests.len() as u64);
            Some(window)
        })
    }

    fn verify_window(&self, window: ManifestWindow) -> Result<Vec<Manifest>> {
        let first = window.manifests[0].header.number;
        let window = window.verify(&self.eras).with_context(|| describe_damage(first))?;
        Ok(window.manifests().to_vec())
    }

    /// Reads from `first` through the next checkpoint that has a certificate. Without all of those
    /// manifests nothing certifies `first`, so an error names it.
    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        let (mut manifests, mut number) = (Vec::new(), first);
        loop {
            let record = self
                .store
                .read_manifest(number)?
                .filter(|(manifest, _)| manifest.header.number == number)
                .ok_or_else(|| {
                    let loss = "is missing or fails its checksum";
                    if number == first {
                        return anyhow!("its manifest {loss}");
                    }
                    anyhow!(
                        "its certificate needs the manifest of checkpoint {number}, which {loss}"
                    )
                });
            let (manifest, certificate) = record.with_context(|| describe_damage(first))?;
            manifests.push(Arc::unwrap_or_clone(manifest));
            if let Some(certificate) = certificate {
                return Ok(ManifestWindow { manifests, certificate });
            }
            number = number.next();
        }
    }

    fn read_checkpoint(&self, manifest: Manifest) -> Result<Checkpoint> {
        match self.store.read_payload(&manifest)? {
            Payload::Intact(chunks) => Ok(Checkpoint { manifest, chunks }),
            Payload::Damaged(position) => {
                bail!("chunk {} is altered, lost or not downloaded yet", position.index)
            }
        }
    }
}
