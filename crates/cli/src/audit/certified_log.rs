//! Reads checkpoints from a history, and checks them against their certificates.

use std::{sync::Arc, thread::Scope};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressIterator, ProgressStyle};
use pariter::IteratorExt;
use quorumsync_archive::ArchiveError;
use quorumsync_client::ClientError;
use quorumsync_storage::StorageError;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, Chunk, EraTable, Genesis, HeaderRange,
    InvalidData, Manifest, ManifestWindow,
};

use super::History;

/// A checkpoint whose manifest and chunks match a valid certificate.
pub struct Checkpoint {
    pub manifest: Manifest,
    pub chunks: Vec<Chunk>,
}

pub struct CertifiedLog {
    pub genesis: Genesis,
    pub eras: Arc<EraTable>,
    pub history: Box<dyn History>,
}

pub(super) fn describe_damage(number: CheckpointNumber) -> String {
    format!("checkpoint {number} is damaged")
}

impl CertifiedLog {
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
            self.read_checkpoint(manifest)
                .and_then(&prepare)
                .map_err(|error| attribute_error(error, number))
        };
        self.read_windows(first, last)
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

    pub fn prove_checkpoint(&self, number: CheckpointNumber) -> Result<CheckpointProof> {
        let window = self.read_window(number)?;
        let proof = CheckpointProof::build(number, &window.manifests, &window.certificate);
        self.verify_anchor(&proof.verify(&self.eras).with_context(|| describe_damage(number))?)?;
        Ok(proof)
    }

    /// Checks that the certified `header`, and so each of its ancestors, is no forgery by retired keys.
    pub fn verify_anchor(&self, header: &CheckpointHeader) -> Result<()> {
        let read_headers = |range: HeaderRange| {
            let through = self.history.get_manifests_through();
            ensure!(range.last <= through, "the history ends at checkpoint {through}");
            let mut headers = Vec::new();
            for window in self.read_windows(range.first, range.last) {
                headers.extend(window?.manifests.iter().map(|manifest| manifest.header));
            }
            headers.truncate(range.iter_numbers().count());
            Ok(headers)
        };
        let fetched = self.history.fetch_anchor(header);
        fetched.and_then(|()| self.eras.verify_anchor_with(header, read_headers)).map_err(|error| {
            let is_mismatch = error.is::<InvalidData>()
                || matches!(error.downcast_ref(), Some(ClientError::Verification(_)));
            let verb = if is_mismatch { "does not lead" } else { "cannot be linked" };
            error.context(format!(
                "checkpoint {} {verb} to the checkpoint that closed era {}, so retired keys may \
                 have signed it (--trust-closed-eras accepts a history that ends earlier)",
                header.number, header.era
            ))
        })
    }

    /// Returns the first held checkpoint before `end` whose time is after `timestamp_ms`, or `end`.
    pub fn find_first_after(
        &self,
        timestamp_ms: u64,
        mut end: CheckpointNumber,
    ) -> Result<CheckpointNumber> {
        let mut start = self.history.get_pruned_through().next();
        while start < end {
            let middle = CheckpointNumber(start.0.midpoint(end.0));
            if self.read_header(middle)?.timestamp_ms <= timestamp_ms {
                start = middle.next();
            } else {
                end = middle;
            }
        }
        Ok(end)
    }

    /// Ends after the first error.
    fn read_windows(
        &self,
        first: CheckpointNumber,
        last: CheckpointNumber,
    ) -> impl Iterator<Item = Result<ManifestWindow>> {
        let mut next_number = Some(first.0);
        std::iter::from_fn(move || {
            let number = next_number.filter(|&number| number <= last.0)?;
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

    /// Without all manifests through a certificate, nothing certifies `first`, so an error names it.
    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        self.history.read_window(first).map_err(|error| attribute_error(error, first))
    }

    fn read_checkpoint(&self, manifest: Manifest) -> Result<Checkpoint> {
        Ok(Checkpoint { chunks: self.history.read_chunks(&manifest)?, manifest })
    }
}

/// Calls checkpoint `number` damaged, unless `error` says that it could not be examined.
fn attribute_error(error: anyhow::Error, number: CheckpointNumber) -> anyhow::Error {
    if matches!(error.downcast_ref(), Some(StorageError::Pruned { .. }))
        || matches!(error.downcast_ref(), Some(ArchiveError::Unavailable { .. }))
        || error.is::<ClientError>()
    {
        return error;
    }
    error.context(describe_damage(number))
}
