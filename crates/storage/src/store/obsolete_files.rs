//! Removal of pruned files off the writer's thread. One pruning can cover thousands of files, and the
//! removal of a large one takes tens of milliseconds. A start queues what an earlier process left.

use std::collections::BTreeSet;

use parking_lot::{Mutex, MutexGuard};

use crate::{DataDirectory, error::Result};

/// The writer removes up to this many files of one kind itself.
const MAX_IMMEDIATE_REMOVALS: usize = 16;

/// Only paths before the base of a store with a state are queued, so no later file takes one of them.
pub(super) struct ObsoleteFiles {
    directory: DataDirectory,
    /// A path leaves the set only after its removal.
    paths: Mutex<BTreeSet<String>>,
    /// Held during one removal.
    removal_lock: Mutex<()>,
}

impl ObsoleteFiles {
    pub(super) fn new(directory: &DataDirectory) -> Self {
        Self {
            directory: directory.clone(),
            paths: Mutex::default(),
            removal_lock: Mutex::default(),
        }
    }

    /// Removes `paths` now if they are few, and otherwise queues them.
    pub(super) fn add_paths(&self, paths: Vec<String>) -> Result<()> {
        if paths.len() <= MAX_IMMEDIATE_REMOVALS {
            return paths.iter().try_for_each(|path| self.directory.remove_file(path));
        }
        self.paths.lock().extend(paths);
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.paths.lock().is_empty()
    }

    /// Removes queued files while `condition` holds.
    pub(super) fn remove_while(&self, mut condition: impl FnMut() -> bool) -> Result<()> {
        while !self.is_empty() && condition() {
            let removal_guard = self.removal_lock.lock();
            let Some(path) = self.paths.lock().first().cloned() else { break };
            self.directory.remove_file(&path)?;
            self.paths.lock().remove(&path);
            MutexGuard::unlock_fair(removal_guard);
        }
        Ok(())
    }
}
