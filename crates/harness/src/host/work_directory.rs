//! The directory that holds a run's files on one host.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::disk::clear_directory;

/// The harness owns, and replaces, only the subdirectory `cluster` and its own reports.
pub struct WorkDirectory {
    pub path: PathBuf,
    /// Locked while the harness runs. Once the set-up is durable, it holds the run's identity.
    lock_file: File,
    /// Whether an earlier process of the same run has already set the directory up.
    pub is_resumed: bool,
}

impl WorkDirectory {
    /// Keeps the cluster's files if they belong to the run `run_identity`, else deletes them.
    pub fn open(path: &Path, run_identity: Option<&str>) -> Result<Self> {
        fs::create_dir_all(path)?;
        let (lock_path, cluster_path) = (path.join("harness.lock"), path.join("cluster"));
        ensure!(
            lock_path.exists() || !cluster_path.exists(),
            "{} exists, and the harness did not create it",
            cluster_path.display()
        );
        let lock_file =
            File::options().write(true).create(true).truncate(false).open(&lock_path)?;
        lock_file.try_lock().context("another harness is using it")?;
        let is_resumed = Some(fs::read_to_string(&lock_path)?.as_str()) == run_identity;
        if !is_resumed {
            lock_file.set_len(0)?;
            clear_directory(&cluster_path)?;
        }
        Ok(Self { path: path.canonicalize()?, lock_file, is_resumed })
    }

    pub fn get_cluster_directory(&self) -> PathBuf {
        self.path.join("cluster")
    }

    /// Makes the set-up durable, so that the run `run_identity` can resume after a power loss.
    pub fn commit_set_up(&self, run_identity: &str) -> Result<()> {
        rustix::fs::syncfs(&self.lock_file)?;
        self.lock_file.write_all_at(run_identity.as_bytes(), 0)?;
        Ok(self.lock_file.sync_all()?)
    }
}
