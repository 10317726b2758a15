//! The file operations that storage needs, on a real disk or a simulated one.

mod aligned;
mod disk;
mod identity;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod listing;
mod memory;
mod read_only;
mod timed;

use std::{any::Any, fmt, io, ops::Range, sync::Arc};

pub(crate) use aligned::{BounceBuffer, PaddedPart};
use borsh::BorshSerialize;
use bytes::Bytes;
pub use disk::DiskFileSystem;
pub use identity::FileIdentity;
pub use memory::{Corruption, Fault, MemoryFileSystem};
pub use quorumsync_types::BLOCK_SIZE;
pub use read_only::ReadOnlyFileSystem;
pub use timed::{CompletedSync, DiskActivity, DiskMonitor, PendingOperation, TimedFileSystem};

/// Holds the exclusive lock of a file system until it is dropped.
pub type LockGuard = Box<dyn Any + Send + Sync>;

/// How [`FileSystem::open_file`] treats the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Read only. A missing file is [`io::ErrorKind::NotFound`].
    Read,
    /// Read and write. A missing file is created, with its directory if that was deleted.
    Write,
    /// Like `Write`, and existing content is discarded.
    Truncate,
}

/// Changes when any program writes, truncates, replaces or copies a file, but not when the device
/// damages it. Unlike the time of modification, no program can set the time of change.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct FileVersion {
    inode: u64,
    length: u64,
    changed_at_ns: u64,
}

/// One node's data directory. `Display` prints its location for error messages.
///
/// Paths are relative to the root and separated by `/`; the root itself is `""`. File content is
/// durable after [`File::sync`]. A creation, rename or removal is durable after
/// [`FileSystem::sync_directory`] on its parent.
pub trait FileSystem: fmt::Display + Send + Sync {
    /// Takes the exclusive lock, or returns `None` if it is already held.
    fn try_lock(&self) -> io::Result<Option<LockGuard>>;

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>>;

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity>;

    /// Returns the version of each of the files `names` of `directory`, without opening any.
    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>>;

    /// Atomically replaces `to` with `from`. Both are in one directory.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Durably creates a directory directly under the root, unless it exists.
    fn create_directory(&self, path: &str) -> io::Result<()>;

    /// Returns the names of the files in a directory, sorted. A missing directory has none.
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>>;

    /// Like `list_directory`, in any order and without collecting the names.
    fn visit_directory(&self, path: &str, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.list_directory(path).map(|names| names.iter().for_each(|name| visit(name)))
    }

    /// Returns the name of any file or directory under the root; `None` if the root is unused.
    fn find_root_entry(&self) -> io::Result<Option<String>>;

    fn sync_directory(&self, path: &str) -> io::Result<()>;

    /// Returns how many more bytes can be written; `None` if that is unknown or unlimited.
    fn get_available_bytes(&self) -> Option<u64>;

    /// Returns a checksum seed that peers and clients cannot predict. It comes from the file
    /// system so that a simulated disk stays deterministic.
    fn generate_salt(&self) -> u32;
}

/// An open file with positional reads and writes.
pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like `read_at`, into a new buffer.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes).map(|()| bytes)
    }

    /// Like `read_range`, but bypasses the page cache where the file system supports it. `offset` is
    /// a multiple of [`BLOCK_SIZE`].
    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_range(offset, length).map(Bytes::from)
    }

    /// Writes all of `bytes`. A gap before `offset` reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like `write_at`, but bypasses the page cache where the file system supports it. `offset`
    /// and the address and length of each of `blocks` are multiples of [`BLOCK_SIZE`].
    fn write_blocks_at(&self, offset: u64, blocks: &[&[u8]]) -> io::Result<()> {
        self.write_at(offset, &blocks.concat())
    }

    /// Makes the next reads of synced content come from the device, where that is supported.
    fn evict_cached_content(&self) {}

    fn get_length(&self) -> io::Result<u64>;

    /// Shortens the file to `length` bytes.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Frees the blocks of `range`, which then read as zeros. It does nothing where that is not
    /// supported.
    fn deallocate_range(&self, range: Range<u64>) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;
}

/// Returns the directory that contains `path`.
pub(crate) fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}
