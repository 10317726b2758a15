//! A locked data directory, and file access that maps I/O errors to [`StorageError`].

mod damage;
mod file;
mod set_aside;

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

pub(crate) use file::{
    Caching, DataFile, FileContent, Replacement, SyncQueue, UncachedWriter, UnsyncedFiles,
};
use parking_lot::Mutex;
use quorumsync_types::{FORMAT_VERSION, LedgerId};

use crate::{
    StateFile, StorageError, Stored,
    error::{Result, ignore_disk_full},
    file_system::{FileIdentity, FileSystem, FileVersion, LockGuard, OpenMode, get_parent},
};

/// An empty envelope, which holds the ledger ID and the format version.
const IDENTITY_FILE: &str = "identity";
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
/// How a device reports a medium error, and a file system a failed checksum or corrupt metadata.
const LOST_DATA_ERROR_CODES: &[i32] = &[
    libc::EIO,
    libc::ENODATA,
    libc::EILSEQ,
    libc::EBADMSG,
    #[cfg(target_os = "linux")]
    libc::EUCLEAN,
];

/// One node's files. The directory stays locked until the last clone is dropped.
#[derive(Clone)]
pub struct DataDirectory {
    shared: Arc<Shared>,
    /// The version of the envelopes that this handle writes, and the newest that it reads.
    pub(crate) format_version: u16,
}

struct Shared {
    file_system: Arc<dyn FileSystem>,
    ledger_id: LedgerId,
    /// Makes every fsync after a failed one fail too, on whichever thread it runs.
    has_failed_sync: AtomicBool,
    /// The files in which a scrub found damage, until they are replaced or removed.
    damaged_paths: Mutex<BTreeSet<String>>,
    _lock: LockGuard,
}

impl DataDirectory {
    /// Initializes a directory that no node has used.
    pub fn create(file_system: Arc<dyn FileSystem>, ledger_id: LedgerId) -> Result<Self> {
        let directory = Self::lock(file_system, ledger_id)?;
        // The identity file alone does not show earlier use: it may be lost while the votes are not.
        let root_entry = directory.shared.file_system.find_root_entry();
        if let Some(entry) = directory.check_io("", root_entry)? {
            let path = directory.describe_path("");
            return Err(StorageError::AlreadyInitialized { path, entry });
        }
        StateFile::new(&directory, IDENTITY_FILE).store(&())?;
        Ok(directory)
    }

    /// Opens a directory in any condition, an empty one included, unless it is another ledger's.
    pub fn open(file_system: Arc<dyn FileSystem>, ledger_id: LedgerId) -> Result<Self> {
        let directory = Self::lock(file_system, ledger_id)?;
        directory.sync_directory("")?;
        StateFile::<()>::new(&directory, IDENTITY_FILE).load()?;
        Ok(directory)
    }

    /// Writes the identity file if it is lost. Call it only after other files have shown that they
    /// belong to this ledger, or one start with the wrong genesis would lock out the right one.
    pub(crate) fn restore_identity(&self) -> Result<()> {
        let identity = StateFile::new(self, IDENTITY_FILE);
        match identity.load()? {
            Stored::Present(_) => Ok(()),
            Stored::Missing | Stored::Damaged => ignore_disk_full(identity.store(&())),
        }
    }

    fn lock(file_system: Arc<dyn FileSystem>, ledger_id: LedgerId) -> Result<Self> {
        let path = file_system.to_string();
        let lock =
            file_system.try_lock().map_err(|error| StorageError::from_io(path.clone(), error))?;
        let shared = Shared {
            file_system,
            ledger_id,
            has_failed_sync: AtomicBool::new(false),
            damaged_paths: Mutex::default(),
            _lock: lock.ok_or(StorageError::Locked { path })?,
        };
        Ok(Self { shared: Arc::new(shared), format_version: FORMAT_VERSION })
    }

    /// Returns a handle for files whose encoding has changed since [`FORMAT_VERSION`]. A release
    /// that does not know `format_version` refuses them.
    pub fn with_format_version(&self, format_version: u16) -> Self {
        Self { format_version, ..self.clone() }
    }

    pub fn get_ledger_id(&self) -> LedgerId {
        self.shared.ledger_id
    }

    /// Returns the full location of the relative `path`, for messages.
    pub fn describe_path(&self, path: &str) -> String {
        format!("{}/{path}", self.shared.file_system)
    }

    pub(crate) fn get_available_bytes(&self) -> u64 {
        self.shared.file_system.get_available_bytes().unwrap_or(u64::MAX)
    }

    pub(crate) fn generate_salt(&self) -> u32 {
        self.shared.file_system.generate_salt()
    }

    /// Creates the subdirectory `path` if needed, and returns its file names, sorted. It removes
    /// temporary files and syncs the entries, which a crashed process may have left unsynced.
    pub fn open_subdirectory(&self, path: &str) -> Result<Vec<String>> {
        self.open_listed_subdirectory(path, self.list_directory(path)?)
    }

    /// Like [`Self::open_subdirectory`], for a caller whose `names` include every temporary file.
    pub(crate) fn open_listed_subdirectory(
        &self,
        path: &str,
        mut names: Vec<String>,
    ) -> Result<Vec<String>> {
        self.check_io(path, self.shared.file_system.create_directory(path))?;
        for name in names.extract_if(.., |name| name.ends_with(TEMPORARY_SUFFIX)) {
            self.remove_file(&format!("{path}/{name}"))?;
        }
        self.sync_directory(path)?;
        Ok(names)
    }

    /// Opens `path` for writing, and creates it if it is missing.
    pub(crate) fn open_writable(&self, path: &str, mode: OpenMode) -> Result<DataFile> {
        let file = self.check_io(path, self.shared.file_system.open_file(path, mode))?;
        Ok(DataFile { directory: self.clone(), path: path.into(), file })
    }

    /// Opens `path` for reading; `None` if it is missing.
    pub(crate) fn open_readable(&self, path: &str) -> Result<Option<DataFile>> {
        let file =
            self.check_read(path, self.shared.file_system.open_file(path, OpenMode::Read))?;
        Ok(file.map(|file| DataFile { directory: self.clone(), path: path.into(), file }))
    }

    /// Reads all of `path`; `None` if it is missing.
    pub(crate) fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.open_readable(path)?.map(|file| Ok(file.read_all()?.bytes)).transpose()
    }

    /// Reads all of `path`, which counts as empty if it is missing.
    pub(crate) fn read_content(&self, path: &str) -> Result<FileContent> {
        self.open_readable(path)?.map_or(Ok(FileContent::default()), |file| file.read_all())
    }

    /// Replaces `path` with a copy of its `content` if it has an unreadable block. A write to a part
    /// of that block would fail, because the kernel reads the rest first.
    pub(crate) fn replace_if_unreadable(&self, path: &str, content: &FileContent) -> Result<()> {
        if content.has_unreadable_block {
            tracing::warn!(path = self.describe_path(path), "replacing a partly unreadable file");
            self.replace_file(path, &[&content.bytes])?;
        }
        Ok(())
    }

    /// Reads part of `path`; `None` if the file is missing, too short or unreadable.
    pub(crate) fn read_range(
        &self,
        path: &str,
        offset: u64,
        length: usize,
    ) -> Result<Option<Vec<u8>>> {
        match self.open_readable(path)? {
            Some(file) => file.read_range(offset, length),
            None => Ok(None),
        }
    }

    /// Durably and atomically replaces `path` with the concatenation of `parts`.
    pub(crate) fn replace_file(&self, path: &str, parts: &[&[u8]]) -> Result<()> {
        self.write_replacement(path, |file| file.write_parts(parts, Caching::Keep))?.install()
    }

    /// Lets `write` fill an empty file that is to replace `path`.
    pub(crate) fn write_replacement(
        &self,
        path: &str,
        write: impl FnOnce(&DataFile) -> Result<()>,
    ) -> Result<Replacement> {
        let file = self.open_writable(&format!("{path}{TEMPORARY_SUFFIX}"), OpenMode::Truncate)?;
        if let Err(error) = write(&file) {
            // A partial file would occupy the last free space.
            self.remove_file(&file.path)?;
            return Err(error);
        }
        Ok(Replacement { file, target_path: path.into() })
    }

    /// Durably renames a file within one subdirectory.
    pub(crate) fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        self.rename_without_sync(from, to)?;
        self.clear_damage(to);
        self.sync_directory(get_parent(to))
    }

    pub(crate) fn rename_without_sync(&self, from: &str, to: &str) -> Result<()> {
        self.check_io(to, self.shared.file_system.rename_file(from, to))
    }

    /// Returns `None` if `path` is missing or its metadata is unreadable.
    pub(crate) fn read_identity(&self, path: &str) -> Result<Option<FileIdentity>> {
        self.check_read(path, self.shared.file_system.read_identity(path))
    }

    pub(crate) fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        self.check_io(path, self.shared.file_system.list_directory(path))
    }

    pub(crate) fn visit_directory(&self, path: &str, mut visit: impl FnMut(&str)) -> Result<()> {
        self.check_io(path, self.shared.file_system.visit_directory(path, &mut visit))
    }

    /// Returns `None` if any of the files `names` of `path` is missing or its metadata is unreadable.
    pub(crate) fn read_versions(
        &self,
        path: &str,
        names: &[String],
    ) -> Result<Option<Vec<FileVersion>>> {
        self.check_read(path, self.shared.file_system.read_versions(path, names))
    }

    pub(crate) fn remove_numbered_files(
        &self,
        path: &str,
        extension: &str,
        is_obsolete: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let paths = self.list_numbered_paths(path, extension, is_obsolete)?;
        paths.iter().try_for_each(|path| self.remove_file(path))
    }

    pub(crate) fn list_numbered_paths(
        &self,
        path: &str,
        extension: &str,
        condition: impl Fn(u64) -> bool,
    ) -> Result<Vec<String>> {
        let numbers = parse_numbered_names(&self.list_directory(path)?, extension);
        let numbers = numbers.into_iter().filter(|&number| condition(number));
        Ok(numbers.map(|number| format_numbered_path(path, number, extension)).collect())
    }

    /// Removes `path` if it exists. The removal is not yet durable.
    pub(crate) fn remove_file(&self, path: &str) -> Result<()> {
        match self.shared.file_system.remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => self.check_io(path, result)?,
        }
        self.clear_damage(path);
        Ok(())
    }

    /// Shortens `path` to `length` bytes if it is longer. The change is not durable.
    pub(crate) fn truncate_file(&self, path: &str, length: u64) -> Result<()> {
        if self.open_readable(path)?.map_or(Ok(0), |file| file.get_length())? > length {
            self.check_io(path, self.open_writable(path, OpenMode::Write)?.file.truncate(length))?;
        }
        Ok(())
    }

    /// Ensures that later reads of `path`, which another process wrote, return only durable bytes.
    pub(crate) fn adopt_file(&self, path: &str) -> Result<()> {
        self.open_readable(path)?.map_or(Ok(()), |file| file.adopt_content())
    }

    pub(crate) fn sync_directory(&self, path: &str) -> Result<()> {
        self.check_sync(path, self.shared.file_system.sync_directory(path))
    }

    fn check_io<T>(&self, path: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| StorageError::from_io(self.describe_path(path), error))
    }

    /// Maps the errors that mean lost data, which callers repair, to `None`.
    fn check_read<T>(&self, path: &str, result: io::Result<T>) -> Result<Option<T>> {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        let is_lost_data = |code| LOST_DATA_ERROR_CODES.contains(&code);
        match result {
            Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(None),
            Err(error) if error.raw_os_error().is_some_and(is_lost_data) => Ok(None),
            result => self.check_io(path, result).map(Some),
        }
    }

    fn check_sync(&self, path: &str, result: io::Result<()>) -> Result<()> {
        let had_failed = self.shared.has_failed_sync.fetch_or(result.is_err(), Ordering::SeqCst);
        let error = match result {
            Err(error) => error,
            Ok(()) if had_failed => io::Error::other("an earlier fsync failed"),
            Ok(()) => return Ok(()),
        };
        Err(StorageError::SyncFailed { path: self.describe_path(path), error })
    }
}

/// Formats the path of a numbered file, so that name order is numeric order.
pub(crate) fn format_numbered_path(directory: &str, number: u64, extension: &str) -> String {
    format!("{directory}/{number:012}.{extension}")
}

/// Returns the numbers of the `names` that [`format_numbered_path`] produces for `extension`.
pub(crate) fn parse_numbered_names(names: &[String], extension: &str) -> Vec<u64> {
    let stems = names.iter().filter_map(|name| name.strip_suffix(extension)?.strip_suffix('.'));
    stems.filter_map(|stem| stem.parse().ok()).collect()
}
