//! Reads checkpoints from a data directory, and checks them against their certificates.

use std::{
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result, anyhow, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use quorumsync_node::files::{create_balance_loader, read_genesis};
use quorumsync_storage::{Archive, Payload, file_system::ReadOnlyFileSystem};
use quorumsync_types::{
    CheckpointNumber, Chunk, Committee, Genesis, Manifest, ManifestWindow, VerifiedWindow,
};
use rayon::prelude::*;

/// Checkpoints are read in parallel, in batches of about this many chunks and manifests.
const BATCH_ITEM_COUNT: usize = 512;

/// A checkpoint whose manifest and chunks match a valid certificate.
pub struct Checkpoint {
    pub manifest: Manifest,
    pub chunks: Vec<Chunk>,
}

pub struct CertifiedLog {
    pub genesis: Genesis,
    pub committee: Committee,
    pub archive: Archive,
}

pub(super) fn describe_damage(number: CheckpointNumber) -> String {
    format!("checkpoint {number} is damaged")
}

impl CertifiedLog {
    pub fn open(data_directory: &Path, genesis_path: &Path, accounts_path: &Path) -> Result<Self> {
        let genesis = read_genesis(genesis_path)?;
        let file_system = ReadOnlyFileSystem::open(data_directory)
            .with_context(|| data_directory.display().to_string())?;
        let archive = Archive::open(
            Arc::new(file_system),
            &genesis,
            create_balance_loader(accounts_path, &genesis),
        )?;
        Ok(Self { committee: genesis.to_committee(), genesis, archive })
    }

    /// Passes the checkpoints `first` through `last` to `prepare`, on all cores, and its results
    /// to `consume`, in order. It stops at the first error in that order.
    pub fn scan_checkpoints<T: Send>(
        &self,
        first: CheckpointNumber,
        last: CheckpointNumber,
        prepare: impl Fn(Checkpoint) -> Result<T> + Sync,
        mut consume: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} checkpoints, {eta} left")?;
        let checkpoint_count = last.next().0.saturating_sub(first.0);
        let progress = ProgressBar::new(checkpoint_count)
            .with_style(style)
            .with_finish(ProgressFinish::AndClear);
        let load_checkpoint = &|manifest: Result<Manifest>| {
            let manifest = manifest?;
            let number = manifest.header.number;
            self.read_checkpoint(manifest)
                .and_then(&prepare)
                .with_context(|| describe_damage(number))
        };
        thread::scope(|scope| {
            let (sender, batches) = mpsc::sync_channel::<Vec<_>>(0);
            scope.spawn(move || {
                let manifests = self.read_manifests(first).take(checkpoint_count as usize);
                group_into_batches(manifests).try_for_each(|batch| {
                    sender.send(batch.into_par_iter().map(load_checkpoint).collect())
                })
            });
            progress.wrap_iter(batches.into_iter().flatten()).try_for_each(|item| consume(item?))
        })
    }

    /// Yields the certified manifests from `first` on, and ends after the first error.
    pub fn read_manifests(
        &self,
        first: CheckpointNumber,
    ) -> impl Iterator<Item = Result<Manifest>> {
        let mut next_number = Some(first);
        let windows = std::iter::from_fn(move || {
            let window = self.read_window(next_number?);
            next_number = window.as_ref().ok().map(|window| window.last_number().next());
            Some(window)
        });
        windows.flat_map(|window| match window {
            Ok(window) => window.manifests().iter().cloned().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// Reads from `first` through the next checkpoint that has a certificate.
    fn read_window(&self, first: CheckpointNumber) -> Result<VerifiedWindow> {
        let (mut manifests, mut number) = (Vec::new(), first);
        loop {
            let record = self
                .archive
                .read_manifest(number)?
                .ok_or_else(|| anyhow!("its manifest is missing or fails its checksum"));
            let (manifest, certificate) = record.with_context(|| describe_damage(number))?;
            manifests.push(Arc::unwrap_or_clone(manifest));
            if let Some(certificate) = certificate {
                return ManifestWindow { manifests, certificate }
                    .verify(&self.committee)
                    .with_context(|| describe_damage(first));
            }
            number = number.next();
        }
    }

    fn read_checkpoint(&self, manifest: Manifest) -> Result<Checkpoint> {
        match self.archive.read_payload(&manifest)? {
            Payload::Intact(chunks) => Ok(Checkpoint { manifest, chunks }),
            Payload::Damaged(position) => {
                bail!("chunk {} is altered, lost or not downloaded yet", position.index)
            }
        }
    }
}

fn group_into_batches(
    mut manifests: impl Iterator<Item = Result<Manifest>>,
) -> impl Iterator<Item = Vec<Result<Manifest>>> {
    std::iter::from_fn(move || {
        let (mut batch, mut item_count) = (Vec::new(), 0);
        while item_count < BATCH_ITEM_COUNT
            && let Some(manifest) = manifests.next()
        {
            item_count += 1 + manifest.as_ref().map_or(0, |manifest| manifest.chunks.len());
            batch.push(manifest);
        }
        (!batch.is_empty()).then_some(batch)
    })
}
