//! The certified ledger on disk.
//!
//! The manifest log and the chunk log are the only source of truth. Snapshots and the history
//! index derive from them, and a start reads no stored watermark: it loads a snapshot and
//! executes whatever the logs still prove. It then checks that they hold the earlier history too.

mod base_state;
mod cache;
mod chunk_log;
mod commit_marker;
mod completeness;
mod damage;
mod fingerprints;
mod flusher;
mod history;
mod history_files;
mod index;
mod lone_updates;
mod manifest_log;
mod obsolete_files;
mod offline;
mod past_state;
mod proofs;
mod pruning;
mod reader;
mod rebuild;
mod replay;
mod restore;
mod scrub;
mod scrub_reads;
mod segment_cache;
mod skip;
mod snapshot;
mod space;
mod stateless;
mod unsynced_segments;
mod writer;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

pub use chunk_log::ServedChunk;
pub use damage::Damage;
pub use flusher::{FlushTarget, StoreFlusher};
pub use history::{HistoryEntry, HistoryPage, PageLimit, SavedUpdate, UpdateSearch};
pub use history_files::HistoryFiles;
pub use index::{UpdateLocation, UpdateLookup};
pub use offline::{OfflineStore, Payload};
use parking_lot::Mutex;
pub use past_state::PastState;
use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Genesis};
pub use reader::{Balances, StoreReader};
pub use writer::{LogWriter, MaintenanceStatus, StoreWriter};

use self::{
    chunk_log::ChunkLog,
    commit_marker::CommitMarker,
    damage::DamageReports,
    fingerprints::Fingerprints,
    index::{IndexView, RunFiles},
    manifest_log::ManifestLog,
    obsolete_files::ObsoleteFiles,
    pruning::PruningLimit,
    scrub_reads::BackgroundScrub,
    snapshot::{Published, PublishedLock, SnapshotWriter, Snapshots, StoreEditor},
};
use crate::{DataDirectory, StorageError, error::Result};

/// Settings that can change between starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// The log bytes that one index run covers, where each checkpoint counts as 32 KiB more than
    /// its chunks; at most 1 GiB. It also bounds the index in memory.
    pub run_byte_count: u64,
    /// Prunes history that is this much older than the last stored checkpoint. `None` keeps all.
    pub retention_ms: Option<u64>,
    /// No history is removed beyond the limit that [`StoreReader::set_pruning_limit`] sets.
    pub has_archive: bool,
    /// The size of the cache of recently written and read chunks.
    pub chunk_cache_byte_count: usize,
    /// The memory for chunks on their way through the store: a third for decoded chunks that await
    /// execution, and the rest for the caller's queue of chunks to write.
    pub pipeline_byte_count: usize,
    /// Whether the scrub hashes every chunk. Otherwise it hashes only those that fail their CRC, which
    /// costs a fifth as much, but a peer that served a chunk can choose one damaged form that passes.
    pub is_scrub_by_digest: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            run_byte_count: 128 << 20,
            retention_ms: None,
            has_archive: false,
            chunk_cache_byte_count: 8 << 20,
            pipeline_byte_count: 384 << 20,
            is_scrub_by_digest: false,
        }
    }
}

impl StoreOptions {
    fn get_decoded_byte_limit(&self) -> usize {
        self.pipeline_byte_count / 3
    }
}

/// What the writer and the readers share.
struct Shared {
    directory: DataDirectory,
    genesis: Genesis,
    options: StoreOptions,
    manifests: ManifestLog,
    chunks: ChunkLog,
    run_files: RunFiles,
    snapshots: Snapshots,
    snapshot_writer: SnapshotWriter,
    obsolete_files: ObsoleteFiles,
    fingerprints: Mutex<Fingerprints>,
    pruning_limit: PruningLimit,
    damage: DamageReports,
    background_scrub: BackgroundScrub,
    has_flusher_thread: AtomicBool,
    published: PublishedLock,
}

impl Shared {
    /// See [`StoreFlusher::take_over_slow_work`].
    fn has_flusher_thread(&self) -> bool {
        self.has_flusher_thread.load(Ordering::Relaxed)
    }

    /// Dates the end of the files by the manifest of `last`, or by the index if that is later.
    fn find_end_timestamp(&self, last: CheckpointNumber) -> Result<u64> {
        let entry = self.manifests.read_entry(last)?;
        let manifest_ms = entry.map_or(0, |entry| entry.manifest.header.timestamp_ms);
        Ok(manifest_ms.max(self.run_files.find_max_timestamp()?))
    }

    fn sync_logs(&self) -> Result<()> {
        let repair_count = self.damage.count_unsynced_repairs();
        self.chunks.sync()?;
        self.manifests.sync()?;
        self.damage.mark_repairs_synced(repair_count);
        Ok(())
    }

    /// Like [`Self::sync_logs`], but leaves the chunk segments after `last` unless a repair waits.
    fn sync_logs_through(&self, last: &CheckpointHeader) -> Result<()> {
        if self.damage.count_unsynced_repairs() > 0 {
            return self.sync_logs();
        }
        self.chunks.sync_through(last)?;
        self.manifests.sync()
    }

    fn has_unsynced_logs(&self) -> bool {
        self.chunks.has_unsynced()
            || self.manifests.has_unsynced()
            || self.damage.count_unsynced_repairs() > 0
    }
}

/// Lists the store in `directory`, and fails if any file is of another ledger or format version. It
/// writes nothing, whereas [`open_store`] also removes files.
pub fn inspect_store(directory: &DataDirectory) -> Result<HistoryFiles> {
    directory.check_envelope(commit_marker::PATH)?;
    directory.check_envelopes(snapshot::DIRECTORY)?;
    let files = HistoryFiles::scan(directory)?;
    files.check_envelopes(directory).map(|()| files)
}

/// Opens the store in `directory`, whether it is empty, intact or damaged.
///
/// `load_genesis_balances` is called only when no snapshot can be used: on a young ledger, after
/// damage to the snapshots, and to rebuild an old part of the index.
pub fn open_store(
    directory: &DataDirectory,
    genesis: &Genesis,
    load_genesis_balances: impl Fn() -> io::Result<Vec<u64>> + Send + Sync + 'static,
    options: StoreOptions,
) -> Result<(StoreWriter, StoreReader)> {
    let files = HistoryFiles::scan(directory)?;
    open_inspected_store(directory, files, genesis, load_genesis_balances, options)
}

/// Like [`open_store`], without listing again. No file may have changed since [`inspect_store`].
pub fn open_inspected_store(
    directory: &DataDirectory,
    files: HistoryFiles,
    genesis: &Genesis,
    load_genesis_balances: impl Fn() -> io::Result<Vec<u64>> + Send + Sync + 'static,
    options: StoreOptions,
) -> Result<(StoreWriter, StoreReader)> {
    let (snapshots, base, replay) =
        Snapshots::open(directory, genesis, Box::new(load_genesis_balances))?;
    let stateless_base = (replay.header.number < base.number).then_some(base);
    if stateless_base.is_some() && options.has_archive {
        // Such a store continues only by discarding history, which may not be archived.
        return Err(StorageError::StateLost { through: base.number });
    }
    let (base, manifests) = if stateless_base.is_some() {
        tracing::warn!("every snapshot of a pruned store is damaged; starting without a state");
        (replay.header, ManifestLog::open_empty(directory)?)
    } else {
        (base, ManifestLog::open(directory, replay.header.number)?)
    };
    let has_pruned_files = files.has_files_through(&base);
    let run_files = RunFiles::open(directory, &files.runs)?;
    let runs = run_files.list_runs(&base, &replay.header, files.runs.files)?;
    let index =
        Arc::new(IndexView { base, header: replay.header, runs: runs.into(), recent: Vec::new() });
    let shared = Arc::new(Shared {
        directory: directory.clone(),
        genesis: genesis.clone(),
        options,
        manifests,
        chunks: ChunkLog::open(
            directory,
            &files.chunks,
            &replay.header,
            options.chunk_cache_byte_count,
        )?,
        run_files,
        snapshots,
        snapshot_writer: SnapshotWriter::default(),
        obsolete_files: ObsoleteFiles::new(directory),
        fingerprints: Mutex::new(files.fingerprints),
        pruning_limit: PruningLimit::new(options),
        damage: DamageReports::default(),
        background_scrub: BackgroundScrub::default(),
        has_flusher_thread: AtomicBool::new(false),
        // No reader exists before the recovery has published the state.
        published: PublishedLock::new(Published {
            state: Arc::new(LedgerState::without_accounts(genesis)),
            index,
        }),
    });
    directory.restore_identity()?;
    let reader = StoreReader { shared };
    // A removal lists every directory again, which takes seconds after a year.
    match has_pruned_files {
        true => pruning::remove_history_through(&reader, base)?,
        false => space::deallocate_pruned_blocks(&reader, &base)?,
    }
    // After damage, chunks that follow an incomplete checkpoint may be stored ones.
    if stateless_base.is_none() && !options.has_archive {
        space::remove_chunks_written_ahead(&reader)?;
    }
    let marker = CommitMarker::read(directory)?;
    let mut writer = StoreWriter::new(
        reader.clone(),
        LogWriter::new(reader.clone()),
        replay,
        marker,
        stateless_base,
    );
    writer.recover()?;
    Ok((writer, reader))
}
