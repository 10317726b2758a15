//! The set of run files. A file's name states what it covers, so a start opens none of them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{
    ExecutedCheckpoint,
    run::{LENGTH_BYTES, OpenRun, RunMetadata, read_metadata, write_run_file},
};
use crate::{
    DataDirectory, StorageError,
    directory::{Caching, Replacement, SyncQueue},
    error::{Result, skip_unavailable},
    store::{
        cache::Cache,
        history_files::{HistoryFile, Listing},
    },
};

pub(crate) const DIRECTORY: &str = "index";
const SUFFIX: &str = ".run";
const METADATA_CACHE_BYTES: usize = 32 << 20;

/// Consecutive checkpoints, and bounds on their timestamps. All four bounds are inclusive.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunSpan {
    pub(crate) first: CheckpointNumber,
    pub(crate) last: CheckpointNumber,
    pub(super) min_timestamp_ms: u64,
    pub(crate) max_timestamp_ms: u64,
}

impl RunSpan {
    pub(super) fn format_path(&self) -> String {
        format!("{DIRECTORY}/{}", self.format_name())
    }

    fn get_end(&self) -> (CheckpointNumber, u64) {
        (self.last, self.max_timestamp_ms)
    }
}

impl HistoryFile for RunSpan {
    const DIRECTORY: &str = DIRECTORY;

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(SUFFIX)?.splitn(4, '-');
        let mut parse_field = || fields.next()?.parse().ok();
        Some(Self {
            first: CheckpointNumber(parse_field()?),
            last: CheckpointNumber(parse_field()?),
            min_timestamp_ms: parse_field()?,
            max_timestamp_ms: parse_field()?,
        })
    }

    fn format_name(&self) -> String {
        let Self { first, last, min_timestamp_ms, max_timestamp_ms } = self;
        format!("{first:012}-{last:012}-{min_timestamp_ms}-{max_timestamp_ms}{SUFFIX}")
    }

    fn get_key(&self) -> u64 {
        self.first.0
    }

    fn check_envelope(&self, directory: &DataDirectory) -> Result<()> {
        if let Some(file) = directory.open_readable(&self.format_path())?
            && !directory.has_own_envelope(&file, LENGTH_BYTES)?
        {
            read_metadata(directory, *self, &file)?;
        }
        Ok(())
    }
}

/// A part of the index that is on disk, or should be.
pub(crate) struct Run {
    pub(crate) span: RunSpan,
    is_damaged: AtomicBool,
}

impl Run {
    fn new(span: RunSpan, is_damaged: bool) -> Arc<Self> {
        Arc::new(Self { span, is_damaged: AtomicBool::new(is_damaged) })
    }

    /// Returns a damaged run for the checkpoints after `previous` through `last`, if there are any.
    fn find_gap(
        (previous, min_timestamp_ms): (CheckpointNumber, u64),
        last: CheckpointNumber,
        max_timestamp_ms: u64,
    ) -> Option<Arc<Self>> {
        let first = previous.next();
        (first <= last)
            .then(|| Self::new(RunSpan { first, last, min_timestamp_ms, max_timestamp_ms }, true))
    }

    /// Returns what is still missing of this damaged run after its first part is `rebuilt`.
    pub(crate) fn find_remainder(&self, rebuilt: &Arc<Self>) -> Option<Arc<Self>> {
        Self::find_gap(rebuilt.span.get_end(), self.span.last, self.span.max_timestamp_ms)
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Marks the run for rebuilding and returns the error for the read that found the damage.
    pub(super) fn report_damage(&self) -> StorageError {
        self.is_damaged.store(true, Ordering::Relaxed);
        StorageError::Unavailable { part: "history index", number: self.span.first }
    }
}

pub(crate) struct RunFiles {
    directory: DataDirectory,
    metadata: Cache<RunSpan, Arc<RunMetadata>>,
    /// Files that extend beyond the snapshot, until the replay reaches them.
    unreplayed: Mutex<Vec<RunSpan>>,
    /// Files whose balances no state root has confirmed yet.
    uninstalled: Mutex<BTreeMap<RunSpan, Replacement>>,
    /// A reader with an earlier view of the index may still ask for runs through this checkpoint.
    removed_through: Mutex<CheckpointNumber>,
    pub(crate) sync_queue: SyncQueue,
}

impl RunFiles {
    pub(crate) fn open(directory: &DataDirectory, listing: &Listing<RunSpan>) -> Result<Self> {
        listing.open_directory(directory)?;
        Ok(Self {
            directory: directory.clone(),
            metadata: Cache::new(METADATA_CACHE_BYTES),
            unreplayed: Mutex::default(),
            uninstalled: Mutex::default(),
            removed_through: Mutex::default(),
            sync_queue: SyncQueue::default(),
        })
    }

    /// Returns runs that cover exactly the checkpoints after `base` through `snapshot`, with
    /// damaged ones in place of missing files. `spans` are those of all files, in order.
    pub(crate) fn list_runs(
        &self,
        base: &CheckpointHeader,
        snapshot: &CheckpointHeader,
        mut spans: Vec<RunSpan>,
    ) -> Result<Vec<Arc<Run>>> {
        *self.removed_through.lock() = base.number;
        let unreplayed = spans.extract_if(.., |span| span.last > snapshot.number).collect();
        let (mut runs, mut end) = (Vec::new(), (base.number, base.timestamp_ms));
        // Pruned runs are left to `release_through`.
        for span in spans.into_iter().filter(|span| span.last > base.number) {
            if span.first <= end.0 {
                self.directory.remove_file(&span.format_path())?;
                continue;
            }
            runs.extend(Run::find_gap(end, span.first.previous(), span.min_timestamp_ms));
            runs.push(Run::new(span, false));
            end = span.get_end();
        }
        runs.extend(Run::find_gap(end, snapshot.number, snapshot.timestamp_ms));
        *self.unreplayed.lock() = unreplayed;
        Ok(runs)
    }

    /// Writes the run of `checkpoints`, which is readable after [`Self::install_runs`]. It reuses an
    /// intact file of an earlier process, so that a restart reaches its former watermark without
    /// sorting, and on a full disk too.
    pub(crate) fn write_run(
        &self,
        checkpoints: &[Arc<ExecutedCheckpoint>],
        last_header: &CheckpointHeader,
        caching: Caching,
    ) -> Result<Arc<Run>> {
        let (first, last) = (&checkpoints[0], &checkpoints[checkpoints.len() - 1]);
        let span = RunSpan {
            first: first.number,
            last: last.number,
            min_timestamp_ms: first.timestamp_ms,
            max_timestamp_ms: last.timestamp_ms,
        };
        let run = Run::new(span, false);
        let mut is_on_disk = false;
        for earlier in self.unreplayed.lock().extract_if(.., |other| other.first <= span.last) {
            if earlier == span && skip_unavailable(self.verify_run(&run))?.is_some() {
                is_on_disk = true;
            } else {
                self.directory.remove_file(&earlier.format_path())?;
            }
        }
        if !is_on_disk {
            self.uninstalled.lock().remove(&span);
            let replacement =
                write_run_file(&self.directory, span, checkpoints, last_header, caching)?;
            self.sync_queue.push_file(replacement.file.clone());
            self.uninstalled.lock().insert(span, replacement);
        }
        Ok(Run::new(span, false))
    }

    /// Makes the written runs through checkpoint `last` durable. A later process trusts them, so
    /// check the state root of `last` first.
    pub(crate) fn install_runs(&self, last: CheckpointNumber) -> Result<()> {
        let mut uninstalled = self.uninstalled.lock();
        if uninstalled.is_empty() {
            return Ok(());
        }
        self.sync_queue.sync_files()?;
        // A lost file is damage, which the first read of its run reports.
        for (_, replacement) in uninstalled.iter().filter(|(span, _)| span.last <= last) {
            replacement.rename_if_present()?;
        }
        self.directory.sync_directory(DIRECTORY)?;
        uninstalled.retain(|span, _| span.last > last);
        Ok(())
    }

    /// Returns the latest timestamp that the name of a file states, or 0.
    pub(crate) fn find_max_timestamp(&self) -> Result<u64> {
        let names = self.directory.list_directory(DIRECTORY)?;
        let spans = names.iter().filter_map(|name| RunSpan::parse_name(name));
        Ok(spans.map(|span| span.max_timestamp_ms).max().unwrap_or(0))
    }

    /// Returns the paths of the runs through `base`, whose absence is no damage from now on.
    pub(crate) fn release_through(&self, base: CheckpointNumber) -> Result<Vec<String>> {
        *self.removed_through.lock() = base;
        let names = self.directory.list_directory(DIRECTORY)?;
        let spans = names.iter().filter_map(|name| RunSpan::parse_name(name));
        Ok(spans.filter(|span| span.last <= base).map(|span| span.format_path()).collect())
    }

    pub(crate) fn remove_run(&self, run: &Run) -> Result<()> {
        self.directory.remove_file(&run.span.format_path())
    }

    pub(super) fn open_run<'a>(&self, run: &'a Run) -> Result<OpenRun<'a>> {
        let Some(file) = self.directory.open_readable(&run.span.format_path())? else {
            let through = *self.removed_through.lock();
            let is_pruned = run.span.last <= through;
            return Err(if is_pruned {
                StorageError::Pruned { through }
            } else {
                run.report_damage()
            });
        };
        if let Some(metadata) = self.metadata.get(run.span) {
            return Ok(OpenRun { run, file, metadata });
        }
        let metadata = Arc::new(
            read_metadata(&self.directory, run.span, &file)?.ok_or_else(|| run.report_damage())?,
        );
        self.metadata.insert(run.span, metadata.clone(), metadata.end_offset as usize);
        Ok(OpenRun { run, file, metadata })
    }

    /// Sets each of `balances` that `run` changes after checkpoint `number` to its value at `number`.
    /// They belong to consecutive accounts from `first_account` on.
    pub(crate) fn revert_balances(
        &self,
        run: &Run,
        number: CheckpointNumber,
        first_account: u64,
        balances: &mut [u64],
    ) -> Result<()> {
        self.open_run(run)?.revert_balances(number, first_account, balances)
    }

    /// Reads and verifies the whole file of `run`.
    pub(crate) fn verify_run(&self, run: &Run) -> Result<()> {
        self.metadata.remove(run.span);
        self.open_run(run)?.verify_blocks()
    }
}
