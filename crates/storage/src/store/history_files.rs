//! The one listing of the logs and the index that a start needs. A year adds eight million files.

use std::{ops::Range, thread};

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{
    chunk_log,
    fingerprints::{Fingerprints, Log},
    index::RunSpan,
    manifest_log, snapshot,
};
use crate::{
    DataDirectory, directory::TEMPORARY_SUFFIX, error::Result, parallel::filter_in_parallel,
};

/// The parsed name of a file. Its order is that of its key.
pub(crate) trait HistoryFile: Copy + Ord + Send + Sync {
    const DIRECTORY: &str;

    fn parse_name(name: &str) -> Option<Self>;

    fn format_name(&self) -> String;

    /// Returns the number with which the name begins.
    fn get_key(&self) -> u64;

    /// Fails if the file is of another ledger or format version.
    fn check_envelope(&self, directory: &DataDirectory) -> Result<()> {
        directory.check_envelope(&format!("{}/{}", Self::DIRECTORY, self.format_name()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment<const IS_CHUNKS: bool>(pub u64);
pub(super) type ChunkSegment = Segment<true>;
pub(super) type ManifestSegment = Segment<false>;

impl<const IS_CHUNKS: bool> Segment<IS_CHUNKS> {
    const EXTENSION: &str = if IS_CHUNKS { chunk_log::EXTENSION } else { manifest_log::EXTENSION };

    fn list_range(keys: Range<u64>) -> Vec<Self> {
        keys.map(Self).collect()
    }
}

impl<const IS_CHUNKS: bool> HistoryFile for Segment<IS_CHUNKS> {
    const DIRECTORY: &str = if IS_CHUNKS { chunk_log::DIRECTORY } else { manifest_log::DIRECTORY };

    fn parse_name(name: &str) -> Option<Self> {
        name.strip_suffix(Self::EXTENSION)?.strip_suffix('.')?.parse().ok().map(Self)
    }

    fn format_name(&self) -> String {
        format!("{:012}.{}", self.0, Self::EXTENSION)
    }

    fn get_key(&self) -> u64 {
        self.0
    }
}

pub(crate) struct Listing<F> {
    /// In ascending order.
    pub(super) files: Vec<F>,
    temporary_names: Vec<String>,
}

impl<F: HistoryFile> Listing<F> {
    pub(super) fn read(directory: &DataDirectory) -> Result<Self> {
        let (mut files, mut temporary_names) = (Vec::new(), Vec::new());
        directory.visit_directory(F::DIRECTORY, |name| match F::parse_name(name) {
            Some(file) => files.push(file),
            None => temporary_names.extend(name.ends_with(TEMPORARY_SUFFIX).then(|| name.into())),
        })?;
        files.sort_unstable();
        temporary_names.sort_unstable();
        Ok(Self { files, temporary_names })
    }

    pub(super) fn get_files(&self, keys: Range<u64>) -> &[F] {
        let find_index = |key| self.files.partition_point(|file| file.get_key() < key);
        self.files.get(find_index(keys.start)..find_index(keys.end)).unwrap_or_default()
    }

    /// See [`DataDirectory::open_subdirectory`].
    pub(super) fn open_directory(&self, directory: &DataDirectory) -> Result<()> {
        directory.open_listed_subdirectory(F::DIRECTORY, self.temporary_names.clone()).map(drop)
    }

    fn check_envelopes(
        &self,
        directory: &DataDirectory,
        is_covered: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let files = Vec::from_iter(self.files.iter().filter(|file| !is_covered(file.get_key())));
        filter_in_parallel(&files, |file| file.check_envelope(directory).map(|()| false)).map(drop)
    }
}

/// The files of a store that is not open, and which of them are unchanged since they were checked.
pub struct HistoryFiles {
    pruned_through: CheckpointNumber,
    pub(super) manifests: Listing<ManifestSegment>,
    pub(super) chunks: Listing<ChunkSegment>,
    pub(super) runs: Listing<RunSpan>,
    pub(super) fingerprints: Fingerprints,
}

impl HistoryFiles {
    pub(super) fn scan(directory: &DataDirectory) -> Result<Self> {
        let names = directory.list_directory(snapshot::DIRECTORY)?;
        let base = CheckpointNumber(snapshot::find_base_number(directory, &names)?.unwrap_or(0));
        let stored = Fingerprints::load(directory)?;
        // A listing takes one thread, and the names of covered segments are known without it.
        let (chunks, manifests, runs, outdated) = thread::scope(|scope| {
            let chunks = scope.spawn(|| Listing::read(directory));
            let runs = scope.spawn(|| Listing::<RunSpan>::read(directory));
            let mut outdated =
                stored.find_outdated(directory, Log::Chunks, base, ChunkSegment::list_range)?;
            outdated.extend(stored.find_outdated(
                directory,
                Log::Manifests,
                base,
                ManifestSegment::list_range,
            )?);
            let manifests = Listing::read(directory)?;
            let runs = runs.join().expect("a listing panicked")?;
            let list_runs = |keys| runs.get_files(keys).to_vec();
            outdated.extend(stored.find_outdated(directory, Log::Index, base, list_runs)?);
            Result::Ok((chunks.join().expect("a listing panicked")?, manifests, runs, outdated))
        })?;
        let fingerprints = stored.without_entries(outdated);
        Ok(Self { pruned_through: base, manifests, chunks, runs, fingerprints })
    }

    pub fn get_pruned_through(&self) -> CheckpointNumber {
        self.pruned_through
    }

    pub(super) fn check_envelopes(&self, directory: &DataDirectory) -> Result<()> {
        let is_covered = |log| move |key| self.fingerprints.covers(log, key);
        self.manifests.check_envelopes(directory, is_covered(Log::Manifests))?;
        self.chunks.check_envelopes(directory, is_covered(Log::Chunks))?;
        self.runs.check_envelopes(directory, is_covered(Log::Index))
    }

    /// Tells whether a pruning through `base` has files left to remove.
    pub(super) fn has_files_through(&self, base: &CheckpointHeader) -> bool {
        !self.manifests.get_files(0..manifest_log::get_segment(base.number.next())).is_empty()
            || !self.chunks.get_files(0..chunk_log::get_next_segment(base)).is_empty()
            || !self.runs.get_files(0..base.number.next().0).is_empty()
    }
}
