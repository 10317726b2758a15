//! A data directory that must not change.

use std::{fmt, io, ops::Range, path::Path, sync::Arc};

use super::{DiskFileSystem, File, FileIdentity, FileSystem, FileVersion, LockGuard, OpenMode};

/// A real directory that is neither written nor locked, so it can be on read-only media or belong
/// to a running node. The clean-up that opening a log implies is skipped, and a write fails.
pub struct ReadOnlyFileSystem(DiskFileSystem);

impl ReadOnlyFileSystem {
    /// Fails unless `root` is a directory.
    pub fn open(root: &Path) -> io::Result<Self> {
        root.read_dir()?;
        DiskFileSystem::new(root).map(Self)
    }
}

impl fmt::Display for ReadOnlyFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FileSystem for ReadOnlyFileSystem {
    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        Ok(Some(Box::new(())))
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        match mode {
            OpenMode::Read => Ok(Arc::new(ReadOnlyFile(self.0.open_file(path, mode)?))),
            _ => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
        }
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.0.read_identity(path)
    }

    fn read_versions(&self, directory: &str, names: &[String]) -> io::Result<Vec<FileVersion>> {
        self.0.read_versions(directory, names)
    }

    fn rename_file(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_file(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    fn create_directory(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        self.0.find_root_entry()
    }

    fn sync_directory(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self) -> Option<u64> {
        Some(0)
    }

    fn generate_salt(&self) -> u32 {
        self.0.generate_salt()
    }
}

struct ReadOnlyFile(Arc<dyn File>);

impl File for ReadOnlyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.read_range(offset, length)
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn deallocate_range(&self, _range: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn truncate(&self, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    /// Skips the fsync, which fails with `EINVAL` on squashfs and ISO 9660.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
