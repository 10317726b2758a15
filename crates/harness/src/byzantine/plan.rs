//! What the harness tells a Byzantine node, and what the node reports back.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use quorumsync_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ActionCounts;
use crate::ledger_spec::LedgerSpec;
use crate::scenario::BehaviorWindow;

/// The content of the file given to `byzantine-node --plan`. It is the same at every restart.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ByzantinePlan {
    /// This node, and with it its role.
    pub node: NodeId,
    pub ledger: LedgerSpec,
    pub windows: Vec<BehaviorWindow>,
    /// The other Byzantine nodes.
    pub colluders: Vec<NodeId>,
    /// Appears once the load's start is known, and holds that time in Unix milliseconds.
    pub load_start_file: PathBuf,
    /// Where the node keeps its [`ActionCounts`], across restarts too.
    pub action_counts_file: PathBuf,
}

impl ByzantinePlan {
    /// Time zero of `windows`, or `None` while it is unknown.
    pub fn read_load_start_unix_ms(&self) -> Option<u64> {
        read_json(&self.load_start_file).ok()
    }

    /// The counts are zero until the node first writes them.
    pub fn read_action_counts(&self) -> ActionCounts {
        read_json(&self.action_counts_file).unwrap_or_default()
    }

    pub fn write_action_counts(&self, counts: &ActionCounts) -> io::Result<()> {
        write_json(&self.action_counts_file, counts)
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&std::fs::read(path)?)?)
}

/// Replaces `path` atomically, so that another process never reads a partial value.
pub fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    file.persist(path)?;
    Ok(())
}
