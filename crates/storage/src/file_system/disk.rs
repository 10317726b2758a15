//! A directory of the operating system's file system.

use std::{
    fmt,
    fs::{self, OpenOptions, TryLockError},
    io::{self, IoSlice},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use quorumsync_types::{BLOCK_SIZE, build_aligned};
use rustix::{
    buffer::spare_capacity,
    fs::{AtFlags, statat},
    io::{pread, pwritev, retry_on_intr},
};

use super::{File, FileIdentity, FileSystem, FileVersion, LockGuard, OpenMode, get_parent};

/// A [`FileSystem`] rooted at a real directory.
pub struct DiskFileSystem {
    root: PathBuf,
}

impl DiskFileSystem {
    /// Durably creates `root` and its missing ancestors.
    pub fn new(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        let missing_count = root.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&root)?;
        for parent in root.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        Ok(Self { root })
    }

    /// Runs `open`, and again after creating the subdirectory `path` if that was deleted.
    fn open_in_directory(
        &self,
        path: &str,
        open: impl Fn() -> io::Result<fs::File>,
    ) -> io::Result<fs::File> {
        match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_empty() => {
                self.create_directory(path).and_then(|()| open())
            }
            result => result,
        }
    }
}

impl fmt::Display for DiskFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(formatter)
    }
}

/// Unlocks explicitly, since a child process that is being spawned shares the descriptor.
struct DirectoryLock(fs::File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing the last descriptor unlocks too.
        let _ = self.0.unlock();
    }
}

impl FileSystem for DiskFileSystem {
    /// Locks the directory itself: a lock file could be deleted while it is held.
    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        let directory = fs::File::open(&self.root)?;
        match directory.try_lock() {
            Ok(()) => Ok(Some(Box::new(DirectoryLock(directory)))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let (parent, path) = (get_parent(path), self.root.join(path));
        let buffered = if mode == OpenMode::Read {
            fs::File::open(&path)?
        } else {
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).truncate(mode == OpenMode::Truncate);
            self.open_in_directory(parent, || options.open(&path))?
        };
        Ok(Arc::new(DiskFile {
            path,
            is_writable: mode != OpenMode::Read,
            buffered,
            direct: OnceLock::new(),
        }))
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        FileIdentity::read(&self.root.join(path))
    }

    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>> {
        let directory = fs::File::open(self.root.join(directory))?;
        let read_version = |name| {
            let status = statat(&directory, name, AtFlags::empty())?;
            let changed_at_ns = (status.st_ctime as u64).wrapping_mul(1_000_000_000);
            Ok(FileVersion {
                inode: status.st_ino,
                length: status.st_size as u64,
                changed_at_ns: changed_at_ns.wrapping_add(status.st_ctime_nsec as _),
            })
        };
        names.iter().map(read_version).collect()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        // A deleted root is not created again, because this process would not hold its lock.
        match fs::create_dir(self.root.join(path)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => self.sync_directory(""),
        }
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.visit_directory(path, &mut |name| names.push(name.to_owned()))?;
        names.sort_unstable();
        Ok(names)
    }

    fn visit_directory(&self, path: &str, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        let entries = match fs::read_dir(self.root.join(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        #[cfg(all(target_os = "linux", target_pointer_width = "64"))]
        if super::listing::visit_in_parallel(&self.root.join(path), visit)? {
            return Ok(());
        }
        for entry in entries {
            let entry = entry?;
            if !entry.file_type()?.is_dir()
                && let Some(name) = entry.file_name().to_str()
            {
                visit(name);
            }
        }
        Ok(())
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        for entry in fs::read_dir(&self.root)? {
            let name = entry?.file_name();
            // A newly formatted volume has this directory.
            if name != "lost+found" {
                return Ok(Some(name.display().to_string()));
            }
        }
        Ok(None)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.open_in_directory(path, || fs::File::open(self.root.join(path)))?.sync_all()
    }

    fn get_available_bytes(&self) -> Option<u64> {
        let usage = rustix::fs::statvfs(&self.root).ok().filter(|usage| usage.f_blocks > 0)?;
        Some(usage.f_bavail.saturating_mul(usage.f_frsize))
    }

    fn generate_salt(&self) -> u32 {
        rand::random()
    }
}

struct DiskFile {
    path: PathBuf,
    is_writable: bool,
    buffered: fs::File,
    /// A second descriptor, opened on first use; `None` where direct I/O is unsupported.
    direct: OnceLock<Option<fs::File>>,
}

impl DiskFile {
    /// Runs `operation` on the direct descriptor; `None` if the file system does not support it.
    fn try_direct<T>(
        &self,
        operation: impl FnOnce(&fs::File) -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        let direct = self.direct.get_or_init(|| open_direct(&self.path, self.is_writable));
        // A file system can accept the flag but require a larger alignment.
        Some(operation(direct.as_ref()?)).filter(|result| {
            !result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput)
        })
    }
}

impl File for DiskFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.buffered.read_exact_at(buffer, offset)
    }

    /// Does not zero the buffer first.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let offset = offset + bytes.len() as u64;
            if retry_on_intr(|| pread(&self.buffered, spare_capacity(&mut bytes), offset))? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.try_direct(|direct| read_blocks(direct, offset, length)).unwrap_or_else(|| {
            self.evict_cached_content();
            self.read_range(offset, length).map(Bytes::from)
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.buffered.write_all_at(bytes, offset)
    }

    fn write_blocks_at(&self, offset: u64, blocks: &[&[u8]]) -> io::Result<()> {
        self.try_direct(|direct| write_vectored_at(direct, offset, blocks))
            .unwrap_or_else(|| self.buffered.write_all_at(&blocks.concat(), offset))
    }

    /// Covers the whole file, since the kernel keeps a large folio that a range covers only in part.
    #[cfg(target_os = "linux")]
    fn evict_cached_content(&self) {
        use rustix::fs::{Advice, fadvise};
        // After a failure, reads are served from the page cache.
        let _ = fadvise(&self.buffered, 0, None, Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn deallocate_range(&self, range: Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match retry_on_intr(|| {
            fallocate(&self.buffered, flags, range.start, range.end - range.start)
        }) {
            Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn deallocate_range(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.buffered.set_len(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.buffered.metadata()?.len())
    }

    fn sync(&self) -> io::Result<()> {
        self.buffered.sync_data()
    }
}

/// Reads whole blocks into aligned memory, and returns their first `length` bytes.
fn read_blocks(file: &fs::File, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut result = Ok(());
    let padded_length = length.next_multiple_of(BLOCK_SIZE);
    let bytes = build_aligned(padded_length, |buffer| {
        let start = buffer.len();
        buffer.resize(start + padded_length, 0);
        result = fill_blocks(file, offset, &mut buffer[start..], length);
    });
    result.map(|()| bytes.slice(..length))
}

/// Reads at least `length` bytes into `blocks`.
fn fill_blocks(file: &fs::File, offset: u64, blocks: &mut [u8], length: usize) -> io::Result<()> {
    let mut read_count = 0;
    while read_count < length {
        let unread = &mut blocks[read_count..];
        let count = retry_on_intr(|| pread(file, &mut *unread, offset + read_count as u64))?;
        read_count += count;
        // Only the end of the file is not aligned.
        if read_count < length && (count == 0 || !count.is_multiple_of(BLOCK_SIZE)) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

fn write_vectored_at(file: &fs::File, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
    let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        let count = retry_on_intr(|| pwritev(file, remaining, offset))?;
        if count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut remaining, count);
        offset += count as u64;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path, is_writable: bool) -> Option<fs::File> {
    use std::os::unix::fs::OpenOptionsExt;
    OpenOptions::new().read(true).write(is_writable).custom_flags(libc::O_DIRECT).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_path: &Path, _is_writable: bool) -> Option<fs::File> {
    None
}
