//! Spares a start from opening the files that a node has checked, and that nothing has changed since.
//!
//! An entry covers a group of files, and holds the sum of the hashes of their names and
//! [`crate::file_system::FileVersion`]s. Any missing, written or copied file changes that sum,
//! and the start then checks the whole group. So does damage to the entry, which is why the file
//! needs neither an envelope nor a sync.

#[cfg(test)]
mod benchmark;

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use quorumsync_types::{BLOCK_SIZE, CheckpointHeader, CheckpointNumber, encode};

use super::{
    StoreReader, chunk_log,
    history_files::{ChunkSegment, HistoryFile, ManifestSegment, Segment},
    manifest_log,
    space::may_deallocate_blocks,
};
use crate::{
    DataDirectory,
    error::{Result, ignore_disk_full},
    file_system::OpenMode,
    parallel::filter_in_parallel,
};

const PATH: &str = "fingerprints";
const LOG_COUNT: usize = 3;
const ENTRIES_PER_BLOCK: usize = BLOCK_SIZE / size_of::<Entry>();
const SEGMENTS_PER_GROUP: u64 = 256;
/// About 170 runs at 20,000 updates/s.
const INDEXED_CHECKPOINTS_PER_GROUP: u64 = 8_192;
/// The files of one log that a step checks at most.
const FILES_PER_STEP: usize = 256;
/// A start checks this many of the newest runs in no time, so a small store records none.
const UNRECORDED_RUN_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum Log {
    Manifests,
    Chunks,
    Index,
}

impl Log {
    fn get_group_length(self) -> u64 {
        match self {
            Self::Manifests | Self::Chunks => SEGMENTS_PER_GROUP,
            Self::Index => INDEXED_CHECKPOINTS_PER_GROUP,
        }
    }

    fn get_entry_index(self, key: u64) -> usize {
        (key / self.get_group_length()) as usize * LOG_COUNT + self as usize
    }
}

/// States that the files with keys from `start` until `end` were of this ledger, and that each such
/// segment existed, was durable, and had a seal for all of its content after `base`.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    start: u64,
    end: u64,
    base: u64,
    sum: u64,
}

impl Entry {
    /// Returns the term of `sum` that protects the other fields.
    fn hash_fields(&self, directory: &DataDirectory) -> u64 {
        let format = (directory.format_version, directory.get_ledger_id());
        hash_bytes(&encode(&(format, self.start, self.end, self.base)))
    }

    /// Adds `files`, which have all keys from `self.end` until `end`, and whose hashes total `sum`.
    fn extend(self, directory: &DataDirectory, (end, base): (u64, u64), sum: u64) -> Self {
        let own_sum = match self.start < self.end {
            true => self.sum.wrapping_sub(self.hash_fields(directory)),
            false => 0,
        };
        let entry = Self { end, base, ..self };
        Self { sum: own_sum.wrapping_add(sum).wrapping_add(entry.hash_fields(directory)), ..entry }
    }
}

/// The entries that held at the start, and those that this process has added.
#[derive(Default)]
pub(super) struct Fingerprints {
    entries: Vec<Entry>,
    /// The indexes of the entries whose next files failed their check. The next start checks those.
    stalled: Vec<usize>,
}

impl Fingerprints {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self> {
        let bytes = directory.read_content(PATH)?.bytes;
        let entries = bytes.chunks_exact(size_of::<Entry>()).map(bytemuck::pod_read_unaligned);
        Ok(Self { entries: entries.collect(), stalled: Vec::new() })
    }

    /// Returns the indexes of the entries of `log` that do not match. `list_files` takes keys.
    pub(super) fn find_outdated<F: HistoryFile>(
        &self,
        directory: &DataDirectory,
        log: Log,
        base: CheckpointNumber,
        list_files: impl Fn(Range<u64>) -> Vec<F> + Sync,
    ) -> Result<Vec<usize>> {
        let mut indexes = Vec::from_iter((log as usize..self.entries.len()).step_by(LOG_COUNT));
        indexes.retain(|&index| self.entries[index].start < self.entries[index].end);
        let is_outdated = |&index: &usize| {
            let entry @ Entry { start, end, .. } = self.entries[index];
            if entry.base > base.0
                || [start, end - 1].map(|key| log.get_entry_index(key)) != [index; 2]
            {
                return Ok(true);
            }
            let sum = hash_files(directory, &list_files(start..end))?;
            Ok(sum != Some(entry.sum.wrapping_sub(entry.hash_fields(directory))))
        };
        Ok(filter_in_parallel(&indexes, is_outdated)?.into_iter().copied().collect())
    }

    pub(super) fn without_entries(mut self, indexes: Vec<usize>) -> Self {
        indexes.into_iter().for_each(|index| self.entries[index] = Entry::default());
        self
    }

    pub(super) fn covers(&self, log: Log, key: u64) -> bool {
        let entry = self.entries.get(log.get_entry_index(key));
        entry.is_some_and(|entry| (entry.start..entry.end).contains(&key))
    }

    /// Returns the first entry of `log` that lacks some of `keys`, and the last key that it may get.
    fn find_incomplete(&self, log: Log, keys: Range<u64>) -> Option<(usize, Entry, u64)> {
        let length = log.get_group_length();
        (keys.start / length..keys.end.div_ceil(length)).find_map(|group| {
            let (start, end) = (keys.start.max(group * length), keys.end.min((group + 1) * length));
            let index = log.get_entry_index(start);
            // Pruning has removed files of an entry with an earlier start.
            let entry = self.entries.get(index).copied().filter(|entry| entry.start == start);
            let entry = entry.filter(|entry| entry.end > start);
            let entry = entry.unwrap_or(Entry { start, end: start, ..Entry::default() });
            (entry.end < end && !self.stalled.contains(&index)).then_some((index, entry, end))
        })
    }

    /// Covers up to [`FILES_PER_STEP`] more files with `keys`, if each of them `is_intact`.
    fn extend_log<F: HistoryFile, I: Iterator<Item = F>>(
        &mut self,
        directory: &DataDirectory,
        (log, keys, base): (Log, Range<u64>, CheckpointNumber),
        list_files: impl FnOnce(Range<u64>) -> I,
        is_intact: impl Fn(&F) -> Result<bool> + Sync,
    ) -> Result<()> {
        let Some((index, entry, end)) = self.find_incomplete(log, keys) else { return Ok(()) };
        let mut unrecorded = list_files(entry.end..end);
        let files = Vec::from_iter(unrecorded.by_ref().take(FILES_PER_STEP));
        let end = unrecorded.next().map_or(end, |file| file.get_key());
        // A file that changes during its check no longer matches this sum.
        let sum = hash_files(directory, &files)?;
        let is_intact = filter_in_parallel(&files, is_intact)?.len() == files.len();
        let Some(sum) = sum.filter(|_| is_intact) else {
            self.stalled.push(index);
            return Ok(());
        };
        let first = index - index % ENTRIES_PER_BLOCK;
        self.entries.resize(self.entries.len().max(first + ENTRIES_PER_BLOCK), Entry::default());
        self.entries[index] = entry.extend(directory, (end, base.0), sum);
        // Only a write of the whole block succeeds if the block is unreadable.
        let block = bytemuck::cast_slice(&self.entries[first..][..ENTRIES_PER_BLOCK]);
        let file = directory.open_writable(PATH, OpenMode::Write);
        ignore_disk_full(
            file.and_then(|file| file.write_at((first * size_of::<Entry>()) as u64, block)),
        )
    }
}

/// Covers more of the files that are full through `sealed`. The store must be complete and without
/// damage, so that all of those are durable.
pub(super) fn record_fingerprints(reader: &StoreReader, sealed: &CheckpointHeader) -> Result<()> {
    let (shared, index) = (&reader.shared, reader.get_index());
    let (directory, base) = (&shared.directory, index.base.number);
    let mut fingerprints = shared.fingerprints.lock();
    let keys =
        manifest_log::get_segment(base.next())..manifest_log::get_segment(sealed.number.next());
    let is_sealed = |file: &ManifestSegment| shared.manifests.is_sealed(file.0, base);
    fingerprints.extend_log(
        directory,
        (Log::Manifests, keys, base),
        |keys| keys.map(Segment),
        is_sealed,
    )?;

    if !may_deallocate_blocks(reader, &index.base, sealed) {
        let keys = chunk_log::get_next_segment(&index.base)..chunk_log::get_next_segment(sealed);
        let is_sealed = |file: &ChunkSegment| {
            Ok(shared.chunks.read_sealed_through(file.0, base)?.0 == u64::MAX)
        };
        fingerprints.extend_log(
            directory,
            (Log::Chunks, keys, base),
            |keys| keys.map(Segment),
            is_sealed,
        )?;
    }

    let Some(last) = index.runs.iter().nth_back(UNRECORDED_RUN_COUNT) else { return Ok(()) };
    let list_runs = |keys: Range<u64>| {
        let first = index.runs.partition_point(|run| run.span.first.0 < keys.start);
        index.runs[first..]
            .iter()
            .map(|run| run.span)
            .take_while(move |span| span.first.0 < keys.end)
    };
    let keys = base.next().0..last.span.first.next().0;
    fingerprints.extend_log(directory, (Log::Index, keys, base), list_runs, |span| {
        span.check_envelope(directory).map(|()| true)
    })
}

/// Returns `None` if one of `files` is missing.
fn hash_files<F: HistoryFile>(directory: &DataDirectory, files: &[F]) -> Result<Option<u64>> {
    let names = Vec::from_iter(files.iter().map(F::format_name));
    Ok(directory.read_versions(F::DIRECTORY, &names)?.map(|versions| {
        let hashes = names.iter().zip(versions).map(|file| hash_bytes(&encode(&file)));
        hashes.fold(0, u64::wrapping_add)
    }))
}

fn hash_bytes(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}
