//! A file system that records how long its operations take.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt, io,
    ops::Range,
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{File, FileIdentity, FileSystem, FileVersion, LockGuard, OpenMode};

const MAX_RECENT_SYNCS: usize = 64;
const SYNC: &str = "fsync";

/// An operation that has not returned.
#[derive(Clone, Debug)]
pub struct PendingOperation {
    pub name: &'static str,
    /// Relative to the root of the file system.
    pub path: Arc<str>,
    pub started_at: Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct CompletedSync {
    pub started_at: Instant,
    pub ended_at: Instant,
}

/// What a [`TimedFileSystem`] has recorded. Both collections are ordered oldest first.
#[derive(Clone, Debug, Default)]
pub struct DiskActivity {
    pub pending_operations: BTreeMap<u64, PendingOperation>,
    pub recent_syncs: VecDeque<CompletedSync>,
}

/// Reads the activity of a [`TimedFileSystem`], also while its operations hang. Clones share it.
#[derive(Clone, Default)]
pub struct DiskMonitor(Arc<Mutex<DiskActivity>>);

impl DiskMonitor {
    pub fn get_activity(&self) -> DiskActivity {
        self.0.lock().clone()
    }

    fn time_operation<T>(
        &self,
        name: &'static str,
        path: impl Into<Arc<str>>,
        operation: impl FnOnce() -> T,
    ) -> T {
        let (path, started_at) = (path.into(), Instant::now());
        let id = {
            let pending = &mut self.0.lock().pending_operations;
            let id = pending.last_key_value().map_or(0, |(id, _)| id + 1);
            pending.insert(id, PendingOperation { name, path, started_at });
            id
        };
        let result = operation();
        let mut activity = self.0.lock();
        activity.pending_operations.remove(&id);
        if name == SYNC {
            if activity.recent_syncs.len() == MAX_RECENT_SYNCS {
                activity.recent_syncs.pop_front();
            }
            activity.recent_syncs.push_back(CompletedSync { started_at, ended_at: Instant::now() });
        }
        result
    }
}

/// Reports every operation of `inner`, and of the files that it opens, to `monitor`.
pub struct TimedFileSystem<F> {
    pub inner: F,
    pub monitor: DiskMonitor,
}

impl<F: fmt::Display> fmt::Display for TimedFileSystem<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl<F: FileSystem> FileSystem for TimedFileSystem<F> {
    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        self.inner.try_lock()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let (monitor, path) = (self.monitor.clone(), Arc::<str>::from(path));
        let inner =
            monitor.time_operation("open", path.clone(), || self.inner.open_file(&path, mode))?;
        Ok(Arc::new(TimedFile { inner, path, monitor }))
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.monitor.time_operation("stat", path, || self.inner.read_identity(path))
    }

    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>> {
        self.monitor
            .time_operation("stat", directory, || self.inner.read_versions(directory, names))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.monitor.time_operation("rename", from, || self.inner.rename_file(from, to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.monitor.time_operation("removal", path, || self.inner.remove_file(path))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.monitor.time_operation("creation", path, || self.inner.create_directory(path))
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.monitor.time_operation("listing", path, || self.inner.list_directory(path))
    }

    fn visit_directory(&self, path: &str, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.monitor.time_operation("listing", path, || self.inner.visit_directory(path, visit))
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        self.monitor.time_operation("listing", "", || self.inner.find_root_entry())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.monitor.time_operation(SYNC, path, || self.inner.sync_directory(path))
    }

    fn get_available_bytes(&self) -> Option<u64> {
        self.monitor.time_operation("statvfs", "", || self.inner.get_available_bytes())
    }

    fn generate_salt(&self) -> u32 {
        self.inner.generate_salt()
    }
}

struct TimedFile {
    inner: Arc<dyn File>,
    path: Arc<str>,
    monitor: DiskMonitor,
}

impl TimedFile {
    fn time_operation<T>(&self, name: &'static str, operation: impl FnOnce(&dyn File) -> T) -> T {
        self.monitor.time_operation(name, self.path.clone(), || operation(&*self.inner))
    }
}

impl File for TimedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.time_operation("read", |file| file.read_at(offset, buffer))
    }

    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.time_operation("read", |file| file.read_range(offset, length))
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.time_operation("read", |file| file.read_from_device(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.time_operation("write", |file| file.write_at(offset, bytes))
    }

    fn write_blocks_at(&self, offset: u64, blocks: &[&[u8]]) -> io::Result<()> {
        self.time_operation("write", |file| file.write_blocks_at(offset, blocks))
    }

    fn evict_cached_content(&self) {
        self.time_operation("fadvise", |file| file.evict_cached_content())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.time_operation("stat", |file| file.get_length())
    }

    fn deallocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.time_operation("fallocate", |file| file.deallocate_range(range))
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.time_operation("truncation", |file| file.truncate(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.time_operation(SYNC, |file| file.sync())
    }
}
