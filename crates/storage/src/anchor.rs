//! An empty file that reveals a file-level restore of the log beside it.
//!
//! The log records the file's identity, and the file's name follows a counter in the log. A restore
//! that creates the file changes its identity. One that only overwrites files leaves a name that is
//! ahead of the log.

use std::io::ErrorKind;

use crate::{
    DataDirectory, FileIdentity, StorageError,
    directory::{format_numbered_path, parse_numbered_names},
    error::Result,
    file_system::OpenMode,
};

pub struct Anchor {
    directory: DataDirectory,
    subdirectory: &'static str,
    number: u64,
    identity: FileIdentity,
}

impl Anchor {
    pub const EXTENSION: &str = "anchor";

    /// Returns all anchors in `subdirectory`. Only a restore leaves more than one.
    pub fn open_all(directory: &DataDirectory, subdirectory: &'static str) -> Result<Vec<Self>> {
        let numbers =
            parse_numbered_names(&directory.list_directory(subdirectory)?, Self::EXTENSION);
        let open = |number| Self::open(directory, subdirectory, number).transpose();
        numbers.into_iter().filter_map(open).collect()
    }

    fn open(
        directory: &DataDirectory,
        subdirectory: &'static str,
        number: u64,
    ) -> Result<Option<Self>> {
        let identity = directory.read_identity(&format_path(subdirectory, number))?;
        Ok(identity.map(|identity| Self {
            directory: directory.clone(),
            subdirectory,
            number,
            identity,
        }))
    }

    /// Durably replaces all anchors in `subdirectory` by a new one.
    pub fn create(
        directory: &DataDirectory,
        subdirectory: &'static str,
        number: u64,
    ) -> Result<Self> {
        let path = format_path(subdirectory, number);
        directory.remove_numbered_files(subdirectory, Self::EXTENSION, |_| true)?;
        directory.open_writable(&path, OpenMode::Write)?.sync()?;
        directory.sync_directory(subdirectory)?;
        Self::open(directory, subdirectory, number)?.ok_or_else(|| {
            StorageError::from_io(directory.describe_path(&path), ErrorKind::NotFound.into())
        })
    }

    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn get_identity(&self) -> FileIdentity {
        self.identity
    }

    /// Tells whether the file is neither deleted nor replaced.
    pub fn is_intact(&self) -> Result<bool> {
        let identity =
            self.directory.read_identity(&format_path(self.subdirectory, self.number))?;
        Ok(identity.is_some_and(|identity| identity.is_same_file(&self.identity)))
    }

    /// Renames the file after `number`, which must be durable in the log. The name is only a lower
    /// bound, so it needs no fsync, and a full disk leaves it unchanged.
    pub fn set_number(&mut self, number: u64) -> Result<()> {
        if number != self.number {
            let [from, to] =
                [self.number, number].map(|number| format_path(self.subdirectory, number));
            match self.directory.rename_without_sync(&from, &to) {
                Ok(()) => self.number = number,
                Err(error) if !error.is_disk_full() && self.is_intact()? => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }
}

fn format_path(subdirectory: &str, number: u64) -> String {
    format_numbered_path(subdirectory, number, Anchor::EXTENSION)
}
