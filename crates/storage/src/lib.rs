//! A node's durable state.
//!
//! [`open_store`] opens the certified ledger, which is the same on authorities and mirrors: one
//! [`StoreWriter`] adds verified data, and any number of [`StoreReader`]s answer from it. [`Wal`]
//! and [`StateFile`] hold an authority's own state, and [`EvidenceStore`] proofs of misbehavior.
//!
//! Every call blocks, and its result depends on no thread or clock. All I/O goes through a [`FileSystem`],
//! so the same code runs on a disk and in a seeded simulation.

mod anchor;
mod directory;
mod envelope;
mod eras;
mod error;
mod evidence;
pub mod file_system;
mod incident_log;
mod parallel;
mod record;
mod state_file;
mod store;
mod wal;

pub use anchor::Anchor;
pub use directory::DataDirectory;
pub use eras::EraStore;
pub use error::StorageError;
pub use evidence::{EvidenceStore, MAX_PROOFS_PER_OFFENDER, StoredEvidence};
pub use file_system::{
    CompletedSync, Corruption, DiskActivity, DiskFileSystem, DiskMonitor, Fault, FileIdentity,
    FileSystem, MemoryFileSystem, PendingOperation, TimedFileSystem,
};
pub use state_file::{StateFile, Stored};
pub use store::{
    Balances, Damage, FlushTarget, HistoryEntry, HistoryFiles, HistoryPage, LogWriter,
    MaintenanceStatus, OfflineStore, PageLimit, PastState, Payload, SavedUpdate, ServedChunk,
    StoreFlusher, StoreOptions, StoreReader, StoreWriter, UpdateLocation, UpdateLookup,
    UpdateSearch, inspect_store, open_inspected_store, open_store,
};
pub use wal::{Wal, WalRecord, WalRecovery};
