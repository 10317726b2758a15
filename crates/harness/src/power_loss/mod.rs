//! Power loss below an unmodified binary.
//!
//! A preloaded library (`preload.c`) logs how to undo each change to a node's data directory.
//! After the node is killed, [`PowerLoss::drop_volatile_writes`] reverts a seeded choice of the
//! changes that no fsync covered. The log outlives a plain kill, as the page cache does.

mod revert;
mod undo_log;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::Rng;

use self::undo_log::{Kind, read_undo_log};
use crate::disk::{clear_directory, list_files};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/power_loss.so"));

/// Tracks the writes to one data directory. No method may be called while its process runs.
#[derive(Clone, Debug)]
pub struct PowerLoss {
    library_path: PathBuf,
    data_directory: PathBuf,
    undo_directory: PathBuf,
}

impl PowerLoss {
    /// Starts tracking `data_directory`, whose present content counts as durable.
    /// `state_directory` must be outside it, on the same file system.
    pub fn create(data_directory: &Path, state_directory: &Path) -> io::Result<Self> {
        clear_directory(&state_directory.join("undo"))?;
        let state_directory = state_directory.canonicalize()?;
        let library_path = state_directory.join("power_loss.so");
        fs::write(&library_path, LIBRARY)?;
        Ok(Self {
            library_path,
            data_directory: data_directory.canonicalize()?,
            undo_directory: state_directory.join("undo"),
        })
    }

    /// Makes the process that `command` starts log its writes.
    pub fn preload_library(&self, command: &mut Command) -> io::Result<()> {
        let log = self.open_log()?;
        log.set_len(read_undo_log(&log)?.valid_size)?;
        command
            .env("LD_PRELOAD", &self.library_path)
            .env("POWER_LOSS_DATA_DIRECTORY", &self.data_directory)
            .env("POWER_LOSS_UNDO_DIRECTORY", &self.undo_directory);
        Ok(())
    }

    /// Drops or tears the writes that were not fsynced.
    pub fn drop_volatile_writes(&self, rng: &mut impl Rng) -> io::Result<()> {
        let (content_changes, entry_changes): (Vec<_>, Vec<_>) =
            (read_undo_log(&self.open_log()?)?.volatile_changes.into_iter())
                .partition(|change| matches!(change.kind, Kind::Write | Kind::Resize));
        revert::revert_entries(&entry_changes, &self.undo_directory, rng)?;
        for path in list_files(&self.data_directory)? {
            let inode = path.metadata()?.ino();
            let changes: Vec<_> =
                content_changes.iter().filter(|change| change.inode == inode).collect();
            if !changes.is_empty() {
                let file = File::options().read(true).write(true).open(path)?;
                revert::revert_contents(&file, &changes, rng)?;
            }
        }
        self.clear_log()
    }

    /// Declares the present content of the data directory durable.
    pub fn clear_log(&self) -> io::Result<()> {
        clear_directory(&self.undo_directory)
    }

    fn open_log(&self) -> io::Result<File> {
        File::options().read(true).append(true).create(true).open(self.undo_directory.join("log"))
    }
}
