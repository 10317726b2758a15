//! Storage under power loss, full disks and damaged files, checked against a naive model.

mod base_damage;
mod copies;
mod crashes;
mod damage;
mod directory;
mod evidence;
mod history;
mod hung_writes;
mod index_rebuilds;
mod legacy_root;
mod lone_updates;
mod long_history;
mod node;
mod observed;
mod obsolete_files;
mod old_balances;
mod oracle;
mod pipeline;
mod pruning;
mod repairs;
mod retention_changes;
mod rotations;
mod skipping;
mod snapshot_downloads;
mod store;
mod wal;

use std::sync::Arc;

use quorumsync_storage::{Corruption, DataDirectory, MemoryFileSystem, StorageError};
use quorumsync_types::LedgerId;

type Result<T> = std::result::Result<T, StorageError>;

const ALL_CORRUPTIONS: [Corruption; 4] =
    [Corruption::Flip, Corruption::Truncate, Corruption::Delete, Corruption::UnreadableBlock];
/// The corruptions that fail no write, and so never stop a running node.
const CORRUPTIONS: [Corruption; 3] = [Corruption::Flip, Corruption::Truncate, Corruption::Delete];

fn open_directory(disk: &MemoryFileSystem, ledger_id: LedgerId) -> Result<DataDirectory> {
    DataDirectory::open(Arc::new(disk.clone()), ledger_id)
}
