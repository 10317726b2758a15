//! A seeded in-memory disk that loses power, fills up, fails and corrupts files.

mod inode;

use std::{
    collections::BTreeMap,
    fmt, io,
    ops::Range,
    sync::{Arc, Weak},
};

use inode::{Inode, Modification};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    BLOCK_SIZE, File, FileIdentity, FileSystem, FileVersion, LockGuard, OpenMode, get_parent,
};

/// What [`MemoryFileSystem::fail_after`] injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This and every later mutation fails, until [`MemoryFileSystem::lose_power`] or
    /// [`MemoryFileSystem::clear_faults`]; the latter models a crash of the process alone.
    Crash,
    /// Writes and file creations fail from this one on, until space is freed.
    DiskFull,
    /// This one mutation fails.
    IoError,
}

/// What [`MemoryFileSystem::corrupt_file`] does, at a seeded offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    Flip,
    Truncate,
    Delete,
    /// Reads and partial writes of one block fail with `EIO` until the whole block is overwritten.
    UnreadableBlock,
}

/// A [`FileSystem`] for tests and simulation. Clones share one disk, and the same seed and
/// operations give the same results.
#[derive(Clone)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

type SharedInode = Arc<Mutex<Inode>>;
type Entries = BTreeMap<String, SharedInode>;

#[derive(Clone)]
struct Disk {
    random: ChaCha8Rng,
    /// Each directory's versions since it was last synced, oldest first; never empty. A power
    /// loss keeps any one of them.
    directories: BTreeMap<String, Vec<Entries>>,
    /// The file-level copies that led to this disk. It stands for the identity of every file.
    copy_count: u64,
    lock: Weak<()>,
    mutation_count: u64,
    scheduled_fault: Option<(u64, Fault)>,
    has_crashed: bool,
    is_full: bool,
    capacity_bytes: Option<u64>,
}

impl MemoryFileSystem {
    pub fn new(seed: u64) -> Self {
        Self::from_disk(Disk {
            random: ChaCha8Rng::seed_from_u64(seed),
            directories: BTreeMap::from([(String::new(), vec![Entries::new()])]),
            copy_count: 0,
            lock: Weak::new(),
            mutation_count: 0,
            scheduled_fault: None,
            has_crashed: false,
            is_full: false,
            capacity_bytes: None,
        })
    }

    fn from_disk(disk: Disk) -> Self {
        Self { disk: Arc::new(Mutex::new(disk)) }
    }

    /// Drops or tears unsynced changes, releases the lock and ends a [`Fault::Crash`]. Files that
    /// are still open no longer affect the disk.
    pub fn lose_power(&self) {
        let disk = &mut *self.disk.lock();
        for versions in disk.directories.values_mut() {
            let mut entries = versions.swap_remove(disk.random.random_range(0..versions.len()));
            for shared in entries.values_mut() {
                let mut inode = shared.lock().clone();
                inode.lose_power(&mut disk.random);
                *shared = Arc::new(Mutex::new(inode));
            }
            *versions = vec![entries];
        }
        disk.lock = Weak::new();
        disk.scheduled_fault = None;
        disk.has_crashed = false;
    }

    /// Returns an independent, crash-consistent, block-level copy of the disk.
    pub fn create_backup(&self) -> Self {
        let backup = Self::from_disk(self.disk.lock().clone());
        backup.lose_power();
        backup.clear_faults();
        backup
    }

    /// Like [`Self::create_backup`], but every file gets another [`FileIdentity`].
    pub fn copy_files(&self) -> Self {
        let copy = self.create_backup();
        copy.disk.lock().copy_count += 1;
        copy
    }

    /// Injects `fault` after `mutation_count` more writes, syncs, creations, renames or removals.
    pub fn fail_after(&self, mutation_count: u64, fault: Fault) {
        let mut disk = self.disk.lock();
        disk.scheduled_fault = Some((disk.mutation_count + mutation_count, fault));
    }

    /// Ends every scheduled or active fault. Unsynced changes stay visible and unsynced.
    pub fn clear_faults(&self) {
        let mut disk = self.disk.lock();
        disk.is_full = false;
        disk.has_crashed = false;
        disk.scheduled_fault = None;
    }

    pub fn set_disk_full(&self, is_full: bool) {
        self.disk.lock().is_full = is_full;
    }

    /// Limits [`Self::get_used_bytes`]. A write that would exceed the limit fails.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.disk.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Returns the sum of the file lengths, less the deallocated ranges.
    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// Tells whether a [`Fault::Crash`] is in effect.
    pub fn has_crashed(&self) -> bool {
        self.disk.lock().has_crashed
    }

    /// Returns the number of mutations attempted so far.
    pub fn get_mutation_count(&self) -> u64 {
        self.disk.lock().mutation_count
    }

    /// Returns the paths of all files, in a deterministic order.
    pub fn list_files(&self) -> Vec<String> {
        let disk = self.disk.lock();
        let directories = disk.directories.values().filter_map(|versions| versions.last());
        directories.flat_map(Entries::keys).cloned().collect()
    }

    /// Durably damages the file at `path`.
    pub fn corrupt_file(&self, path: &str, corruption: Corruption) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let shared = disk.get_inode(path)?;
        let mut inode = shared.lock();
        let offset = disk.random.random_range(0..inode.content.len().max(1));
        let mask = 1u8 << disk.random.random_range(0..8);
        match corruption {
            Corruption::Flip => inode.corrupt(|content| {
                if let Some(byte) = content.get_mut(offset) {
                    *byte ^= mask;
                }
            }),
            Corruption::Truncate => inode.corrupt(|content| content.truncate(offset)),
            Corruption::UnreadableBlock => {
                inode.unreadable_blocks.insert(offset / BLOCK_SIZE);
            }
            Corruption::Delete => {
                for entries in disk.directories.values_mut().flatten() {
                    entries.remove(path);
                }
            }
        }
        Ok(())
    }
}

impl Disk {
    /// Counts one mutation, and fails it if a fault says so.
    fn begin_mutation(&mut self) -> io::Result<()> {
        let count = self.mutation_count;
        self.mutation_count += 1;
        match self.scheduled_fault.take_if(|(due, _)| *due == count) {
            Some((_, Fault::Crash)) => self.has_crashed = true,
            Some((_, Fault::DiskFull)) => self.is_full = true,
            Some((_, Fault::IoError)) => return Err(io::Error::other("simulated I/O error")),
            None => {}
        }
        if self.has_crashed {
            return Err(io::Error::other("simulated crash"));
        }
        Ok(())
    }

    fn check_space(&self) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn get_used_bytes(&self) -> u64 {
        let directories = self.directories.values().filter_map(|versions| versions.last());
        directories
            .flat_map(Entries::values)
            .map(|inode| inode.lock().get_used_bytes() as u64)
            .sum()
    }

    fn get_unused_capacity(&self) -> Option<u64> {
        Some(self.capacity_bytes?.saturating_sub(self.get_used_bytes()))
    }

    fn get_entries(&self, directory: &str) -> io::Result<&Entries> {
        let entries = self.directories.get(directory).and_then(|versions| versions.last());
        Ok(entries.ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_inode(&self, path: &str) -> io::Result<SharedInode> {
        let inode = self.get_entries(get_parent(path))?.get(path);
        Ok(inode.ok_or(io::ErrorKind::NotFound)?.clone())
    }

    /// Adds an unsynced version of the directory that contains `path`.
    fn edit_parent(&mut self, path: &str, edit: impl FnOnce(&mut Entries)) -> io::Result<()> {
        let parent = get_parent(path);
        let mut entries = self.get_entries(parent)?.clone();
        edit(&mut entries);
        self.directories.entry(parent.into()).or_default().push(entries);
        Ok(())
    }

    fn create_inode(&mut self, path: &str) -> io::Result<SharedInode> {
        self.begin_mutation()?;
        self.check_space()?;
        let mut inode = Inode::default();
        inode.changed_at = self.mutation_count << 32;
        self.edit_parent(path, |entries| {
            entries.insert(path.into(), Arc::new(Mutex::new(inode)));
        })?;
        self.get_inode(path)
    }
}

impl fmt::Display for MemoryFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<memory>")
    }
}

impl FileSystem for MemoryFileSystem {
    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        let mut disk = self.disk.lock();
        if disk.lock.strong_count() > 0 {
            return Ok(None);
        }
        let guard = Arc::new(());
        disk.lock = Arc::downgrade(&guard);
        Ok(Some(Box::new(guard)))
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.disk.lock();
        let inode = match (disk.get_inode(path), mode) {
            (Ok(inode), OpenMode::Truncate) => {
                disk.begin_mutation()?;
                inode.lock().modify(Modification::Truncate { length: 0 });
                inode
            }
            (Ok(inode), _) => inode,
            (Err(error), OpenMode::Read) => return Err(error),
            (Err(_), _) => disk.create_inode(path)?,
        };
        Ok(Arc::new(MemoryFile { disk: self.disk.clone(), inode }))
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        let disk = self.disk.lock();
        disk.get_inode(path).map(|_| FileIdentity::from_inode(disk.copy_count))
    }

    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>> {
        let disk = self.disk.lock();
        let read_version = |name| {
            let shared = disk.get_inode(&format!("{directory}/{name}"))?;
            let Inode { content, changed_at, .. } = &*shared.lock();
            let length = content.len() as u64;
            Ok(FileVersion { inode: disk.copy_count, length, changed_at_ns: *changed_at })
        };
        names.iter().map(read_version).collect()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_mutation()?;
        let inode = disk.get_inode(from)?;
        disk.edit_parent(from, |entries| {
            entries.remove(from);
            entries.insert(to.into(), inode);
        })
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_mutation()?;
        disk.get_inode(path)?;
        disk.edit_parent(path, |entries| {
            entries.remove(path);
        })
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_mutation()?;
        disk.directories.entry(path.into()).or_insert_with(|| vec![Entries::new()]);
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let disk = self.disk.lock();
        let names = disk
            .get_entries(path)
            .into_iter()
            .flat_map(Entries::keys)
            .filter_map(|path| path.rsplit('/').next());
        Ok(names.map(String::from).collect())
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        let disk = self.disk.lock();
        let mut paths = disk.get_entries("")?.keys().chain(disk.directories.keys());
        Ok(paths.find(|path| !path.is_empty()).cloned())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_mutation()?;
        let versions = disk.directories.get_mut(path).ok_or(io::ErrorKind::NotFound)?;
        versions.drain(..versions.len() - 1);
        Ok(())
    }

    fn get_available_bytes(&self) -> Option<u64> {
        let disk = self.disk.lock();
        if disk.is_full { Some(0) } else { disk.get_unused_capacity() }
    }

    fn generate_salt(&self) -> u32 {
        self.disk.lock().random.random()
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: SharedInode,
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let inode = self.inode.lock();
        let start = offset as usize;
        let bytes = inode.content.get(start..start + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        inode.check_readable(start..start + buffer.len())
    }

    /// On a full disk, a prefix of `bytes` is written before the error.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_mutation()?;
        let growth = (offset + bytes.len() as u64).saturating_sub(self.get_length()?);
        if disk.get_unused_capacity().is_some_and(|unused| growth > unused) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let length =
            if disk.is_full { disk.random.random_range(0..=bytes.len()) } else { bytes.len() };
        let (offset, bytes) = (offset as usize, bytes[..length].to_vec());
        let mut inode = self.inode.lock();
        inode.check_writable(offset..offset + length)?;
        inode.modify(Modification::Write { offset, bytes });
        disk.check_space()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().content.len() as u64)
    }

    fn deallocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.disk.lock().begin_mutation()?;
        self.inode.lock().deallocate_range(range.start as usize..range.end as usize);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.disk.lock().begin_mutation()?;
        self.inode.lock().modify(Modification::Truncate { length: length as usize });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.lock().begin_mutation()?;
        self.inode.lock().sync();
        Ok(())
    }
}
