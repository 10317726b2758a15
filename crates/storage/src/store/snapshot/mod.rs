//! Copies of the ledger state from which a replay can start.
//!
//! A store's history starts after its *base*: genesis, or after pruning the snapshot whose name
//! ends in `.base`. A rename therefore prunes atomically, and on a full disk too. Where no
//! snapshot was kept, the base is a header without a state, which is used like a damaged snapshot.
//! The name alone decides where history starts, since the content can be restored.

mod downloads;
mod editor;
mod file;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeBounds,
    sync::Arc,
};

pub(super) use editor::{Published, PublishedLock, StoreEditor};
pub(super) use file::{SnapshotFile, SnapshotScan};
use parking_lot::Mutex;
use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Genesis, KeyColumns, SnapshotPart, compute_column_lengths,
};
pub(super) use writer::SnapshotWriter;

use self::downloads::Downloads;
use super::{
    StoreOptions,
    commit_marker::CommitMarker,
    replay::{MAX_RUN_BYTES, Replay, get_replay_cost},
};
use crate::{
    DataDirectory, StorageError,
    directory::{format_numbered_path, parse_numbered_names},
    error::{Result, ignore_disk_full},
};

pub(super) const DIRECTORY: &str = "snapshots";
const EXTENSION: &str = "snapshot";
const BASE_EXTENSION: &str = "base";
/// Log bytes per snapshot byte. It trades write bandwidth against the replay at a restart.
const LOG_TO_SNAPSHOT_RATIO: u64 = 8;
/// A start replays this much in under a second, so a large state has a lower ratio.
const MAX_INTERVAL_BYTES: u64 = 1 << 30;
/// Beyond `MAX_INTERVAL_BYTES`, this keeps the snapshots to a third of the written bytes.
const MIN_LOG_TO_SNAPSHOT_RATIO: u64 = 2;
/// Pruning ends at a snapshot, so this many are kept per retention period.
pub(super) const SNAPSHOTS_PER_RETENTION: u64 = 8;
/// The least number of index runs per history interval. Each interval keeps one snapshot.
const RUNS_PER_HISTORY_INTERVAL: u64 = 64;
/// The least log bytes of a history interval per snapshot byte.
const HISTORY_INTERVAL_TO_SNAPSHOT_RATIO: u64 = 256;
/// The first request for a snapshot hashes all of it, so peers may ask only for the newest ones.
const MAX_SERVED_SNAPSHOTS: usize = 12;

type BalanceLoader = Box<dyn Fn() -> io::Result<Vec<u64>> + Send + Sync>;

/// The set changes only through a [`StoreEditor`], or when the scheduled snapshot is written.
pub(super) struct Snapshots {
    directory: DataDirectory,
    genesis: Genesis,
    load_genesis_balances: BalanceLoader,
    files: Mutex<BTreeMap<CheckpointNumber, Arc<SnapshotFile>>>,
    pub(super) downloads: Downloads,
}

impl Snapshots {
    /// Returns the set, and the number of the base if the store is pruned. It changes no snapshot.
    pub(super) fn scan_directory(
        directory: &DataDirectory,
        genesis: &Genesis,
        load_genesis_balances: BalanceLoader,
    ) -> Result<(Self, Option<CheckpointNumber>)> {
        let names = directory.list_directory(DIRECTORY)?;
        let pruned_through = find_base_number(directory, &names)?;
        let mut files = BTreeMap::new();
        for extension in [EXTENSION, BASE_EXTENSION] {
            for number in parse_numbered_names(&names, extension) {
                let file = SnapshotFile::open(
                    directory,
                    genesis,
                    &format_numbered_path(DIRECTORY, number, extension),
                )?;
                let file = file.filter(|file| {
                    file.header.number.0 == number && Some(number) >= pruned_through
                });
                files.extend(file.map(|file| (file.header.number, Arc::new(file))));
            }
        }
        let (directory, files) = (directory.clone(), Mutex::new(files));
        let snapshots = Self {
            directory,
            genesis: genesis.clone(),
            load_genesis_balances,
            files,
            downloads: Downloads::default(),
        };
        Ok((snapshots, pruned_through.map(CheckpointNumber)))
    }

    /// Returns the set, the base, and the newest intact state. That state is genesis, and so precedes
    /// the base, if a pruned store has no intact snapshot.
    pub(super) fn open(
        directory: &DataDirectory,
        genesis: &Genesis,
        load_genesis_balances: BalanceLoader,
    ) -> Result<(Self, CheckpointHeader, Replay)> {
        let (snapshots, pruned_through) =
            Self::scan_directory(directory, genesis, load_genesis_balances)?;
        let mut newest = snapshots.load_newest(..)?;
        if newest.is_none() && pruned_through.is_some() {
            newest = snapshots.load_newest_legacy()?;
        }
        // Loading genesis can refuse the start, so it precedes every write.
        let replay = newest.map_or_else(|| snapshots.load_genesis(), Ok)?;
        directory.open_subdirectory(DIRECTORY)?;
        let Some(number) = pruned_through else {
            return Ok((snapshots, genesis.to_header(), replay));
        };
        let create_placeholder = || {
            let header = CheckpointHeader { number, ..genesis.to_header() };
            let file = snapshots.create_handle(header, BASE_EXTENSION);
            file.report_damage();
            file
        };
        let file = snapshots.files.lock().entry(number).or_insert_with(create_placeholder).clone();
        let base = snapshots.set_base(&file)?;
        Ok((snapshots, base, replay))
    }

    /// Lists the snapshots within `numbers`, oldest first.
    pub(super) fn list_files(
        &self,
        numbers: impl RangeBounds<CheckpointNumber>,
    ) -> Vec<Arc<SnapshotFile>> {
        self.files.lock().range(numbers).map(|(_, file)| file.clone()).collect()
    }

    /// Lists the snapshots that peers may download, newest first.
    pub(super) fn list_served_files(&self) -> Vec<Arc<SnapshotFile>> {
        self.files.lock().values().rev().take(MAX_SERVED_SNAPSHOTS).cloned().collect()
    }

    /// Returns the first undamaged snapshot from `first` on, if it precedes `last` by a history
    /// interval. A later one would save too few index lookups to pay for its verification.
    pub(super) fn find_search_end(
        &self,
        first: CheckpointNumber,
        last: &CheckpointHeader,
        options: StoreOptions,
    ) -> Option<Arc<SnapshotFile>> {
        let file = self.files.lock().range(first..).find(|(_, file)| !file.is_damaged())?.1.clone();
        let interval_bytes = self.compute_history_interval_bytes(&file.header, options);
        (get_replay_cost(&file.header) + interval_bytes <= get_replay_cost(last)).then_some(file)
    }

    /// Returns `None` unless the snapshot at `number` is served or retained, and `part` is intact.
    pub(super) fn read_part(
        &self,
        number: CheckpointNumber,
        part: SnapshotPart,
    ) -> Result<Option<Vec<u8>>> {
        // A snapshot is retained before it leaves `files`, so this order cannot miss it.
        let held = self.list_served_files().into_iter().find(|file| file.header.number == number);
        let Some(file) = held.or_else(|| self.downloads.find_retained(number)) else {
            return Ok(None);
        };
        Ok(file.read_part(&self.genesis, part)?.inspect(|_| self.downloads.record_request(number)))
    }

    /// Loads the newest intact snapshot within `numbers`.
    pub(super) fn load_newest(
        &self,
        numbers: impl RangeBounds<CheckpointNumber>,
    ) -> Result<Option<Replay>> {
        for file in self.list_files(numbers).iter().rev().filter(|file| !file.is_damaged()) {
            match file.load_state(&self.genesis)? {
                None => file.report_damage(),
                replay => return Ok(replay),
            }
        }
        Ok(None)
    }

    /// Loads the newest snapshot that matches a legacy root. It still counts as damaged, since its
    /// first 2,048 balances are unconfirmed.
    fn load_newest_legacy(&self) -> Result<Option<Replay>> {
        self.load_first_match(self.list_files(..).iter().rev())
    }

    /// Loads the oldest snapshot that matches a complete or a legacy root.
    pub(super) fn load_oldest(&self) -> Result<Option<Replay>> {
        self.load_first_match(self.list_files(..).iter())
    }

    fn load_first_match<'a>(
        &self,
        mut files: impl Iterator<Item = &'a Arc<SnapshotFile>>,
    ) -> Result<Option<Replay>> {
        files.find_map(|file| file.load_legacy_state(&self.genesis).transpose()).transpose()
    }

    /// Frees the columns of all snapshots. The change is not durable.
    pub(super) fn discard_states(&self) -> Result<()> {
        self.list_files(..).iter().try_for_each(|file| file.discard_columns())
    }

    pub(super) fn load_genesis(&self) -> Result<Replay> {
        let header = self.genesis.to_header();
        let balances = (self.load_genesis_balances)().map_err(StorageError::Genesis)?;
        Ok(Replay::new(
            header,
            LedgerState::from_columns(&self.genesis, &header, balances, KeyColumns::default())?,
        ))
    }

    /// Returns the least replay cost between a snapshot and the next one, at `header`.
    pub(super) fn compute_interval_bytes(&self, header: &CheckpointHeader) -> u64 {
        let state_bytes = compute_state_bytes(&self.genesis, header);
        MAX_INTERVAL_BYTES
            .clamp(MIN_LOG_TO_SNAPSHOT_RATIO * state_bytes, LOG_TO_SNAPSHOT_RATIO * state_bytes)
    }

    /// Returns the replay cost of a history interval at `header`. It is a power of two, so that a
    /// growing state moves no earlier boundary.
    fn compute_history_interval_bytes(
        &self,
        header: &CheckpointHeader,
        options: StoreOptions,
    ) -> u64 {
        let run_bytes = options.run_byte_count.clamp(1, MAX_RUN_BYTES);
        let state_bytes = compute_state_bytes(&self.genesis, header);
        (RUNS_PER_HISTORY_INTERVAL * run_bytes)
            .max(HISTORY_INTERVAL_TO_SNAPSHOT_RATIO * state_bytes)
            .next_power_of_two()
    }

    /// Returns the header of the state from which a start would replay.
    fn get_restart_header(&self) -> CheckpointHeader {
        let newest = self.list_files(..).into_iter().rfind(|file| !file.is_damaged());
        newest.map_or_else(|| self.genesis.to_header(), |file| file.header)
    }

    /// Removes the snapshots that neither pruning nor history needs, except those at `newest`.
    fn remove_superseded(
        &self,
        newest: [CheckpointNumber; 2],
        options: StoreOptions,
    ) -> Result<()> {
        let mut retained = BTreeSet::from_iter(self.list_pruning_points(options));
        retained.extend(self.list_history_points(options));
        retained.extend(newest);
        self.remove_files(|number| !retained.contains(&number))
    }

    fn set_base(&self, file: &SnapshotFile) -> Result<CheckpointHeader> {
        file.rename_file(format_numbered_path(DIRECTORY, file.header.number.0, BASE_EXTENSION))?;
        self.remove_files(|number| number < file.header.number)?;
        Ok(file.header)
    }

    fn write_header_base(&self, header: CheckpointHeader) -> Result<()> {
        let base = self.create_handle(header, BASE_EXTENSION);
        base.write_header()?;
        self.files.lock().insert(header.number, base.clone());
        self.set_base(&base).map(drop)
    }

    /// Writes the base again with its lost `header`, and with its state if that is intact.
    fn restore_base(&self, header: CheckpointHeader) -> Result<()> {
        let file = self.create_handle(header, BASE_EXTENSION);
        let result = match file.load_state(&self.genesis)? {
            Some(replay) => file.write_state(&replay.state).inspect_err(|_| file.report_damage()),
            None => file.write_header(),
        };
        self.files.lock().insert(header.number, file);
        ignore_disk_full(result)
    }

    /// Lists the base, and the first undamaged snapshot of each fraction of the retention period.
    /// Without a period, a pruned store keeps its oldest state, from which its history is replayed.
    fn list_pruning_points(&self, options: StoreOptions) -> Vec<CheckpointNumber> {
        let get_interval = |file: &SnapshotFile| {
            Some(
                file.header.timestamp_ms / (options.retention_ms? / SNAPSHOTS_PER_RETENTION).max(1),
            )
        };
        let mut files = self.list_files(..);
        let base = files.iter().find(|file| file.get_path().ends_with(BASE_EXTENSION)).cloned();
        files.retain(|file| {
            (options.retention_ms.is_some() || base.is_some()) && !file.is_damaged()
        });
        files.dedup_by_key(|file| get_interval(file));
        files.iter().chain(&base).map(|file| file.header.number).collect()
    }

    /// Lists the first undamaged snapshot of each history interval but the one that starts at
    /// genesis. They bound the search for an earlier balance.
    fn list_history_points(&self, options: StoreOptions) -> Vec<CheckpointNumber> {
        let compute_interval_start = |file: &SnapshotFile| {
            let cost = get_replay_cost(&file.header);
            cost - cost % self.compute_history_interval_bytes(&file.header, options)
        };
        let mut files = self.list_files(..);
        files.retain(|file| !file.is_damaged() && compute_interval_start(file) > 0);
        files.dedup_by_key(|file| compute_interval_start(file));
        files.iter().map(|file| file.header.number).collect()
    }

    fn write_file(
        &self,
        header: CheckpointHeader,
        state: &LedgerState,
        extension: &str,
    ) -> Result<()> {
        self.add_file(header, extension, |file| file.write_state(state))
    }

    fn add_file(
        &self,
        header: CheckpointHeader,
        extension: &str,
        write: impl FnOnce(&SnapshotFile) -> Result<()>,
    ) -> Result<()> {
        let file = self.create_handle(header, extension);
        write(&file)?;
        self.files.lock().insert(header.number, file);
        Ok(())
    }

    fn create_handle(&self, header: CheckpointHeader, extension: &str) -> Arc<SnapshotFile> {
        let path = format_numbered_path(DIRECTORY, header.number.0, extension);
        Arc::new(SnapshotFile::new(&self.directory, &self.genesis, path, header))
    }

    fn remove_files(&self, is_obsolete: impl Fn(CheckpointNumber) -> bool) -> Result<()> {
        for file in self.list_files(..).iter().rev().filter(|file| is_obsolete(file.header.number))
        {
            self.downloads.retain_if_requested(file)?;
        }
        self.files.lock().retain(|&number, _| !is_obsolete(number));
        [EXTENSION, BASE_EXTENSION].into_iter().try_for_each(|extension| {
            self.directory.remove_numbered_files(DIRECTORY, extension, |number| {
                is_obsolete(CheckpointNumber(number))
            })
        })
    }
}

/// Returns the number of the base among the file `names` of [`DIRECTORY`], or else the one in the
/// commit marker; `None` if the store is not pruned.
pub(super) fn find_base_number(directory: &DataDirectory, names: &[String]) -> Result<Option<u64>> {
    match parse_numbered_names(names, BASE_EXTENSION).pop() {
        None => Ok(Some(CommitMarker::read(directory)?.pruned_through.0).filter(|&base| base > 0)),
        number => Ok(number),
    }
}

/// Returns the size of the columns of a snapshot at `header`.
pub(super) fn compute_state_bytes(genesis: &Genesis, header: &CheckpointHeader) -> u64 {
    compute_column_lengths(genesis.account_count, header).iter().sum::<usize>() as u64
}
