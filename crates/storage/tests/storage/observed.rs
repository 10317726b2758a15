//! A file system that lets a test count or block the opens of files.

use std::{fmt, io, sync::Arc};

use quorumsync_storage::{
    DataDirectory, FileIdentity, FileSystem, MemoryFileSystem,
    file_system::{File, FileVersion, LockGuard, OpenMode},
};

use crate::history::History;

pub struct ObservedFileSystem<F> {
    pub inner: MemoryFileSystem,
    /// Called before each open.
    pub observe_open: F,
}

pub fn open_observed_directory(
    disk: &MemoryFileSystem,
    history: &History,
    observe_open: impl Fn(&str, OpenMode) + Send + Sync + 'static,
) -> DataDirectory {
    let disk = ObservedFileSystem { inner: disk.clone(), observe_open };
    DataDirectory::open(Arc::new(disk), history.ledger.eras.ledger_id()).unwrap()
}

impl<F> fmt::Display for ObservedFileSystem<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl<F: Fn(&str, OpenMode) + Send + Sync> FileSystem for ObservedFileSystem<F> {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        (self.observe_open)(path, mode);
        self.inner.open_file(path, mode)
    }

    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        self.inner.try_lock()
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.inner.read_identity(path)
    }

    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>> {
        self.inner.read_versions(directory, names)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        self.inner.find_root_entry()
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn get_available_bytes(&self) -> Option<u64> {
        self.inner.get_available_bytes()
    }

    fn generate_salt(&self) -> u32 {
        self.inner.generate_salt()
    }
}
